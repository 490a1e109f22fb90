#include <thread>

#include "bindings/c_fixture.h"

namespace wharf::test {
namespace {

TEST_F(CApi, NamesTheFieldsOfADiagnosisAndOfTableSizesByTheirPaths) {
  wharf_txn* loser = begin();
  wharf_bytes value{};
  ASSERT_EQ(wharf_get(loser, table, bytes("hot"), &value), WHARF_ABSENT);
  ASSERT_EQ(wharf_put(loser, table, bytes("other"), bytes("")), WHARF_OK);
  put("hot", "1");
  ASSERT_EQ(wharf_commit(loser, nullptr), WHARF_CONFLICT);

  Fields fields;
  ASSERT_EQ(wharf_diagnose(db, Fields::add, &fields), WHARF_OK);
  EXPECT_EQ(fields["conflicts.length"], "1");
  EXPECT_EQ(fields["conflicts.0.table"], "t");
  EXPECT_EQ(fields["conflicts.0.key"], "hot");
  EXPECT_EQ(fields["conflicts.0.loser.process_id"], std::to_string(getpid()));
  EXPECT_EQ(fields["waits.count"], "3");
  ASSERT_EQ(wharf_table_sizes(db, 0, Fields::add, &fields), WHARF_OK);
  EXPECT_EQ(fields["tables.0.name"], "t");
  EXPECT_EQ(fields["tables.0.rows"], "1");
}

TEST_F(CApi, AnUpdateWithALimitCommitsOrGivesUpAmidItsReruns) {
  int runs = 0;
  bool is_defeated = false;
  wharf_db* rival = nullptr;
  ASSERT_EQ(wharf_open(path.c_str(), nullptr, &rival), WHARF_OK);
  // Each run reads another key, so that priority does not help it.
  auto body = [&](wharf_txn* txn) {
    const std::string key = std::to_string(++runs);
    wharf_bytes value{};
    EXPECT_EQ(wharf_get(txn, table, bytes(key), &value), WHARF_ABSENT);
    if (is_defeated) std::thread([&] { put(key, ""); }).join();
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    return wharf_put(txn, table, bytes("result"), bytes(key));
  };
  wharf_position position = 0;
  EXPECT_EQ(wharf_update_within(rival, INT64_MAX, call<decltype(body)>, &body, &position), WHARF_OK);
  EXPECT_NE(position, 0);

  is_defeated = true;
  EXPECT_EQ(wharf_update_within(rival, 50'000'000, call<decltype(body)>, &body, nullptr), WHARF_BUSY);
  EXPECT_LE(runs, 1 + 3);
  EXPECT_EQ(get("result"), "1");
  wharf_close(rival);
}

}  // namespace
}  // namespace wharf::test
