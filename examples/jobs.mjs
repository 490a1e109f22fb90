// A queue of jobs as records. A worker sleeps until there is a commit, and takes each job exactly once.
// Usage: node jobs.mjs DATABASE
import assert from 'node:assert/strict';
import { open } from 'wharfdb';

const db = await open(process.argv[2]);
/** @type {import('wharfdb').Records<{ id: number, ship: string, due: number }>} */
const jobs = await db.records(
  'jobs',
  'id integer primary key, ship text not null, due real not null, index(due)',
);
const totals = await db.table('totals');

/** @param {number} count */
async function work(count) {
  while (count > 0) {
    const seen = db.read((snapshot) => snapshot.position());
    const job = await db.update((txn) => {
      const [first] = jobs.find(txn, { orderBy: 'due', limit: 1 });
      if (first === undefined) return undefined;
      jobs.erase(txn, first.id);
      txn.add(totals, first.ship, 1);
      return first;
    });
    if (job === undefined) await db.waitForCommit(seen);
    else --count;
  }
}

const done = () => db.get(totals, 'Aurora')?.readBigInt64LE() ?? 0n;
const before = done();
const workers = [work(50), work(50)];
for (let due = 0; due < 100; ++due) await db.update((txn) => jobs.insert(txn, { ship: 'Aurora', due }));
await Promise.all(workers);
assert.equal(done() - before, 100n);
console.log(`${done()} jobs have been done`);
await db.close();
