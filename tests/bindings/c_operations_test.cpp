#include <poll.h>

#include "bindings/c_fixture.h"
#include "wharf/wharf_events_c.h"

namespace wharf::test {
namespace {

struct COperations : CApi {
  void reopen(const std::string& other_path) {
    wharf_close(db);
    ASSERT_EQ(wharf_open(other_path.c_str(), nullptr, &db), WHARF_OK);
    ASSERT_EQ(wharf_open_table(db, "t", &table), WHARF_OK);
  }

  Fields fields;
  const wharf_observer observer{&fields, Fields::add};
  const std::string copy = folder.file("copy.db");
};

TEST_F(COperations, ABackupAndItsIncrementRestoreTheDatabase) {
  const std::string full = folder.file("full");
  const std::string more = folder.file("more");
  put("a", "1");
  ASSERT_EQ(wharf_backup(db, full.c_str(), 0, 0, WHARF_DEFAULT_PACE, nullptr), WHARF_OK);
  ASSERT_EQ(wharf_describe_backup(full.c_str(), &observer), WHARF_OK);
  put("b", "2");
  const wharf_position since = std::stoull(fields["next_since"]);
  ASSERT_EQ(wharf_backup(db, more.c_str(), since, std::stoull(fields["database_id"]), 0, nullptr), WHARF_OK);
  EXPECT_EQ(wharf_verify_backup(more.c_str(), &observer), WHARF_OK);
  EXPECT_NE(fields["since"], "0");
  const char* files[] = {full.c_str(), more.c_str()};
  const char* reversed[] = {more.c_str(), full.c_str()};
  EXPECT_EQ(wharf_verify_backups(files, 2, nullptr), WHARF_OK);
  EXPECT_EQ(wharf_verify_backups(reversed, 2, nullptr), WHARF_INVALID_ARGUMENT);
  ASSERT_EQ(wharf_restore(files, 2, copy.c_str(), 0, nullptr), WHARF_OK);
  reopen(copy);
  EXPECT_THAT(keys(), ::testing::ElementsAre("a", "b"));
}

TEST_F(COperations, ARestoreKeepsAMoreOpenFilesRightsOnlyOnRequest) {
  namespace fs = std::filesystem;
  const wharf::test::TempDir shared;
  const std::string full = shared.file("full"), target = shared.file("target");
  const char* files[] = {full.c_str()};
  ASSERT_EQ(wharf_backup(db, full.c_str(), 0, 0, 0, nullptr), WHARF_OK);
  ASSERT_EQ(wharf_restore(files, 1, target.c_str(), 0, nullptr), WHARF_OK);
  fs::permissions(shared.path(), fs::perms{0777});
  fs::permissions(full, fs::perms{0600});
  fs::permissions(target, fs::perms{0644});
  EXPECT_EQ(wharf_restore(files, 1, target.c_str(), 1, nullptr), WHARF_INVALID_ARGUMENT);
  EXPECT_EQ(wharf_restore(files, 1, target.c_str(), WHARF_KEEP_RIGHTS, nullptr), WHARF_OK);
}

TEST_F(COperations, TheFeedGivesCommitsAndTheirChanges) {
  EXPECT_EQ(wharf_feed_status(db, nullptr, nullptr, nullptr, nullptr), WHARF_ABSENT);
  wharf_point start{};
  const char* tables[] = {"t"};
  ASSERT_EQ(wharf_feed_enable(db, tables, 1, WHARF_FEED_OLD_VALUES, 0, 1 << 30, &start), WHARF_OK);
  put("a", "1");
  put("a", "2");
  wharf_feed* feed = nullptr;
  ASSERT_EQ(wharf_feed_open(db, start, &feed), WHARF_OK);
  wharf_feed_commit commit{};
  for (int count = 0; count < 2; ++count) ASSERT_EQ(wharf_feed_next(feed, 0, &commit), WHARF_OK);
  for (int run = 0; run < 2; ++run) {
    wharf_row_change change{};
    ASSERT_EQ(wharf_feed_rewind(feed), WHARF_OK);
    ASSERT_EQ(wharf_feed_next_change(feed, &change), WHARF_OK);
    EXPECT_EQ(change.flags, WHARF_HAS_VALUE | WHARF_KNOWS_OLD | WHARF_HAS_OLD_VALUE);
    EXPECT_EQ(text(change.table) + text(change.key) + text(change.old_value) + text(change.value), "ta12");
    EXPECT_EQ(wharf_feed_next_change(feed, &change), WHARF_ABSENT);
  }
  EXPECT_EQ(wharf_feed_next(feed, 1000, &commit), WHARF_ABSENT);
  wharf_feed_close(feed);

  ASSERT_EQ(wharf_feed_expire(db, commit.point), WHARF_OK);
  EXPECT_EQ(wharf_feed_open(db, start, &feed), WHARF_FEED_EXPIRED);
  ASSERT_EQ(wharf_feed_status(db, &start, nullptr, Fields::add, &fields), WHARF_OK);
  EXPECT_EQ(start.number, commit.point.number);
  EXPECT_EQ(fields["detail"], "old_values");
}

TEST_F(COperations, BackupsGoThroughCallbacks) {
  put("a", "1");
  std::string stream;
  auto write = [&](wharf_bytes bytes) { return stream += text(bytes), WHARF_OK; };
  ASSERT_EQ(wharf_backup_stream(db, call<decltype(write), wharf_bytes>, &write, 0, 0, 0, nullptr), WHARF_OK);

  size_t offset = 0;
  auto read = [&](void* buffer, size_t capacity, size_t* size) {
    offset += * size = stream.copy(static_cast<char*>(buffer), capacity, offset);
    return WHARF_OK;
  };
  const wharf_input input = call<decltype(read), void*, size_t, size_t*>;
  EXPECT_EQ(wharf_verify_backup_stream(input, &read, nullptr), WHARF_OK);
  offset = 0;
  ASSERT_EQ(wharf_restore_stream(input, &read, copy.c_str(), 0, nullptr), WHARF_OK);
  reopen(copy);
  EXPECT_EQ(get("a"), "1");
}

TEST_F(COperations, ProgressCanAbandonTheWork) {
  put("a", std::string(4 << 20, 'v'));
  const wharf_observer impatient{.on_progress = [](void*, const char*, uint64_t, uint64_t) { return 77; }};
  EXPECT_EQ(wharf_backup(db, copy.c_str(), 0, 0, 0, &impatient), 77);
  EXPECT_FALSE(std::filesystem::exists(copy));
}

TEST_F(COperations, CheckCompactAndSalvageReport) {
  put("a", std::string(4 << 20, 'v'));
  put("a", "1");
  EXPECT_EQ(wharf_check(db, WHARF_DEFAULT_PACE, &observer), WHARF_OK);
  EXPECT_EQ(fields["tables"], "1");
  EXPECT_EQ(wharf_checkpoint(db), WHARF_OK);
  EXPECT_EQ(wharf_compact(db, WHARF_NO_TIMEOUT, 1, WHARF_DEFAULT_PACE, &observer), WHARF_OK);
  EXPECT_LT(std::stoull(fields["file_bytes_after"]), std::stoull(fields["file_bytes_before"]));
  EXPECT_EQ(wharf_salvage(path.c_str(), copy.c_str(), &observer), WHARF_OK);
  reopen(copy);
  EXPECT_EQ(get("a"), "1");
}

TEST_F(COperations, AWaitMovesItsPositionOn) {
  const wharf_position start = put("a", "1");
  const wharf_position second = put("b", "2");
  wharf_position position = start;
  int certain = 0;
  const wharf_bytes end = bytes("b");
  EXPECT_EQ(wharf_wait_for_change(db, table, nullptr, &end, 1000, &position, nullptr), WHARF_ABSENT);
  position = start;
  EXPECT_EQ(wharf_wait_for_prefix(db, table, bytes("b"), WHARF_NO_TIMEOUT, &position, &certain), WHARF_OK);
  EXPECT_EQ(position, second);
  EXPECT_EQ(certain, 1);
  position = start;
  EXPECT_EQ(wharf_wait_for_commit(db, WHARF_NO_TIMEOUT, &position), WHARF_OK);
  EXPECT_GE(position, second);
}

TEST_F(COperations, ANotifierReportsThroughItsDescriptor) {
  wharf_notifier* notifier = nullptr;
  ASSERT_EQ(wharf_notifier_open(db, &notifier), WHARF_OK);
  pollfd events{.events = POLLIN};
  ASSERT_EQ(wharf_notifier_descriptor(notifier, &events.fd), WHARF_OK);
  uint64_t wait = 0;
  wharf_position position = 0;
  const auto await = [&](uint64_t expected) {
    EXPECT_EQ(poll(&events, 1, 60'000), 1);
    const wharf_status status = wharf_notifier_next(notifier, &wait, &position, nullptr);
    EXPECT_EQ(wait, expected);
    return status;
  };
  const wharf_position start = put("a", "1");
  const wharf_bytes begin_key = bytes("b");
  uint64_t change = 0, other = 0;
  ASSERT_EQ(wharf_expect_change(notifier, table, &begin_key, nullptr, start, &change), WHARF_OK);
  ASSERT_EQ(wharf_expect_commit(notifier, start, &other), WHARF_OK);
  ASSERT_EQ(wharf_notifier_cancel(notifier, other), WHARF_OK);

  wharf_txn* txn = begin();
  wharf_ticket ticket = 0;
  ASSERT_EQ(wharf_put(txn, table, bytes("a"), bytes("2")), WHARF_OK);
  ASSERT_EQ(wharf_commit_deferred(txn, &ticket), WHARF_OK);
  ASSERT_EQ(wharf_expect_durable(notifier, ticket, &other), WHARF_OK);
  EXPECT_EQ(await(other), WHARF_OK);
  EXPECT_EQ(get("a"), "2");

  const wharf_position changed = put("b", "1");
  EXPECT_EQ(await(change), WHARF_OK);
  EXPECT_EQ(position, changed);

  ASSERT_EQ(wharf_expect_durable(notifier, ticket + 1, &other), WHARF_OK);
  EXPECT_EQ(await(other), WHARF_INVALID_ARGUMENT);
  EXPECT_THAT(wharf_error_message(), testing::HasSubstr("no ticket"));
  EXPECT_EQ(wharf_notifier_next(notifier, &wait, nullptr, nullptr), WHARF_ABSENT);
  EXPECT_EQ(wait, 0);
  wharf_notifier_close(notifier);
}

}  // namespace
}  // namespace wharf::test
