// One table of a Wharf database, as an abstract-level database.
'use strict';

const { existsSync } = require('node:fs');
const {
  AbstractChainedBatch,
  AbstractIterator,
  AbstractLevel,
  AbstractSnapshot,
  AbstractSublevel,
} = require('abstract-level');
const { open } = require('./index');
const { copyOf, intersect, keyAfter, toBuffer } = require('./ranges');

const bytesPerBatch = 1 << 20;

function boundsOf({ gt, gte, lt, lte }) {
  const given = (bound, convert) => (bound === undefined ? undefined : convert(bound));
  return [given(gte, toBuffer) ?? given(gt, keyAfter), given(lte, keyAfter) ?? given(lt, toBuffer)];
}

function inFormat(bytes, format) {
  return format === 'utf8' ? bytes?.toString() : bytes;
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
  #snapshot;
  #rows;

  // A bad bound is refused by the first read, since a database cannot close once the making of an iterator has failed.
  constructor(level, table, snapshot, options) {
    super(level, options);
    this.#table = table;
    this.#options = { ...options };
    for (const name of ['gt', 'gte', 'lt', 'lte']) this.#options[name] = copyOf(options[name]);
    this.#snapshot = snapshot;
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

  _seek(key) {
    const target = toBuffer(key);
    const from = this.#options.reverse ? [undefined, keyAfter(target)] : [target, undefined];
    const bounds = boundsOf(this.#options);
    this.#rows?.return();
    const [begin, end] = intersect(bounds, [target, keyAfter(target)]);
    this.#start(Buffer.compare(begin, end) < 0 ? intersect(bounds, from) : [target, target]);
  }

  async _close() {
    this.#rows?.return();
    if (!this.#options.snapshot) this.#snapshot.close();
  }

  #start([begin, end]) {
    const range = { begin, end, reverse: this.#options.reverse };
    this.#rows = this.#snapshot[this.#options.values ? 'scan' : 'keys'](this.#table, range);
  }

  #nextEntry() {
    if (!this.#rows) this.#start(boundsOf(this.#options));
    const { done, value: row } = this.#rows.next();
    if (done) return undefined;
    const { keys, values, keyEncoding, valueEncoding } = this.#options;
    const [key, value] = values ? row : [row, undefined];
    return [keys ? inFormat(key, keyEncoding) : undefined, inFormat(value, valueEncoding)];
  }
}

// The caller may use the same bytes for its next write.
class LevelBatch extends AbstractChainedBatch {
  #operations = [];

  constructor(level) {
    super(level, { add: true });
  }

  _add(operation) {
    this.#operations.push({ ...operation, key: copyOf(operation.key), value: copyOf(operation.value) });
  }

  _clear() {
    this.#operations = [];
  }

  _write(options) {
    return this.db._batch(this.#operations, options);
  }
}

const strictEncodings = new WeakMap();

// The encodings of bytes take strings too, and would give one key for all halves of surrogate pairs.
function strict(encoding) {
  if (!['buffer', 'view'].includes(encoding.commonName)) return encoding;
  if (!strictEncodings.has(encoding)) {
    const encode = (key) => encoding.encode(typeof key === 'string' ? toBuffer(key) : key);
    const checked = Object.create(encoding, { encode: { value: encode } });
    strictEncodings.set(encoding, checked).set(checked, checked);
  }
  return strictEncodings.get(encoding);
}

class Sublevel extends AbstractSublevel {
  keyEncoding(encoding) {
    return strict(super.keyEncoding(encoding));
  }

  _chainedBatch() {
    return new LevelBatch(this);
  }

  _sublevel(name, options) {
    return new Sublevel(this, name, options);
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
    // Strings come as they are, since abstract-level's conversion gives one key for all halves of surrogate pairs.
    super(
      {
        encodings: { buffer: true, utf8: true },
        ...Object.fromEntries(supports.map((name) => [name, true])),
      },
      options,
    );
    this.#location = location;
    this.#tableName = table;
    this.#wharfOptions = wharf;
  }

  get location() {
    return this.#location;
  }

  keyEncoding(encoding) {
    return strict(super.keyEncoding(encoding));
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
    return this.#read(options, (snapshot) => this.#valueIn(snapshot, key, options));
  }

  async _get(key, options) {
    return this._getSync(key, options);
  }

  async _getMany(keys, options) {
    return this.#read(options, (snapshot) => keys.map((key) => this.#valueIn(snapshot, key, options)));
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

  _sublevel(name, options) {
    return new Sublevel(this, name, options);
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

  #valueIn(snapshot, key, { valueEncoding }) {
    return inFormat(snapshot.get(this.#table, key), valueEncoding);
  }

  #read(options, work) {
    return options.snapshot ? work(options.snapshot.snapshot) : this.#db.read(work);
  }
}

module.exports = { WharfLevel };
