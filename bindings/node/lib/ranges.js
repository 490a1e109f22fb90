// Ranges of keys.
'use strict';

const { isUint8Array } = require('node:util').types;

function toBuffer(bytes) {
  if (typeof bytes === 'string' && /\p{Surrogate}/u.test(bytes))
    throw new TypeError('a key or a bound has half of a surrogate pair, which UTF-8 cannot hold');
  if (typeof bytes === 'string' || bytes instanceof Uint8Array) return Buffer.from(bytes);
  throw new TypeError('a bound must be a string, a Buffer or a Uint8Array');
}

// For a value that is used later, when the caller may have changed its bytes.
function copyOf(value) {
  return isUint8Array(value) ? Buffer.from(value) : value;
}

function keyAfter(key) {
  return Buffer.concat([toBuffer(key), Buffer.of(0)]);
}

// The first key after all those that have the prefix, if there is one.
function prefixEnd(prefix) {
  const last = prefix.findLastIndex((byte) => byte !== 0xff);
  return last < 0 ? undefined : Buffer.concat([prefix.subarray(0, last), Buffer.of(prefix[last] + 1)]);
}

// The keys that are in both. An undefined bound is no limit.
function intersect([begin, end], [otherBegin, otherEnd]) {
  const sorted = (...bounds) => bounds.filter((bound) => bound !== undefined).sort(Buffer.compare);
  return [sorted(begin, otherBegin).at(-1), sorted(end, otherEnd)[0]];
}

// A promise, a Map or another class's instance may have none of the expected properties, and so would pass for no limit.
// Each `vm` context has an Object.prototype of its own.
function isPlainObject(value) {
  if (typeof value !== 'object' || value === null) return false;
  const prototype = Object.getPrototypeOf(value);
  return prototype === null || Object.hasOwn(prototype, 'isPrototypeOf');
}

// A misspelt bound would widen the range, and so what is erased.
function checkNames(options, names) {
  if (!isPlainObject(options))
    throw new TypeError(`the options must be a plain object with any of ${names.join(', ')}`);
  const unknown = Object.keys(options).find((name) => !names.includes(name));
  if (unknown !== undefined) throw new TypeError(`"${unknown}" is none of the options ${names.join(', ')}`);
}

// [begin, end] for { begin, end, prefix }.
function boundsOf(range, ...otherNames) {
  checkNames(range, ['begin', 'end', 'prefix', ...otherNames]);
  const [begin, end, prefix] = [range.begin, range.end, range.prefix].map((bound) =>
    bound === undefined ? undefined : toBuffer(bound),
  );
  return prefix === undefined ? [begin, end] : intersect([begin, end], [prefix, prefixEnd(prefix)]);
}

function limitOf({ limit = Infinity }) {
  if (limit === Infinity || (Number.isInteger(limit) && limit >= 0)) return limit;
  throw new TypeError('a limit must be a whole number, and not negative');
}

module.exports = { boundsOf, checkNames, copyOf, intersect, isPlainObject, keyAfter, limitOf, toBuffer };
