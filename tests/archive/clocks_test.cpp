#include "archive/clocks.h"

#include "archive/catalog.h"
#include "fixture.h"

namespace wharf::archive::test {
namespace {

using namespace std::chrono_literals;

constexpr int64_t second = 1000, hour = 3600 * second, day = 24 * hour;

// A host whose archiver looks at its clocks once a second, or at least each hour.
class NotedClock : public testing::Test {
 protected:
  NotedClock() { look(); }

  void look() { notes_.note(now_, false); }
  void pass(int64_t span) {
    now_.uptime += span;
    now_.time += span;
    true_time_ += span;
  }
  void run_for(int64_t span) {
    for (; span > 0; span -= hour) {
      pass(std::min(span, hour));
      look();
    }
  }
  void step(int64_t span) {
    now_.time += span;
    run_for(second);
  }
  void restart_after(int64_t span, int64_t leap) {
    pass(span);
    now_ = {.boot = now_.boot + 1, .uptime = 10 * second, .time = now_.time + leap, .commit = now_.commit};
    notes_.forget();
    look();
  }
  ClockName commit() {
    run_for(second);
    ++now_.commit;
    const ClockName made = now_;
    run_for(second);
    return made;
  }

  // How far back a pruning to a week reaches, by the true time.
  int64_t kept() { return static_cast<int64_t>(true_time_ - time_surely_ago(*store_, 7 * 24h, now_)); }
  bool is_doubted(RecordTime time, const ClockName& answer) {
    return is_in_doubt(*store_, time, answer.commit, answer.time);
  }

  TempDir directory_;
  std::unique_ptr<Store> store_ = open_store({directory_.file(".")});
  ClockNotes notes_{*store_};
  RecordTime true_time_ = 20'000 * day;
  ClockName now_{.boot = 1, .uptime = hour, .time = true_time_, .commit = 1};
};

TEST_F(NotedClock, ThatIsRightKeepsJustThePeriodInFewObjects) {
  run_for(day);
  restart_after(hour, 0);
  run_for(day);
  pass(10 * day);
  EXPECT_EQ(kept(), 7 * day);
  EXPECT_EQ(store_->list(ClockName::folder).size(), 4U);
}

TEST_F(NotedClock, ThatLeapsAheadPrunesNothingOfThePeriod) {
  step(30 * day);
  EXPECT_EQ(kept(), 7 * day);
  pass(9 * day);
  EXPECT_EQ(kept(), 7 * day - 30 * day);  // all that is left has the wrong dates
}

TEST_F(NotedClock, ThatLeapsAheadAndStaysSoAfterARestartPrunesNothingOfThePeriod) {
  step(30 * day);
  restart_after(hour, 0);
  EXPECT_EQ(kept(), 7 * day);
}

TEST_F(NotedClock, ThatLeapsAheadUnseenCountsOnlyForAboutAPeriod) {
  pass(hour);
  now_.time += 30 * day;
  EXPECT_EQ(kept(), 7 * day);
  pass(8 * day);
  EXPECT_EQ(kept(), 7 * day - 30 * day);
}

TEST_F(NotedClock, ThatLeapsFarAheadUntilARestartHoldsUpNoPruning) {
  step(3000 * day);
  restart_after(hour, -3000 * day);
  EXPECT_EQ(kept(), 7 * day);
}

TEST_F(NotedClock, OfAFreshMachineEachWeekKeepsJustThePeriod) {
  for (int week = 0; week < 10; ++week) restart_after(7 * day, 0);
  EXPECT_EQ(kept(), 7 * day);
}

TEST_F(NotedClock, OfAStandbyHoldsUpNoOtherHostsPruning) {
  uint64_t boot = 7;
  for (const int64_t error : {-20 * day, 2 * hour}) {
    ClockNotes notes(*store_);
    notes.note({.boot = ++boot, .uptime = second, .time = now_.time + error}, false);
    run_for(hour);
    EXPECT_EQ(kept(), 7 * day);
    notes.note({.boot = boot, .uptime = second + hour, .time = now_.time}, false);
    EXPECT_EQ(kept(), 7 * day);
  }
}

TEST_F(NotedClock, ThatIsSetFarBackAndPartlyForwardKeepsWhatItDatedMeanwhile) {
  step(-30 * day);
  const ClockName misdated = commit();
  step(20 * day);
  EXPECT_LT(time_surely_ago(*store_, 7 * 24h, now_), misdated.time);
}

TEST_F(NotedClock, PutsOnlyTheTimesThatCameAgainInDoubt) {
  const ClockName good = commit();
  run_for(2 * hour);
  const ClockName last = commit();
  step(-hour);
  run_for(5 * second);
  const RecordTime again = now_.time;
  step(hour);
  EXPECT_TRUE(is_doubted(again, good));
  EXPECT_FALSE(is_doubted(again - 10 * second, good));
  EXPECT_FALSE(is_doubted(again + 10 * second, good));
  EXPECT_FALSE(is_doubted(last.time + second, last));
}

TEST_F(NotedClock, PutsTheParentOfACommitThatWasDatedAheadInDoubt) {
  const ClockName parent = commit();
  run_for(hour);
  step(hour);
  commit();
  step(-hour);
  EXPECT_TRUE(is_doubted(now_.time + second, parent));
  EXPECT_FALSE(is_doubted(parent.time + second, parent));
}

TEST_F(NotedClock, PutsTheSkippedTimesOfACommitThatWasDatedEarlyInDoubt) {
  restart_after(day, -hour);
  const ClockName early = commit();
  step(hour);
  EXPECT_TRUE(is_doubted(now_.time - hour / 2, early));
  EXPECT_FALSE(is_doubted(now_.time + second, early));
}

TEST_F(NotedClock, PutsSkippedTimesInDoubtAfterAFailoverToo) {
  restart_after(day, -hour);
  const ClockName early = commit();
  step(hour);
  ClockNotes(*store_).note({.boot = 7, .uptime = day, .time = now_.time, .commit = now_.commit}, false);
  EXPECT_TRUE(is_doubted(now_.time - hour / 2, early));
}

TEST_F(NotedClock, PutsNothingInDoubtByAStepOnAStandby) {
  for (const int64_t span : {hour, -hour}) {
    const CommitNumber last = std::exchange(now_.commit, 0);
    run_for(second);
    step(span);
    run_for(3 * hour);
    const ClockName anothers{.time = now_.time - 60 * second, .commit = last + 1};
    now_.commit = last + 2;
    run_for(second);
    notes_.note(now_, true);
    EXPECT_FALSE(is_doubted(anothers.time + second, anothers));
  }
}

TEST_F(NotedClock, IsStoredOnBothSidesOfAChangeOfRole) {
  run_for(second);
  now_.commit = 0;
  run_for(second);
  EXPECT_EQ(store_->list(ClockName::folder).size(), 3U);
}

TEST_F(NotedClock, PutsNothingInDoubtByAnIdleLeapThatIsTakenBack) {
  const ClockName last = commit();
  step(hour);
  step(-hour);
  EXPECT_FALSE(is_doubted(now_.time + hour / 2, last));
}

TEST_F(NotedClock, ThatIsCorrectedALittleWithNoArchiverPutsLittleInDoubt) {
  const ClockName first = commit();
  now_.commit += 1000;
  pass(day);
  notes_.forget();
  step(-3 * second);
  EXPECT_TRUE(is_doubted(now_.time, first));
  EXPECT_FALSE(is_doubted(now_.time - 4 * second, first));
  run_for(hour);
  step(-second);
  EXPECT_FALSE(is_doubted(now_.time, first));
}

class NotedByAnArchiver : public Archive {
 protected:
  NotedByAnArchiver() {
    write();
    take_base();
    first_.emplace(write());
    write();
    take_base();
    store_ = open_store({place_});
    reading_ = std::ranges::max(names_in<ClockName>(*store_), {}, &ClockName::uptime);
  }

