#!/usr/bin/env bash
# A database has pages of 512 bytes, and a table whose name has 212 bytes. One byte of the main file goes bad, in that name.
# Right: the tables can still be listed, and the damaged one can be dropped. CONTROL=1 uses a name of 200 bytes.
source "$(dirname "$0")/../lib.sh"
source "$here/program.bash"
program <<'CPP'
int main() {
  const string name = "ledger" + string(control ? 194 : 206, 'n');
  Options options;
  options.geometry.page_bytes = 512;
  Database db = Database::open("db", options);
  db.table("other");
  const Table table = db.table(name);
  db.close();

  std::ifstream file("db", std::ios::binary);
  string bytes(std::istreambuf_iterator<char>(file), {});
  int places = 0;
  for (size_t at = 0; (at = bytes.find(string(150, 'n'), at + 150)) != string::npos;) {
    const string copy = "copy" + to_string(++places);
    bytes[at] ^= 1;
    std::ofstream(copy, std::ios::binary) << bytes;
    bytes[at] ^= 1;
    try {
      db = Database::open(copy);
      db.update([&](Transaction& txn) { txn.drop_table(table); });
      if (db.snapshot().table_names().size() != 1) wrong("the list of tables is wrong");
    } catch (const Error& error) {
      wrong("with one bad byte, dropping the table gives " + said(error));
    }
  }
  right("the table can be dropped with a bad byte at each of " + to_string(places) + " places");
}
CPP
verdict
