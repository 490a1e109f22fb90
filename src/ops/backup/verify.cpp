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

// Returns the last backup in that file.
BackupInfo verify_next(BackupReader& reader, BackupChain& chain, Meter& meter, bool is_only_file) {
  BackupInfo last;
  for (; reader.next_backup(); last = reader.info()) {
    const BackupHeader& header = reader.header();
    meter.begin("verifying", header.pages_in_use * header.page_bytes);
    if (is_only_file && !chain.last() && header.since != 0) return verify_increment(reader, meter);
    chain.check_next(reader);
    chain.append(reader, meter, [](ByteSpan /*page*/) {});
  }
  return last;
}

BackupInfo verify_files(const std::vector<std::filesystem::path>& files, const OnProgress& on_progress) {
  BackupFiles backups(files);
  Meter meter(files.front().string(), {0, on_progress});
  BackupChain chain;
  BackupInfo last;
  backups.read_each(
      [&](BackupReader& reader) { last = verify_next(reader, chain, meter, files.size() == 1); });
  return last;
}

BackupInfo verify_stream(const ReadBytes& input, const OnProgress& on_progress) {
  BackupReader reader("the backup", input);
  Meter meter(reader.name(), {0, on_progress});
  BackupChain chain;
  return verify_next(reader, chain, meter, true);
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
