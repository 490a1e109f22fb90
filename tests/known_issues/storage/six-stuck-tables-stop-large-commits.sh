#!/usr/bin/env bash
# Six times, a worker is killed just after its large transaction has become visible, and one byte of that transaction's rows goes bad.
# Each is in another table. Right: a seventh table still takes a large transaction. CONTROL=1 does it five times.
source "$(dirname "$0")/../lib.sh"
source "$here/program.bash"
program <<'CPP'
int main() {
  const auto write_rows = [](const string& name, int first, const string& mark) {
    Database db = Database::open("db");
    const Table table = db.table(name);
    db.update([&](Transaction& txn) {
      for (int n = first; n < 200000; n += 2) txn.put(table, key(n), mark + key(n) + string(80, 'v'));
    });
  };
  for (int n = 0; n < 7; ++n) write_rows(to_string(n), 0, "old");
  for (int n = 0; n < (control ? 5 : 6); ++n) {
    const string name = to_string(n), mark = "new" + name + key(199999);
    const pid_t worker = fork();
    if (worker < 0) cannot("fork failed");
    if (worker == 0) write_rows(name, 1, "new" + name), _exit(0);
    Options options;
    options.read_only = true;
    Database reader = Database::open("db", options);
    const Table table = reader.table(name);
    while (!reader.snapshot().get(table, key(1))) usleep(100);
    kill(worker, SIGKILL);
    waitpid(worker, nullptr, 0);
    reader.close();
    std::fstream file("db", std::ios::in | std::ios::out | std::ios::binary);
    const string bytes(std::istreambuf_iterator<char>(file), {});
    for (size_t at = 0; (at = bytes.find(mark, at + 1)) != string::npos;) file.seekp(at).put('#');
  }
  try {
    write_rows("6", 1, "new");
  } catch (const Error& error) {
    wrong("the sound table gives " + said(error));
  }
  right("the sound table took a large transaction");
}
CPP
verdict
