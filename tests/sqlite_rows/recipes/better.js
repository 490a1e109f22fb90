// better-sqlite3, once build-better-sqlite3 has linked it. Usage: better.js FILE COUNT
'use strict';

const Database = require('better-sqlite3');

const db = new Database(process.argv[2], { timeout: 60_000 });
if (db.pragma('wharf_writers').length === 0) throw new Error('this database is not on rows');
if (!db.pragma('foreign_keys', { simple: true }))
  throw new Error("foreign keys are off, unlike in the package's own build");

const stockOf = db.prepare('SELECT stock FROM items WHERE id = ?').pluck();
const setStock = db.prepare('UPDATE items SET stock = ? WHERE id = ?');
const addSale = db.prepare('INSERT INTO sales(item_id) VALUES(?)');
const trySell = db.transaction((item) => {
  setStock.run(stockOf.get(item) - 1, item);
  addSale.run(item);
});

function sell(item) {
  for (;;) {
    try {
      return trySell(item);
    } catch (error) {
      if (error.code !== 'SQLITE_BUSY_SNAPSHOT') throw error;
    }
  }
}

for (let number = 0; number < Number(process.argv[3]); ++number) sell(number % 3);
db.backup(`${process.argv[2]}.${process.pid}`);
