// The Node package, whose folder is the argument. The linter checks this file against the package's types.
'use strict';

const assert = require('node:assert/strict');
const { AsyncLocalStorage } = require('node:async_hooks');
const { execFile, execFileSync, spawn } = require('node:child_process');
const { once } = require('node:events');
const { mkdtempSync, readdirSync, rmSync } = require('node:fs');
const { tmpdir } = require('node:os');
const { join } = require('node:path');
const { Readable } = require('node:stream');
const { test } = require('node:test');
const { inspect, promisify } = require('node:util');
const { Worker } = require('node:worker_threads');

const packageFolder = process.argv[2];
/** @type {typeof import('wharfdb')} */
const wharf = require(packageFolder);

/** @typedef {{ db: import('wharfdb').Database, table: import('wharfdb').Table, path: string, folder: string }} Fixture */

/** @param {string} name @param {(fixture: Fixture) => Promise<void>} body */
function testOnDatabase(name, body) {
  test(name, async () => {
    const folder = mkdtempSync(join(tmpdir(), 'wharf-node-'));
    const path = join(folder, 'test.db');
    const db = await wharf.open(path, { timeout: 120_000, label: 'tests' });
    try {
      await body({ db, table: await db.table('t'), path, folder });
    } finally {
      await db.close();
      rmSync(folder, { recursive: true });
    }
  });
}

/** A program that runs `code` with `db` and `table`. @param {string} path @param {string} code */
function programFor(path, code) {
  return `require(${JSON.stringify(packageFolder)}).open(${JSON.stringify(path)}, { timeout: 120000 })
    .then(async (db) => { const table = await db.table('t'); ${code} })`;
}

/** @param {string} path @param {string} code */
async function runProcess(path, code) {
  return (await promisify(execFile)(process.execPath, ['-e', programFor(path, code)])).stdout;
}

/** @param {Iterable<Buffer | Buffer[]>} rows */
const texts = (rows) => Array.from(rows, String);
/** @param {Fixture} fixture */
const keysIn = ({ db, table }) => db.read((snapshot) => texts(snapshot.keys(table)));
/** @type {any} */
const wrong = 42;

testOnDatabase('a key or a bound with half of a surrogate pair is refused', async (fixture) => {
  const { db, table } = fixture;
  await db.put(table, 'a\ufffd\ud83d\ude00', '\ud83d');
  for (const key of ['a\ud83d', 'a\udc80', 'a\ufffd\ud83d']) {
    await assert.rejects(db.put(table, key, ''), /surrogate/);
    await assert.rejects(db.erase(table, key), /surrogate/);
    await assert.rejects(
      db.update((txn) => txn.add(table, key, 1)),
      /surrogate/,
    );
    await assert.rejects(
      db.update((txn) => txn.eraseRange(table, { begin: key })),
      /surrogate/,
    );
    assert.throws(() => db.get(table, key), /surrogate/);
  }
  assert.deepEqual(keysIn(fixture), ['a\ufffd\ud83d\ude00']);
});

testOnDatabase(
  'Buffers of every size stay whole, whatever is done to their neighbours',
  async ({ db, table }) => {
    const sizes = Array.from({ length: 2100 }, (_, size) => size);
    const keyOf = (/** @type {number} */ size) => String(size).padStart(4);
    const valueOf = (/** @type {number} */ size) => Buffer.alloc(size, keyOf(size));
    await db.batch(sizes.map((size) => ({ type: 'put', table, key: keyOf(size), value: valueOf(size) })));
    const streamed = db.get(table, keyOf(8));
    assert.ok(streamed);
    const values = sizes.map((size) => {
      db.get(table, keyOf(size))?.fill(0);
      return db.get(table, keyOf(size));
    });
    const rows = db.read((snapshot) => [...snapshot.scan(table)]);
    await new ReadableStream({ type: 'bytes', start: (stream) => stream.enqueue(streamed) }).cancel();
    assert.deepEqual(values, sizes.map(valueOf));
    assert.deepEqual(
      rows,
      sizes.map((size) => [Buffer.from(keyOf(size)), valueOf(size)]),
    );
  },
);

