#include "driver/audit.h"

#include "driver/dataset.h"
#include "driver/recorder.h"
#include "support/process.h"

namespace torture {
namespace {

namespace fs = std::filesystem;

constexpr unsigned audit_seconds_max = 120;
constexpr uint32_t rounds_between_clean_closes = 8;

// The last round's receipts stay, because a power cut may make us write this dump again.
void prepare_tables(wharf::Database& database, uint32_t round) {
  database.update([&](wharf::Transaction& transaction) {
    for (const uint32_t table : {shared_table, owned_table, counter_table}) {
      transaction.create_table(table_name(table));
    }
    const wharf::Table receipts = transaction.create_table(receipts_name);
    if (round > 1) transaction.erase(receipts, wharf::Range{"", receipt_prefix(round - 1)});
  });
}

void dump_rows(wharf::Snapshot snapshot, uint32_t round, Recorder& dump) {
  dump.note("position", snapshot.position());
  for (const std::string& name : snapshot.table_names()) {
    const auto table = snapshot.find_table(name);
    if (!table) throw std::runtime_error(name + " is listed but cannot be found");
    if (name == receipts_name) {
      for (const auto row : snapshot.scan(*table, wharf::Range::prefix(receipt_prefix(round - 1)))) {
        dump.note("receipt", decode_receipt(row.key));
      }
      continue;
    }
    const uint32_t number = table_named(name);
    for (const auto row : snapshot.scan(*table)) {
      dump.note("row", decode_key(number, row.key), digest(number, row.value));
    }
  }
}

// Mostly it exits without closing, so that the next round's processes race to recover a log.
void audit(const Settings& settings, uint32_t round, Recorder& dump) {
  {
    wharf::Options options = settings.options();
    options.create = round == 0;
    options.timeout = std::chrono::seconds(audit_seconds_max);
    const Nanos start = now();
    wharf::Database database = wharf::Database::open(settings.database(), options);
    dump.note("reopen", now() - start);
    prepare_tables(database, round);
    dump_rows(database.snapshot(), round, dump);
    dump.write("file_bytes", database.stats().main_file_bytes);
    if (round % rounds_between_clean_closes != rounds_between_clean_closes - 1) _exit(0);
  }
  // After the last close the main file alone must be the whole database.
  for (const char* suffix : {"-commits", "-note"}) fs::remove(settings.database().string() + suffix);
}

}  // namespace

void write_dump(const Settings& settings, uint32_t round) {
  if (round > 0) Recorder(settings.round_dir(round - 1) / "audits", settings.sync_record).write("audit");
  const fs::path unfinished = settings.record / "unfinished-dump";
  fs::remove(unfinished);
  Recorder dump(unfinished, settings.sync_record);
  wharf::test::Process auditor([&] {
    alarm(audit_seconds_max);
    try {
      audit(settings, round, dump);
    } catch (const std::exception& error) {
      dump.write("unreadable", error.what());
    }
  });
  auditor.join();
  if (!auditor.has_succeeded())
    dump.write("unreadable", "the reopening process crashed or hung, with wait status",
               auditor.wait_status());
  fs::rename(unfinished, settings.dump(round));
}

}  // namespace torture
