// A verification is a restore that writes nothing.
#include "ops/backup/backup_chain.h"
#include "ops/fork_guard.h"

namespace wharf {
namespace ops {
namespace {

// An increment that is given alone may be meant for a standby, so all that can be checked is its own bytes.
BackupInfo verify_increment(BackupReader& reader, Meter& meter) {
  while (reader.next_frame()) meter.add(uint64_t{reader.frame().count} * reader.header().page_bytes);
  meter.report();
  const BackupInfo info = reader.info();
  if (reader.next_backup()) fail_without_base(reader.name());
  return info;
}

BackupInfo verify(std::vector<BackupReader> readers, const OnProgress& on_progress) {
  Meter meter(readers.front().name(), {0, on_progress});
  BackupChain chain;
  BackupInfo last;
  for (BackupReader& reader : readers) {
    for (; reader.next_backup(); last = reader.info()) {
      const BackupHeader& header = reader.header();
      meter.begin("verifying", header.pages_in_use * header.page_bytes);
      if (readers.size() == 1 && !chain.last() && header.since != 0) return verify_increment(reader, meter);
      chain.check_next(reader);
      chain.append(reader, meter, [](ByteSpan /*page*/) {});
    }
  }
  return last;
}

BackupInfo verify_files(const std::vector<std::filesystem::path>& files, const OnProgress& on_progress) {
  return verify(read_backup_files(files), on_progress);
}

BackupInfo verify_stream(const ReadBytes& input, const OnProgress& on_progress) {
  std::vector<BackupReader> readers;
  readers.emplace_back("the backup", input);
  return verify(std::move(readers), on_progress);
}

}  // namespace
}  // namespace ops

BackupInfo describe_backup(const std::filesystem::path& file) {
  ops::BackupReader reader = ops::read_backup_file(file);
  reader.next_backup();
  reader.check_has_end();
  return ops::info_of(reader.header());
}

BackupInfo verify_backups(const std::vector<std::filesystem::path>& files, const OnProgress& on_progress) {
  return ops::ForkGuard::run(ops::verify_files, files, on_progress);
}

BackupInfo verify_backup(const std::filesystem::path& file, const OnProgress& on_progress) {
  return verify_backups({file}, on_progress);
}

BackupInfo verify_backup(const ReadBytes& input, const OnProgress& on_progress) {
  return ops::ForkGuard::run(ops::verify_stream, input, on_progress);
}

}  // namespace wharf
