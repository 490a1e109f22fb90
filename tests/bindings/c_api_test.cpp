#include <pthread.h>

#include <thread>

#include "bindings/c_fixture.h"
#include "support/cancel.h"

namespace wharf::test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

TEST_F(CApi, ReadsBackWhatItCommitted) {
  const wharf_position committed = put(std::string("a\0b", 3), "");
  EXPECT_EQ(get(std::string("a\0b", 3)), "");
  EXPECT_EQ(get("a"), std::nullopt);

  wharf_position seen = 0;
  wharf_txn* txn = snapshot();
  EXPECT_EQ(wharf_txn_position(txn, &seen), WHARF_OK);
  EXPECT_GE(seen, committed);
  wharf_end(txn);
}

TEST_F(CApi, GetManyTellsAnEmptyValueFromAnAbsentOne) {
  put("empty", "");
  put("k", "value");
  const wharf_bytes keys[] = {bytes("k"), bytes("absent"), bytes("empty")};
  wharf_bytes values[3];
  wharf_txn* txn = snapshot();
  ASSERT_EQ(wharf_get_many(txn, table, keys, 3, values), WHARF_OK);
  EXPECT_EQ(std::string_view(static_cast<const char*>(values[0].data), values[0].size), "value");
  EXPECT_EQ(values[1].data, nullptr);
  EXPECT_NE(values[2].data, nullptr);
  EXPECT_EQ(values[2].size, 0);
  wharf_end(txn);
}

TEST_F(CApi, ReportsAConflictWithItsMessage) {
  wharf_txn* loser = begin();
  wharf_bytes value{};
  EXPECT_EQ(wharf_get(loser, table, bytes("k"), &value), WHARF_ABSENT);
  EXPECT_EQ(wharf_put(loser, table, bytes("k"), bytes("loser")), WHARF_OK);
  put("k", "winner");
  EXPECT_EQ(wharf_commit(loser, nullptr), WHARF_CONFLICT);
  EXPECT_THAT(wharf_error_message(), HasSubstr(path));
  EXPECT_EQ(get("k"), "winner");
}

TEST_F(CApi, AnExclusiveTransactionTakesOptionsAndReadsOnAfterItsCommit) {
  wharf_txn* holder = nullptr;
  wharf_txn* other = nullptr;
  ASSERT_EQ(wharf_begin_exclusive_with(db, WHARF_TENTATIVE, -1, nullptr, nullptr, &other), WHARF_OK);
  ASSERT_EQ(wharf_begin_exclusive_with(db, WHARF_SEES_ORDERED, -1, nullptr, nullptr, &holder), WHARF_OK);
  EXPECT_EQ(wharf_confirm(other), WHARF_ABSENT);
  wharf_end(other);
  uint32_t left_ms = 3;
  const auto count_down = [](void* left) { return --*static_cast<uint32_t*>(left); };
  EXPECT_EQ(wharf_begin_exclusive_with(db, 0, 0, count_down, &left_ms, &other), WHARF_BUSY);
  EXPECT_EQ(left_ms, 0);

  EXPECT_EQ(wharf_put(holder, table, bytes("k"), bytes("own")), WHARF_OK);
  ASSERT_EQ(wharf_commit_and_read(holder, &other), WHARF_OK);
  put("k", "later");
  wharf_bytes value{};
  EXPECT_EQ(wharf_get(other, table, bytes("k"), &value), WHARF_OK);
  EXPECT_EQ(value.size, 3);
  wharf_end(other);
}

TEST_F(CApi, EveryStatusKeepsItsNumber) {
  std::string names;
  for (wharf_status status = -1; status <= 13; ++status)
    names += std::string(wharf_status_name(status)) + " ";
  EXPECT_EQ(names,
            "absent ok conflict busy no_space outcome_unknown snapshot_expired corrupt limit_exceeded "
            "invalid_argument not_found read_only incompatible interrupted io ");
}

