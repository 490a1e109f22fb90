// Who waits for whom: the consumers of a queue, and deferred commits.
#include <atomic>
#include <thread>

#include "api/fixture.h"
#include "base/fail.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;

class Consumers : public TinyApi {
 protected:
  Consumers() { load(numbered_rows(100, 8)); }

  // From another thread, since the body of an update may not commit.
  bool gives_way(const std::function<void(Transaction&)>& body) {
    const uint64_t before = times_reached("txn.gave_way");
    std::jthread([&] {
      Database rival =
          Database::open(path(), {.interrupted = [&] { return times_reached("txn.gave_way") != before; }});
      std::ignore = caught([&] { std::ignore = rival.update_deferred(body); }, Errc::interrupted);
    }).join();
    return times_reached("txn.gave_way") != before;
  }

  // A rival takes a row during each of its runs, unless it gives way.
  size_t runs_of_a_slow_one(bool from_front, std::chrono::milliseconds body_time) {
    instrumented::always_choose("txn.claim_ends_late");
    const auto take = [&](Transaction& writer) {
      Cursor cursor = writer.scan(table_, {key_of(10), key_of(90)});
      ASSERT_TRUE(from_front ? cursor.first() : cursor.last());
      writer.erase(table_, std::string(cursor.key()));
    };
    size_t runs = 0;
    const auto began = std::chrono::steady_clock::now();
    db().update([&](Transaction& writer) {
      if (++runs > 10) return;
      if (runs == 2) first_run_ = std::chrono::steady_clock::now() - began;
      if (times_reached("txn.has_priority") != 0) ++runs_with_priority_;
      take(writer);
      std::this_thread::sleep_for(body_time);
      if (!gives_way(take)) return;
      for (const uint64_t outside : {9, 90})
        EXPECT_FALSE(gives_way([&](Transaction& other) { other.put(table_, key_of(outside), ""); }));
    });
    EXPECT_EQ(runs_with_priority_, 3);
    EXPECT_EQ(rows().size(), 100 - runs);
    return runs;
  }

  void expect_a_slow_one_to_win(bool from_front) {
    const size_t runs = runs_of_a_slow_one(from_front, 5ms);
    const bool was_taken_for_dear = runs == 4 && first_run_ >= dear_body;  // on a busy machine
    EXPECT_EQ(runs, was_taken_for_dear ? 4 : 5);
  }

  // A body that takes this long gets priority after one conflict, and any other after two.
  static constexpr auto dear_body = 100ms;
  std::chrono::nanoseconds first_run_{};
  size_t runs_with_priority_ = 0;
};

TEST_F(Consumers, ASlowOneGetsTheFirstRow) {
  expect_a_slow_one_to_win(true);
}

TEST_F(Consumers, ASlowOneGetsTheLastRow) {
  expect_a_slow_one_to_win(false);
}

TEST_F(Consumers, AVerySlowOneGetsItsRowOneRunSooner) {
  EXPECT_EQ(runs_of_a_slow_one(true, dear_body), 4);
}

using DeferredCommits = Api;

// Other threads' flushes hang, so a commit that needs one ends up making it.
TEST_F(DeferredCommits, NeedNoFlushWhenTheyFillTheirStagingBuffer) {
  put("first", "");
  const auto stalled = std::make_shared<std::atomic<bool>>(true);
  const auto own_flushes = std::make_shared<int>(0);
  instrumented::on_step([=, caller = std::this_thread::get_id()](std::string_view step) {
    if (step != "flush.before_sync") return;
    if (std::this_thread::get_id() == caller) return void(++*own_flushes);
    stalled->wait(true);
  });
  Rows expected = numbered_rows(200, 1000);
  Ticket last;
  EXPECT_TRUE(succeeds([&] {
    for (const auto& row : expected)
      last = db().update_deferred([&](Transaction& writer) { writer.put(table_, row.first, row.second); });
  }));
  EXPECT_EQ(*own_flushes, 0);
  *stalled = false;
  stalled->notify_all();
  db().wait(last);
  reopen();
  expected["first"] = "";
  EXPECT_EQ(rows(), expected);
}

}  // namespace
}  // namespace wharf::test
