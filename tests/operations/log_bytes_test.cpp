// What docs/internals/format.md says of the header and the log: padding, times, short files, and unknown bytes.
#include <unistd.h>

#include <chrono>

#include "files/file_header.h"
#include "handle/handle.h"
#include "log/appender.h"
#include "log/scanner.h"
#include "operations/fixture.h"

namespace wharf::test {
namespace {

using platform::Access;
using platform::File;

class LogBytes : public testing::Test {
 protected:
  struct Record {
    RecordHeader header;
    uint64_t file_offset;
    uint64_t salt;
  };

  LogBytes() { options_.geometry.checkpoint_bytes = 64 << 20; }

  Database open() const { return Database::open(path_, options_); }
  File main_file() const { return File::open(path_, Access::write).value(); }
  FileHeader header() const { return read_file_header(main_file()).value(); }

  void commit_and_crash(const std::string& key, int count = 1) {
    crash_after(path_, options_, [&](Database& database) {
      for (int index = 0; index < count; ++index) put_rows(database, "t", {{key + key_of(index), "value"}});
    });
  }

  std::vector<Record> records() const {
    const File log = File::open(log_path_, Access::read).value();
    const LogSurvey survey(log, options_.geometry.segment_bytes, std::nullopt, header().floor());
    std::vector<Record> found;
    LogScanner(log, survey).follow([&](const StoredRecord& record) {
      found.push_back({record.header, record.file_offset,
                       survey.headers.at(generation_of(record.header.position)).opening.salt});
    });
    return found;
  }

  // Changes a record, and seals it again.
  void forge(const Record& record,
             const std::function<void(RecordHeader&, std::string& body)>& change) const {
    RecordHeader header = record.header;
    std::string body =
        read_file(log_path_).substr(record.file_offset + sizeof header, header.bytes - sizeof header);
    change(header, body);
    header.bytes = sizeof header + body.size();
    std::string bytes = pack(header) + body;
    seal(bytes, record.salt);
    overwrite(log_path_, record.file_offset, bytes);
    overwrite(log_path_, other_copy(record.file_offset, options_.geometry.segment_bytes), bytes);
  }

  // Refusing must change neither file. Both are then put back as they were before `spoil`.
  void expect_refused_after(const std::function<void()>& spoil, Errc code, const std::string& cause) const {
    const std::string main = read_file(path_), log = read_file(log_path_);
    spoil();
    const std::string spoiled_main = read_file(path_), spoiled_log = read_file(log_path_);
    EXPECT_THAT([&] { open(); }, FailsWith(code, cause));
    EXPECT_TRUE(read_file(path_) == spoiled_main && read_file(log_path_) == spoiled_log);
    write_file(path_, main);
    write_file(log_path_, log);
  }

