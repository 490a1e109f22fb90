// One table of a Wharf database, as an abstract-level database.
'use strict';

const { existsSync } = require('node:fs');
const { AbstractChainedBatch, AbstractIterator, AbstractLevel, AbstractSnapshot } = require('abstract-level');
const { open } = require('./index');
const { copyOf, intersect, keyAfter } = require('./ranges');

const bytesPerBatch = 1 << 20;

function boundsOf({ gt, gte, lt, lte }) {
  return [gte ?? (gt && keyAfter(gt)), lte ? keyAfter(lte) : lt].map(copyOf);
}

class LevelSnapshot extends AbstractSnapshot {
  constructor(snapshot, options) {
    super(options);
    this.snapshot = snapshot;
  }

  async _close() {
    this.snapshot.close();
  }
}

class LevelIterator extends AbstractIterator {
  #table;
  #options;
  #bounds;
  #snapshot;
  #rows;

  constructor(level, table, snapshot, options) {
    super(level, options);
    this.#table = table;
    this.#options = options;
    this.#snapshot = snapshot;
    this.#bounds = boundsOf(options);
    this.#start(this.#bounds);
  }

  async _next() {
    return this.#nextEntry();
  }

  async _nextv(size) {
    const entries = [];
    for (
      let entry, bytes = 0;
      entries.length < size && bytes < bytesPerBatch && (entry = this.#nextEntry());
    ) {
      entries.push(entry);
      bytes += (entry[0]?.length ?? 0) + (entry[1]?.length ?? 0);
    }
    return entries;
  }

  _seek(target) {
    const from = this.#options.reverse ? [undefined, keyAfter(target)] : [target, undefined];
    this.#rows.return();
    const bounds = this.#bounds;
    const [begin, end] = intersect(bounds, [target, keyAfter(target)]);
    this.#start(Buffer.compare(begin, end) < 0 ? intersect(bounds, from) : [target, target]);
  }

  async _close() {
    this.#rows.return();
    if (!this.#options.snapshot) this.#snapshot.close();
  }

  #start([begin, end]) {
    const range = { begin, end, reverse: this.#options.reverse };
    this.#rows = this.#snapshot[this.#options.values ? 'scan' : 'keys'](this.#table, range);
  }

  #nextEntry() {
    const { done, value: row } = this.#rows.next();
    if (done) return undefined;
    const [key, value] = this.#options.values ? row : [row, undefined];
    return [this.#options.keys ? key : undefined, value];
  }
}

// The caller may use the same bytes for its next write.
class LevelBatch extends AbstractChainedBatch {
  #operations = [];

  constructor(level) {
    super(level, { add: true });
  }

  _add({ type, key, value }) {
    this.#operations.push({ type, key: copyOf(key), value: copyOf(value) });
  }

  _clear() {
    this.#operations = [];
  }

  _write() {
    return this.db._batch(this.#operations);
  }
}

class WharfLevel extends AbstractLevel {
  #location;
  #tableName;
  #wharfOptions;
  #db;
  #table;

  constructor(location, { table = 'level', wharf = {}, ...options } = {}) {
    if (typeof location !== 'string' || location === '') throw new TypeError('the location must be a path');
    const supports = [
      'has',
      'getSync',
      'explicitSnapshots',
      'createIfMissing',
      'errorIfExists',
      'permanence',
    ];
    super(
      { encodings: { buffer: true }, ...Object.fromEntries(supports.map((name) => [name, true])) },
      options,
    );
    this.#location = location;
    this.#tableName = table;
    this.#wharfOptions = wharf;
  }

  get location() {
    return this.#location;
  }

  async _open({ createIfMissing, errorIfExists }) {
    const exists = existsSync(this.#location);
    if (exists && errorIfExists) throw new Error(`${this.#location} already exists`);
    if (!exists && !createIfMissing) throw new Error(`${this.#location} does not exist`);
    const db = await open(this.#location, { create: createIfMissing, ...this.#wharfOptions });
    try {
      this.#table = await db.table(this.#tableName);
    } catch (error) {
      await db.close();
      throw error;
    }
    this.#db = db;
  }

  _close() {
    return this.#db.close();
  }

  _getSync(key, options) {
    return this.#read(options, (snapshot) => snapshot.get(this.#table, key));
  }

  async _get(key, options) {
    return this._getSync(key, options);
  }

  async _getMany(keys, options) {
    return this.#read(options, (snapshot) => keys.map((key) => snapshot.get(this.#table, key)));
  }

  async _has(key, options) {
    return (await this._hasMany([key], options))[0];
  }

  async _hasMany(keys, options) {
    const has = (snapshot, key) =>
      [...snapshot.keys(this.#table, { begin: key, end: keyAfter(key) })].length > 0;
    return this.#read(options, (snapshot) => keys.map((key) => has(snapshot, key)));
  }

  _put(key, value) {
    return this.#db.put(this.#table, key, value);
  }

  _del(key) {
    return this.#db.erase(this.#table, key);
  }

  _batch(operations) {
    const table = this.#table;
    return this.#db.batch(
      operations.map(({ type, key, value }) => ({
        type: type === 'put' ? type : 'erase',
        table,
        key,
        value,
      })),
    );
  }

  _chainedBatch() {
    return new LevelBatch(this);
  }

  _clear(options) {
    const [begin, end] = boundsOf(options);
    const limit = options.limit < 0 ? Infinity : options.limit;
    return this.#db.update((txn) => {
      if (limit === Infinity && !options.snapshot) return txn.eraseRange(this.#table, { begin, end });
      const from = options.snapshot?.snapshot ?? txn;
      for (const key of from.keys(this.#table, { begin, end, limit, reverse: options.reverse }))
        txn.erase(this.#table, key);
    });
  }

  _iterator(options) {
    return new LevelIterator(this, this.#table, options.snapshot?.snapshot ?? this.#db.snapshot(), options);
  }

  _snapshot(options) {
    return new LevelSnapshot(this.#db.snapshot(), options);
  }

  #read(options, work) {
    return options.snapshot ? work(options.snapshot.snapshot) : this.#db.read(work);
  }
}

module.exports = { WharfLevel };