TEST_F(CApi, UpdateRerunsItsBodyAfterAConflict) {
  int runs = 0;
  auto body = [&](wharf_txn* txn) {
    wharf_bytes value = bytes("none");
    wharf_get(txn, table, bytes("k"), &value);
    const std::string seen = text(value);
    if (++runs == 1) std::thread([&] { put("k", "other"); }).join();
    return wharf_put(txn, table, bytes("k"), bytes(seen + "+"));
  };
  EXPECT_EQ(wharf_update(db, call<decltype(body), wharf_txn*>, &body, nullptr), WHARF_OK);
  EXPECT_EQ(runs, 2);
  EXPECT_EQ(get("k"), "other+");
}

TEST_F(CApi, UpdateManyStopsAtABodysOwnStatusAndSaysHowFarItGot) {
  const wharf_indexed_body body = [](void* context, wharf_txn* txn, size_t index) {
    const wharf_status status =
        wharf_put(txn, *static_cast<wharf_table*>(context), bytes("k"), bytes(std::to_string(index)));
    return index == 2 ? 1234 : status;
  };
  std::array<wharf_ticket, 4> tickets{};
  size_t ordered = 0;
  EXPECT_EQ(wharf_update_many(db, tickets.size(), body, &table, tickets.data(), &ordered), 1234);
  EXPECT_EQ(ordered, 2U);
  EXPECT_NE(tickets[0], tickets[1]);
  EXPECT_EQ(wharf_wait(db, tickets[1]), WHARF_OK);
  EXPECT_EQ(get("k"), "1");
}

TEST_F(CApi, OnlyAnotherFiberCommitsFromInsideAnUpdate) {
  uint64_t fiber = 1;
  wharf_options* options = nullptr;
  wharf_db* handle = nullptr;
  ASSERT_EQ(wharf_options_create(&options), WHARF_OK);
  wharf_options_set_current_fiber(
      options, [](void* now) { return *static_cast<uint64_t*>(now); }, &fiber);
  ASSERT_EQ(wharf_open(path.c_str(), options, &handle), WHARF_OK);
  wharf_options_destroy(options);
  auto inner = [&](wharf_txn* txn) {
    return wharf_put(txn, table, bytes("k"), bytes(std::to_string(fiber)));
  };
  auto outer = [&](wharf_txn* /*txn*/) {
    fiber = 2;
    EXPECT_EQ(wharf_update(handle, call<decltype(inner), wharf_txn*>, &inner, nullptr), WHARF_OK);
    fiber = 1;
    return wharf_update(handle, call<decltype(inner), wharf_txn*>, &inner, nullptr);
  };
  EXPECT_EQ(wharf_update(handle, call<decltype(outer), wharf_txn*>, &outer, nullptr), WHARF_INVALID_ARGUMENT);
  EXPECT_EQ(get("k"), "2");
  wharf_close(handle);
}

TEST_F(CApi, ACommitThatABodyIsRefusedLeavesItsWritesToTheUpdate) {
  auto body = [&](wharf_txn* txn) {
    wharf_put(txn, table, bytes("k"), bytes("v"));
    EXPECT_EQ(wharf_commit(txn, nullptr), WHARF_INVALID_ARGUMENT);
    return WHARF_OK;
  };
  EXPECT_EQ(wharf_update(db, call<decltype(body), wharf_txn*>, &body, nullptr), WHARF_OK);
  EXPECT_EQ(get("k"), "v");
}

TEST_F(CApi, ABodysOwnStatusRollsBackAndIsReturned) {
  auto body = [&](wharf_txn* txn) {
    wharf_put(txn, table, bytes("k"), bytes("v"));
    EXPECT_EQ(wharf_commit(txn, nullptr), WHARF_INVALID_ARGUMENT);
    return 1234;
  };
  EXPECT_EQ(wharf_update(db, call<decltype(body), wharf_txn*>, &body, nullptr), 1234);
  EXPECT_EQ(get("k"), std::nullopt);
}

TEST_F(CApi, AThreadCancelledInABodyRollsBack) {
  auto body = [&](wharf_txn* txn) {
    wharf_put(txn, table, bytes("k"), bytes("v"));
    pthread_cancel(pthread_self());
    cancellation_point();
    return WHARF_OK;
  };
  std::thread([&] { wharf_update(db, call<decltype(body), wharf_txn*>, &body, nullptr); }).join();
  EXPECT_EQ(get("k"), std::nullopt);
}

