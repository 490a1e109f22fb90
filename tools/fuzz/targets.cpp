#include "targets.h"

#include <fstream>
#include <iterator>
#include <map>

#include "files/file_header.h"
#include "formats/dump.h"
#include "log/second_copy.h"
#include "ops/backup/backup_format.h"
#include "store/root_writer.h"
#include "txn/large/cleanup.h"
#include "wharf/feed.h"

namespace wharf::fuzz {
namespace {

constexpr uint32_t page_bytes = Geometry::tiny().page_bytes;
constexpr uint32_t segment_bytes = Geometry::tiny().segment_bytes;

Options small_options() {
  Options options{.timeout = std::chrono::milliseconds(100), .geometry = Geometry::tiny()};
  options.geometry.checkpoint_bytes = 1 << 20;  // so that a sample's commits stay in its log
  return options;
}

std::string read_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

void write_file(const std::string& path, const std::string& bytes) {
  std::ofstream(path, std::ios::binary) << bytes;
}

void require(bool condition, const char* promise) {
  if (!condition) throw std::logic_error(promise);
}

void write_rows(Database& database, const char* name, int count, int step) {
  for (int first = 0; first < count; first += 10) {
    database.update([&](Transaction& transaction) {
      const Table table = transaction.create_table(name);
      for (int index = first; index < first + 10; ++index) {
        const std::string key = "key\\" + std::to_string(index * step);
        transaction.put(table, key,
                        std::string(index % 37 == 0 ? 3000 : index % 90, static_cast<char>(index)));
        if (index % 3 == 0) transaction.erase(table, "key\\" + std::to_string(index / 2));
      }
    });
  }
}

void dump(Database& database, cli::DumpWriter& sink) {
  Snapshot snapshot = database.snapshot();
  for (const std::string& name : snapshot.table_names()) {
    sink.begin_table(name, 0);
    for (const auto [key, value] : snapshot.scan(snapshot.find_table(name).value_or(Table{})))
      sink.row(key, value);
    sink.end_table();
  }
  sink.finish();
}

// Does everything that can be done to a database. Whatever salvage makes of it must be sound.
bool exercise(const std::string& path) {
  if (succeeds([&] { salvage(path, path + "-rescued"); })) {
    Database rescued = Database::open(path + "-rescued", small_options());
    require(check(rescued).damage.empty(), "a salvaged database is sound");
  }
  std::optional<Database> opened;
  unrecorded("an error is as good an answer as any", [&] { opened = Database::open(path, small_options()); });
  if (!opened) return false;
  Database& database = *opened;
  const bool sound = check(database).damage.empty();
  const bool readable =
      succeeds([&] { dump(database, *cli::json_lines_writer([](std::string_view /*text*/) {})); });
  require(readable || !sound, "a database that passes its check can be read");
  unrecorded("an error is as good an answer as any", [&] {
    for (Feed feed = database.feed(feed_status(database).start); feed.next() != nullptr;) {
      while (feed.next_change() != nullptr) {
      }
    }
  });
  unrecorded("an error is as good an answer as any", [&] { backup(database, [](Bytes /*bytes*/) {}); });
  unrecorded("an error is as good an answer as any", [&] { write_rows(database, "first", 40, 7); });
  unrecorded("an error is as good an answer as any", [&] { compact(database, {.snapshot_wait = {}}); });
  return sound;
}

void spoil_page(Mutator& mutator, MutableBytes page) {
  const PageHeader header = header_of(page);
  mutator.change(body_of(page));
  stamp_page(page, header.id, header.stamp);
}

// Offsets in the file, and the salts that the records are sealed with.
std::vector<std::pair<size_t, uint64_t>> find_records(const std::string& log) {
  std::vector<std::pair<size_t, uint64_t>> records;
  for (size_t start = 0; start + segment_bytes <= log.size(); start += segment_stride(segment_bytes)) {
    const ByteSpan segment = ByteSpan(log).subspan(start, segment_bytes);
    const uint64_t salt = load<Opening>(&segment[sizeof(RecordHeader)]).salt;
    LogPosition at = load<RecordHeader>(segment.data()).position;
    while (const std::optional<RecordHeader> record =
               parse_record(segment.subspan(offset_of(at)), at, salt)) {
      records.emplace_back(start + offset_of(at), salt);
      at = record->end();
    }
  }
  return records;
}

void spoil_record(Mutator& mutator, MutableBytes record, uint64_t salt) {
  const auto header = load<RecordHeader>(record.data());
  std::vector<std::pair<uint32_t, uint64_t>> entries;
  if (header.kind == RecordKind::commit) {
    for_each_entry(record, [&](uint32_t offset, const EntryHeader& entry) {
      entries.emplace_back(offset, entry.bytes());
    });
  }
  if (entries.empty() || mutator.one_in(4)) {
    mutator.change(record.subspan(sizeof header.checksum));
  } else {
    const auto [offset, bytes] = entries[mutator.below(entries.size())];
    mutator.change(record.subspan(offset, bytes).subspan(sizeof header.checksum));
    seal(record.subspan(offset, bytes), number_of(header.position + offset));
  }
  seal(record, salt);
}

// Spoils one header, frame or page, and seals everything again.
void spoil_backups(Mutator& mutator, std::string& stream) {
  const size_t victim = mutator.one_in(4) ? 0 : mutator.below(stream.size());
  uint64_t last_checksum = 0;
  bool at_header = true;
  for (size_t at = 0; at < stream.size();) {
    const MutableBytes head =
        MutableBytes(stream).subspan(at, at_header ? sizeof(ops::BackupHeader) : sizeof(ops::BackupFrame));
    auto frame = load<ops::BackupFrame>(head.data());
    const size_t pages = !at_header && frame.kind == ops::BackupFrame::stored ? frame.count : 0;
    const size_t epochs = !at_header && frame.kind == ops::BackupFrame::epochs ? frame.count : 0;
    const size_t end = at + head.size() + pages * page_bytes + epochs * sizeof(ops::BackupEpoch);
    if (victim >= at && victim < end && (pages == 0 || mutator.one_in(2))) {
      mutator.change(head.subspan(sizeof frame.checksum));
    } else if (victim >= at && victim < end) {
      const MutableBytes stored(head.data() + head.size(), pages * page_bytes);
      spoil_page(mutator, stored.subspan(mutator.below(pages) * page_bytes, page_bytes));
      frame.digest = ops::digest_of(stored, page_bytes);
      store(head.data(), frame);
    }
    seal(head, at_header ? 0 : last_checksum);
    last_checksum = load<uint64_t>(head.data());
    at_header = !at_header && frame.kind == ops::BackupFrame::end;
    at = end;
  }
}

class Collector final : public cli::RowSink {
 public:
  void begin_table(const std::string& name, unsigned order) override { rows_ = &tables[{name, order}]; }
  void row(Bytes key, Bytes value) override { (*rows_)[std::string(key)] = value; }
  void end_table() override { rows_ = nullptr; }