  TempDir dir_;
  std::string path_ = dir_.file();
  std::string log_path_ = path_ + "-commits";
  Options options_ = tiny_options();
};

TEST_F(LogBytes, PaddingClosesABlockWhateverGapIsLeftAndEveryReaderAcceptsIt) {
  options_.log_bytes_max = 128 << 20;
  const uint32_t segment_bytes = options_.geometry.segment_bytes;
  crash_after(path_, options_, [&](Database& database) {
    put_rows(database, "t", {{"before", "value"}});
    const Position before = database.snapshot().position();
    Handle handle(path_, options_);
    const OwnSlot slot(handle.log().region());
    Appender appender(handle.log(), slot);
    const auto head_offset = [&] { return offset_of(appender.settled_head().end()); };

    const uint32_t block = log_block_bytes(segment_bytes);

    const auto pad_from = [&](uint32_t offset) {
      if (head_offset() + sizeof(RecordHeader) > offset)
        appender.leave_generation(generation_of(appender.settled_head().end()), Room::reserve,
                                  handle.deadline());
      const auto zeros = [&](Buffer& record, LogPosition position, StagedAt /*staged*/) {
        std::ranges::fill(record.extend(offset - offset_of(position) - record.size()), '\0');
      };
      const LogPosition last = appender.append(RecordKind::padding, zeros, handle.deadline());
      ASSERT_EQ(offset_of(last), offset);
      appender.await_durable(last, handle.deadline());

      const uint32_t end = offset_of(handle.durable());
      EXPECT_LT(end - offset, block + sizeof(RecordHeader));
      EXPECT_TRUE(end % block == 0 || end + sizeof(RecordHeader) >= segment_bytes) << offset;
      Buffer scratch;
      EXPECT_EQ(offset_of(handle.log().padded_head(scratch).end()), end);
    };
    for (const uint32_t gap : {0U, 8U, 40U, 48U, 56U, 64U, block - 8}) {
      pad_from(3 * block - gap);
      pad_from(segment_bytes - 3 * block - gap);
      pad_from(segment_bytes - block - gap);
      if (gap != 0 && gap < block / 2) pad_from(segment_bytes - gap);
    }
    appender.await_durable(appender.settled_head().end(), handle.deadline());
    EXPECT_FALSE(wait_for_commit(database, before, {}));
    const Table table = database.table("t");
    const Position after = database.update([&](Transaction& change) { change.put(table, "after", "value"); });
    const Change change = wait_for_change(database, table, {}, before);
    EXPECT_EQ(change.kind, Change::Kind::certain);
    EXPECT_EQ(change.position, after);
    _exit(HasFailure() ? 1 : 0);
  });
  const Contents expected = {{"t", {{"before", "value"}, {"after", "value"}}}};
  EXPECT_TRUE(contents_of(path_) == expected);  // by a recovery
  EXPECT_FALSE(fs::exists(log_path_));
  EXPECT_TRUE(contents_of(path_) == expected);  // and by its checkpoint
}

TEST_F(LogBytes, RecordsHaveTheirTime) {
  const auto now = [] {
    return static_cast<RecordTime>(std::chrono::system_clock::now().time_since_epoch() /
                                   std::chrono::milliseconds(1));
  };
  RecordTime last = now();
  commit_and_crash("a", 20);
  ASSERT_GT(records().size(), 20U);
  for (const Record& record : records())
    EXPECT_LE(std::exchange(last, record.header.time()), record.header.time());
  EXPECT_LE(last, now());
}

// As if the clock had been far ahead for a moment. If later commits kept that time, none could be found in an archive.
TEST_F(LogBytes, TimesFollowAClockThatWasSetBack) {
  commit_and_crash("a");
  forge(records().back(),
        [&](RecordHeader& record, std::string& /*body*/) { record.set_time(record_time_max - 5); });
  const RecordTime before = record_time_now();
  commit_and_crash("b");
  EXPECT_GE(records().back().header.time(), before);
  EXPECT_LE(records().back().header.time(), record_time_now());
}

// The lengths are shared out, since all together take minutes under the sanitizers.
constexpr uint64_t shares = 4;
class ShortLog : public LogBytes, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(, ShortLog, testing::Range(uint64_t{0}, shares));

TEST_P(ShortLog, MayEndInsideASegmentButOnlyBeyondItsLastRecord) {
  commit_and_crash("a", 8);
  const std::string main = read_file(path_), log = read_file(log_path_);
  const Record last = records().back();
  const uint64_t enough = last.file_offset + last.header.bytes + sizeof(RecordHeader);
  ASSERT_LT(enough, options_.geometry.segment_bytes);
  for (uint64_t size = 0; size < enough + 64; size += size % 8 == 0 ? 3 : 5) {
    if (size / 8 % shares != GetParam()) continue;
    const TempDir dir;
    write_file(dir.file(), main);
    write_file(dir.file() + "-commits", log.substr(0, size));
    if (size < enough) {
      ASSERT_THROW(Database::open(dir.file(), options_), Error) << size;
      continue;
    }
    crash_after(dir.file(), options_, [](Database& database) {
      put_rows(database, "t", {{"later", "value"}});
    });
    EXPECT_EQ(contents_of(dir.file())["t"].size(), 9U) << size;
  }
}

TEST_F(LogBytes, RecordsOfUnknownKindsLengthsOrFeaturesAreRefused) {
  commit_and_crash("a", 2);
  const Record opening = records().front(), commit = records().end()[-2];  // padding follows it
  const auto expect_malformed = [&](const Record& record, RecordKind kind, size_t body_bytes) {
    SCOPED_TRACE(testing::Message() << "kind " << static_cast<int>(kind) << ", " << body_bytes << " bytes");
    const auto change = [&](RecordHeader& header, std::string& body) {
      header.kind = kind;
      body.resize(body_bytes);
    };
    expect_refused_after([&] { forge(record, change); }, Errc::corrupt, "unknown record");
  };
  const size_t commit_bytes = commit.header.bytes - sizeof(RecordHeader);
  for (const int kind : {0, 6, 7}) expect_malformed(commit, static_cast<RecordKind>(kind), commit_bytes);
  expect_malformed(commit, RecordKind::commit, commit_bytes + 8);
  expect_malformed(commit, RecordKind::padding, commit_bytes);
  expect_malformed(commit, RecordKind::opening, sizeof(Opening));
  for (const size_t bytes : {sizeof(RootReset) - 8, sizeof(RootReset) + 8})
    expect_malformed(commit, RecordKind::reset, bytes);
  expect_malformed(opening, RecordKind::reset, sizeof(Opening));
  const auto lengthen_without_flag = [](RecordHeader& /*header*/, std::string& body) {
    body[offsetof(Opening, features)] = 0;
    body.resize(sizeof(Opening) + 8);
  };
  expect_refused_after([&] { forge(opening, lengthen_without_flag); }, Errc::corrupt, "unknown record");

  const auto set_flag = [](RecordHeader& /*header*/, std::string& body) {
    body[offsetof(Opening, features)] = 64;
  };
  expect_refused_after([&] { forge(opening, set_flag); }, Errc::incompatible, "flags 0x40); upgrade Wharf");
  EXPECT_EQ(contents_of(path_)["t"].size(), 2U);
}

TEST_F(LogBytes, AHeaderWithUnknownFlagsOrReservedBytesIsRefused) {
  commit_and_crash("a");
  const auto flag_the_mark = [&] {
    InUseMark mark = header().in_use;
    mark.features = 1;
    write_in_use_mark(main_file(), header().identity.database_id, mark);
  };
  const auto flag_the_identity = [&] {
    Identity identity = header().identity;
    identity.features = 2;
    identity.checksum = checksum(bytes_of(identity).first(offsetof(Identity, checksum)));
    main_file().write(0, bytes_of(identity));
  };
  expect_refused_after(flag_the_mark, Errc::incompatible, "flags 0x1); upgrade Wharf");
  expect_refused_after(flag_the_identity, Errc::incompatible, "flags 0x2); upgrade Wharf");
  for (const uint64_t offset : {207, 351, 448, 503})
    expect_refused_after([&] { overwrite(path_, offset, "x"); }, Errc::corrupt, "header is damaged");
  EXPECT_EQ(contents_of(path_)["t"].size(), 1U);
}

TEST_F(LogBytes, EvenTheSmallestDatabaseIsNotMadeAfreshIfItsMarksAreWiped) {
  open();
  overwrite(path_, ClosedMark::offset,
            std::string(InUseMark::offset + sizeof(InUseMark) - ClosedMark::offset, 0));
  EXPECT_THAT([&] { open(); }, FailsWith(Errc::corrupt, "header is damaged"));
}

TEST_F(LogBytes, AnOpenThatOnlyReadsAClosedDatabaseWritesNothingToIt) {
  put_rows(open(), "t", {{"key", "value"}});
  const auto long_ago = fs::last_write_time(path_) - std::chrono::hours(1);
  fs::last_write_time(path_, long_ago);
  EXPECT_EQ(contents_of(path_)["t"].size(), 1U);
  EXPECT_EQ(contents_of(path_, options_)["t"].size(), 1U);
  EXPECT_TRUE(fs::last_write_time(path_) == long_ago);
}

}  // namespace
}  // namespace wharf::test