TEST_F(CApi, CursorsWalkRangesBothWaysAndOutliveTheirTransaction) {
  for (const char* key : {"a", "b1", "b2", "b3", "c"}) put(key, key);
  wharf_txn* txn = snapshot();
  wharf_cursor* cursor = nullptr;
  ASSERT_EQ(wharf_scan_prefix(txn, table, bytes("b"), &cursor), WHARF_OK);
  wharf_bytes key{};
  wharf_bytes value{};
  const auto at = [&](wharf_status status) { return status == WHARF_OK ? text(key) : "-"; };
  EXPECT_EQ(at(wharf_cursor_current(cursor, &key, nullptr)), "-");
  EXPECT_EQ(at(wharf_cursor_last(cursor, &key, nullptr)), "b3");
  EXPECT_EQ(at(wharf_cursor_previous(cursor, &key, nullptr)), "b2");
  EXPECT_EQ(at(wharf_cursor_seek_before(cursor, bytes("b2"), &key, nullptr)), "b1");
  EXPECT_EQ(at(wharf_cursor_seek(cursor, bytes("b25"), &key, &value)), "b3");
  EXPECT_EQ(text(value), "b3");
  EXPECT_EQ(at(wharf_cursor_next(cursor, &key, nullptr)), "-");
  wharf_end(txn);
  EXPECT_EQ(wharf_cursor_first(cursor, &key, nullptr), WHARF_INVALID_ARGUMENT);
  wharf_cursor_close(cursor);
}

TEST_F(CApi, ErasesAddsAndSavepointsTakeEffect) {
  for (const char* key : {"a", "b1", "b2", "c", "d", "e"}) put(key, key);
  wharf_txn* txn = nullptr;
  ASSERT_EQ(wharf_begin_exclusive(db, &txn), WHARF_OK);
  const wharf_bytes from = bytes("d");
  uint64_t savepoint = 0;
  EXPECT_EQ(wharf_erase(txn, table, bytes("a")), WHARF_OK);
  EXPECT_EQ(wharf_erase_prefix(txn, table, bytes("b")), WHARF_OK);
  EXPECT_EQ(wharf_erase_range(txn, table, &from, nullptr), WHARF_OK);
  EXPECT_EQ(wharf_add(txn, table, bytes("n"), 'A'), WHARF_OK);
  EXPECT_EQ(wharf_savepoint(txn, &savepoint), WHARF_OK);
  EXPECT_EQ(wharf_erase_range(txn, table, nullptr, nullptr), WHARF_OK);
  EXPECT_EQ(wharf_rollback_to(txn, savepoint), WHARF_OK);
  wharf_position ticket = 0;
  ASSERT_EQ(wharf_commit_deferred(txn, &ticket), WHARF_OK);
  EXPECT_EQ(wharf_wait(db, ticket), WHARF_OK);
  EXPECT_EQ(wharf_poll(db, ticket), WHARF_OK);
  EXPECT_THAT(keys(), ElementsAre("c", "n"));
  EXPECT_EQ(get("n"), std::string("A\0\0\0\0\0\0\0", 8));
}

TEST_F(CApi, TablesAreCreatedListedAndDropped) {
  wharf_txn* txn = begin();
  wharf_table created = 0;
  wharf_table found = 0;
  EXPECT_EQ(wharf_create_table(txn, "new", &created), WHARF_OK);
  EXPECT_EQ(wharf_drop_table(txn, table), WHARF_OK);
  EXPECT_EQ(wharf_find_table(txn, "t", &found), WHARF_ABSENT);
  Fields fields;
  EXPECT_EQ(wharf_list_tables(txn, Fields::add, &fields), WHARF_OK);
  EXPECT_EQ(fields["name"], "new");
  EXPECT_EQ(fields["id"], std::to_string(created));
  EXPECT_EQ(wharf_put(txn, table, bytes("k"), bytes("v")), WHARF_NOT_FOUND);
  wharf_end(txn);
}

