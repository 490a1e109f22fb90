#include <poll.h>

#include <random>
#include <set>

#include "operations/fixture.h"
#include "wharf/events.h"
#include "wharf/feed.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;

class Notifying : public Api {
 protected:
  Notifying() : Api({.timeout = patience}) {}
  void TearDown() override {
    notifier_.reset();
    Api::TearDown();
  }

  Position position() { return db().snapshot().position(); }
  Position set(Bytes key, Bytes value) {
    return db().update([&](Transaction& transaction) { transaction.put(table_, key, value); });
  }
  bool is_readable(std::chrono::milliseconds timeout = 0ms) {
    pollfd descriptor{.fd = notifier_->descriptor(), .events = POLLIN};
    return poll(&descriptor, 1, static_cast<int>(timeout.count())) == 1;
  }
  Event await_event() {
    EXPECT_TRUE(is_readable(patience));
    return notifier_->next().value();
  }
  static void on_flush(const std::function<void()>& action) {
    instrumented::on_step([=](std::string_view step) {
      if (step == "flush.before_write") action();
    });
  }
  static Range only(const std::string& key) { return {key, key + '\0'}; }

  std::optional<Notifier> notifier_{db()};
};

TEST_F(Notifying, ATicketIsReportedOnlyOnceItIsDurableAndNoCallWaitsForThat) {
  put("first", "commit");
  static std::atomic<bool> is_held;  // static, since a thread may stay in the handler
  static std::atomic<bool> may_flush;
  is_held = may_flush = false;
  on_flush([&] {
    is_held = true;
    may_flush.wait(false);
  });
  const Position before = position();
  const Ticket ticket = db().update_deferred([&](Transaction& writer) { writer.put(table_, "key", "new"); });
  EXPECT_TRUE(eventually([&] { return is_held.load(); }));
  std::set<uint64_t> waits{notifier_->expect_durable(ticket), notifier_->expect_commit(before),
                           notifier_->expect_change(table_, only("key"), before)};
  const uint64_t later = notifier_->expect_change(table_, {}, ticket.token);
  EXPECT_FALSE(is_readable(10ms));
  may_flush = true;
  may_flush.notify_all();
  while (!waits.empty()) {
    const Event event = await_event();
    EXPECT_EQ(waits.erase(event.wait), 1);
    EXPECT_EQ(event.change.position, ticket.position);
    EXPECT_EQ(rows()["key"], "new");
  }
  const Position next = set("key", "newer");
  const Event event = await_event();
  EXPECT_EQ(std::pair(event.wait, event.change.position), std::pair(later, next));
  EXPECT_FALSE(is_readable());
}

TEST_F(Notifying, ACancelledWaitGivesNoEventEvenIfItHadEnded) {
  const Position before = position();
  const uint64_t open = notifier_->expect_commit(before);
  notifier_->cancel(open);
  put("key", "value");
  const uint64_t ended = notifier_->expect_commit(before);
  EXPECT_TRUE(is_readable());
  notifier_->cancel(ended);
  EXPECT_FALSE(is_readable(10ms));
  EXPECT_FALSE(notifier_->next());
}

TEST_F(Notifying, AFailureEndsOnlyItsOwnWait) {
  const uint64_t good = notifier_->expect_change(table_, {}, position());
  const uint64_t bad = notifier_->expect_change({12345}, {}, position());
  const Event failed = await_event();
  ASSERT_EQ(failed.wait, bad);
  EXPECT_THAT([&] { std::rethrow_exception(failed.failure); }, FailsWith(Errc::not_found));
  put("key", "value");
  EXPECT_EQ(await_event().wait, good);
}

TEST_F(Notifying, SeesTheCommitOfAProcessThatDiedBeforeItsFlush) {
  put("first", "commit");
  const uint64_t wait = notifier_->expect_change(table_, only("key"), position());
  const Child doomed([&] {
    on_flush([] { raise(SIGKILL); });
    put("key", "orphan");
  });
  EXPECT_EQ(await_event().wait, wait);
  EXPECT_EQ(rows()["key"], "orphan");
}