testOnDatabase('a key or value that is sent to a worker takes no other row along', async ({ db, table }) => {
  await db.batch(['public', 'secret'].map((key) => ({ type: 'put', table, key, value: key })));
  const scanned = db.read((snapshot) => [...snapshot.scan(table)].flat());
  for (const bytes of [...scanned, db.get(table, 'public')]) {
    assert.ok(bytes);
    assert.deepEqual(Buffer.from(structuredClone(bytes).buffer), bytes);
  }
});

testOnDatabase(
  'rows of any bytes come back in order, by range, prefix and direction',
  async ({ db, table }) => {
    const keys = ['', 'a', 'a\0', 'ab', 'b', 'é'];
    await db.batch(keys.map((key) => ({ type: 'put', table, key, value: key })));
    await db.put(table, Uint8Array.of(0xff, 0xff), Buffer.alloc(100_000, 7));
    assert.deepEqual(db.get(table, ''), Buffer.alloc(0));
    assert.equal(db.get(table, 'absent'), undefined);
    db.read((snapshot) => {
      assert.deepEqual(texts(snapshot.keys(table, { limit: 6 })), keys);
      assert.deepEqual(texts(snapshot.keys(table, { prefix: 'a', reverse: true })), ['ab', 'a\0', 'a']);
      assert.deepEqual(texts(snapshot.scan(table, { prefix: 'a', begin: 'aa', end: 'z' })), ['ab,ab']);
      const [[, large]] = snapshot.scan(table, { prefix: Buffer.of(0xff) });
      assert.deepEqual(large, Buffer.alloc(100_000, 7));
      assert.deepEqual([snapshot.tableNames(), snapshot.findTable('t')], [['t'], table]);
    });
  },
);

testOnDatabase('a transaction has counters, savepoints, ranges and tables', async (fixture) => {
  const { db, table } = fixture;
  await db.update((txn) => {
    for (const key of ['a1', 'a2', 'b', 'c']) txn.put(table, key, 'v');
    txn.eraseRange(table, { prefix: 'a' });
    txn.erase(table, 'c');
    txn.add(table, 'n', 5);
    txn.add(table, 'n', -7n);
    txn.dropTable(txn.createTable('brief'));
    const savepoint = txn.savepoint();
    txn.put(table, 'undone', 'v');
    txn.rollbackTo(savepoint);
  });
  assert.deepEqual(keysIn(fixture), ['b', 'n']);
  assert.equal(db.get(table, 'n')?.readBigInt64LE(), -2n);
});

testOnDatabase(
  'updates of one key by many tasks and processes each count once',
  async ({ db, table, path }) => {
    const code = `await Promise.all(Array.from({ length: 200 }, () =>
    db.update((txn) => txn.put(table, 'n', String(Number(txn.get(table, 'n') ?? 0) + 1)))))`;
    await Promise.all([1, 2, 3, 4].map(() => runProcess(path, code)));
    assert.equal(String(db.get(table, 'n')), '800');
  },
);

testOnDatabase(
  'commits keep the order of their calls, and one that fails spoils no other',
  async (fixture) => {
    const { db, table } = fixture;
    const value = Buffer.from('first');
    const outcomes = Promise.allSettled([
      db.put(table, 'k', value),
      db.batch([
        { type: 'put', table, key: 'never', value: 'v' },
        { type: 'put', table, key: 'k'.repeat(5000), value: 'v' },
      ]),
      db.update((txn) => {
        txn.put(table, 'never', 'v');
        throw new RangeError('mine');
      }),
      db.update((txn) => String(txn.get(table, 'k'))),
      db.erase(table, 'k'),
    ]);
    value.fill(0);
    assert.deepEqual(
      (await outcomes).map((end) =>
        end.status === 'fulfilled' ? end.value : (end.reason.code ?? end.reason.message),
      ),
      [undefined, 'WHARF_LIMIT_EXCEEDED', 'mine', 'first', undefined],
    );
    assert.deepEqual(keysIn(fixture), []);
  },
);

testOnDatabase(
  'a body that awaits commits nothing, and no transaction outlives its body',
  async (fixture) => {
    const { db, table } = fixture;
    // @ts-expect-error the types refuse it too
    const awaiting = db.update(async (txn) => txn.put(table, 'k', 'v'));
    await assert.rejects(awaiting, /use begin/);
    const kept = await db.update((txn) => txn);
    assert.throws(() => kept.put(table, 'k', 'v'), /has ended/);
    assert.deepEqual(keysIn(fixture), []);
  },
);

