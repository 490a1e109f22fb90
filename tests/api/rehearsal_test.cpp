// A commit that is built again keeps only the edits that others' commits have left right.
#include <thread>

#include "api/fixture.h"

namespace wharf::test {
namespace {

class Rehearsal : public Api {
 protected:
  // Has `rival` commit between the rehearsal of `body`'s commit and its turn.
  void overtake(const std::function<void(Transaction&)>& body,
                const std::function<void(Transaction&)>& rival) {
    at_step("commit.rehearsed", [&] { std::jthread([&] { db().update(rival); }).join(); });
    db().update(body);
  }
  Rows other_rows() {
    Snapshot snapshot = db().snapshot();
    return rows_of(snapshot, other_);
  }

  Table other_ = db().table("other");
};

TEST_F(Rehearsal, OnlyTheTableThatARivalChangedIsBuiltAgain) {
  put("a", patterned(20'000, 1));  // outgrows the log's first zeros, since a wait for more is another try
  overtake(
      [&](Transaction& writer) {
        writer.put(table_, "a", "1");
        writer.put(other_, "b", "2");
      },
      [&](Transaction& rival) { rival.put(other_, "c", "3"); });
  EXPECT_EQ(times_reached("commit.part_kept"), 1);
  EXPECT_EQ(rows(), (Rows{{"a", "1"}}));
  EXPECT_EQ(other_rows(), (Rows{{"b", "2"}, {"c", "3"}}));
}

TEST_F(Rehearsal, AWriteThatChangedNothingAtFirstIsStillMade) {
  put("a", "1");
  overtake([&](Transaction& writer) { writer.put(table_, "a", "1"); },
           [&](Transaction& rival) { rival.put(table_, "a", "2"); });
  EXPECT_EQ(rows(), (Rows{{"a", "1"}}));
}

// Freeing a value creates no page, but edits the one that says which pages are free.
TEST_F(Rehearsal, TablesThatShareTheFreeSpaceAreBuiltAgainTogether) {
  const std::string large = patterned(10'000, 1);
  for (const Table changed : {table_, other_}) {
    db().update([&](Transaction& writer) {
      for (const Table table : {table_, other_}) put_all(writer, table, {{"large", large}, {"small", "1"}});
    });
    overtake(
        [&](Transaction& writer) {
          for (const Table table : {table_, other_}) writer.erase(table, "large");
        },
        [&](Transaction& rival) { rival.put(changed, "small", "2"); });
    EXPECT_EQ(rows().size() + other_rows().size(), 2);
    EXPECT_EQ(hidden_trees(), 0);
  }
}

// Now and then the rival's row leaves no room in the leaf, so only the second build of the first table needs a
// page. Nobody has changed the second table's pages, but its edit of the free space is then out of date.
TEST_F(Rehearsal, ATableIsBuiltAgainIfAnEarlierOneNowTakesFreeSpace) {
  Rows expected;
  for (uint64_t round = 0; round < 40; ++round) {
    const std::string value = patterned(300 + 5 * round, round);
    db().update([&](Transaction& writer) { writer.put(other_, "large", patterned(10'000, round)); });
    overtake(
        [&](Transaction& writer) {
          writer.put(table_, key_of(2 * round + 1), value);
          writer.erase(other_, "large");
        },
        [&](Transaction& rival) { rival.put(table_, key_of(2 * round), value); });
    expected[key_of(2 * round)] = expected[key_of(2 * round + 1)] = value;
    ASSERT_EQ(rows(), expected);
    ASSERT_EQ(other_rows(), Rows{});
    ASSERT_EQ(hidden_trees(), 0);
  }
}

}  // namespace
}  // namespace wharf::test