TEST_F(Notifying, WaitsThatBeginBesideAWriterMissNoChangeOfTheirKeys) {
  constexpr uint64_t key_count = 40;
  load(numbered_rows(key_count, 900));
  const Position start = position();
  std::map<std::string, std::vector<Position>> made;
  std::jthread writer([&] {
    std::mt19937 random(1);
    for (uint64_t count = 0; count < 400; ++count) {
      const std::string key = key_of(random() % key_count);
      made[key].push_back(set(key, patterned(900, key_count + count)));
    }
    put("the end", "");
  });
  std::map<uint64_t, std::string> keys;
  for (uint64_t index = 0; index < key_count; ++index)
    keys[notifier_->expect_change(table_, only(key_of(index)), start)] = key_of(index);
  std::map<std::string, std::vector<Position>> seen;
  const auto take = [&](const Event& event) {
    const std::string key = keys.at(event.wait);
    seen[key].push_back(event.change.position);
    keys[notifier_->expect_change(table_, only(key), event.change.position)] = key;
  };
  const uint64_t end = notifier_->expect_change(table_, only("the end"), start);
  for (Event event = await_event(); event.wait != end; event = await_event()) take(event);
  writer.join();
  while (seen != made && is_readable(patience)) take(await_event());
  EXPECT_EQ(seen, made);
}

TEST_F(Notifying, ManyWaitsShareOneReadingOfTheLog) {
  constexpr uint64_t waits = 200;
  load(numbered_rows(2000, 900));
  const Table other = db().table("other");
  db().checkpoint();
  const Position start = position();
  for (uint64_t wait = 0; wait < waits; ++wait) std::ignore = notifier_->expect_change(table_, {}, start);
  const auto reads = std::make_shared<std::atomic<uint64_t>>();
  instrumented::on_step([reads](std::string_view step) { *reads += step == "watch.reads_log" ? 1 : 0; });
  db().update([&](Transaction& writer) { writer.put(other, "key", ""); });
  const Position changed = set(key_of(1000), "new");
  for (uint64_t wait = 0; wait < waits; ++wait) EXPECT_EQ(await_event().change.position, changed);
  EXPECT_GT(*reads, 0);
  EXPECT_LT(*reads, waits / 4);
}

// Keys are long and differ late, so branches split often. Deferred commits give each round of looks many of them.
TEST_F(Notifying, WaitsThatShareARoundEachFindTheFirstChangeToTheirRange) {
  constexpr uint64_t key_count = 4000, range_keys = 50;
  const auto key = [](uint64_t number) {
    return key_of(number / 200) + std::string(700, 'x') + key_of(number);
  };
  std::mt19937 random(1);
  for (const char* const choice : {"", "watch.short_round"}) {
    instrumented::always_choose(choice);
    const Table table = db().table(std::string("long keys") + choice);
    db().checkpoint();
    const Position start = position();
    std::map<uint64_t, uint64_t> ranges;  // by wait
    for (uint64_t first = 0; first < key_count; first += range_keys)
      ranges[notifier_->expect_change(table, {key(first), key(first + range_keys)}, start)] =
          first / range_keys;
    std::map<uint64_t, Position> first_changes;  // by range
    for (uint64_t count = 0; first_changes.size() < key_count / range_keys; ++count) {
      const uint64_t number = random() % key_count;
      const Ticket ticket =
          db().update_deferred([&](Transaction& writer) { writer.put(table, key(number), key_of(count)); });
      first_changes.emplace(number / range_keys, ticket.position);
    }
    for (size_t left = ranges.size(); left > 0; --left) {
      const Event event = await_event();
      EXPECT_EQ(event.change.position, first_changes.at(ranges.at(event.wait)));
    }
  }
  instrumented::always_choose(nullptr);
}

TEST_F(Notifying, AFeedWakesForEachOfItsCommitsAndForNoOther) {
  const Table other = db().table("other");
  Feed feed = db().feed(enable_feed(db(), {"main"}, {.keep_bytes = 1 << 20}));
  for (uint64_t round = 0; round < 200; ++round) {  // enough for new leaves and volumes
    const uint64_t wait = notifier_->expect_feed(feed.point());
    db().update([&](Transaction& writer) { writer.put(other, "key", key_of(round)); });
    ASSERT_FALSE(is_readable(round % 50 == 0 ? 5ms : 0ms));
    put("key", patterned(900, round));
    ASSERT_EQ(await_event().wait, wait);
    ASSERT_NE(feed.next(), nullptr);
  }
}

TEST_F(Notifying, AWaitForTheFeedFailsForAPointOfAnotherHistory) {
  const Point start = enable_feed(db(), {"main"});
  std::ignore = notifier_->expect_feed({start.epoch, start.number + 100});
  const std::optional<Event> event = notifier_->next();
  EXPECT_TRUE(event && event->failure);
}

TEST_F(Notifying, StaysWithTheParentOfAFork) {
  const uint64_t wait = notifier_->expect_commit(position());
  Child child([&] {
    EXPECT_THAT([&] { return notifier_->next(); }, FailsWith(Errc::invalid_argument, "fork"));
    notifier_.reset();
    put("key", "child's");
  });
  EXPECT_TRUE(child.succeeds());
  EXPECT_EQ(await_event().wait, wait);
}

}  // namespace
}  // namespace wharf::test
