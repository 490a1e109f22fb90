#!/usr/bin/env bash
# A database grows until its disk is full. To make room, the service erases the older half of a table as one range.
# Right: on a full disk, erases go on. CONTROL=1 erases the same rows in ranges of 100.
source "$(dirname "$0")/../lib.sh"
source "$support/small-disk.bash"
source "$here/program.bash"
small_disk 120
program <<'CPP'
int main() {
  Database db = Database::open("db/db");
  const Table table = db.table("t");
  long rows = 0;
  for (const long step : {100, 1, 1}) {
    try {
      for (;; rows += step) {
        db.update([&](Transaction& txn) {
          for (long n = rows; n < rows + step; ++n) txn.put(table, key(n), string(200, 'v'));
        });
      }
    } catch (const Error& error) {
      if (error.code() != Errc::no_space) cannot(said(error));
    }
  }
  string failure;
  for (int tries = 0; tries < 5; ++tries, sleep(1)) {
    try {
      const long step = control ? 100 : rows / 2;
      for (long first = 0; first < rows / 2; first += step)
        db.update([&](Transaction& txn) { txn.erase(table, Range{key(first), key(first + step)}); });
      right("half of " + to_string(rows) + " rows were erased on the full disk");
    } catch (const Error& error) {
      failure = said(error);
    }
  }
  wrong("five tries to erase half of " + to_string(rows) + " rows gave " + failure);
}
CPP
verdict
