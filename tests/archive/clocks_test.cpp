// A real database and archiver, on a host whose clock is set and which restarts. Only this process sees those clocks.
#include "archive/clocks.h"

#include <ctime>
#include <random>
#include <thread>

#include "api/state.h"
#include "archive/archiver.h"
#include "archive/goal.h"
#include "archive/restore.h"
#include "archive/upkeep.h"
#include "base/scope_exit.h"
#include "fixture.h"
#include "formats/points.h"
#include "formats/times.h"
#include "wharf/feed.h"

namespace {

std::atomic<int64_t> date_shift, uptime_shift;  // in milliseconds

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names
extern "C" int __real_clock_gettime(clockid_t clock, timespec* time);
extern "C" int __wrap_clock_gettime(clockid_t clock, timespec* time) {
  const int result = __real_clock_gettime(clock, time);
  const int64_t shift = clock == CLOCK_REALTIME   ? date_shift.load()
                        : clock == CLOCK_BOOTTIME ? uptime_shift.load()
                                                  : 0;
  const int64_t nanoseconds = (time->tv_sec * 1000 + shift) * 1'000'000 + time->tv_nsec;
  *time = {nanoseconds / 1'000'000'000, nanoseconds % 1'000'000'000};
  return result;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace wharf::archive::test {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;

constexpr int64_t second = 1000, hour = 3600 * second, day = 24 * hour;

class SetClock : public Archive {
 protected:
  SetClock() {
    database().table("rows");
    take_own_base();
    store_ = open_store({place_});
  }
  ~SetClock() override { date_shift = uptime_shift = 0; }

  Handle& handle() { return Database::State::engine_behind(database()).handle(); }

  static void pass(int64_t span) {
    date_shift += span;
    uptime_shift += span;
  }
  void set_error(int64_t error) { date_shift += error - std::exchange(error_, error); }
  static RecordTime shown_time() {
    pass(second);
    const RecordTime time = record_time_now();
    pass(second);
    return time;
  }
  RecordTime true_time() const { return shown_time() - error_; }

  std::string commit() {
    database().update(
        [&](Transaction& change) { change.put(change.create_table("rows"), "key", concat(++commits_)); });
    pass(second);
    return cli::point_text(database().snapshot().point());
  }

  void archive() {
    if (!streamer_) streamer_.emplace(handle(), *store_, platform::second);
    streamer_->run_round(0, true);
  }
  void stop_archiver() { streamer_.reset(); }
  void take_own_base() {
    Archiver({.database = path_, .store = {place_}, .log = [](const std::string& /*line*/) {}})
        .take_base_now();
  }

  // This process keeps its own boot's id, so the head is given another.
  void restart(int64_t down, int64_t error) {
    stop_archiver();
    pass(down);
    set_error(error);
    uptime_shift += 10 * second - platform::uptime() / platform::millisecond;
    handle().log().region()->node.boot.store(platform::random_u64() | 1);
    Head head = read_head(*store_).value();
    head.odometer.read_at.uptime.boot = 0;
    put_object(*store_, head_name, bytes_of(head));
  }

  // The point, or else the error.
  std::string find(const Goal& goal) {
    Catalog catalog(*store_);
    std::string point;
    const auto look = [&] {
      const Found found = find_goal(catalog, goal);
      if (catalog.path_to(found.commit).bases.empty()) fail_unreachable(catalog, goal, found);
      point = cli::point_text(catalog.point_of(found.commit, found.landmark.point.epoch));
    };
    const std::optional<Error> error = caught(look, Errc::invalid_argument, Errc::not_found);
    return error ? concat("refused: ", error->what()) : point;
  }
  std::string at(RecordTime time) { return find({Goal::Kind::time, time}); }
  bool has(const std::string& point) { return find(parse_goal(point)) == point; }
  static auto is_refused_with(const std::string& point) {
    return AllOf(HasSubstr("a clock was set back"), HasSubstr(" " + point + " of "));
  }

  std::unique_ptr<Store> store_;
  std::optional<LogStreamer> streamer_;
  int64_t error_ = 0;
  int commits_ = 0;
};

TEST_F(SetClock, ThatDatesOneCommitEarlyWithNoArchiverRefusesTheTimesBeforeIt) {
  const std::string wanted = commit();
  pass(4 * second);
  const RecordTime time = true_time();
  set_error(-3 * second);
  commit();
  set_error(0);
  archive();
  EXPECT_THAT(at(time), is_refused_with(wanted));
}

TEST_F(SetClock, ThatIsPutRightWithNoArchiverRefusesTheTimesThatItSkipped) {
  restart(hour, -6 * second);
  const std::string wanted = commit();
  const RecordTime time = true_time();
  commit();
  archive();
  stop_archiver();
  set_error(0);
  pass(hour);
  commit();
  archive();
  EXPECT_THAT(at(time), is_refused_with(wanted));
}

TEST_F(SetClock, ThatStepsBackUnseenRefusesATimeThatCameTwice) {
  for (const bool is_paused : {false, true}) {
    restart(hour, 0);
    commit();
    pass(hour);
    const std::string wanted = commit();
    archive();
    if (!is_paused) stop_archiver();
    set_error(-10 * second);
    const RecordTime time = shown_time();
    pass(hour);
    commit();
    archive();
    EXPECT_THAT(at(time), is_refused_with(wanted));
  }
}

TEST_F(SetClock, ThatIsSetAndSetBackBetweenTwoRoundsRefusesATimeThatWasReadMeanwhile) {
  const std::string wanted = commit();
  const RecordTime time = true_time() + hour / 2;
  archive();
  set_error(hour / 2);
  std::vector<int64_t> seen;
  {
    ClockWatch watch;
    await("the watch to look", [&] { return !(seen = watch.take_settings()).empty(); });
  }
  set_error(0);
  streamer_.value().add_settings(seen);
  commit();
  pass(hour);
  archive();
  EXPECT_THAT(at(time), is_refused_with(wanted));
}

TEST_F(SetClock, ThatStepsBackAcrossARestartRefusesATimeThatCameTwice) {
  commit();
  pass(hour);
  commit();
  archive();
  restart(second, -hour / 2);
  const RecordTime time = shown_time();
  pass(60 * second);
  commit();
  archive();
  EXPECT_THAT(at(time), HasSubstr("a clock was set back"));
}

TEST_F(SetClock, ThatStepsBackRefusesAPrunedTime) {
  const std::string wanted = commit();
  const RecordTime time = true_time();
  set_error(-hour);
  commit();
  take_own_base();
  restart(2 * hour, 0);
  commit();
  archive();
  prune(*store_, true_time() - 60 * second, false);
  EXPECT_FALSE(has(wanted));
  EXPECT_THAT(at(time), HasSubstr("a moment that the archive does not have"));
}

// Either setting could be the right one.
TEST_F(SetClock, ThatWasAheadForAMomentNeedsAPointUntilTheNextRestart) {
  for (const bool is_idle : {false, true}) {
    set_error(30 * day);
    if (!is_idle) commit();
    archive();
    set_error(0);
    std::string wanted = commit();
    RecordTime time = true_time();
    commit();
    archive();
    EXPECT_THAT(at(time), is_refused_with(wanted));

    restart(31 * day, 0);
    wanted = commit();
    time = true_time();
    commit();
    archive();
    EXPECT_EQ(at(time), wanted);
  }
}

TEST_F(SetClock, ByLittleStillRestoresATimeThatIsFurtherFromAnyCommit) {
  const std::string wanted = commit();
  set_error(-2 * second);
  pass(hour);
  const RecordTime time = true_time();
  pass(hour);
  commit();
  archive();
  EXPECT_EQ(at(time), wanted);
}

TEST_F(SetClock, From1970RestoresTheTimesAfterThat) {
  restart(hour, -static_cast<int64_t>(record_time_now()) + 20 * day);
  commit();
  archive();
  set_error(0);
  const std::string wanted = commit();
  const RecordTime time = true_time();
  commit();
  archive();
  EXPECT_EQ(at(time), wanted);
}

// The boots before and after it show that it was wrong.
TEST_F(SetClock, ThatIsWrongThroughoutABootAnswersForNoTimeAroundIt) {
  for (const int64_t error : {-30 * day, 30 * day}) {
    const std::string before = commit();
    const RecordTime time = true_time();
    restart(hour, error);
    commit();
    commit();
    take_own_base();
    restart(hour, 0);
    commit();
    archive();
    EXPECT_THAT(at(time), HasSubstr("a clock was set back"));
    prune(*store_, time, false);
    EXPECT_TRUE(has(before));
    EXPECT_THAT(at(time), HasSubstr("a clock was set back"));
  }
}

TEST_F(SetClock, ThatStepsBackLetsNoPruningSinceATimeTakeThatTime) {
  const std::string wanted = commit();
  const RecordTime time = true_time();
  set_error(-hour);
  commit();
  take_own_base();
  prune(*store_, time, false);
  EXPECT_TRUE(has(wanted));
}

TEST_F(SetClock, ThatLeapsAheadPrunesNothingOfThePeriod) {
  const std::string wanted = commit();
  commit();
  take_own_base();
  for (const bool restarts : {false, true}) {
    restarts ? restart(hour, 60 * day) : set_error(30 * day);
    EXPECT_EQ(prune(*store_, 7 * 24h, false).objects, 0U);
    archive();
    EXPECT_EQ(prune(*store_, 7 * 24h, false).objects, 0U);
  }
  pass(6 * day);
  prune(*store_, 7 * 24h, false);
  EXPECT_TRUE(has(wanted));
  pass(2 * day);
  prune(*store_, 7 * 24h, false);
  EXPECT_FALSE(has(wanted));
}

// The stray part shows when a whole pruning has been made.
TEST_F(SetClock, ThatLeapsAheadLetsAnArchiverPruneNothingOfThePeriod) {
  const std::string wanted = commit();
  commit();
  take_own_base();
  put_object(*store_, spelled(PartName{7, 0}), {});
  set_error(30 * day);
  std::atomic<bool> has_pruned = false;
  const platform::Nanos end = platform::now() + 60 * platform::second;
  ArchiverOptions options{.database = path_, .store = {place_}, .keep = 7 * 24h};
  options.store.interrupted = [&] { return has_pruned || platform::now() > end; };
  options.log = [&](const std::string& line) { has_pruned = has_pruned || line.starts_with("pruned"); };
  Archiver(options).run();
  EXPECT_TRUE(has_pruned);
  EXPECT_TRUE(has(wanted));
}

TEST_F(SetClock, ThatWasAheadBeforeARestoreOverTheDatabaseGivesNoPointOfTheUndoneCommits) {
  const std::string good = commit();
  commit();
  archive();
  set_error(hour);
  archive();
  set_error(0);
  stop_archiver();
  database_.reset();
  restore(*store_, {.target = path_, .goal = parse_goal(good), .options = {.replace = true}});
  take_own_base();
  commit();
  std::string wanted = commit();
  RecordTime time = true_time();
  commit();
  archive();
  EXPECT_THAT(at(time), is_refused_with(wanted));

  restart(2 * hour, 0);
  wanted = commit();
  time = true_time();
  commit();
  archive();
  EXPECT_EQ(at(time), wanted);
}

TEST_F(SetClock, ThatStepsFarBackKeepsNoErasedRow) {
  set_error(2 * day);
  const std::string secret = commit();
  archive();
  set_error(0);
  commit();
  take_own_base();
  prune(*store_, 0s, false);
  EXPECT_FALSE(has(secret));
}

TEST_F(SetClock, OfAPrunerNeitherEndsNorProlongsAHold) {
  for (const int64_t error : {hour, -day}) {
    set_error(0);
    const Hold hold(*store_, 7, {}, [](const std::string& line) { ADD_FAILURE() << line; });
    put_object(*store_, spelled(PartName{7, 0}), {});
    set_error(error);
    EXPECT_EQ(prune(*store_, 1000h, false).held_objects, 1U);
    pass(HoldName::lifetime + second);
    EXPECT_EQ(prune(*store_, 1000h, false).held_objects, 0U);
    EXPECT_FALSE(store_->get(spelled(PartName{7, 0})));
  }
}

TEST_F(SetClock, From1970AtEachBootStillPrunes) {
  for (int boot = 0; boot < 7; ++boot) {
    restart(hour, -static_cast<int64_t>(record_time_now() - error_) + 20 * day);
    archive();
    set_error(0);
    pass(day);
    commit();
    take_own_base();
    prune(*store_, 36h, false);
  }
  EXPECT_EQ(files_in("base").size(), 3U);
}

TEST_F(SetClock, OfAnArchiverThatWasAwayDoesNotAgeWhatAnotherHasStored) {
  archive();
  const Head before = read_head(*store_).value();
  pass(30 * day);
  Head others = before;  // of another host, which began where the head stood
  others.odometer = {before.odometer.milliseconds + hour};
  ++others.writer;
  put_object(*store_, head_name, bytes_of(others));
  archive();
  EXPECT_LT(read_head(*store_).value().odometer.milliseconds, before.odometer.milliseconds + day);
}

TEST_F(SetClock, ThatIsRightLeavesTwoNotesForEachBoot) {
  for (int boot = 0; boot < 3; ++boot) {
    restart(hour, 0);
    for (int round = 0; round < 3; ++round) {
      commit();
      archive();
      stop_archiver();
    }
  }
  EXPECT_EQ(files_in(ClockNote::folder).size(), 7U);
}

class FeedUnderSetClock : public SetClock {
 protected:
  FeedUnderSetClock() { enable_feed(database(), {}, {.keep_age = 1000 * 24h}); }

  // Unlike an archive, a feed gives points with their nonces.
  std::string commit() {
    SetClock::commit();
    return cli::point_text(database().snapshot().point());
  }

  // The point, or else the error.
  std::string in_feed_at(RecordTime time) {
    std::string point;
    const auto look = [&] { point = cli::point_text(feed_point_before(database(), FeedTime(time * 1ms))); };
    const std::optional<Error> error = caught(look, Errc::invalid_argument, Errc::feed_expired);
    return error ? error->what() : point;
  }
  static auto is_refused_with(const std::string& point) {
    return AllOf(HasSubstr("a clock was stepped"), HasSubstr(" " + point));
  }
};

TEST_F(FeedUnderSetClock, RefusesATimeNearAStepThatReversesNoCommits) {
  const std::string wanted = commit();
  pass(hour);
  const RecordTime well_between = true_time();
  pass(hour);
  const RecordTime time = true_time();
  set_error(-2 * second);
  const std::string last = commit();
  set_error(0);
  EXPECT_THAT(in_feed_at(time), AllOf(is_refused_with(wanted), is_refused_with(last)));
  EXPECT_EQ(in_feed_at(well_between), wanted);
}

TEST_F(FeedUnderSetClock, RefusesTheTimesAroundAFall) {
  for (const int64_t error : {-hour, hour}) {
    restart(day, 0);
    const std::string first = commit();
    pass(3 * hour);
    const RecordTime long_before = true_time();
    pass(3 * hour);
    const std::string before = commit();
    const RecordTime early = true_time();
    set_error(error);
    const std::string misdated = commit();
    const RecordTime late = true_time();
    set_error(0);
    commit();
    pass(3 * hour);
    const std::string last = commit();
    pass(3 * hour);
    EXPECT_THAT(in_feed_at(early), is_refused_with(before));
    EXPECT_THAT(in_feed_at(late), is_refused_with(misdated));
    EXPECT_EQ(in_feed_at(long_before), first);
    EXPECT_EQ(in_feed_at(true_time()), last);
  }
}

TEST_F(FeedUnderSetClock, KnowsOfAStepSinceTheLastCommit) {
  restart(day, -hour);
  const std::string wanted = commit();
  const RecordTime time = true_time();
  commit();
  set_error(0);
  EXPECT_THAT(in_feed_at(time), is_refused_with(wanted));
}

TEST_F(FeedUnderSetClock, RefusesTheTimesBesideABootThatOthersContradict) {
  for (const int64_t error : {-day, day}) {
    restart(3 * day, 0);
    commit();
    restart(hour, error);
    const RecordTime before = true_time();
    commit();
    const RecordTime after = true_time();
    restart(hour, 0);
    commit();
    commit();
    EXPECT_THAT(in_feed_at(before), HasSubstr("a clock was stepped"));
    EXPECT_THAT(in_feed_at(after), HasSubstr("a clock was stepped"));
  }
}

TEST_F(FeedUnderSetClock, AnswersThroughRestartsSmallCorrectionsAndExpiry) {
  enable_feed(database(), {}, {.keep_age = 100 * 24h});  // so that volumes turn
  std::vector<std::pair<std::string, RecordTime>> moments;
  for (int64_t step = 0; step < 30; ++step) {
    step % 4 == 3 ? restart(day, 0) : set_error(step % 4 * 5);
    const std::string point = commit();
    moments.emplace_back(point, true_time());
    pass(step % 2 * day);
  }
  for (const auto& [point, time] : moments) EXPECT_EQ(in_feed_at(time), point);
  for (const auto& [point, time] : moments) {
    expire_feed(database(), cli::parse_point(point));
    EXPECT_EQ(in_feed_at(time), point);
    EXPECT_THAT(in_feed_at(time - 5 * second), HasSubstr("does not reach back"));
  }
}

TEST_F(FeedUnderSetClock, AgesByTheUptimeWhenTheClockLeapsAhead) {
  for (const bool restarts : {false, true}) {
    disable_feed(database());
    enable_feed(database(), {}, {.keep_age = 24h});
    const uint64_t young = cli::parse_point(commit()).number;
    const auto is_kept = [&] {
      for (int count = 0; count < 3; ++count) {
        commit();
        pass(2 * hour);
      }
      database().checkpoint();
      return feed_status(database()).start.number < young;
    };
    if (restarts) restart(hour, error_);
    commit();
    set_error(error_ + 30 * day);
    EXPECT_TRUE(is_kept());
    pass(day);
    EXPECT_FALSE(is_kept());
  }
}

class AgingFeed : public FeedUnderSetClock {
 protected:
  AgingFeed() { enable_feed(database(), {}, {.keep_age = 24h}); }

  bool keeps(const std::string& point) {
    database().checkpoint();
    return feed_status(database()).start.number < cli::parse_point(point).number;
  }
};

TEST_F(AgingFeed, CountsNoStepOfAnEarlierBoot) {
  restart(3 * day, -2 * day);
  const std::string young = commit();
  set_error(0);
  commit();
  restart(hour, 0);
  commit();
  EXPECT_TRUE(keeps(young));
}

TEST_F(AgingFeed, AddsUpTheUptimesOfBootsWhoseClocksAreAhead) {
  const std::string young = commit();
  for (int boot = 1; boot <= 3; ++boot) {
    restart(hour, 30 * day * boot);
    commit();
    pass(9 * hour);
    commit();
    EXPECT_EQ(keeps(young), boot < 3) << boot;
  }
}

TEST_F(AgingFeed, CountsTheUptimeOfABootWithNoCommit) {
  const std::string last = commit();
  restart(hour, 0);
  EXPECT_TRUE(keeps(last));
  pass(23 * hour);
  EXPECT_TRUE(keeps(last));
  pass(2 * hour);
  EXPECT_FALSE(keeps(last));
}

TEST_F(AgingFeed, BelievesTheDatesOfManyBoots) {
  const std::string first = commit();
  for (int boot = 1; boot <= 16; ++boot) {
    EXPECT_TRUE(keeps(first)) << boot;
    restart(2 * day, 0);
    commit();
  }
  EXPECT_FALSE(keeps(first));
}

TEST_F(AgingFeed, KeepsCommitsForJustItsPeriodAfterAnUndoneLeap) {
  set_error(365 * day);
  commit();
  set_error(0);
  std::vector<std::string> points;
  for (size_t count = 0; count < 40; ++count) {
    pass(hour);
    points.push_back(commit());
    const uint64_t start = feed_status(database()).start.number;
    const auto made_ago = [&](size_t hours) { return cli::parse_point(points.at(count - hours)).number; };
    EXPECT_TRUE(count < 23 || start < made_ago(23)) << count;
    EXPECT_TRUE(count < 29 || start >= made_ago(29)) << count;
  }
  const std::string last = commit();
  pass(23 * hour);
  EXPECT_TRUE(keeps(last));
  pass(2 * hour);
  EXPECT_FALSE(keeps(last));
}

TEST_F(AgingFeed, RemembersASettingWhoseCommitsHaveLeft) {
  for (const bool by_age : {true, false}) {
    restart(day, 0);
    const std::string right = commit();
    set_error(-hour);
    for (int count = 0; count < (by_age ? 60 : 4); ++count) {
      pass(hour);
      commit();
    }
    if (!by_age) expire_feed(database(), database().snapshot().point());
    ASSERT_FALSE(keeps(right));
    pass(2 * hour);
    const std::string wanted = commit();
    const RecordTime time = true_time();
    commit();
    EXPECT_THAT(in_feed_at(time), is_refused_with(wanted));
  }
}

// The command has the machine's own clock, so this one begins with that.
TEST_F(FeedUnderSetClock, ReadsUntilATimeByTheSameRule) {
  const auto until = [&](RecordTime time) {
    return Words{"feed", "read", path_, "--until", cli::time_text(FeedTime(time * 1ms))};
  };
  const std::string first = commit();
  const RecordTime early = true_time();
  const std::string next = commit();
  EXPECT_THAT(expect_command(until(early), 0, first), Not(HasSubstr(next)));
  EXPECT_EQ(expect_command(until(early - day), 0), "");
  set_error(hour);
  commit();
  set_error(0);
  const std::string last = commit();
  const RecordTime late = true_time();
  commit();
  expect_command(until(late), 2, "a clock was stepped");
  expect_command(until(late + day), 0, last);
}

// Each boot has a commit under a right clock.
TEST_F(FeedUnderSetClock, GivesNoWrongPointUnderRandomClocks) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    const auto any_span = [&] { return std::array{3 * second, hour, day}.at(random() % 3); };
    disable_feed(database());
    restart(day, 0);
    enable_feed(database(), {}, {.keep_age = 1000 * 24h});
    std::vector<std::pair<std::string, RecordTime>> moments;
    for (int step = 0; step < 10; ++step) {
      if (random() % 4 == 0) {
        restart(any_span(), 0);
      } else if (random() % 3 == 0) {
        set_error(any_span() * (static_cast<int64_t>(random() % 3) - 1));
      }
      const std::string point = commit();
      moments.emplace_back(point, true_time());
      pass(any_span());
      moments.emplace_back(point, true_time());
      pass(any_span());
    }
    for (const auto& [point, time] : moments)
      EXPECT_THAT(in_feed_at(time), testing::AnyOf(point, HasSubstr("a clock was stepped"))) << seed;
  }
}

// The relays' own clocks are right, so only the commits show another.
class StandbysArchive : public Archive {
 protected:
  StandbysArchive() {
    path_ = primary_.path();
    write();
    primary_.expect_command({"init", "--lagging", "--key-out", directory_.file("key")}, 0,
                            "is a primary now");
    standby_.relay_options = {"--join", primary_.address(), "--archive", place_, "--archive-every", "20ms"};
    primary_.start();
    standby_.start();
    standby_.await_log("took a base");
  }
  ~StandbysArchive() override { date_shift = 0; }