testOnDatabase('a body that leaves a promise pending or rejected commits nothing', async (fixture) => {
  const { db, table } = fixture;
  /** @type {((txn: import('wharfdb').Transaction) => unknown)[]} */
  const looseEnds = [
    async (txn) => {
      await undefined;
      txn.put(table, 'second', 'half');
    },
    async () => assert.fail('before its second write'),
    (txn) => Promise.resolve({ then: () => txn.put(table, 'second', 'half') }),
    (txn) => Promise.resolve().then(() => txn.put(table, 'second', 'half')),
    () => new (class extends Promise {})(() => {}),
  ];
  for (const looseEnd of looseEnds) {
    const update = db.update((txn) => {
      txn.put(table, 'first', 'half');
      [txn].forEach(looseEnd);
    });
    await assert.rejects(update, { name: 'TypeError', message: /nothing was committed/ });
  }
  assert.deepEqual(keysIn(fixture), []);
  await db.update((txn) => ['<pending>'].forEach(async (key) => txn.put(table, key, '') ?? key));
  assert.deepEqual(keysIn(fixture), ['<pending>']);
});

testOnDatabase("a body's pending promise is seen in a program that inspects in colour", async (fixture) => {
  const { db, table } = fixture;
  inspect.defaultOptions.colors = true;
  const update = db.update((txn) => {
    txn.put(table, 'first', 'half');
    new Promise(() => {});
  });
  await assert
    .rejects(update, /nothing was committed/)
    .finally(() => (inspect.defaultOptions.colors = false));
  assert.deepEqual(keysIn(fixture), []);
});

testOnDatabase(
  "a timer or callback that uses a body's transaction is told why it cannot",
  async (fixture) => {
    const { db, table } = fixture;
    for (const defer of [setTimeout, setImmediate, queueMicrotask, process.nextTick]) {
      /** @type {(error: unknown) => void} */
      let report;
      const reported = new Promise((resolve) => (report = resolve));
      await db.update((txn) => {
        defer(() => {
          try {
            report(txn.put(table, 'late', ''));
          } catch (error) {
            report(error);
          }
        });
      });
      assert.match(String(await reported), /has returned; for a timer, a callback or an await, use begin/);
    }
    assert.deepEqual(keysIn(fixture), []);
  },
);

testOnDatabase("a body runs in its caller's asynchronous context", async ({ db }) => {
  const storage = new AsyncLocalStorage();
  assert.equal(await storage.run('mine', () => db.update(() => storage.getStore())), 'mine');
});

testOnDatabase(
  'a transaction that spans awaits conflicts, and a snapshot stays as it was',
  async ({ db, table }) => {
    const [before, winner, loser] = [db.snapshot(), db.begin(), db.begin()];
    for (const txn of [winner, loser]) txn.put(table, 'k', txn.get(table, 'k') ?? 'first');
    await winner.commit();
    await assert.rejects(loser.commit(), { code: 'WHARF_CONFLICT' });
    await assert.rejects(winner.commit(), /has ended/);
    assert.equal(before.get(table, 'k'), undefined);
    assert.ok(db.read((after) => after.point().number) > before.point().number);
    const rows = before.scan(table);
    before.close();
    assert.throws(() => rows.next(), /has ended/);
  },
);

testOnDatabase('bad input is refused by name', async ({ db, table, folder }) => {
  await assert.rejects(db.put(table, wrong, 'v'), /a key must be a string/);
  await assert.rejects(db.put(table, 'k', /** @type {any} */ (undefined)), /a value must be/);
  await assert.rejects(db.put(wrong, 'k', 'v'), /a table must be a bigint/);
  await assert.rejects(db.table('a\0b'), /zero byte/);
  // @ts-expect-error it is misspelt
  const erasing = db.update((txn) => txn.eraseRange(table, { start: 'a' }));
  await assert.rejects(erasing, /"start" is none of/);
  await assert.rejects(wharf.open(join(folder, 'none'), { create: false }), { code: 'WHARF_NOT_FOUND' });
  await assert.rejects(wharf.open(join(folder, 'none'), { readOnly: wrong }), /true or false/);
});

