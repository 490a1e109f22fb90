#!/usr/bin/env bash
# A worker is killed just after its large transaction has become visible, and a reader is the last to close. Then one byte of the main
# file goes bad, in the page that lists that transaction's tables. Another table was never part of the transaction.
# Right: the other table can still be read and written. CONTROL=1 puts the bad byte in the transaction's rows instead.
source "$(dirname "$0")/../lib.sh"
source "$here/program.bash"
program <<'CPP'
int main() {
  const auto write_rows = [](int first, const char* mark) {
    Database db = Database::open("db");
    const Table table = db.table("scans");
    db.update([&](Transaction& txn) {
      for (int n = first; n < 600000; n += 2) txn.put(table, key(n), mark + key(n) + string(80, 'v'));
    });
  };
  write_rows(0, "old");
  {
    Database db = Database::open("db");
    const Table other = db.table("billing");
    db.update([&](Transaction& txn) { txn.put(other, "k", "v"); });
  }
  const pid_t worker = fork();
  if (worker < 0) cannot("fork failed");
  if (worker == 0) write_rows(1, "new"), _exit(0);
  Table table;
  {
    Options options;
    options.read_only = true;
    Database reader = Database::open("db", options);
    table = reader.table("scans");
    while (!reader.snapshot().get(table, key(1))) usleep(100);
    kill(worker, SIGKILL);
    waitpid(worker, nullptr, 0);
    reader.close();
  }

  // That page's one key is "l" and the table's id, highest byte first. Its first five bytes lie together.
  string mark = "l";
  for (int shift = 56; shift >= 32; shift -= 8) mark += char(table.id >> shift);
  if (control) mark = "new" + key(599999);
  std::ifstream file("db", std::ios::binary);
  string bytes(std::istreambuf_iterator<char>(file), {});
  int places = 0;
  for (size_t at = 0; (at = bytes.find(mark, at + 1)) != string::npos;) {  // some are old copies, in free space
    const string copy = "copy" + to_string(++places);
    bytes[at] ^= 1;
    std::ofstream(copy, std::ios::binary) << bytes;
    bytes[at] ^= 1;
    try {
      Database db = Database::open(copy);
      const Table other = db.table("billing");
      if (db.snapshot().get(other, "k") != "v") wrong("the other table has lost its row");
      db.update([&](Transaction& txn) { txn.put(other, "k", "w"); });
    } catch (const Error& error) {
      string drop = "works";
      try {
        Database::open(copy).update([&](Transaction& txn) { txn.drop_table(table); });
      } catch (const Error& again) {
        drop = "gives " + string(to_string(again.code()));
      }
      wrong("with one bad byte, the other table gives " + said(error) + "; dropping the transaction's table " + drop);
    }
    std::filesystem::remove(copy);
  }
  right("the other table works with a bad byte at each of " + to_string(places) + " places");
}
CPP
verdict