  void write_and_await() {
    const State last = write();
    await("the last commit", [&] {
      return run({WHARF_COMMAND, "restore", restored_, "--replace", "--archive", place_, "--until",
                  last.point})
                 .status == 0;
    });
  }

  Site primary_{"a", directory_.file("key")}, standby_{"b", directory_.file("key")};
};

TEST_F(StandbysArchive, KnowsOfAStepOfItsPrimarysClock) {
  const State wanted = write();
  std::this_thread::sleep_for(clock_step_min * 1ms);  // uptimes under two settings compare no more exactly
  date_shift = -hour;
  workload_.write(database());
  date_shift = 0;
  write_and_await();
  expect_command(restoring(wanted.time), 2, " " + wanted.point + " of ");
}

// If the first is taken before the standby has caught up, the step makes one more due.
TEST_F(StandbysArchive, TakesNoBaseForItsOwnDate) {
  date_shift = -2 * day;
  write_and_await();
  standby_.stop();
  fs::remove_all(place_);
  standby_.start();
  for (int round = 0; round < 8; ++round) write_and_await();
  EXPECT_LE(files_in("base").size(), 2U);
}

// Each boot has one commit under a right clock. A time is the true one, or one that the clock showed just before a commit.
class RandomClock : public SetClock, public testing::WithParamInterface<int> {};

TEST_P(RandomClock, GivesNoWrongCommitAndPrunesNothingOfThePeriod) {
  wharf::test::Random random(GetParam());
  const bool steps = GetParam() % 4 != 0;
  const auto any_span = [&] {
    return std::array{2 * second, 15 * second, hour, 3 * day}.at(random.below(4));
  };
  const auto any_error = [&] { return steps ? (random.one_in(2) ? 1 : -1) * any_span() : 0; };
  struct Mark {
    RecordTime time;
    RecordTime true_time;
    std::string point;
  };
  std::vector<Mark> marks;
  std::string last = commit();
  const auto mark = [&](bool is_true) {
    const RecordTime time = true_time();
    marks.push_back({is_true ? time : time + error_, time, last});
  };
  const int64_t keep = 2 * any_span();
  for (int boot = 0; boot < 4; ++boot) {
    const uint64_t size = random.between(1, 6), right = random.below(size);
    for (uint64_t index = 0; index < size; ++index) {
      if (index == right || random.one_in(5)) set_error(index == right ? 0 : any_error());
      pass(any_span());
      mark(index == 0 || random.one_in(2));
      last = commit();
      if (random.one_in(3)) archive();
      if (random.one_in(4)) stop_archiver();
      if (random.one_in(6)) take_own_base();
      if (random.one_in(8)) prune(*store_, std::chrono::milliseconds(keep), false);
    }
    mark(true);
    restart(any_span(), random.one_in(3) ? any_error() : 0);
  }
  set_error(0);
  archive();
  const RecordTime now = true_time();
  for (const Mark& each : marks) {
    const std::string answer = at(each.time);
    const bool is_kept = has(each.point);
    EXPECT_TRUE(is_kept || each.true_time + keep < now) << each.point;
    EXPECT_TRUE(answer == each.point || (answer.starts_with("refused") && (steps || !is_kept)))
        << each.point << " " << answer;
  }
}

// WHARF_ROUNDS asks for more.
int seeds() {
  const char* const wanted = std::getenv("WHARF_ROUNDS");
  return wanted == nullptr ? 24 : std::stoi(wanted);
}
INSTANTIATE_TEST_SUITE_P(Seeds, RandomClock, testing::Range(0, seeds()));

}  // namespace
}  // namespace wharf::archive::test