testOnDatabase('records keep their types, keys, indexes and constraints', async ({ db }) => {
  /** @type {import('wharfdb').Records<{ id: number, name: string, port: string | null, tons: number, big: bigint, photo: Buffer }>} */
  const ships = await db.records(
    'ships',
    'id integer primary key, name text not null unique, port text, tons real, big integer, photo blob, index(port, tons)',
  );
  const fields = { name: 'Åland', port: 'Kiel', tons: 0.5, big: -(2n ** 63n), photo: Buffer.of(0, 255) };
  const { id } = await db.update((txn) => ships.insert(txn, fields));
  await db.update((txn) => {
    ships.put(txn, { id: 1, name: 'Borealis', port: 'Kiel', tons: 900 });
    assert.equal(ships.update(txn, 1, { tons: 950, port: undefined })?.port, 'Kiel');
    assert.throws(() => ships.insert(txn, { name: 'Borealis' }), { code: 'WHARF_CONSTRAINT' });
    assert.throws(() => ships.insert(txn, { name: wrong }), { code: 'WHARF_INVALID_ARGUMENT' });
    assert.equal(ships.erase(txn, 2), false);
  });
  const again = await db.records('ships');
  db.read((snapshot) => {
    assert.deepEqual(again.get(snapshot, [id]), { id, ...fields });
    const heaviest = ships.find(snapshot, {
      where: { port: 'Kiel' },
      orderBy: 'tons',
      reverse: true,
      end: 1000,
    });
    assert.deepEqual(
      Array.from(heaviest, (ship) => ship.tons),
      [950, 0.5],
    );
    const countUpTo = (/** @type {object} */ bound) =>
      [...ships.find(snapshot, { where: { port: 'Kiel' }, orderBy: 'tons', ...bound })].length;
    assert.deepEqual([{ end: 950 }, { through: 950 }, { through: 949 }].map(countUpTo), [1, 2, 1]);
    assert.throws(() => [...ships.find(snapshot, { where: { port: undefined } })], TypeError);
  });
  const logins = await db.records('logins', 'name text primary key, ends integer, expire(ends)');
  await db.update((txn) => logins.insert(txn, { name: 'old', ends: 1 }));
  assert.equal(await logins.sweep(), 1);
  await db.update((txn) => ships.dropIndex(txn, 'index(port, tons)'));
  await db.update((txn) => ships.drop(txn));
  await assert.rejects(db.records('ships'), { code: 'WHARF_NOT_FOUND' });
});

testOnDatabase('text that is not UTF-8 leads back to its own record', async ({ db }) => {
  const files = await db.records('files', 'name text primary key');
  const rows = await db.table('records/files');
  const names = ['caf\xe8', 'caf\xe9', 'caf\xef\xbf\xbd', '\xf0\x9f\x92\x80\xed\xa0\x80\xc3\xa9\xc3'];
  await db.update((txn) => {
    for (const name of names) txn.put(rows, Buffer.from(`\x01${name}\0\x01`, 'latin1'), '');
  });
  await db.update((txn) => {
    const found = Array.from(files.find(txn), (file) => String(file.name));
    assert.deepEqual(found, ['caf\udce8', 'caf\udce9', 'caf\ufffd', '\u{1f480}\udced\udca0\udc80é\udcc3']);
    for (const name of ['caf\ud83d', '\udcc3\udca9', '\udc41'])
      assert.throws(() => files.put(txn, { name }), /surrogate/);
    for (const name of found) assert.ok(files.erase(txn, name));
    assert.deepEqual([...files.find(txn)], []);
  });
});

testOnDatabase(
  "a wait ends with another process's change, its signal or a close",
  async ({ db, table, path }) => {
    const after = db.read((snapshot) => snapshot.position());
    const controller = new AbortController();
    const aborted = assert.rejects(db.waitForCommit(after, { signal: controller.signal }), {
      name: 'AbortError',
    });
    const closed = assert.rejects(db.waitForChange(table, after, { key: 'k' }), {
      code: 'WHARF_INTERRUPTED',
    });
    const changed = db.waitForChange(table, after, { prefix: 'k' });
    controller.abort();
    await runProcess(path, `await db.put(table, 'k2', 'v')`);
    assert.equal((await changed).certain, true);
    await Promise.all([aborted, closed, db.close()]);
  },
);

