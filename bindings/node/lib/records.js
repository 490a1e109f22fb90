// Tables with typed columns and indexes.
'use strict';

const { native } = require('./connection');
const { checkNames, copyOf, isPlainObject, limitOf } = require('./ranges');
const { viewOf } = require('./transactions');
const { keepingFailure } = require('./walks');

function keyOf(key) {
  return Array.isArray(key) ? [...key] : [key];
}

function conditionsOf(where) {
  if (!isPlainObject(where)) throw new TypeError('`where` must be a plain object, by column');
  return entriesOf(where).map(([column, value]) => [column, copyOf(value)]);
}

function entriesOf(fields) {
  if (Object.prototype.toString.call(fields) !== '[object Object]' || Symbol.iterator in fields)
    throw new TypeError('the fields must be an object, by column');
  return Object.entries(fields);
}

function givenEntriesOf(fields) {
  return entriesOf(fields).filter(([, value]) => value !== undefined);
}

class Records {
  static #forgotten = new FinalizationRegistry(({ connection, number }) => {
    if (connection.isOpen) native.closeRecords(connection.handle, number);
  });

  #connection;
  #number;

  constructor(connection, number) {
    this.#connection = connection;
    this.#number = number;
    Records.#forgotten.register(this, { connection, number });
  }

  get(snapshot, key) {
    return this.#call(snapshot, native.getRecord, keyOf(key));
  }

  find(snapshot, query = {}) {
    checkNames(query, ['where', 'orderBy', 'begin', 'end', 'through', 'reverse', 'limit']);
    const { where = {}, orderBy = '', begin, end, through, reverse } = query;
    const search = [conditionsOf(where), orderBy, ...[begin, end, through].map(copyOf), reverse];
    return keepingFailure(this.#found(snapshot, search, limitOf(query)));
  }

  decode({ epoch, number }, key, value) {
    return native.decodeRecord(this.#connection.handle, key, this.#number, value, epoch, number);
  }

  insert(transaction, fields) {
    return this.#call(transaction, native.insertRecord, givenEntriesOf(fields));
  }

  put(transaction, fields) {
    return this.#call(transaction, native.putRecord, givenEntriesOf(fields));
  }

  update(transaction, key, changes) {
    return this.#call(transaction, native.updateRecord, keyOf(key), givenEntriesOf(changes));
  }

  erase(transaction, key) {
    return this.#call(transaction, native.eraseRecord, keyOf(key));
  }

  sweep() {
    return this.#connection.inOwnThread(native.sweepRecords, this.#number);
  }

  dropIndex(transaction, index) {
    this.#call(transaction, native.dropIndex, index);
  }

  drop(transaction) {
    this.#call(transaction, native.dropRecords);
  }

  *#found(snapshot, search, limit) {
    const view = viewOf(snapshot);
    const found = this.#call(snapshot, native.findRecords, ...search);
    try {
      for (let count = 0; count < limit; ++count) {
        const record = view.call(native.nextFound, found);
        if (record === undefined) return;
        yield record;
      }
    } finally {
      view.release(native.closeFound, found);
    }
  }

  #call(snapshot, method, ...parameters) {
    const view = viewOf(snapshot);
    if (view.connection !== this.#connection)
      throw new TypeError('these records and this transaction are from different calls of open');
    return view.call(method, this.#number, ...parameters);
  }
}

module.exports = { Records };
