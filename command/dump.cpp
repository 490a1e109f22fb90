// The dump command.
#include <stdio_ext.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>

#include "commands.h"
#include "environment.h"

namespace wharf::cli {
namespace {

using Use = Program::Use;

struct Arguments {
  std::string format = "lmdb";
  std::optional<std::string> table;
  bool as_stored = false;
};

// Standard output, such that a dump which stops early ends where one of its pieces does.
class DumpOutput {
 public:
  // A pipe takes so few bytes whole or not at all, even from a process that is killed.
  void write(std::string_view piece) {
    if (unsent_.size() + piece.size() > PIPE_BUF) send(std::exchange(unsent_, {}));
    if (piece.size() > PIPE_BUF) return send(piece);
    unsent_ += piece;
  }
  void flush() { send(std::exchange(unsent_, {})); }

 private:
  // A full disk cuts a write at any byte, so what it took is taken back, unless someone else writes there too.
  static void send(std::string_view text) {
    const off_t before = file_size();
    try {
      write_out(text);
      flush_out();
    } catch (const Error&) {
      __fpurge(stdout);
      const off_t after = file_size();
      if (before < after && after - before < std::ssize(text) && lseek(STDOUT_FILENO, 0, SEEK_CUR) == after &&
          ftruncate(STDOUT_FILENO, before) == 0)
        lseek(STDOUT_FILENO, before, SEEK_SET);
      throw;
    }
  }
  static off_t file_size() {
    struct stat status {};
    return fstat(STDOUT_FILENO, &status) == 0 ? status.st_size : INT64_MAX;
  }

  std::string unsent_;
};

// LMDB's pages may be half empty, and the map takes no space until it is used. The file's size says little about
// the keys, since Wharf stores what they share only once.
uint64_t map_bytes_for(const Stats& stats, Snapshot& snapshot, const std::vector<DumpPart>& parts) {
  constexpr uint64_t unit = 64 << 20;
  uint64_t bytes = 8 * (stats.main_file_bytes + stats.backlog_bytes);
  for (const DumpPart& part : parts) {
    const std::optional<Table> table = snapshot.find_table(part.table);
    if (!table) continue;
    try {
      Cursor cursor = snapshot.scan(*table);
      for (bool more = cursor.first(); more; more = cursor.next()) {
        check_not_stopped();
        bytes += 3 * cursor.key().size();
      }
    } catch (const Error&) {
      break;  // the dump gives what it can, and then fails there too
    }
  }
  return (bytes / unit + 1) * unit;
}

void dump_as_stored(Snapshot& snapshot, Table table, const DumpPart& part, RowSink& sink) {
  sink.begin_table(part.table, 0);
  for (const auto [key, value] : snapshot.scan(table)) sink.row(key, value);
  sink.end_table();
}

std::vector<DumpPart> parts_to_dump(Snapshot& snapshot, const Arguments& given) {
  if (given.table) return parts_of(snapshot, *given.table);
  std::vector<DumpPart> parts;
  for (const std::string& name : given.as_stored ? snapshot.table_names() : names_to_dump(snapshot))
    parts.push_back({name});
  return parts;
}

Exit dump(const Program& program, const Arguments& given) {
  Database database = program.open(Use::read);
  Snapshot snapshot = database.snapshot();
  Tally tally("dumping");
  // Under `ssh -t` or `docker exec -t` both outputs are one terminal, and the bar would land inside the rows.
  const bool shows_progress = isatty(STDOUT_FILENO) == 0;
  DumpOutput output;
  const auto write = [&](std::string_view text) {
    check_not_stopped();
    output.write(text);
    if (shows_progress) tally.add(text.size());
  };
  const std::vector<DumpPart> parts = parts_to_dump(snapshot, given);
  const std::unique_ptr<DumpWriter> writer =
      given.format == "jsonl" ? json_lines_writer(write)
                              : lmdb_text_writer(write, map_bytes_for(database.stats(), snapshot, parts),
                                                 std::max<size_t>(parts.size(), 1));
  try {
    for (const DumpPart& part : parts) {
      const Table table = existing_table(program, snapshot, part.table);
      (given.as_stored ? dump_as_stored : dump_table)(snapshot, table, part, *writer);
    }
  } catch (const Error&) {
    output.flush();  // the rows up to the damage
    throw;
  }
  if (parts.empty()) {  // no output at all would look like a dump that failed
    writer->begin_table("", 0);
    writer->end_table();
  }
  writer->finish();
  output.flush();
  sync_stream(stdout, "standard output");
  return success;
}

}  // namespace

void add_dump_command(Program& program) {
  const auto given = std::make_shared<Arguments>();

  CLI::App& dumper = program.add(
      "dump", "Write one snapshot as text, to standard output",
      "  wharf dump port.db | mdb_load new-lmdb\n  wharf dump port.db --table ships --format jsonl | jq .key",
      [&program, given] { return dump(program, *given); });
  dumper.add_option("-f,--format", given->format, "That of mdb_dump, or JSON Lines")
      ->check(CLI::IsMember({"lmdb", "jsonl"}))
      ->capture_default_str();
  add_word(dumper, "-t,--table", given->table, "Only this table");
  dumper
      .add_flag("--as-stored", given->as_stored,
                "For Wharf 0.1, which would lose the drop-in's key orders: its notes too, and keys as they "
                "are stored")
      ->excludes("--table");
}

}  // namespace wharf::cli
