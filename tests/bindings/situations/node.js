// The client of table.py for Node. The first argument is the package's folder.
'use strict';

const { createInterface } = require('node:readline');

const [folder, path, timeout, readOnly] = process.argv.slice(2);
const wharf = require(folder);
let db, table;

const get = (rows) => rows.get(table, 'k');
const ways = {
  'read-get': () => get(db),
  'read-snapshot': () => db.read(get),
  'transact-begin': () => {
    const txn = db.begin();
    const value = get(txn);
    txn.close();
    return value;
  },
  'transact-update': () => db.update(get),
  'write-put': (value) => db.put(table, 'k', value),
  'write-update': (value) => db.update((txn) => txn.put(table, 'k', value)),
  'write-begin': (value) => {
    const txn = db.begin();
    txn.put(table, 'k', value);
    return txn.commit();
  },
};

async function serve() {
  console.log(...Object.keys(ways));
  for await (const line of createInterface(process.stdin)) {
    const [name, given] = line.split(' ');
    try {
      db ??= await wharf.open(path, { timeout: Number(timeout), readOnly: readOnly === '1' });
      table ??= await db.table('t');
      const result = await ways[name](given);
      console.log(`ok ${name.startsWith('write') ? given : result}`);
    } catch (error) {
      if (!error.code?.startsWith('WHARF_')) throw error;
      console.log(error.code === 'WHARF_OUTCOME_UNKNOWN' ? 'unknown' : 'refused', error.message);
    }
  }
}

serve();
