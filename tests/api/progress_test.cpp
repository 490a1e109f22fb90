// Every call ends, and priority delays nobody without cause.
#include <atomic>
#include <random>
#include <thread>

#include "api/fixture.h"
#include "api/state.h"
#include "shared/deadline.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;

class Progress : public TinyApi {
 protected:
  // From another thread, since the body of an update may not commit.
  void rival_puts(const std::string& key) {
    std::jthread([&] { put(key, counter(++rival_puts_)); }).join();
  }

  // A process that is stopped with a lasting claim on "lost" + `name` and on whatever `read` reads.
  std::unique_ptr<Child> claimant(const std::string& name, const std::function<void(Transaction&)>& read) {
    instrumented::always_choose("txn.claim_ends_late");
    return stopped_at("txn.has_priority", [&] {
      db().update([&](Transaction& writer) {
        read(writer);
        writer.put(table_, "won", counter(counter_in(writer, table_, "lost" + name)));
        std::this_thread::sleep_for(5ms);
        rival_puts("lost" + name);
      });
    });
  }

  void put_without_waiting(const std::string& key) {
    std::ignore = Database::open(path(), {.timeout = 0s}).update_deferred([&](Transaction& writer) {
      writer.put(table_, key, "");
    });
  }

  bool put_gives_way(const std::string& key) {
    const uint64_t before = times_reached("txn.gave_way");
    Database impatient = Database::open(path(), {.interrupted = [] { return true; }});
    try {
      std::ignore = impatient.update_deferred([&](Transaction& writer) { writer.put(table_, key, ""); });
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), Errc::interrupted);
    }
    return times_reached("txn.gave_way") != before;
  }

  // Runs `work` while other threads commit `step` as fast as they can. Returns how often they did.
  int64_t beside_load(const std::function<void(Transaction&, uint64_t)>& step,
                      const std::function<void()>& work) {
    std::atomic<int64_t> steps = 0;
    {
      std::vector<std::jthread> others;
      others.reserve(3);
      for (int seed = 0; seed < 3; ++seed) {
        others.emplace_back([&, seed](const std::stop_token& stop) {
          for (std::mt19937 random(seed); !stop.stop_requested(); ++steps) {
            const uint64_t choice = random();
            std::ignore = db().update_deferred([&](Transaction& writer) { step(writer, choice); });
          }
        });
      }
      while (steps < 100) std::this_thread::yield();
      work();
    }
    return steps;
  }

 private:
  int64_t rival_puts_ = 0;
};

TEST_F(Progress, AClaimOnOtherKeysDoesNotSendACommitBack) {
  std::unique_ptr<Child> child;
  at_step("txn.before_publish",
          [&] { std::jthread([&] { child = claimant("", [](Transaction&) {}); }).join(); });
  load(numbered_rows(3000, 8));
  ASSERT_NE(child, nullptr);
  EXPECT_EQ(times_reached("txn.before_publish"), 1);
}

TEST_F(Progress, PriorityTellsApartKeysThatShareALongPrefix) {
  const std::string prefix(100, 'p');
  const auto child = claimant("", [&](Transaction& writer) {
    rows_of(writer, table_, {prefix + "b", prefix + "d"});
  });
  EXPECT_FALSE(put_gives_way(prefix + "a"));
  EXPECT_TRUE(put_gives_way(prefix + "c"));
  EXPECT_FALSE(put_gives_way(prefix + "d"));
}

