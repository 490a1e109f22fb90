// The calls that are under way on one open database. ../connection.h is its other half.
'use strict';

const { AsyncResource } = require('node:async_hooks');
const native = require('./wharf.node');

function failure(code, message) {
  return Object.assign(new Error(message), { code });
}

function interruption() {
  return failure('WHARF_INTERRUPTED', 'the database was closed');
}

class Connection {
  handle;
  isOpen = true; // until nothing native is left of it
  #calls = new Map();
  #lastCall = 0;
  #tasks = new Set(); // that a close lets finish
  #closing;

  static async open(path, settings, label) {
    const connection = new Connection();
    connection.handle = await native.open(path, settings, label, connection);
    return connection;
  }

  get isInBody() {
    return this.isOpen && native.isInBody(this.handle);
  }

  inBackground(start, ...parameters) {
    return this.#track(() => start(this.handle, ...parameters));
  }

  commit(start, ...parameters) {
    this.#checkOutsideBody();
    return this.inOwnThread(start, ...parameters);
  }

  inOwnThread(start, ...parameters) {
    return this.#track(() => this.#begin({}, start, parameters));
  }

  // `body` gets a transaction's number. What it throws may rest on commits that are not durable yet, so that waits too.
  async update(body) {
    this.#checkOutsideBody();
    const call = { body, context: new AsyncResource('wharf.update'), run: undefined };
    await this.#track(() => this.#begin(call, native.update, []));
    if (call.run.threw) throw call.run.error;
    return call.run.result;
  }

  async wait(signal, start, ...parameters) {
    this.checkOpen();
    signal?.throwIfAborted();
    const call = {};
    const abort = () => this.#cancel(call, signal.reason);
    const ended = this.#begin(call, start, parameters);
    signal?.addEventListener('abort', abort);
    try {
      return await ended;
    } finally {
      signal?.removeEventListener('abort', abort);
    }
  }

  checkOpen() {
    if (this.#closing) throw failure('WHARF_INVALID_ARGUMENT', 'this database is closed; open it again');
  }

  // For a call that began before the close, and is between two of its waits.
  throwIfInterrupted() {
    if (this.#closing) throw interruption();
  }

  close() {
    return (this.#closing ??= this.#close());
  }

  // The native half calls these three.
  settle(number, error, position, certain) {
    this.settleWith(number, error, { position, certain });
  }

  settleWith(number, error, result) {
    const call = this.#calls.get(number);
    this.#calls.delete(number);
    if (this.#calls.size === 0) native.keepAlive(this.handle, false);
    if (error === undefined) call.resolve(result);
    else call.reject(error);
  }

  runBody(number, transaction) {
    const call = this.#calls.get(number);
    try {
      call.run = { result: call.context.runInAsyncScope(call.body, undefined, transaction) };
    } catch (error) {
      call.run = { threw: true, error };
    }
    native.endBody(this.handle, call.run.threw === true);
  }

  // The engine's own check would come later, on the thread that orders commits.
  #checkOutsideBody() {
    if (!this.isInBody) return;
    throw failure(
      'WHARF_INVALID_ARGUMENT',
      'this is the body of an update on the same database, and each rerun of it would commit again; ' +
        "write through the body's own transaction, or commit after the update",
    );
  }

  async #track(start) {
    this.checkOpen();
    const task = start();
    this.#tasks.add(task);
    try {
      return await task;
    } finally {
      this.#tasks.delete(task);
    }
  }

  #begin(call, start, parameters) {
    call.number = ++this.#lastCall;
    call.wait = start(this.handle, call.number, ...parameters);
    if (this.#calls.size === 0) native.keepAlive(this.handle, true);
    this.#calls.set(call.number, call);
    return new Promise((resolve, reject) => Object.assign(call, { resolve, reject }));
  }

  #cancel(call, reason) {
    if (call.wait === undefined || !this.#calls.has(call.number)) return;
    native.cancel(this.handle, call.wait);
    this.settle(call.number, reason);
  }

  async #close() {
    for (const call of this.#calls.values()) this.#cancel(call, interruption());
    // One call takes only about two million.
    for (const task of this.#tasks) await Promise.allSettled([task]);
    this.isOpen = false;
    await native.close(this.handle);
  }
}

module.exports = { Connection, failure, native };
