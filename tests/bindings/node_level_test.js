// The test suite of abstract-level. The arguments are the built package and an empty folder.
'use strict';

const { join } = require('node:path');
const suite = require('abstract-level/test');
const test = require('tape');

const [packageFolder, folder] = process.argv.slice(2);
const { WharfLevel } = require(join(packageFolder, 'level.js'));

let count = 0;
suite({ test, factory: (options) => new WharfLevel(join(folder, `${++count}.db`), options) });

test('a seek outside the range ends the iterator', async (t) => {
  const level = new WharfLevel(join(folder, 'seek.db'));
  await level.batch([...'345'].map((key) => ({ type: 'put', key, value: key })));
  for (const reverse of [false, true]) {
    const keys = level.keys({ gt: '3', lt: '5', reverse });
    keys.seek(reverse ? '5' : '3');
    t.same(await keys.all(), []);
  }
  await level.close();
});

test('a clear keeps the range that it was called with', async (t) => {
  const level = new WharfLevel(join(folder, 'clear.db'));
  await level.batch([...'345'].map((key) => ({ type: 'put', key, value: key })));
  const gte = Buffer.from('5');
  const cleared = level.clear({ gte, keyEncoding: 'buffer' });
  gte.write('3');
  await cleared;
  t.same(await level.keys().all(), ['3', '4']);
  await level.close();
});

test('a chained batch keeps the bytes that each write was given, in a sublevel too', async (t) => {
  const encodings = { keyEncoding: 'buffer', valueEncoding: 'buffer' };
  const root = new WharfLevel(join(folder, 'chained.db'), encodings);
  const outer = root.sublevel('outer', encodings);
  for (const level of [root, outer, outer.sublevel('inner', encodings)]) {
    await level.open();
    const batch = level.batch();
    const bytes = Buffer.alloc(1);
    for (const digit of '123') batch.put(bytes.fill(digit), bytes);
    batch.del(bytes.fill('2'));
    bytes.fill('4');
    await batch.write();
    t.same((await level.iterator().all()).map(String), ['1,1', '3,3']);
  }
  await root.close();
});

test('a key or a bound with half of a surrogate pair is refused', async (t) => {
  const root = new WharfLevel(join(folder, 'halves.db'));
  for (const level of [root, root.sublevel('part')]) {
    await level.put('\ufffd', 'kept');
    const key = '\ud800';
    const calls = [
      () => level.put(key, 'other'),
      () => level.put(key, 'other', { keyEncoding: 'buffer' }),
      () => level.batch().put(key, 'other', { keyEncoding: 'view' }).write(),
      () => level.sublevel('bytes', { keyEncoding: 'buffer' }).put(key, 'other'),
      () => level.del(key),
      () => level.get(key),
      () => level.getMany([key]),
      () => level.has(key),
      () => level.batch([{ type: 'put', key, value: 'other' }]),
      () => level.batch().del(key).write(),
      () => level.clear({ gte: key }),
      () => level.keys({ lte: key }).all(),
    ];
    for (const call of calls) {
      const error = await Promise.resolve()
        .then(call)
        .catch((thrown) => thrown);
      t.match(String(error), /TypeError.*surrogate/, String(call));
    }
    t.same(await level.iterator().all(), [['\ufffd', 'kept']]);
  }
  await root.close();
});