  std::optional<State> first_;
  std::unique_ptr<Store> store_;
  ClockName reading_;
};

TEST_F(NotedByAnArchiver, AClockThatWasBehindHoldsUpPruningButForThatToNothing) {
  reading_.time -= day;
  ++reading_.uptime;
  put_object(*store_, spelled(reading_), {});
  expect_command({"archive", "prune", place_, "--keep", "1ms"}, 0, "removed 0 objects");
  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0);
  EXPECT_EQ(files_in("base").size(), 1U);
}

// Another host's leap is dated ahead, so that it stays recent. The lapsed hold gives the pruning something to report.
TEST_F(NotedByAnArchiver, ALeapAheadHoldsUpTheArchiversOwnPruning) {
  ClockName other{.boot = 7, .uptime = hour, .time = reading_.time - day, .commit = 1};
  put_object(*store_, spelled(other), {});
  ++other.uptime;
  other.time = reading_.time + hour;
  put_object(*store_, spelled(other), {});
  put_object(*store_, spelled(HoldName{.time = reading_.time - day}), {});
  const Relay relay(path_, place_, {"--archive-keep", "1ms"});
  await("pruning", [&] { return relay.log().find("pruned") != std::string::npos; });
  expect_restores(first_.value().point, first_.value());
}

TEST_F(NotedByAnArchiver, AStepBackRefusesATimeThatHasNoCommitOfItsOwn) {
  const State& first = first_.value();
  expect_restores(first);
  ++reading_.uptime;
  reading_.time -= hour;
  put_object(*store_, spelled(reading_), {});
  expect_command(restoring(first.time), 2, "a clock was set back");
  expect_restores(first.point, first);
}

}  // namespace
}  // namespace wharf::archive::test