TEST_F(Progress, ManyLargeClaimsEachCoverOnlyTheirOwnScans) {
  std::vector<std::unique_ptr<Child>> children;
  children.reserve(4);
  for (uint64_t own = 0; own < 4; ++own) {
    children.push_back(claimant(key_of(own), [&](Transaction& writer) {
      for (uint64_t i = 2 * own; i < 30'000; i += 10) rows_of(writer, table_, {key_of(i), key_of(i + 1)});
    }));
  }
  for (uint64_t i = 0; i < 30'000; i += 1001) {
    EXPECT_EQ(put_gives_way(key_of(i)), i % 2 == 0 && i % 10 < 8) << i;
  }
}

TEST_F(Progress, APausedHoldersClaimRunsOutAmongHandlesThatNeverWait) {
  const auto child = claimant("", [](Transaction&) {});
  EXPECT_THAT([&] { put_without_waiting("lost"); },
              FailsWith(Errc::busy, "api-tests[" + std::to_string(child->id()) + "]"));
  instrumented::always_choose(nullptr);
  EXPECT_TRUE(eventually([&] { return !caught([&] { put_without_waiting("lost"); }, Errc::busy); }));
}

TEST_F(Progress, APausedLargeUpdateKeepsItsPriorityNoLongerThanASmallOne) {
  const auto child =
      claimant("", [&](Transaction& writer) { put_all(writer, table_, numbered_rows(50'000, 1)); });
  txn::Engine& engine = Database::State::engine_behind(db());
  const txn::Engine::WorkspacePtr rival = engine.workspace();
  rival->begin(txn::Mode::writing, Start::ordered);
  rival->put(table_, "lost", "");
  EXPECT_EQ(engine.claims().duration_of_elder(rival->writes(), {.began_at = last_position}),
            400 * platform::millisecond);
}

// A busy machine only lowers the count.
TEST_F(Progress, ACrowdBehindAClaimLooksAboutAsOftenAsAFewWould) {
  constexpr int crowd = 200, looks_to_learn_its_size = 8;
  const auto child = claimant("", [](Transaction&) {});
  std::atomic<bool> is_over = false;
  Database shared = Database::open(path(), {.timeout = 1h, .interrupted = [&] { return is_over.load(); }});
  const auto began = std::chrono::steady_clock::now();
  {
    std::vector<std::jthread> threads;
    threads.reserve(crowd);
    while (threads.size() < crowd) {
      threads.emplace_back([&] {
        EXPECT_THAT([&] { shared.update([&](Transaction& writer) { writer.put(table_, "lost", ""); }); },
                    FailsWith(Errc::interrupted));
      });
    }
    EXPECT_TRUE(eventually([&] { return times_reached("txn.gave_way") >= crowd; }));
    std::this_thread::sleep_for(500ms);
    is_over = true;
  }
  const auto milliseconds = (std::chrono::steady_clock::now() - began) / 1ms;
  EXPECT_LT(times_reached("txn.sleeps_behind_claim"), 20 * milliseconds + crowd * looks_to_learn_its_size);
}

TEST_F(Progress, ADeadHoldersClaimStopsNoWriterThatNeverWaits) {
  claimant("", [](Transaction&) {})->kill();
  EXPECT_NO_THROW(put_without_waiting("lost"));
}

// Each build takes longer than the patience that an heir starts with.
TEST_F(Progress, AStreamOfExclusiveTransactionsDoesNotStarveASlowCommit) {
  Database patient = Database::open(path(), {.timeout = patience});
  std::atomic<uint64_t> polls = 0;
  std::vector<std::jthread> pollers;
  pollers.reserve(2);
  for (int poller = 0; poller < 2; ++poller) {
    pollers.emplace_back([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); ++polls) {
        const Transaction poll = patient.begin_exclusive();
        std::this_thread::sleep_for(100us);
      }
    });
  }
  ASSERT_TRUE(eventually([&] { return polls > 10; }));
  instrumented::on_step([](std::string_view step) {
    if (step == "commit.before_order") std::this_thread::sleep_for(20ms);
  });
  EXPECT_NO_THROW(patient.update([&](Transaction& writer) { writer.put(table_, "slow", ""); }));
}

// A rival shuts the gate after each chunk, and opens it once the commit has slept ten times, which is about a fifth of its timeout.
TEST_F(Progress, TheWaitsOfALargeCommitsChunksAddUp) {
  Handle rival(path(), options_);
  const Handle::LanePtr lane = rival.lane();
  const platform::Atomic<uint32_t>& wakings = rival.log().region()->gate.wakings;
  std::optional<uint32_t> shut_at;
  Database impatient = Database::open(
      path(), {.timeout = 500ms, .interrupted = [&, own = std::this_thread::get_id()] {
                 if (std::this_thread::get_id() == own && shut_at && wakings.load() - *shut_at >= 10) {
                   lane->committer().end_exclusive();
                   shut_at.reset();
                 }
                 return false;
               }});
  Transaction large = impatient.begin();
  for (uint64_t table = 0; table < 40; ++table)
    put_all(large, large.create_table(key_of(table)), numbered_rows(30, 100));
  instrumented::on_step([&, own = std::this_thread::get_id(), holds = 0](std::string_view step) mutable {
    if (std::this_thread::get_id() != own || step != "txn.chunk_ordered" || ++holds > 15) return;
    lane->committer().begin_exclusive(Deadline(Deadline::forever));
    shut_at = wakings.load();
  });
  EXPECT_THAT([&] { large.commit(); }, FailsWith(Errc::busy));
  instrumented::on_step(nullptr);
  lane->committer().end_exclusive();
}

TEST_F(Progress, AnUpdateThatPriorityCannotHelpEndsAtItsTimeout) {
  Database impatient = Database::open(path(), {.timeout = 50ms});
  uint64_t attempts = 0;
  const auto read_a_new_key = [&](Transaction& writer) {
    const std::string key = key_of(attempts++);
    writer.put(table_, "won", counter(counter_in(writer, table_, key)));
    rival_puts(key);
  };
  EXPECT_THAT([&] { impatient.update(read_a_new_key); }, FailsWith(Errc::busy));
  EXPECT_FALSE(rows().contains("won"));
}

TEST_F(Progress, ABodyThatOutlastsTheTimeoutMayLoseAndRunAgain) {
  Database impatient = Database::open(path(), {.timeout = 20ms});
  uint64_t attempts = 0;
  std::ignore = impatient.update_deferred([&](Transaction& writer) {
    const std::string key = key_of(attempts++);
    writer.put(table_, "won", counter(counter_in(writer, table_, key)));
    std::this_thread::sleep_for(30ms);
    if (attempts < 5) rival_puts(key);
  });
  EXPECT_EQ(attempts, 5);
}

TEST_F(Progress, ASlowBodyHasPriorityInItsSecondRunAndKeepsItWhileItRuns) {
  int runs = 0;
  db().update([&](Transaction& writer) {
    writer.put(table_, "won", counter(counter_in(writer, table_, "hot")));
    if (++runs > 1) {
      for (int naps = 0; naps < 3000 && times_reached("txn.claim_renewed") < 3; ++naps)
        std::this_thread::sleep_for(1ms);
      return;
    }
    std::this_thread::sleep_for(1s);
    rival_puts("hot");
  });
  EXPECT_EQ(runs, 2);
  EXPECT_GE(times_reached("txn.claim_renewed"), 3);
  EXPECT_FALSE(put_gives_way("hot"));
}

TEST_F(Progress, ALimitCountsTheBodysTimeAndEndsAWaitForAnother) {
  int runs = 0;
  const auto loses = [&](Transaction& writer) {
    writer.put(table_, "won", counter(counter_in(writer, table_, "hot")));
    std::this_thread::sleep_for(20ms);
    if (++runs == 1) rival_puts("hot");
  };
  EXPECT_THAT([&] { db().update(loses, 10ms); }, FailsWith(Errc::busy));
  EXPECT_EQ(runs, 1);
  db().update(loses, 0ms);
  EXPECT_TRUE(rows().contains("won"));

  const Transaction holder = db().begin_exclusive();
  Database patient = Database::open(path(), {.timeout = 1h});
  std::jthread([&] { EXPECT_THAT([&] { patient.update(loses, 30ms); }, FailsWith(Errc::busy)); });
}

TEST_F(Progress, ManyAddsCommitBesideFullLoadAndAllCount) {
  constexpr int64_t counters = 20'000;
  const int64_t small_adds = beside_load(
      [&](Transaction& writer, uint64_t choice) { writer.add(table_, key_of(choice % counters), 1); },
      [&] {
        db().update([&](Transaction& writer) {
          for (int64_t i = 0; i < counters; ++i) writer.add(table_, key_of(i), 1);
        });
      });
  int64_t total = 0;
  db().update([&](Transaction& reader) {
    for (int64_t i = 0; i < counters; ++i) total += counter_in(reader, table_, key_of(i));
  });
  EXPECT_EQ(total, counters + small_adds);
}

TEST_F(Progress, ManyReadsCommitBesideFullLoadOnTheKeysBetween) {
  constexpr uint64_t keys = 60'000;
  load(numbered_rows(keys, 8));
  int attempts = 0;
  beside_load(
      [&](Transaction& writer, uint64_t choice) {
        writer.put(table_, key_of(choice % keys | 1), counter(static_cast<int64_t>(choice)));
      },
      [&] {
        db().update([&](Transaction& writer) {
          ++attempts;
          int64_t found = 0;
          for (uint64_t i = 0; i < keys; i += 2) found += writer.get(table_, key_of(i)) ? 1 : 0;
          writer.put(table_, "found", counter(found));
        });
      });
  EXPECT_EQ(attempts, 1);
  EXPECT_EQ(rows().at("found"), counter(keys / 2));
}

// Otherwise a round of catching up would cost the same however little the others had done.
TEST_F(Progress, ReadsOfLeavesThatOnlyShareABucketWithChangedOnesAreNotCompared) {
  load(numbered_rows(5000, 8));
  const Table other = db().table("other");
  Transaction reader = db().begin();
  for (uint64_t i = 0; i < 5000; ++i) std::ignore = reader.get(table_, key_of(i));
  reader.put(table_, "done", "");
  db().update([&](Transaction& writer) { put_all(writer, other, numbered_rows(1000, 100)); });
  reader.commit();
  EXPECT_EQ(times_reached("txn.validate_by_value"), 0);
}

TEST(Deadlines, AnInterruptionOfAStepIsHeardByTheWholeCall) {
  bool said = false;
  const std::function<bool()> once = [&] { return !std::exchange(said, true); };
  const Deadline call(Deadline::forever, &once);
  EXPECT_TRUE(call.for_step(0).interrupted());
  EXPECT_TRUE(call.for_flush().interrupted());
}

}  // namespace
}  // namespace wharf::test