testOnDatabase('the feed gives each commit, and waits for the next', async ({ db, table, path }) => {
  await promisify(execFile)(String(process.env.WHARF_COMMAND), ['feed', 'enable', path, 't']);
  const feed = db.feed(db.read((snapshot) => snapshot.point()));
  const [{ value: first }] = await Promise.all([feed.next(), db.put(table, 'k', 'v')]);
  const summary = () =>
    Array.from(first.changes(), (change) => `${change.kind} ${change.table} ${change.key} ${change.value}`);
  assert.deepEqual([first.label, summary(), summary()], ['tests', ['put t k v'], ['put t k v']]);
  const [{ value: second }] = await Promise.all([feed.next(), db.erase(table, 'k')]);
  assert.equal([...second.changes()][0].kind, 'erase');
  assert.throws(summary, /moved on/);
  await db.close();
  await assert.rejects(feed.next(), { code: 'WHARF_INTERRUPTED' });
});

testOnDatabase("the feed's records are decoded", async ({ db, path }) => {
  const ships = await db.records('ships', 'id integer primary key, name text');
  await promisify(execFile)(String(process.env.WHARF_COMMAND), ['feed', 'enable', path, 'ships']);
  const feed = db.feed(db.read((snapshot) => snapshot.point()));
  const ship = await db.update((txn) => ships.insert(txn, { name: 'Aurora' }));
  const commit = (await feed.next()).value;
  const [{ key, value }] = commit.changes();
  assert.deepEqual(ships.decode(commit.point, key, value), ship);
  assert.deepEqual(ships.decode(commit.point, key), { id: ship.id });
  await db.update((txn) => ships.drop(txn));
  assert.equal(ships.decode(commit.point, key, value), undefined);
});

testOnDatabase(
  'a close finishes commits, ends snapshots and leaves one file',
  async ({ db, table, path, folder }) => {
    const forgotten = db.snapshot();
    await Promise.all([db.update((txn) => txn.put(table, 'k', 'v')), db.close()]);
    assert.deepEqual(readdirSync(folder), ['test.db']);
    assert.throws(() => forgotten.get(table, 'k'), /closed/);
    await assert.rejects(db.put(table, 'k', 'late'), /closed/);
    assert.equal(
      await runProcess(path, `db.put(table, 'l', 'unawaited'); console.log(String(db.get(table, 'k')))`),
      'v\n',
    );
    assert.deepEqual(readdirSync(folder), ['test.db']);
    assert.equal(await runProcess(path, `console.log(String(db.get(table, 'l')))`), 'unawaited\n');
  },
);

testOnDatabase('a body that its process or worker does not finish commits nothing', async (fixture) => {
  const { path } = fixture;
  await runProcess(path, `db.update((txn) => { txn.put(table, 'exit', 'v'); process.exit(0); })`);
  const code = `db.waitForChange(table, db.read((snapshot) => snapshot.position()));
    db.update((txn) => { txn.put(table, 'worker', 'v'); require('worker_threads').parentPort.postMessage(0); for (;;); });
    db.update((txn) => txn.put(table, 'queued', 'v'));`;
  const worker = new Worker(programFor(path, code), { eval: true });
  await once(worker, 'message');
  await worker.terminate();
  await fixture.db.update(() => {});
  assert.deepEqual(keysIn(fixture), []);
});

testOnDatabase(
  'a process that is killed keeps every commit that it was told of',
  async ({ db, table, path }) => {
    const code = `for (let n = 1; ; ++n) { await db.put(table, 'n', String(n)); require('fs').writeSync(1, n + ' '); }`;
    const child = spawn(process.execPath, ['-e', programFor(path, code)]);
    let told = '';
    child.stdout.on('data', (data) => (told += data).length > 300 && child.kill('SIGKILL'));
    await once(child, 'close');
    assert.ok(Number(db.get(table, 'n')) >= Math.max(50, ...told.split(' ').map(Number)));
  },
);

