// Times the Node package beside the npm package `lmdb`, in turn, in a new folder under $TMPDIR, and checks the answers.
// Usage: npm install --no-save --ignore-scripts lmdb && node tools/nodebench/main.js [--seconds 2] [--rounds 3]
'use strict';

const assert = require('node:assert/strict');
const { fork } = require('node:child_process');
const { once } = require('node:events');
const { mkdtempSync, rmSync } = require('node:fs');
const { tmpdir } = require('node:os');
const { join, resolve } = require('node:path');
const { parseArgs } = require('node:util');

const { values: settings } = parseArgs({
  options: {
    package: { type: 'string', default: 'build/node' },
    seconds: { type: 'string', default: '2' },
    rounds: { type: 'string', default: '3' },
    rows: { type: 'string', default: '200000' },
    stores: { type: 'string', default: 'wharf,lmdb,lmdb-overlapping' },
    cases: { type: 'string', default: 'put:16:1,update:16:1,put:1:1,put:1:100,update:1:100,get:1:1' },
  },
});
const rowCount = Number(settings.rows);

const keyOf = (row) => Buffer.from(`row${String(row).padStart(12, '0')}`);
const unevenRow = () => Math.floor(rowCount ** Math.random()) - 1; // as by Zipf's law
const countIn = (value) => value.readDoubleLE();

function valueOf(count) {
  const value = Buffer.alloc(200, 'x');
  value.writeDoubleLE(count);
  return value;
}

// Each store's writes are durable when their promises are fulfilled.
async function openWharf(path) {
  const db = await require(resolve(settings.package)).open(path, { timeout: 60_000 });
  const table = await db.table('rows');
  return {
    get: (key) => db.get(table, key),
    put: (key, value) => db.put(table, key, value),
    update: (body) =>
      db.update((txn) =>
        body(
          (key) => txn.get(table, key),
          (key, value) => txn.put(table, key, value),
        ),
      ),
    values: () => db.read((snapshot) => Array.from(snapshot.scan(table), ([, value]) => value)),
    close: () => db.close(),
  };
}

// Its default is `overlappingSync`, whose promises come before the flush.
function openLmdb(path, overlappingSync) {
  const db = require('lmdb').open({
    path,
    overlappingSync,
    encoding: 'binary',
    keyEncoding: 'binary',
    mapSize: 2 ** 33,
  });
  const durably = (write) => (overlappingSync ? Promise.all([write, db.flushed]) : write);
  return {
    get: (key) => db.get(key),
    put: (key, value) => durably(db.put(key, value)),
    update: (body) =>
      durably(
        db.transaction(() =>
          body(
            (key) => db.get(key),
            (key, value) => void db.put(key, value),
          ),
        ),
      ),
    values: () => Array.from(db.getRange(), ({ value }) => value),
    close: () => db.close(),
  };
}

const openStore = (name, path) => (name === 'wharf' ? openWharf(path) : openLmdb(path, name !== 'lmdb'));

// Each write adds one to the sum of all counts.
let puts = 0;
const steps = {
  put: (store) => store.put(Buffer.from(`${keyOf(unevenRow())}/${process.pid}/${++puts}`), valueOf(1)),
  update(store) {
    const key = keyOf(unevenRow());
    return store.update((get, put) => put(key, valueOf(countIn(get(key)) + 1)));
  },
  get(store) {
    assert.equal(store.get(keyOf(unevenRow())).length, 200);
  },
};

async function work() {
  const [{ name, path, step, tasks }] = await once(process, 'message');
  const store = await openStore(name, path);
  process.send('ready');
  await once(process, 'message');
  const end = performance.now() + 1000 * settings.seconds;
  const waits = [];
  async function repeat() {
    for (let began = performance.now(); began < end;) {
      const promise = steps[step](store);
      if (promise) await promise;
      waits.push(-began + (began = performance.now()));
    }
  }
  await Promise.all(Array.from({ length: tasks }, repeat));
  await store.close();
  process.send({ waits }, () => process.disconnect());
}

async function runCrowd(job, processes) {
  const workers = Array.from({ length: processes }, () =>
    fork(__filename, process.argv.slice(2), { serialization: 'advanced' }),
  );
  const exits = Promise.all(workers.map(async (worker) => assert.equal((await once(worker, 'exit'))[0], 0)));
  const askAll = (message) =>
    Promise.all(workers.map((worker) => (worker.send(message), once(worker, 'message'))));
  await askAll(job);
  const reports = (await askAll('go')).map(([report]) => report);
  await exits;
  return Float64Array.from(reports.flatMap((report) => report.waits)).sort();
}

async function withStore(name, path, use) {
  const store = await openStore(name, path);
  try {
    return await use(store);
  } finally {
    await store.close();
  }
}

async function runRound(folder) {
  const sums = new Map(settings.stores.split(',').map((name) => [name, 0]));
  const fill = (get, put) => {
    for (let row = 0; row < rowCount; ++row) put(keyOf(row), valueOf(0));
  };
  for (const name of sums.keys()) await withStore(name, join(folder, name), (store) => store.update(fill));
  for (const [step, processes, tasks] of settings.cases.split(',').map((text) => text.split(':'))) {
    for (const name of sums.keys()) {
      const path = join(folder, name);
      const waits = await runCrowd({ name, path, step, tasks: Number(tasks) }, Number(processes));
      if (step !== 'get') sums.set(name, sums.get(name) + waits.length);
      const values = await withStore(name, path, (store) => store.values());
      assert.equal(
        values.reduce((sum, value) => sum + countIn(value), 0),
        sums.get(name),
      );
      const rate = (waits.length / settings.seconds).toFixed(0).padStart(8);
      const p99 = waits[Math.floor(0.99 * waits.length)].toFixed(2);
      console.log(`${`${step} ${processes}x${tasks}`.padEnd(13)}${name.padEnd(17)}${rate}/s  p99 ${p99} ms`);
    }
  }
}

async function main() {
  for (let round = 0; round < Number(settings.rounds); ++round) {
    const folder = mkdtempSync(join(tmpdir(), 'wharf-nodebench-'));
    await runRound(folder).finally(() => rmSync(folder, { recursive: true }));
  }
}

(process.send ? work : main)();
