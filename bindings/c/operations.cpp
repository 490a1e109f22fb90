// Backup, restore, check, salvage, compaction, and waiting for a change.
#include "c/handles.h"

using namespace wharf;
using namespace wharf::c;
using bindings::to_duration;

namespace {

void go_on_if_ok(wharf_status status) {
  if (status != WHARF_OK) throw Stopped{status};
}

OnProgress progress_of(const wharf_observer* observer) {
  if (observer == nullptr || observer->on_progress == nullptr) return {};
  return [=](const Progress& progress) {
    go_on_if_ok(observer->on_progress(observer->context, std::string(progress.phase).c_str(),
                                      progress.done_bytes, progress.total_bytes));
  };
}

Pace pace_of(uint64_t bytes_per_second, const wharf_observer* observer, const Pace& usual = {}) {
  return {bytes_per_second == WHARF_DEFAULT_PACE ? usual.bytes_per_second : bytes_per_second,
          progress_of(observer)};
}

ReadBytes reader_of(wharf_input input, void* context) {
  return [=](std::span<char> buffer) {
    size_t size = 0;
    go_on_if_ok(input(context, buffer.data(), buffer.size(), &size));
    return size;
  };
}

void report(const wharf_observer* observer, const auto& result) {
  if (observer != nullptr) Reporter{observer->on_field, observer->context}("", result);
}

wharf_status reporting(const wharf_observer* observer, const auto& work) {
  return guarded([&] { report(observer, work()); });
}

wharf_status waiting(wharf_position* position, int* certain, const auto& wait) {
  return guarded([&] {
    const Change change = wait();
    *position = change.position;
    if (certain != nullptr) *certain = change.kind == Change::Kind::certain;
    return static_cast<bool>(change);
  });
}

RestoreOptions restore_options(int replace, const wharf_observer* observer) {
  return {(replace & ~WHARF_KEEP_RIGHTS) != 0, progress_of(observer), (replace & WHARF_KEEP_RIGHTS) != 0};
}

WriteBytes writer_of(wharf_output output, void* context) {
  return [=](Bytes bytes) { go_on_if_ok(output(context, to_c(bytes))); };
}

// `target()` gives a path or a WriteBytes.
wharf_status back_up(wharf_db* db, const auto& target, BackupOptions options, uint64_t bytes_per_second,
                     const wharf_observer* observer) {
  return reporting(observer, [&] {
    options.pace = pace_of(bytes_per_second, observer);
    return backup(*db, target(), options);
  });
}

}  // namespace

wharf_status wharf_backup(wharf_db* db, const char* file, uint64_t since, uint64_t database_id,
                          uint64_t bytes_per_second, const wharf_observer* observer) {
  const auto path = [&] { return std::filesystem::path(file); };
  return back_up(db, path, {.since = since, .database_id = database_id}, bytes_per_second, observer);
}

wharf_status wharf_backup_stream(wharf_db* db, wharf_output output, void* context, uint64_t since,
                                 uint64_t database_id, uint64_t bytes_per_second,
                                 const wharf_observer* observer) {
  const auto writer = [&] { return writer_of(output, context); };
  return back_up(db, writer, {.since = since, .database_id = database_id}, bytes_per_second, observer);
}

wharf_status wharf_backup_with_feed(wharf_db* db, const char* file, uint64_t since, uint64_t database_id,
                                    uint64_t bytes_per_second, const wharf_observer* observer) {
  const auto path = [&] { return std::filesystem::path(file); };
  return back_up(db, path, {.since = since, .database_id = database_id, .with_feed = true}, bytes_per_second,
                 observer);
}

wharf_status wharf_backup_stream_with_feed(wharf_db* db, wharf_output output, void* context, uint64_t since,
                                           uint64_t database_id, uint64_t bytes_per_second,
                                           const wharf_observer* observer) {
  const auto writer = [&] { return writer_of(output, context); };
  return back_up(db, writer, {.since = since, .database_id = database_id, .with_feed = true},
                 bytes_per_second, observer);
}

wharf_status wharf_describe_backup(const char* file, const wharf_observer* observer) {
  return reporting(observer, [&] { return describe_backup(file); });
}

wharf_status wharf_verify_backup(const char* file, const wharf_observer* observer) {
  return wharf_verify_backups(&file, 1, observer);
}

wharf_status wharf_verify_backups(const char* const* files, size_t file_count,
                                  const wharf_observer* observer) {
  return reporting(observer, [&] {
    return verify_backups(std::vector<std::filesystem::path>(files, files + file_count),
                          progress_of(observer));
  });
}

wharf_status wharf_verify_backup_stream(wharf_input input, void* context, const wharf_observer* observer) {
  return reporting(observer, [&] { return verify_backup(reader_of(input, context), progress_of(observer)); });
}

wharf_status wharf_restore(const char* const* files, size_t file_count, const char* target, int replace,
                           const wharf_observer* observer) {
  return reporting(observer, [&] {
    return restore(std::vector<std::filesystem::path>(files, files + file_count), target,
                   restore_options(replace, observer));
  });
}

wharf_status wharf_restore_stream(wharf_input input, void* context, const char* target, int replace,
                                  const wharf_observer* observer) {
  return reporting(observer, [&] {
    return restore(reader_of(input, context), target, restore_options(replace, observer));
  });
}

wharf_status wharf_check(wharf_db* db, uint64_t bytes_per_second, const wharf_observer* observer) {
  return guarded([&] {
    const CheckReport result = check(*db, pace_of(bytes_per_second, observer));
    report(observer, result);
    if (result.damage.empty()) return;
    throw Error(Errc::corrupt, result.damage.front().owner + " is damaged: " + result.damage.front().cause);
  });
}

wharf_status wharf_salvage(const char* source, const char* target, const wharf_observer* observer) {
  return reporting(observer, [&] { return salvage(source, target, progress_of(observer)); });
}

wharf_status wharf_compact(wharf_db* db, uint64_t snapshot_wait_ns, int shorten_file,
                           uint64_t bytes_per_second, const wharf_observer* observer) {
  return reporting(observer, [&] {
    return compact(*db, {to_duration(snapshot_wait_ns), shorten_file != 0,
                         pace_of(bytes_per_second, observer, CompactOptions{}.pace)});
  });
}

wharf_status wharf_wait_for_commit(wharf_db* db, uint64_t timeout_ns, wharf_position* position) {
  return waiting(position, nullptr, [&] { return wait_for_commit(*db, *position, to_duration(timeout_ns)); });
}

wharf_status wharf_wait_for_change(wharf_db* db, wharf_table table, const wharf_bytes* begin,
                                   const wharf_bytes* end, uint64_t timeout_ns, wharf_position* position,
                                   int* certain) {
  return waiting(position, certain, [&] {
    return wait_for_change(*db, {table}, range_of(begin, end), *position, to_duration(timeout_ns));
  });
}

wharf_status wharf_wait_for_prefix(wharf_db* db, wharf_table table, wharf_bytes prefix, uint64_t timeout_ns,
                                   wharf_position* position, int* certain) {
  return waiting(position, certain, [&] {
    return wait_for_change(*db, {table}, Range::prefix(from_c(prefix)), *position, to_duration(timeout_ns));
  });
}