testOnDatabase('reports name a conflict, count commits and measure tables', async ({ db, table }) => {
  const loser = db.begin();
  loser.put(table, 'other', loser.get(table, 'hot') ?? '');
  await db.put(table, 'hot', '1');
  await assert.rejects(loser.commit(), { code: 'WHARF_CONFLICT' });

  const { conflicts, handles, holdUps } = await db.diagnose();
  const [{ table: name, key, isRange, recentConflicts, loser: handle }] = conflicts;
  assert.deepEqual([name, key, isRange, recentConflicts], ['t', Buffer.from('hot'), false, 1]);
  assert.deepEqual([handle.label, handles[0].processId, holdUps], ['tests', process.pid, []]);
  const { commits, durable } = await db.stats();
  assert.deepEqual([commits, typeof durable], [2, 'bigint']);
  assert.deepEqual(await db.tableSizes({ exact: true }), [
    { name: 't', rows: 1, bytes: 4096, exact: true, damaged: false },
  ]);
});

testOnDatabase('an update commits though a tick throws just after its body', async (fixture) => {
  const said = await runProcess(
    fixture.path,
    `process.on('uncaughtException', (error) => console.log(error.message));
     await db.update((txn) => {
       txn.put(table, 'k', 'v');
       for (const name of ['one', 'two']) process.nextTick(() => { throw new Error(name); });
     });
     await db.close();`,
  );
  assert.deepEqual(keysIn(fixture), ['k']);
  assert.deepEqual(said.trim().split('\n').sort(), ['one', 'two']);
});

testOnDatabase('writes and ranges of the wrong kind are refused', async (fixture) => {
  const { db, table } = fixture;
  const write = { type: 'put', table, key: 'new', value: 'v' };
  await db.put(table, 'kept', 'v');
  /** @type {any[]} */
  const batches = [write, Promise.resolve([write]), Readable.from([write]), 1, ''];
  for (const writes of batches) await assert.rejects(db.batch(writes), TypeError);
  /** @type {any[]} */
  const ranges = [Promise.resolve({ prefix: 'old' }), new Map([['prefix', 'old']]), [], new Date(), /old/];
  ranges.push(new (class Query {})(), Object.create({ prefx: 'old' }));
  for (const range of ranges)
    await assert.rejects(
      db.update((txn) => txn.eraseRange(table, range)),
      TypeError,
    );
  assert.deepEqual(keysIn(fixture), ['kept']);
});

testOnDatabase('begin shows no commit that may yet be lost', async ({ db, table, path }) => {
  await promisify(execFile)(`${process.env.SET_ROLE}`, [path, 'unheard']);
  const calls = [db.put(table, 'lost', 'v')];
  await new Promise((isOrdered) => calls.push(db.update(() => isOrdered(undefined))));
  const ended = Promise.allSettled(calls);
  const txn = db.begin();
  const found = txn.get(table, 'lost');
  txn.close();
  await promisify(execFile)(`${process.env.SET_ROLE}`, [path, 'back']);
  await ended;
  await db.put(table, 'later', 'v');
  assert.equal(found, undefined);
});

testOnDatabase('an exit does not wait for a commit of a worker that no quorum confirms', async ({ path }) => {
  const inWorker = programFor(
    path,
    `require('node:child_process').execFileSync(process.env.SET_ROLE, [${JSON.stringify(path)}, 'unheard']);
     db.put(table, 'k', 'unconfirmed');
     await db.update(() => setTimeout(() => require('node:worker_threads').parentPort.postMessage(0), 500));`,
  ).replace('120000', '600000');
  await runProcess(
    path,
    `const { Worker } = require('node:worker_threads');
     new Worker(${JSON.stringify(inWorker)}, { eval: true }).on('message', () => process.exit());`,
  );
});

testOnDatabase('role says what the host is in its cluster', async ({ db, path }) => {
  assert.equal((await db.role()).role, 'lone');
  for (const wanted of ['primary', 'standby']) {
    await promisify(execFile)(`${process.env.SET_ROLE}`, [path, wanted]);
    const { role, byQuorum } = await db.role();
    assert.deepEqual([role, byQuorum], [wanted, false]);
  }
});