  void read(std::string_view text, const cli::ReadOptions& options = {}) {
    const auto read = [&](std::span<char> into) {
      const size_t count = text.copy(into.data(), into.size());
      text.remove_prefix(count);
      return count;
    };
    cli::read_dump(read, options, *this);
  }

  void write(cli::DumpWriter& sink) const {
    for (const auto& [table, rows] : tables) {
      sink.begin_table(table.first, table.second);
      for (const auto& [key, value] : rows) sink.row(key, value);
      sink.end_table();
    }
    sink.finish();
  }

  std::map<std::pair<std::string, unsigned>, std::map<std::string, std::string>> tables;

 private:
  std::map<std::string, std::string>* rows_ = nullptr;
};

}  // namespace

Samples::Samples(const std::string& folder) {
  const std::string path = folder + "/sample";
  const auto append_to = [](std::string& text) { return [&text](std::string_view more) { text += more; }; };
  {
    Database database = Database::open(path, small_options());
    write_rows(database, "second", 20, 1);
    dump(database,
         *cli::lmdb_text_writer(append_to(lmdb_text), 1 << 20, database.snapshot().table_names().size()));
    dump(database, *cli::json_lines_writer(append_to(json_lines)));
    write_rows(database, "dropped", 300, 1);
    write_rows(database, "first", 500, 3);
    const BackupInfo full = backup(database, append_to(backups));
    enable_feed(database, {}, {.detail = FeedDetail::old_values});
    write_rows(database, "first", 60, 4);
    database.update(
        [](Transaction& transaction) { transaction.drop_table(transaction.create_table("dropped")); });
    backup(database, append_to(backups), {.since = full.next_since, .with_feed = true});
  }
  closed = read_file(path);
  {
    Database database = Database::open(path + "-aged", small_options());
    for (const int count : {2000, 300, 100, 50}) {
      write_rows(database, "first", count, 3 + count % 7);
      database.checkpoint();
    }
  }
  aged = read_file(path + "-aged");
  Database database = Database::open(path, small_options());
  write_rows(database, "first", 300, 5);
  crashed = read_file(path);
  log = read_file(path + "-commits");
}

bool fuzz_page(const Samples& samples, Mutator& mutator, const std::string& folder) {
  std::string file = samples.closed;
  for (uint64_t count = 1 + mutator.below(3); count > 0; --count) {
    const uint64_t id = mutator.below(mutator.one_in(3) ? 10 : file.size() / page_bytes);
    const MutableBytes page = MutableBytes(file).subspan(id * page_bytes, page_bytes);
    id == 0 || mutator.one_in(8) ? mutator.change(page) : spoil_page(mutator, page);
  }
  write_file(folder + "/db", file);
  return exercise(folder + "/db");
}

class PlainWriter final : public RootWriter {
 public:
  using RootWriter::RootWriter;
  void overwrite(Extent blocks, ByteSpan bytes) override {
    file().write(grid().offset_of_block(blocks.first), bytes);
  }
};

// Puts a version of some page in its delta buffer, and spoils that, the delta run or its reference.
void add_spoiled_delta_run(PlainWriter& writer, Mutator& mutator) {
  const Grid& grid = writer.grid();
  PageVersions versions{
      {static_cast<PageId>(mutator.below(writer.root().page_limit)),
       {{.stamp = LogPosition{mutator.below(number_of(writer.root().horizon) + 1)}}, std::string(12, '\0')}}};
  const uint32_t group = grid.group_of(versions[0].page);
  mutator.change(versions[0].version.delta);
  Buffer bytes;
  DeltaRun delta_run{encode_delta_run(versions, grid, bytes),
                     std::vector<uint64_t>(groups_per_delta_buffer(grid) / 64)};
  delta_run.add(group);
  if (mutator.one_in(3)) mutator.change(bytes.span());
  std::ranges::fill(bytes.extend(grid.offset_of_block(delta_run.blocks(grid)) - delta_run.bytes), '\0');
  for (uint32_t* copy : {&delta_run.copies.first, &delta_run.copies.second})
    *copy = writer.write(bytes).blocks(grid).first;
  if (mutator.one_in(2)) mutator.change(mutable_bytes_of(static_cast<DeltaRunRef&>(delta_run)));
  if (mutator.one_in(3)) delta_run.add(mutator.below(groups_per_delta_buffer(grid)));
  DeltaBuffer delta_buffer = writer.delta_buffers().at(delta_buffer_of(grid, group));
  delta_buffer.push_back(delta_run);
  writer.delta_buffers().set(delta_buffer_of(grid, group), std::move(delta_buffer));
}

// Spoils a line, a delta buffer, the free blocks or the root, and mends all that leads to it.
bool fuzz_root(const Samples& samples, Mutator& mutator, const std::string& folder) {
  write_file(folder + "/db", samples.aged);
  const platform::File file = platform::File::open(folder + "/db", platform::Access::write).value();
  const Grid grid(page_bytes, segment_bytes);
  const FileHeader header = read_file_header(file).value();
  ClosedMark closed = header.closed;
  PlainWriter writer(file, grid, read_root(file, grid, closed.root).value(), closed.root.copies);
  const uint64_t kind = mutator.below(4);
  if (kind == 0) {
    const auto group = static_cast<uint32_t>(mutator.below(grid.group_of(writer.root().page_limit - 1) + 1));
    Line line = writer.map().line(group);
    mutator.change(mutable_bytes_of(line).subspan(offsetof(Line, image)));
    writer.map().set_line(group, line);
  } else if (kind == 1) {  // at times too many for the root, so that there is a bitmap
    for (uint64_t count = 1 + mutator.below(100); count > 0; --count)
      writer.release({static_cast<uint32_t>(mutator.below(writer.root().end)), 1});
  } else if (kind == 3) {
    add_spoiled_delta_run(writer, mutator);
  }
  closed.root = writer.write_root();
  if (kind == 2) {
    std::vector<char> metadata_block = encode_root(writer.root(), grid);
    const size_t end = sizeof(RootHeader) + writer.root().loose.size() * sizeof(Extent);
    mutator.change(MutableBytes(metadata_block).first(end).subspan(offsetof(RootHeader, features)));
    writer.overwrite({closed.root.copies.first, 1}, metadata_block);
    closed.root.checksum = checksum(metadata_block);
  }
  write_closed_mark(file, header.identity.database_id, closed);
  return exercise(folder + "/db");
}

bool fuzz_log(const Samples& samples, Mutator& mutator, const std::string& folder) {
  std::string log = samples.log;
  const auto records = find_records(log);
  auto [offset, salt] = records.at(mutator.below(records.size()));
  if (mutator.one_in(5)) offset -= offset % segment_bytes;
  const MutableBytes record = MutableBytes(log).subspan(offset, load<RecordHeader>(&log[offset]).bytes);
  spoil_record(mutator, record, salt);
  // Mostly both copies are spoiled alike, and otherwise only the first or only the twin.
  char* const twin = &log[other_copy(offset, segment_bytes)];
  if (!mutator.one_in(4)) {
    std::ranges::copy(record, twin);
  } else if (mutator.one_in(2)) {
    std::swap_ranges(record.begin(), record.end(), twin);
  }
  if (mutator.one_in(8)) mutator.rewrite(log);
  write_file(folder + "/db", samples.crashed);
  write_file(folder + "/db-commits", log);
  return exercise(folder + "/db");
}

bool fuzz_backup(const Samples& samples, Mutator& mutator, const std::string& folder) {
  std::string stream = samples.backups;
  mutator.one_in(4) ? mutator.rewrite(stream) : spoil_backups(mutator, stream);
  write_file(folder + "/backup", stream);
  const bool verified = succeeds([&] { verify_backup(std::filesystem::path(folder + "/backup")); });
  const bool restored = succeeds([&] { restore({folder + "/backup"}, folder + "/db"); });
  const bool lone_increment = verified && describe_backup(folder + "/backup").since != 0;
  require(verified == restored || lone_increment, "just the backups that verify are restored");
  require(restored == std::filesystem::exists(folder + "/db"), "a refused restore leaves no file");
  return restored && exercise(folder + "/db");
}

bool fuzz_dump(const Samples& samples, Mutator& mutator, const std::string& /*folder*/) {
  std::string text = mutator.one_in(2) ? samples.lmdb_text : samples.json_lines;
  if (mutator.one_in(2))
    text.erase(text.find('\n', mutator.below(text.size())) + 1)
        .append(text.starts_with('{') ? "" : "DATA=END\n");
  cli::ReadOptions options;
  if (mutator.one_in(3)) {
    options = {.table = "records", .key = "id"};
    text = mutator.one_in(2)
               ? "\xEF\xBB\xBFShips\r\nid,note,\r\n1,\"a \"\"b\"\",\nc\",\r\n2,Malm\xC3\xB6,\r\n"
               : "[{\"id\":1,\"tags\":[\"a\\u00e9\",{}]},\n {\"id\":\"b\",\n  \"weight\":-1.5e3}]\n";
  }
  for (uint64_t count = 1 + mutator.below(2); count > 0; --count) mutator.rewrite(text);
  Collector first;
  if (!succeeds([&] { first.read(text, options); })) return false;
  std::string again;
  first.write(*cli::json_lines_writer([&](std::string_view more) { again += more; }));
  Collector second;
  second.read(again);
  require(first.tables == second.tables, "what was loaded dumps and loads as the same");
  return true;
}

}  // namespace wharf::fuzz
