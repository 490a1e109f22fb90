// backup, verify, restore, check, salvage, compact and checkpoint.
#include <unistd.h>

#include <cstring>

#include "commands.h"
#include "encryption/backups.h"
#include "formats/bytes.h"
#include "formats/dump.h"
#include "wharf/files.h"

namespace wharf::cli {
namespace {

namespace fs = std::filesystem;
using Use = Program::Use;

struct Arguments {
  std::string file;
  std::vector<std::string> files;
  std::optional<std::string> since_file;
  std::optional<std::string> public_key_file;
  std::optional<std::string> private_key_file;
  uint64_t since = 0;
  uint64_t read_rate = Pace().bytes_per_second;
  uint64_t move_rate = CompactOptions().pace.bytes_per_second;
  double wait_seconds = std::chrono::duration<double>(CompactOptions().snapshot_wait).count();
  bool replace = false;
  bool keep_rights = false;
  bool keep_length = false;
  bool with_feed = false;
  bool allow_damage = false;
};

using Stream = std::shared_ptr<std::FILE>;

// "-", a pipe or a device.
bool is_stream(const std::string& name) {
  std::error_code ignored;
  return name == "-" || fs::is_other(name, ignored) || name.starts_with("/dev/fd/") ||
         name.starts_with("/dev/std");
}

// Output, which is of a `database`, is appended, since /dev/stdout may stand for a file that already holds something.
Stream open_stream(const std::string& name, Database* database = nullptr) {
  std::FILE* const standard = database != nullptr ? stdout : stdin;
  std::FILE* file = name == "-"           ? standard
                    : database != nullptr ? fdopen(open_output_stream(name, *database), "ab")
                                          : fdopen(open_input_stream(name), "rb");
  if (file == nullptr) throw Error(Errc::io, fmt::format("{}: cannot open: {}", name, std::strerror(errno)));
  Stream stream(file, [standard](std::FILE* open) { return open == standard ? 0 : std::fclose(open); });
  if (isatty(fileno(file)) != 0) reject("a backup is binary data; use a file or a pipe, not the terminal");
  std::setvbuf(file, nullptr, _IONBF, 0);  // so that every failure shows at once
  return stream;
}

ReadBytes reader_of(const std::string& name) {
  return [name, stream = open_stream(name)](std::span<char> into) {
    return read_from(stream.get(), name, into);
  };
}

// The library reads the other files itself.
bool needs_streams(const Arguments& given) {
  return std::ranges::any_of(
      given.files, [](const std::string& name) { return is_stream(name) || encryption::is_encrypted(name); });
}

ReadBytes read_in_turn(const Arguments& given) {
  std::vector<encryption::PrivateKey> keys;
  if (given.private_key_file) keys = encryption::PrivateKey::read_all(*given.private_key_file);
  return [names = given.files, keys, next = size_t{0},
          input = ReadBytes()](std::span<char> into) mutable -> size_t {
    for (; next < names.size(); ++next, input = nullptr) {
      const bool at_start = !input;
      if (at_start) input = encryption::decrypt_backups(keys, reader_of(names[next]), names[next]);
      if (const size_t count = input(into)) return count;
      if (at_start) {
        throw Error(
            Errc::corrupt,
            fmt::format("{}: is incomplete: it is empty, so its source may have failed", names[next]));
      }
    }
    return 0;
  };
}

std::vector<fs::path> paths_of(const std::vector<std::string>& names) {
  return {names.begin(), names.end()};
}

std::string describe(const BackupInfo& info) {
  return fmt::format("{} at position {}{}: {} pages, {}; the next increment takes --since-position {}",
                     info.since == 0 ? "full backup" : fmt::format("increment since {}", info.since),
                     info.position, info.point == Point{} ? "" : ", point " + point_text(info.point),
                     info.pages, size_text(static_cast<double>(info.bytes)), info.next_since);
}

Exit judge(const BackupInfo& info) {
  if (info.lost_pages == 0) return success;
  fmt::print(stderr,
             "wharf: {} pages were damaged when this backup was made, and are marked as lost; "
             "`wharf check` names their tables\n",
             info.lost_pages);
  return damaged;
}

BackupInfo describe_file(const fs::path& file) {
  return encryption::is_encrypted(file) ? encryption::describe_encrypted_backup(file) : describe_backup(file);
}

// With no key, nothing shows what a chain could do without. So only a sound, full backup replaces another.
BackupInfo back_up_encrypted(Database& database, const std::string& name, const BackupOptions& options,
                             const std::function<BackupInfo(const WriteBytes&)>& write) {
  if (std::error_code unknown;
      fs::exists(name, unknown) && (options.since != 0 || !encryption::is_encrypted(name))) {
    throw Error(Errc::invalid_argument,
                name +
                    ": exists, and was left untouched. An encrypted backup replaces only another, and "
                    "only if it is a full one; back up to a new name");
  }
  ExportFile file(name, database);
  const BackupInfo info = write([&](Bytes bytes) { file.append(bytes); });
  check_not_stopped();
  info.since == 0 && info.lost_pages == 0 ? file.publish_over(encryption::envelope_magic) : file.publish();
  return info;
}

Exit back_up(const Program& program, const Arguments& given, ProgressBar& bar) {
  BackupOptions options{.since = given.since,
                        .pace = {given.read_rate, bar.callback()},
                        .with_feed = given.with_feed,
                        .allow_damage = given.allow_damage};
  const BackupInfo earlier = given.since_file ? describe_file(*given.since_file) : BackupInfo{};
  if (given.since_file) {
    options.since = earlier.next_since;
    options.database_id = earlier.database_id;
    options.point = earlier.point;
  }
  std::optional<encryption::PublicKey> key;
  if (given.public_key_file) key = encryption::PublicKey::read(*given.public_key_file);
  if (!key && given.since_file && encryption::is_encrypted(*given.since_file)) {
    throw Error(Errc::invalid_argument,
                *given.since_file + ": is encrypted, and this increment would not be; give --encrypt-to");
  }
  if (given.file != "-") program.check_output(given.file);
  Database database = program.open(Use::read);
  const Stream stream = is_stream(given.file) ? open_stream(given.file, &database) : nullptr;
  const WriteBytes write = [&](Bytes bytes) { write_to(stream.get(), given.file, bytes); };
  const auto write_plain = [&](const WriteBytes& output) { return backup(database, output, options); };
  const auto write_backup = [&](const WriteBytes& output) {
    return key ? encryption::encrypt_backup(*key, output, write_plain) : write_plain(output);
  };
  const BackupInfo info = stream ? write_backup(write)
                          : key  ? back_up_encrypted(database, given.file, options, write_backup)
                                 : backup(database, fs::path(given.file), options);
  bar.wipe();
  if (stream) {
    sync_stream(stream.get(), given.file);
    fmt::print(stderr, "{}\n", describe(info));
  } else {
    report_done(describe(info) + '\n');
  }
  return judge(info);
}

Exit verify_with_no_key(const std::vector<std::string>& names) {
  std::vector<BackupInfo> chain;
  for (const std::string& name : names) {
    const ReadBytes read = [input = reader_of(name)](std::span<char> into) {
      return check_not_stopped(), input(into);
    };
    encryption::verify_encrypted_backups(read, name, chain);
  }
  print("{}: ok, by its checksums; --decrypt-with checks its pages too: {}\n", names.back(),
        describe(chain.back()));
  return judge(chain.back());
}

Exit verify(const Program& /*program*/, const Arguments& given, ProgressBar& bar) {
  if (!given.private_key_file && std::ranges::all_of(given.files, encryption::is_encrypted))
    return verify_with_no_key(given.files);
  const BackupInfo info = needs_streams(given) ? verify_backup(read_in_turn(given), bar.callback())
                                               : verify_backups(paths_of(given.files), bar.callback());
  bar.wipe();
  print("{}: ok: {}\n", given.files.back(), describe(info));
  return judge(info);
}

Exit restore_from(const Program& program, const Arguments& given, ProgressBar& bar) {
  const RestoreOptions options{given.replace, bar.callback(), given.keep_rights};
  const BackupInfo info = needs_streams(given) ? restore(read_in_turn(given), program.path(), options)
                                               : restore(paths_of(given.files), program.path(), options);
  bar.wipe();
  report_done(fmt::format("restored {} to position {}\n", program.path(), info.position));
  return judge(info);
}

Exit check_all(const Program& program, const Arguments& given, ProgressBar& bar) {
  Database database = program.open(Use::read);
  const CheckReport report = check(database, {given.read_rate, bar.callback()});
  bar.wipe();
  for (const Damage& damage : report.damage) {
    print("page {} at byte {}, in {}: {}\n", damage.page, damage.file_offset, escaped(damage.owner),
          escaped(damage.cause));
  }
  if (report.log_repairs != 0)
    print("mended: one copy of the log was damaged in {} of its segments\n", report.log_repairs);
  if (report.log_doubts != 0)
    print("doubt: one copy of the log could not be read in {} places past its last commit\n",
          report.log_doubts);
  if (report.note_failures != 0)
    print(
        "no note: the file -note could not be opened or written {} times, so after a crash an older copy of "
        "the log could pass for the right one; check the disk's room and that file's rights\n",
        report.note_failures);
  print("{}: {} tables, {} rows, {} pages of {} bytes, {} of them free\n",
        report.damage.empty() ? "ok" : fmt::format("DAMAGED in {} places", report.damage.size()),
        report.tables, report.rows, report.pages, report.page_bytes, report.free_pages);
  return report.damage.empty() ? success : damaged;
}

std::string describe(const Loss& loss) {
  if (!loss.table) return loss.cause;
  const Range& keys = loss.keys;
  const std::string from = keys.begin.empty() ? "the start" : '"' + escaped(keys.begin) + '"';
  const std::string to = keys.end ? '"' + escaped(*keys.end) + '"' : "the end";
  return fmt::format(
      R"(table "{}", {}: {})", escaped(*loss.table),
      keys.end == keys.begin + '\0' ? "key " + from : fmt::format("keys from {} up to {}", from, to),
      loss.cause);
}

Exit salvage_to(const Program& program, const Arguments& given, ProgressBar& bar) {
  const SalvageReport report = salvage(program.path(), given.file, bar.callback());
  bar.wipe();
  std::string text;
  for (const Loss& loss : report.losses) text += fmt::format("lost: {}\n", without_controls(describe(loss)));
  text += fmt::format("copied {} tables and {} rows to {}\n", report.tables, report.rows, given.file);
  if (report.stray_rows != 0)
    text += fmt::format("{} of the rows are in the tables lost+found.*\n", report.stray_rows);
  report_done(text);
  return report.losses.empty() ? success : damaged;
}

Exit compact_file(const Program& program, const Arguments& given, ProgressBar& bar) {
  Database database = program.open(Use::change);
  const CompactReport report = compact(
      database, {duration_of(given.wait_seconds), !given.keep_length, {given.move_rate, bar.callback()}});
  bar.wipe();
  const auto size = [](uint64_t bytes) { return size_text(static_cast<double>(bytes)); };
  print("moved {} pages and gave back {}; the file's length was {} and is {}\n", report.moved_pages,
        size(report.released_bytes), size(report.file_bytes_before), size(report.file_bytes_after));
  return success;
}

Exit checkpoint(const Program& program, const Arguments& /*given*/, ProgressBar& /*bar*/) {
  Database database = program.open(Use::change);
  database.checkpoint();
  print("the main file holds everything up to position {}\n", database.stats().horizon);
  return success;
}

void add_rate_option(CLI::App& command, uint64_t& rate) {
  command
      .add_option("--rate", rate,
                  fmt::format("Bytes a second at most, such as 50MB; 0 for no limit [{}MB]", rate >> 20))
      ->transform(CLI::AsSizeValue(false).description("SIZE"))
      ->transform(CLI::Validator(as_decimal, ""));
}

}  // namespace

void add_maintenance_commands(Program& program) {
  const auto given = std::make_shared<Arguments>();
  const auto add = [&](const char* name, const char* summary, const char* examples,
                       Exit (*run)(const Program&, const Arguments&, ProgressBar&)) -> CLI::App& {
    const auto with_bar = [&program, given, run] {
      ProgressBar bar;
      return run(program, *given, bar);
    };
    return program.add(name, summary, examples, with_bar, run != verify);
  };

  CLI::App& backer =
      add("backup", "Copy one snapshot, or what has changed since an earlier one",
          "  wharf backup port.db monday.bak\n  wharf backup port.db tuesday.bak --since monday.bak\n"
          "  wharf backup port.db - --rate 50MB | zstd > port.bak.zst",
          back_up);
  backer.add_option("FILE", given->file, "Where to write it; - for standard output")
      ->required()
      ->check(path_check());
  CLI::Option* since =
      add_word(backer, "--since", given->since_file, "Make an increment on top of this backup")
          ->check(path_check());
  backer.add_option("--since-position", given->since, "The same, by the number that the backup printed")
      ->transform(whole_number_check())
      ->excludes(since);
  backer.add_flag("--with-feed", given->with_feed, "Keep the feed, which holds rows that have been erased");
  backer.add_flag("--allow-damage", given->allow_damage,
                  "Mark damaged pages as lost, store the rest, and exit with 3");
  add_word(backer, "--encrypt-to", given->public_key_file, "Encrypt it to the public key in this file")
      ->check(path_check());
  add_rate_option(backer, given->read_rate);

  CLI::App& verifier =
      add("verify", "Check that a full backup and its increments would restore",
          "  wharf verify monday.bak tuesday.bak\n  zstdcat port.bak.zst | wharf verify -", verify);
  add_words(verifier, "FILE", given->files, "Backups; - for standard input")->required()->check(path_check());

  CLI::App& restorer = add("restore", "Make DB the database that backups hold, atomically",
                           "  wharf restore new.db monday.bak tuesday.bak\n"
                           "  zstdcat port.bak.zst | wharf restore port.db - --replace\n"
                           "  wharf restore new.db --archive /backups/port --until '14:02 local'    (see "
                           "`wharf restore --archive PLACE --help`)",
                           restore_from);
  add_words(restorer, "FILE", given->files,
            "A full backup, then its increments in order; - for standard input")
      ->required()
      ->check(path_check());
  restorer.add_flag("--replace", given->replace, "Even if DB has been written, or is another file");
  restorer.add_flag("--keep-rights", given->keep_rights,
                    "Keep DB's owner and mode, even if another user could have put it there");
  for (CLI::App* reader : {&verifier, &restorer})
    add_word(*reader, "--decrypt-with", given->private_key_file,
             "The file of private keys, for encrypted backups")
        ->check(path_check());

  add_rate_option(
      add("check", "Verify every page and the whole structure", "  wharf check port.db --rate 0", check_all),
      given->read_rate);

  add("salvage", "Copy what is readable to a new database, and list what is lost",
      "  wharf salvage port.db rescued.db", salvage_to)
      .add_option("NEW_DB", given->file, "It must not exist")
      ->required()
      ->check(path_check());

  CLI::App& compactor =
      add("compact", "Give free space back to the file system", "  wharf compact port.db", compact_file);
  add_rate_option(compactor, given->move_rate);
  compactor.add_option("--wait", given->wait_seconds, "How long to wait for older snapshots to end")
      ->check(seconds_check())
      ->capture_default_str();
  compactor.add_flag("--keep-length", given->keep_length,
                     "Leave a hole, and do not shorten the file now or at the last close");

  add("checkpoint", "Copy the log into the main file now", "  wharf checkpoint port.db", checkpoint);
}

}  // namespace wharf::cli