TEST_F(CApi, ABulkLoadAppearsOnlyOnceCommitted) {
  wharf_loader* loader = nullptr;
  ASSERT_EQ(wharf_bulk_load(db, table, &loader), WHARF_OK);
  EXPECT_EQ(wharf_loader_append(loader, bytes("b"), bytes("1")), WHARF_OK);
  EXPECT_EQ(wharf_loader_append(loader, bytes("a"), bytes("2")), WHARF_INVALID_ARGUMENT);
  EXPECT_THAT(keys(), ElementsAre());
  EXPECT_EQ(wharf_loader_commit(loader, nullptr), WHARF_OK);
  EXPECT_THAT(keys(), ElementsAre("b"));
}

TEST_F(CApi, ABulkLoadCanMoveOnToAnotherTable) {
  wharf_table other = 0;
  ASSERT_EQ(wharf_open_table(db, "other", &other), WHARF_OK);
  wharf_loader* loader = nullptr;
  ASSERT_EQ(wharf_bulk_load(db, other, &loader), WHARF_OK);
  EXPECT_EQ(wharf_loader_append(loader, bytes("b"), bytes("1")), WHARF_OK);
  EXPECT_EQ(wharf_loader_switch(loader, table), WHARF_OK);
  EXPECT_EQ(wharf_loader_append(loader, bytes("a"), bytes("2")), WHARF_OK);
  EXPECT_EQ(wharf_loader_commit(loader, nullptr), WHARF_OK);
  EXPECT_THAT(keys(), ElementsAre("a"));
}

TEST_F(CApi, ASnapshotRefusesWrites) {
  wharf_txn* txn = snapshot();
  EXPECT_EQ(wharf_put(txn, table, bytes("k"), bytes("v")), WHARF_READ_ONLY);
  EXPECT_EQ(wharf_commit(txn, nullptr), WHARF_READ_ONLY);
}

TEST_F(CApi, OptionsAreCheckedAndObeyed) {
  wharf_options* options = nullptr;
  ASSERT_EQ(wharf_options_create(&options), WHARF_OK);
  EXPECT_EQ(wharf_options_set(options, "no_such_option", 1), WHARF_INVALID_ARGUMENT);
  EXPECT_EQ(wharf_options_set(options, "cache_pages", uint64_t{1} << 40), WHARF_INVALID_ARGUMENT);
  EXPECT_EQ(wharf_options_set(options, "create", 0), WHARF_OK);
  EXPECT_EQ(wharf_options_set(options, "timeout_ns", UINT64_MAX), WHARF_OK);
  auto always = [] { return 1; };
  EXPECT_EQ(wharf_options_set_interrupted(options, call<decltype(always)>, &always), WHARF_OK);

  wharf_db* second = nullptr;
  EXPECT_EQ(wharf_open(folder.file("absent.db").c_str(), options, &second), WHARF_NOT_FOUND);
  ASSERT_EQ(wharf_open(path.c_str(), options, &second), WHARF_OK);
  wharf_options_destroy(options);
  wharf_txn* holder = nullptr;
  wharf_txn* waiter = nullptr;
  ASSERT_EQ(wharf_begin_exclusive_ordered(db, &holder), WHARF_OK);
  EXPECT_EQ(wharf_begin_exclusive(second, &waiter), WHARF_INTERRUPTED);
  wharf_end(holder);
  wharf_close(second);
}

TEST_F(CApi, ACloseThatLeavesTheLogSaysSo) {
  put("k", "v");
  std::filesystem::remove(path);
  EXPECT_EQ(wharf_close(std::exchange(db, nullptr)), WHARF_INCOMPATIBLE);
  EXPECT_NE(std::string(wharf_error_message()).find("still needs its log"), std::string::npos);
  EXPECT_EQ(wharf_close(nullptr), WHARF_OK);
}

TEST_F(CApi, StatsAndAttachmentsGoByName) {
  const wharf_position committed = put("k", "v");
  EXPECT_EQ(wharf_checkpoint(db), WHARF_OK);
  Fields fields;
  EXPECT_EQ(wharf_stats(db, Fields::add, &fields), WHARF_OK);
  EXPECT_GE(std::stoull(fields["horizon"]), committed);
  EXPECT_EQ(wharf_attachments(db, Fields::add, &fields), WHARF_OK);
  EXPECT_EQ(fields["process_id"], std::to_string(getpid()));
}

}  // namespace
}  // namespace wharf::test
