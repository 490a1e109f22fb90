// The gateway's three transactions in eight processes, beside a report, with every answer checked.
// Usage: node gateway.mjs DATABASE
import assert from 'node:assert/strict';
import { fork } from 'node:child_process';
import { randomInt } from 'node:crypto';
import { once } from 'node:events';
import { setTimeout } from 'node:timers/promises';
import { open } from 'wharfdb';

const [, program, path, worker] = process.argv;
const [workers, rounds, rows] = [8, 100, 50];
const db = await open(path);
const [containers, accounts, events, ledger, holds] = await Promise.all(
  ['containers', 'accounts', 'events', 'ledger', 'holds'].map((name) => db.table(name)),
);
const read = (txn, table, key) => Number(txn.get(table, key) ?? 0);
const add = (txn, table, key, amount) => txn.put(table, key, String(read(txn, table, key) + amount));
const sum = (snapshot, table, prefix = '') =>
  [...snapshot.scan(table, { prefix })].reduce((total, [, value]) => total + Number(value), 0);

function scanner(txn, id, row) {
  add(txn, containers, `moves ${row}`, 1);
  txn.put(events, id, '1');
}

function billing(txn, id, row) {
  add(txn, accounts, String(row), -7);
  add(txn, accounts, String((row + 1) % rows), 7);
  txn.put(ledger, id, '1');
}

function customs(txn, _id, row) {
  const held = [...txn.keys(holds, { prefix: `${row} ` })];
  if (held.length < 3) txn.put(holds, `${row} ${held.length}`, '1');
  else for (const key of held) txn.erase(holds, key);
  add(txn, containers, `holds ${row}`, held.length < 3 ? 1 : -3);
}

function report(snapshot) {
  assert.equal(sum(snapshot, accounts), 0);
  assert.equal(sum(snapshot, containers, 'moves'), sum(snapshot, events));
  assert.equal(sum(snapshot, containers, 'holds'), sum(snapshot, holds));
  return [sum(snapshot, events), sum(snapshot, ledger)];
}

if (worker === undefined) {
  const ends = Array.from({ length: workers }, (_, each) =>
    once(fork(program, [path, String(each)]), 'exit'),
  );
  let exits;
  while (!(exits = await Promise.race([Promise.all(ends), setTimeout(20)]))) db.read(report);
  for (const exit of exits) assert.deepEqual(exit, [0, null]);
  assert.deepEqual(db.read(report), [workers * rounds, workers * rounds]);
} else {
  for (let round = 0; round < rounds; ++round) {
    for (const body of [scanner, billing, customs]) {
      const row = randomInt(rows);
      await db.update((txn) => body(txn, `${worker} ${round}`, row));
    }
  }
}
await db.close();
