// Snapshots and transactions.
'use strict';

const { failure, native } = require('./connection');
const { boundsOf, limitOf } = require('./ranges');
const { keepingFailure } = require('./walks');

// The native half of a snapshot or a transaction.
class View {
  static #forgotten = new FinalizationRegistry(({ connection, number }) => {
    if (connection.isOpen) native.end(connection.handle, number);
  });

  isOpen = true;
  #hasOutlivedItsFunction = false;

  constructor(connection, number) {
    this.connection = connection;
    this.number = number;
  }

  endIfForgotten() {
    View.#forgotten.register(this, { connection: this.connection, number: this.number });
    return this;
  }

  call(method, ...parameters) {
    if (this.#hasOutlivedItsFunction) {
      throw failure(
        'WHARF_INVALID_ARGUMENT',
        'this transaction has ended, because the function that update or read gave it to has returned; ' +
          'for a timer, a callback or an await, use begin or snapshot',
      );
    }
    return method(this.connection.handle, this.number, ...parameters);
  }

  // For what ends with the view anyway.
  release(method, ...parameters) {
    if (this.isOpen && this.connection.isOpen) this.call(method, ...parameters);
  }

  end() {
    this.release(native.end);
    this.isOpen = false;
  }

  endLoan() {
    this.end();
    this.#hasOutlivedItsFunction = true;
  }
}

let viewOf;

class Snapshot {
  #view;

  static {
    viewOf = (snapshot) => {
      if (snapshot instanceof Snapshot) return snapshot.#view;
      throw new TypeError('the first argument must be a snapshot or a transaction');
    };
  }

  constructor(view) {
    this.#view = view;
  }

  get(table, key) {
    return this.#view.call(native.get, table, key);
  }

  scan(table, options = {}) {
    return this.#walk(table, options, true);
  }

  keys(table, options = {}) {
    return this.#walk(table, options, false);
  }

  findTable(name) {
    return this.#view.call(native.findTable, name);
  }

  tableNames() {
    return this.#view.call(native.tableNames);
  }

  position() {
    return this.#view.call(native.position);
  }

  point() {
    return this.#view.call(native.point);
  }

  close() {
    this.#view.end();
  }

  [Symbol.dispose]() {
    this.close();
  }

  #walk(table, options, wantsValue) {
    const bounds = boundsOf(options, 'reverse', 'limit');
    return keepingFailure(this.#rows(table, bounds, options.reverse, limitOf(options), wantsValue));
  }

  *#rows(table, bounds, reverse, limit, wantsValue) {
    const view = this.#view;
    const [start, step] = reverse ? [native.last, native.previous] : [native.first, native.next];
    const cursor = view.call(native.openCursor, table, ...bounds);
    try {
      for (let count = 0; count < limit; ++count) {
        const row = view.call(count === 0 ? start : step, cursor, wantsValue);
        if (row === undefined) return;
        yield row;
      }
    } finally {
      view.release(native.closeCursor, cursor);
    }
  }
}

// As the body of an update gets it.
class Transaction extends Snapshot {
  put(table, key, value) {
    viewOf(this).call(native.put, table, key, value);
  }

  erase(table, key) {
    viewOf(this).call(native.erase, table, key);
  }

  eraseRange(table, range) {
    viewOf(this).call(native.eraseRange, table, ...boundsOf(range));
  }

  add(table, key, amount) {
    viewOf(this).call(native.add, table, key, Number.isSafeInteger(amount) ? BigInt(amount) : amount);
  }

  createTable(name) {
    return viewOf(this).call(native.createTable, name);
  }

  dropTable(table) {
    viewOf(this).call(native.dropTable, table);
  }

  savepoint() {
    return viewOf(this).call(native.savepoint);
  }

  rollbackTo(savepoint) {
    viewOf(this).call(native.rollbackTo, savepoint);
  }

  close() {
    throw failure(
      'WHARF_INVALID_ARGUMENT',
      'the body of an update must not close its transaction; return or throw',
    );
  }
}

// From `begin`.
class OpenTransaction extends Transaction {
  async commit() {
    const view = viewOf(this);
    if (view.connection.isInBody) view.end(); // as after any commit that fails
    view.isOpen = false;
    await view.connection.commit(native.commit, view.number);
  }

  close() {
    viewOf(this).end();
  }
}

module.exports = { OpenTransaction, Snapshot, Transaction, View, viewOf };
