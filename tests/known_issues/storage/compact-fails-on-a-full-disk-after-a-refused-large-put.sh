#!/usr/bin/env bash
# A database that holds a large value grows until its disk is full. Another large put is refused. The operator erases a row that must
# not be kept, and runs `wharf compact` beside the service to clear it from the file.
# Right: compact works on a full disk. CONTROL=1 leaves out the refused put.
source "$(dirname "$0")/../lib.sh"
source "$support/small-disk.bash"
source "$here/program.bash"
small_disk 120
program <<'CPP'
int main(int, char** arguments) {
  Database db = Database::open("db/db");
  const Table table = db.table("t");
  db.update([&](Transaction& txn) { txn.put(table, "scan 1", string(8 << 20, 's')); });
  long rows = 0;
  const auto add_until_refused = [&](long step) {
    try {
      for (;; rows += step) {
        db.update([&](Transaction& txn) {
          for (long n = rows; n < rows + step; ++n) txn.put(table, key(n), string(200, 'v'));
        });
      }
    } catch (const Error& error) {
      if (error.code() != Errc::no_space) cannot(said(error));
    }
  };
  add_until_refused(100);
  try {
    if (!control) db.update([&](Transaction& txn) { txn.put(table, "scan 2", string(8 << 20, 's')); });
  } catch (const Error&) {
  }
  add_until_refused(1);
  db.update([&](Transaction& txn) { txn.erase(table, key(5)); });

  for (int tries = 0; tries < 3; ++tries) {
    if (system((string(arguments[1]) + " compact --rate 0 db/db >/dev/null 2>said").c_str()) == 0)
      right("compact worked on the full disk");
  }
  string words;
  getline(std::ifstream("said"), words);
  wrong("compact failed three times: " + words);
}
CPP
verdict "$wharf"
