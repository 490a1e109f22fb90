#!/usr/bin/env bash
# A writer has the database open and has committed. A reporting process then opens snapshots until one is refused, and keeps them.
# The writer goes on with the place that it has. Its log's cap is 64 MiB, to save time.
# Right: past the limit of 16,384 only that one call fails, and readers hold up no writer.
# CONTROL=1 opens only 16,000 snapshots.
source "$(dirname "$0")/../lib.sh"
source "$here/program.bash"
program <<'CPP'
int main(int count, char** arguments) {
  if (count > 1) {
    Options options;
    options.read_only = true;
    options.geometry.cache_pages = 8;
    Database db = Database::open("db", options);
    std::vector<Snapshot> kept;
    try {
      while (!control || kept.size() < 16000) kept.push_back(db.snapshot());
    } catch (const Error&) {
    }
    std::ofstream("count") << kept.size();
    rename("count", "ready");
    getchar();
    _exit(0);
  }
  Options options;
  options.log_bytes_max = 64 << 20;
  Database db = Database::open("db", options);
  const Table table = db.table("t");
  FILE* const reporter = popen("./try report >/dev/null 2>&1", "w");
  for (int naps = 0; !std::filesystem::exists("ready"); usleep(10000)) {
    if (reporter == nullptr || ++naps > 3000) cannot("the reporter did not get ready");
  }
  string snapshots, failure;
  std::ifstream("ready") >> snapshots;
  int commits = 0;
  for (int failures = 0; commits < 100 && failures < 5;) {
    try {
      db.update([&](Transaction& txn) { txn.put(table, "k", string(500000, 'a' + commits % 26)); });
      ++commits;
    } catch (const Error& error) {
      failure = said(error);
      ++failures;
      sleep(1);
    }
  }
  pclose(reporter);
  if (commits == 100) right("100 commits went through beside " + snapshots + " snapshots");
  wrong("beside " + snapshots + " snapshots, " + to_string(commits) + " commits went through, and then each gave " + failure);
}
CPP
verdict