testOnDatabase('a wait for another process holds up neither files nor the exit', async ({ path }) => {
  const said = await runProcess(
    path,
    `require('node:child_process').execFileSync(process.env.SET_ROLE, [${JSON.stringify(path)}, 'replaced']);
     for (const name of 'abcdefgh') db.table(name).catch(() => console.log('timed out'));
     await require('node:fs/promises').stat('.');
     console.log('exits');
     process.exit(0);`,
  );
  assert.equal(said, 'exits\n');
});

testOnDatabase(
  'with local reads a host opens before it has heard of its last commits',
  async ({ db, path }) => {
    await db.close();
    await promisify(execFile)(String(process.env.SET_ROLE), [path, 'in-doubt']);
    await (await wharf.open(path, { localReads: true, timeout: 1000 })).close();
  },
);

testOnDatabase('a wait for the cluster holds up neither files nor the exit', async ({ path }) => {
  const opening = `require(${JSON.stringify(packageFolder)}).open(${JSON.stringify(path)}, { timeout: 120000 })`;
  const inWorker = `${opening}; require('node:worker_threads').parentPort.postMessage('waits')`;
  const began = Date.now();
  const said = await runProcess(
    path,
    `require('node:child_process').execFileSync(process.env.SET_ROLE, [${JSON.stringify(path)}, 'cut-off']);
     for (const _ of 'abcd')
       for (const call of [db.tableSizes(), ${opening}]) call.catch(() => console.log('timed out'));
     const worker = new (require('node:worker_threads').Worker)(${JSON.stringify(inWorker)}, { eval: true });
     await require('node:events').once(worker, 'message');
     await worker.terminate();
     await require('node:fs/promises').stat('.');
     await db.stats();
     console.log('exits');
     process.exit(0);`,
  );
  assert.equal(said, 'exits\n');
  assert.ok(Date.now() - began < 120_000);
});

testOnDatabase('without a majority, queued commits do not time out one by one', async ({ path }) => {
  await promisify(execFile)(`${process.env.SET_ROLE}`, [path, 'replaced']);
  const db = await wharf.open(path, { timeout: 500, localReads: true });
  let runs = 0;
  const calls = Array.from({ length: 10 }, () => db.update(() => ++runs));
  await Promise.all(calls.map((call) => assert.rejects(call, { code: 'WHARF_BUSY' })));
  await db.close();
  assert.ok(runs < 10, `${runs} runs`);
});

testOnDatabase('a walk keeps the range that it was called with', async ({ db, table }) => {
  const ships = await db.records('ships', 'name text primary key, port blob, index(port)');
  await db.update((txn) => {
    for (const name of 'ab') {
      txn.put(table, name, '');
      ships.insert(txn, { name, port: Buffer.from(name) });
    }
  });
  db.read((snapshot) => {
    const port = Buffer.from('a');
    const where = { name: 'a' };
    const rows = [snapshot.keys(table, { prefix: port }), snapshot.scan(table, { prefix: port })];
    const queries = [{ where }, { where: { port } }, { orderBy: 'port', begin: port, through: port }];
    const found = queries.map((query) => ships.find(snapshot, query));
    port.write((where.name = 'b'));
    assert.deepEqual(rows.flatMap(texts), ['a', 'a,']);
    assert.deepEqual(
      found.flatMap((records) => Array.from(records, ({ name }) => name)),
      ['a', 'a', 'a'],
    );
  });
});

testOnDatabase('a batch takes each write as it is yielded', async (fixture) => {
  const { db, table } = fixture;
  /** @returns {Generator<import('wharfdb').Write>} */
  function* writes() {
    const bytes = Buffer.alloc(1);
    for (const name of 'ab') yield { type: 'put', table, key: bytes.fill(name), value: bytes };
  }
  await db.batch(writes());
  assert.deepEqual(
    db.read((snapshot) => texts(snapshot.scan(table))),
    ['a,a', 'b,b'],
  );
});

testOnDatabase('a walk that has failed never says that it is done', async ({ db, table }) => {
  const ships = await db.records('ships', 'name text primary key');
  for (const walk of db.read((snapshot) => [
    snapshot.keys(table),
    snapshot.scan(table),
    ships.find(snapshot),
  ])) {
    assert.throws(() => walk.next(), { code: 'WHARF_INVALID_ARGUMENT' });
    assert.throws(() => [...walk], { code: 'WHARF_INVALID_ARGUMENT' });
  }
});

