// Under heavy load one handle's background thread makes every flush. Nobody may depend on it.
#include <sys/resource.h>

#include "handle/handle.h"
#include "log/appender.h"
#include "platform/instrumented/hooks.h"
#include "processes/bank.h"

namespace wharf::test {
namespace {

class FlushThread : public Bank, public testing::WithParamInterface<int> {
 protected:
  static void commit(Database& database) {
    database.update([](Transaction& transaction) { transfer(transaction, 0, uint64_t{1} << 16); });
  }
};

TEST_P(FlushThread, ThatIsStoppedOrKilledInAFlushHoldsUpNobody) {
  if (platform::usable_cores() < Spinner::cores_min) GTEST_SKIP() << "no thread stays awake on so few cores";
  const int signal = GetParam();
  const Database bystander = open();  // so that the session outlives the flush thread
  Child flush_thread([&] {
    instrumented::on_step([&](std::string_view step) {
      if (step == "flush.by_flush_thread") raise(signal);
    });
    const Handle handle(path_, options_);  // a child does not inherit the shared memory
    FlushState& flush = handle.log().region()->flush;
    for (Database database = open();; commit(database)) flush.traffic.heavy.set(1);
  });
  ASSERT_TRUE(signal == SIGKILL ? flush_thread.is_killed() : flush_thread.stops());

  Database database = open();
  const uint64_t before = audit(database.snapshot())[0];
  commit(database);
  EXPECT_GT(audit(database.snapshot())[0], before);
}

// Only the flush thread, and only while the cores stay taken.
TEST_F(FlushThread, TakesPrecedenceBesideBusyPrograms) {
  const int usual = getpriority(PRIO_PROCESS, 0);
  bool may_take = false;
  {
    const platform::Thread trial([&] { may_take = platform::take_precedence(); });
  }
  if (!may_take || !Spinner::has_cores()) GTEST_SKIP() << "it lacks the privilege, or has too few cores";
  EXPECT_TRUE(Child([&] {
                std::atomic<bool> has_precedence = false;
                instrumented::on_step([&](std::string_view step) {
                  if (step == "flush.by_flush_thread" && getpriority(PRIO_PROCESS, 0) < usual)
                    has_precedence = true;
                });
                const Handle handle(path_, options_);
                FlushState& flush = handle.log().region()->flush;
                const Deadline deadline(60 * platform::second);
                for (Database database = open(); !has_precedence && !deadline.passed(); commit(database)) {
                  flush.traffic.heavy.set(1);
                  Spinner(flush.spin).note_cores_stay_taken(platform::now());
                }
                _exit(has_precedence && getpriority(PRIO_PROCESS, 0) == usual ? 0 : 1);
              }).succeeds());
}

// Stands in for a waiter that took the turn while the flush thread waited for its core.
TEST_F(FlushThread, ComesBackIfItWasDisplacedAndHasNoSuccessor) {
  if (!Spinner::has_cores()) GTEST_SKIP() << "there is none for so few writers on so few cores";
  const Handle handle(path_, options_);
  FlushState& flush = handle.log().region()->flush;
  const OwnSlot slot(handle.log().region()), rivals_slot(handle.log().region());
  Flusher own(handle.log(), slot), rival(handle.log(), rivals_slot);
  CorePin core_pin(handle.log().file());
  SyncCompanion companion(handle.log(), core_pin);
  const auto displace = [&] {
    flush.traffic.heavy.set(1);
    Spinner(flush.spin).note_cores_stay_taken(platform::now());
    flush.has_flush_thread.set(0);
    ASSERT_TRUE(rival.move_in());
  };
  int moves = 0;
  ASSERT_TRUE(own.move_in());
  instrumented::on_step([&](std::string_view step) { moves += step == "flush.flush_thread" ? 1 : 0; });
  displace();
  EXPECT_FALSE(own.reside(core_pin, companion));
  EXPECT_EQ(moves, 1);
  rival.move_out();
  own.reside(core_pin, companion);
  EXPECT_EQ(moves, 2);
  instrumented::on_step({});
  own.move_out();
  core_pin.leave();
}

// A flush of one record, whose sync is held up at will, and a count of the companion's looks.
class SlowSync : public Bank {
 protected:
  SlowSync() {
    database_.update([](Transaction& transaction) { transfer(transaction, 0, uint64_t{1} << 16); });
  }
  ~SlowSync() override {
    companion_.stop();
    instrumented::on_step({});
  }

  void flush(const std::function<void()>& in_sync) {
    instrumented::on_step([&](std::string_view step) {
      if (step == "flush.companion_looked") ++looks_;
      if (step == "flush.synced") in_sync();
    });
    Appender appender(log_, slot_);
    appender.append(
        RecordKind::commit, [](auto&&...) {}, Deadline(Deadline::forever));
    LogWriter writer(log_, *slot_);
    ASSERT_TRUE(writer.write(writer.padded_head()));
    writer.begin_sync(LogWriter::Wait::asleep);
    writer.end_sync(LogWriter::Wait::asleep, &companion_);
  }
  void expect_sync_to_take(platform::Nanos time) { log_.region()->flush.traffic.typical_ns.set(time); }
  void await_look() {
    ASSERT_TRUE(eventually([&] { return looks_ != 0; }));
  }
  void cut_log() { log_.file().truncate(0); }

  Database database_ = open();
  const Handle handle_{path_, options_};
  const Log& log_ = handle_.log();
  const OwnSlot slot_{log_.region()};
  CorePin core_pin_{log_.file()};
  SyncCompanion companion_{log_, core_pin_};
  std::atomic<int> looks_ = 0;
};

TEST_F(SlowSync, TheCompanionNoticesALogThatWasCutInIt) {
  expect_sync_to_take(0);
  cut_log();
  instrumented::on_step([&](std::string_view step) { looks_ += step == "flush.companion_looked" ? 1 : 0; });
  companion_.begin(log_.region()->flush.durable.load());
  await_look();
  EXPECT_TRUE(companion_.end());
  EXPECT_TRUE(log_.reset().has_damage());
}

TEST_F(SlowSync, TheFlusherLooksAgainIfTheSyncOutlastsTheCompanionsLook) {
  expect_sync_to_take(0);
  flush([&] {
    await_look();
    EXPECT_FALSE(log_.reset().has_damage());
    cut_log();
    platform::sleep_for(platform::millisecond);
  });
  EXPECT_TRUE(log_.reset().has_damage());
}

TEST_F(SlowSync, ALookForAnEarlierFlushDoesNotCount) {
  expect_sync_to_take(0);
  flush([&] { await_look(); });
  expect_sync_to_take(1000 * platform::second);
  companion_.begin(log_.region()->flush.durable.load());
  EXPECT_FALSE(companion_.end());
}

INSTANTIATE_TEST_SUITE_P(Signals, FlushThread, testing::Values(SIGSTOP, SIGKILL));

}  // namespace
}  // namespace wharf::test