testOnDatabase('a commit from inside a body is refused', async (fixture) => {
  const { db, table } = fixture;
  const other = db.begin();
  other.put(table, 'begun', '');
  /** @type {Promise<void>[]} */
  let refusals = [];
  const outer = db.update((txn) => {
    txn.put(table, 'own', '');
    const calls = [
      db.put(table, 'put', ''),
      db.update((inner) => inner.put(table, 'inner', '')),
      other.commit(),
    ];
    refusals = calls.map((call) => assert.rejects(call, { code: 'WHARF_INVALID_ARGUMENT' }));
  });
  await assert.rejects(outer, /nothing was committed/);
  assert.equal(refusals.length, 3);
  await Promise.all(refusals);
  assert.throws(() => other.get(table, 'begun'), { code: 'WHARF_INVALID_ARGUMENT' });
  await db.put(table, 'later', '');
  assert.deepEqual(keysIn(fixture), ['later']);
});

testOnDatabase("a rerun's commit through another handle is refused", async (fixture) => {
  const { db, table, path } = fixture;
  const [same, unrelated] = await Promise.all([wharf.open(path), wharf.open(`${path}-unrelated`)]);
  const elsewhere = await unrelated.table('t');
  /** @param {Promise<unknown>} call */
  const outcomeOf = (call) => call.then(() => 'done').catch((error) => error.code);
  /** @type {Promise<string[]>[]} */
  const outcomes = [];
  const commitThroughOthers = () => {
    const run = String(outcomes.length);
    const begun = same.begin();
    begun.put(table, `begun ${run}`, '');
    const calls = [
      same.put(table, `put ${run}`, ''),
      same.update((inner) => inner.put(table, `inner ${run}`, '')),
      begun.commit(),
      unrelated.put(elsewhere, run, ''),
    ];
    outcomes.push(Promise.all(calls.map(outcomeOf)));
  };
  await assert.rejects(db.update(commitThroughOthers), /nothing was committed/);
  await outcomes[0];
  const rerun = db.update((txn) => {
    txn.put(table, 'own', '');
    if (txn.get(table, 'rival')) commitThroughOthers();
    else execFileSync(String(process.env.WHARF_COMMAND), ['put', path, 't', 'rival', 'v']);
  });
  await assert.rejects(rerun, /nothing was committed/);
  const refused = 'WHARF_INVALID_ARGUMENT';
  assert.deepEqual(await Promise.all(outcomes), [
    ['done', 'done', 'done', 'done'],
    [refused, refused, refused, 'done'],
  ]);
  await same.put(table, 'later', '');
  await Promise.all([same.close(), unrelated.close()]);
  assert.deepEqual(keysIn(fixture), ['begun 0', 'inner 0', 'later', 'put 0', 'rival']);
});

testOnDatabase('a feed leaves the loop free while a standby installs a copy', async ({ table, path }) => {
  await promisify(execFile)(String(process.env.WHARF_COMMAND), ['feed', 'enable', path, 't']);
  const db = await wharf.open(path, { timeout: 5000 });
  const feed = db.feed(db.read((snapshot) => snapshot.point()));
  await db.put(table, 'k', '');
  await feed.next();
  await promisify(execFile)(`${process.env.SET_ROLE}`, [path, 'copying']);
  const ending = feed.next().catch((error) => error.code);
  for (let turn = 0; turn < 10; ++turn) await new Promise((resolve) => setImmediate(resolve));
  await db.close();
  assert.equal(await ending, 'WHARF_INTERRUPTED');
});

testOnDatabase('a feed keeps the point that it was called with', async ({ db, table, path }) => {
  await promisify(execFile)(String(process.env.WHARF_COMMAND), ['feed', 'enable', path, 't']);
  const now = () => db.read((snapshot) => snapshot.point());
  const after = now();
  const feed = db.feed(after);
  await db.put(table, 'first', '');
  Object.assign(after, now());
  await db.put(table, 'second', '');
  assert.equal(String([...(await feed.next()).value.changes()][0].key), 'first');
});
