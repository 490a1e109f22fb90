// Writing on a standby, with the test in the place of the relays.
#include <future>

#include "api/for_bindings.h"
#include "operations/fixture.h"
#include "platform/instrumented/hooks.h"
#include "support/error_of.h"
#include "support/host_pair.h"
#include "txn/engine.h"
#include "txn/forward/digest.h"
#include "txn/forward/host_claims.h"
#include "txn/forward/outbox.h"
#include "txn/locks/lock_table.h"
#include "wharf/feed.h"
#include "wharf/interactive.h"

namespace wharf::test {
namespace {

using namespace std::chrono_literals;

class Forwarding : public testing::Test {
 protected:
  explicit Forwarding(const Options& options = tiny_options()) : options_(options) {
    options_.timeout = patience;
    put_rows(Database::open(standby_path_, options_), "t", {{"k", "0"}});
    hosts_.emplace(standby_path_, primary_path_, options_);
    standby_ = Database::open(standby_path_, options_);
    primary_ = Database::open(primary_path_, options_);
    table_ = standby().table("t");
    put(standby(), "k", "0");  // so its channel is open
    get(primary());            // and so is the primary's own
  }

  HostPair& hosts() { return hosts_.value(); }
  Database& standby() { return standby_.value(); }
  Database& primary() { return primary_.value(); }
  Database hurried_standby() {
    Options options = options_;
    options.timeout = 100ms;
    return Database::open(standby_path_, options);
  }

  Position put(Database& on, Bytes key, Bytes value) {
    return on.update([&](Transaction& writes) { writes.put(table_, key, value); });
  }
  void increment(Transaction& writes) const {
    writes.put(table_, "k", std::to_string(std::stoi(writes.get(table_, "k").value()) + 1));
  }
  std::future<void> increment_later(Database& on, std::atomic<int>* runs = nullptr) {
    return std::async(std::launch::async, [&, runs] {
      on.update([&](Transaction& writes) {
        if (runs != nullptr) ++*runs;
        increment(writes);
      });
    });
  }
  std::future<void> add_later(Database& on) {
    return std::async(std::launch::async,
                      [&] { on.update([&](Transaction& writes) { writes.add(table_, "n", 1); }); });
  }
  std::optional<std::string> get(Database& on, Bytes key = "k") { return on.snapshot().get(table_, key); }
  uint64_t counter() { return load<uint64_t>(get(standby(), "n").value_or(pack(uint64_t{0})).data()); }
  // Starts a commit, and waits until `count` has risen.
  std::future<void> until(uint64_t (HostPair::*count)() const,
                          const std::function<std::future<void>()>& start) {
    const uint64_t before = (hosts().*count)();
    std::future<void> commit = start();
    EXPECT_TRUE(eventually([&] { return (hosts().*count)() > before; }));
    return commit;
  }

  TempDir dir_;
  const std::string standby_path_ = dir_.file("standby"), primary_path_ = dir_.file("primary");
  Options options_;
  std::optional<HostPair> hosts_;
  std::optional<Database> standby_, primary_;
  Table table_;
};

TEST(Digests, AreThoseOfSipHash) {
  using txn::forward::Digest;
  const txn::forward::DigestKey key{0x0706050403020100, 0x0f0e0d0c0b0a0908};
  EXPECT_EQ(txn::forward::Hasher(key).finish(), (Digest{0xe6a825ba047f81a3, 0x930255c71472f66d}));
  std::string bytes;
  for (char byte = 0; byte < 63; ++byte) bytes += byte;
  for (size_t piece = 1; piece <= bytes.size(); ++piece) {
    txn::forward::Hasher hasher(key);
    for (size_t at = 0; at < bytes.size(); at += piece) hasher.add(Bytes(bytes).substr(at, piece));
    EXPECT_EQ(hasher.finish(), (Digest{0x4a83502f77d15051, 0x7cbd3f979a063e50})) << piece;
  }
}

TEST_F(Forwarding, EveryKindOfWriteReachesBothHostsAndItsOwnTablesStayHidden) {
  put_rows(standby(), "old", {{"a", "1"}});
  standby().update([&](Transaction& writes) {
    for (const char* key : {"a", "b", "c", "d", "z"}) writes.put(table_, key, key);
    writes.add(table_, "n", 5);
  });
  Transaction writes = standby().begin();
  writes.erase(table_, Range{"b", "d"});
  writes.put(table_, "c", std::string(20'000, 'c'));
  writes.erase(table_, "a");
  writes.erase(table_, Range{"y", std::nullopt});
  writes.add(table_, "n", 2);
  writes.drop_table(writes.find_table("old").value());
  const Table made = writes.create_table("old");
  writes.put(made, "b", "2");
  standby().wait(writes.commit_deferred());
  const Contents expected{
      {"old", {{"b", "2"}}},
      {"t", {{"c", std::string(20'000, 'c')}, {"d", "d"}, {"k", "0"}, {"n", pack(uint64_t{7})}}}};
  EXPECT_EQ(contents_of(standby().snapshot(Freshness::local())), expected);
  EXPECT_EQ(contents_of(primary().snapshot()), expected);
  EXPECT_EQ(primary().table("old"), made);
  expect_sound(primary());
}

InteractiveTransaction having_done(Database& on, const std::function<void(Transaction&)>& work) {
  InteractiveTransaction transaction(on.begin_durable(), [] { return 1s; });
  transaction.set_kind(1);
  for (;;) {
    transaction.mark();
    work(transaction);
    if (transaction.secure()) return transaction;
    transaction.retract();
    EXPECT_TRUE(transaction.advance());
  }
}

TEST_F(Forwarding, InteractiveTransactionsOnBothHostsTakeTurnsAtARow) {
  {
    std::vector<std::jthread> crowd;
    for (Database* const host : {&standby(), &standby(), &primary(), &primary()}) {
      crowd.emplace_back([&, host] {
        for (int count = 0; count < 20; ++count)
          EXPECT_NO_THROW(having_done(*host, [&](Transaction& writes) { increment(writes); }).commit());
      });
    }
  }
  EXPECT_EQ(get(standby()), "80");
}

TEST_F(Forwarding, AStandbysLocksEndWithItsTransactionOrItsLink) {
  const auto count = [&](Transaction& writes) { increment(writes); };
  const auto count_on_primary = [&] { std::jthread([&] { having_done(primary(), count).commit(); }).join(); };
  having_done(standby(), count).rollback();
  count_on_primary();
  InteractiveTransaction holder = having_done(standby(), count);
  hosts().lose_links();
  count_on_primary();
  EXPECT_EQ(error_of([&] { holder.commit(); }), Errc::conflict);
  EXPECT_EQ(get(standby()), "2");
}

// As in a container, whose processes the relay cannot see. So one that is idle is taken for paused.
TEST_F(Forwarding, AnIdleWriterThatItsRelayCannotSeeLosesItsLocksToAWaiter) {
  for (const bool will_show : {true, false}) {
    instrumented::on_step(
        [table = txn::LockTable(handle_of(standby()).log().region())](std::string_view step) {
          if (step == "forward.before_post")
            table.for_each_taken([&](uint32_t seat) { table.seat(seat).process_namespace.set(1); });
        });
    InteractiveTransaction holder(standby().begin_durable());
    holder.mean_to_write();
    increment(holder);
    EXPECT_TRUE(holder.secure());
    if (!will_show) holder.lock(table_, "another");
    instrumented::on_step(nullptr);
    std::atomic<bool> has_committed = false;
    const std::jthread waiter([&] {
      having_done(primary(), [&](Transaction& writes) { increment(writes); }).commit();
      has_committed = true;
    });
    EXPECT_TRUE(eventually([&] { return has_committed.load(); }));
    EXPECT_EQ(error_of([&] { holder.commit(); }), Errc::conflict);
  }
}

TEST_F(Forwarding, AnInteractiveCommitWaitsForAnExclusiveTransactionOnlyWhileItIsGrantedTime) {
  for (const bool holder_ends : {false, true}) {
    std::atomic<int> grants = 0;
    InteractiveTransaction transaction(standby().begin_durable(),
                                       [&] { return ++grants <= 3 || holder_ends ? 20ms : 0ms; });
    increment(transaction);
    Transaction holder = primary().begin_exclusive();
    auto commit = std::async(std::launch::async, [&] { return error_of([&] { transaction.commit(); }); });
    EXPECT_TRUE(eventually([&] { return grants > 3; }));
    if (holder_ends) holder.rollback();
    EXPECT_EQ(commit.get(), holder_ends ? std::nullopt : std::optional(Errc::busy));
    if (!holder_ends) holder.rollback();
    EXPECT_EQ(get(standby()), holder_ends ? "1" : "0");
  }
}

TEST_F(Forwarding, AnInteractiveTransactionShowsNoRowOfACommitThatWasUndone) {
  InteractiveTransaction transaction(primary().begin_durable(), {});
  hosts().hold({.commits = true}, true);
  const Ticket lost =
      primary().update_deferred([&](Transaction& writes) { writes.put(table_, "k", "undone"); });
  ASSERT_TRUE(transaction.make_exclusive());
  ASSERT_EQ(transaction.get(table_, "k"), "undone");
  hosts().fail_over();
  ASSERT_EQ(error_of([&] { primary().wait(lost); }), Errc::outcome_unknown);
  ASSERT_EQ(get(primary()), "0");
  EXPECT_EQ(error_of([&] { std::ignore = transaction.secure(); }), Errc::conflict);
}

TEST_F(Forwarding, HostsDrawDifferentNumbers) {
  put(primary(), "k", "0");
  const auto draw = [&](Database& on) {
    return InteractiveTransaction(on.begin_durable()).draw_number(table_, 100);
  };
  EXPECT_TRUE(eventually([&] { return draw(standby()).value() % 32 != draw(primary()).value() % 32; }));
}

TEST_F(Forwarding, AHighMarkIsMergedOnThePrimary) {
  const auto raise = [&](Bytes rivals) {
    put(standby(), "mark", "n=3");
    InteractiveTransaction transaction(standby().begin_durable());
    transaction.treat_reads(table_, InteractiveTransaction::Reads::unnoted);
    transaction.put(table_, "mark", "n=5");
    EXPECT_TRUE(transaction.keep_highest(table_, "mark", 1));
    put(primary(), "mark", rivals);
    return error_of([&] { transaction.commit(); }) == Errc::conflict ? "conflict"
                                                                     : get(standby(), "mark").value();
  };
  EXPECT_EQ(raise("n=4"), "n=5");
  EXPECT_EQ(raise("n=6"), "n=6");
  EXPECT_EQ(raise("n=2"), "conflict");
}

TEST_F(Forwarding, WhatWasReadIsCheckedOnThePrimary) {
  using Step = std::function<void(Transaction&)>;
  const auto conflicts = [&](const Step& read, const Step& rival) {
    Transaction mine = standby().begin();
    read(mine);
    mine.put(table_, "mine", "");
    primary().update(rival);
    return error_of([&] { mine.commit(); }) == Errc::conflict;
  };
  const auto putting = [&](const char* key) {
    return [&, key](Transaction& its) { its.put(table_, key, "new"); };
  };
  const auto creating = [](const char* name) { return [name](Transaction& its) { its.create_table(name); }; };
  const Step scan = [&](Transaction& mine) {
    for ([[maybe_unused]] auto row : mine.scan(table_, Range::prefix("p"))) {
    }
  };
  EXPECT_TRUE(conflicts([&](Transaction& mine) { std::ignore = mine.get(table_, "k"); }, putting("k")));
  EXPECT_FALSE(conflicts([&](Transaction& mine) { std::ignore = mine.get(table_, "k"); }, putting("j")));
  EXPECT_TRUE(
      conflicts([&](Transaction& mine) { std::ignore = mine.get(table_, "absent"); }, putting("absent")));
  EXPECT_TRUE(conflicts(scan, putting("p1")));
  EXPECT_FALSE(conflicts(scan, putting("q")));
  EXPECT_TRUE(conflicts([](Transaction& mine) { std::ignore = mine.find_table("u"); }, creating("u")));
  EXPECT_TRUE(conflicts([](Transaction& mine) { std::ignore = mine.table_names(); }, creating("v")));
  const Table doomed = standby().table("v");
  EXPECT_TRUE(conflicts([&](Transaction& mine) { mine.put(doomed, "", ""); },
                        [&](Transaction& its) { its.drop_table(doomed); }));
}

TEST_F(Forwarding, ACommitWhoseVerdictIsLostTakesEffectOnce) {
  hosts().hold({.verdicts = true});
  std::future<void> commit = until(&HostPair::winners, [&] { return add_later(standby()); });
  hosts().lose_links();
  commit.get();
  EXPECT_EQ(counter(), 1U);
}

TEST_F(Forwarding, ACommitWhoseReceiptItsOwnFutureHasOverwrittenIsInDoubt) {
  hosts().hold({.verdicts = true});
  std::future<void> commit = until(&HostPair::winners, [&] { return add_later(standby()); });
  primary().update([](Transaction& writes) {
    const Table receipts = writes.find_table("__wharf_receipts__").value();
    Rows later;
    for (const auto [key, value] : writes.scan(receipts))
      later.emplace(key, pack(load<uint64_t>(value.data()) + 9, uint64_t{}));
    for (const auto& [key, value] : later) writes.put(receipts, key, value);
  });
  hosts().lose_links();
  EXPECT_EQ(error_of([&] { commit.get(); }), Errc::outcome_unknown);
  EXPECT_EQ(counter(), 1U);
}

TEST_F(Forwarding, ARequestThatIsLostIsSentAgain) {
  hosts().hold({.requests = true});
  std::future<void> commit = until(&HostPair::requests, [&] { return add_later(standby()); });
  hosts().lose_links();
  commit.get();
  EXPECT_EQ(counter(), 1U);
}

TEST_F(Forwarding, UpdatesOnBothHostsOutliveAFailoverThatUndoesThem) {
  hosts().hold({.commits = true});
  std::future<void> forwarded = until(&HostPair::winners, [&] { return add_later(standby()); });
  const uint64_t commits = primary().stats().commits;
  std::future<void> own = add_later(primary());
  ASSERT_TRUE(eventually([&] { return primary().stats().commits > commits; }));
  hosts().fail_over();
  forwarded.get();
  own.get();
  EXPECT_EQ(counter(), 2U);
}

TEST_F(Forwarding, AnUpdateWhoseEpochWasNeverHeardOfIsRunAgain) {
  hosts().hold({.commits = true}, /*at_once=*/true);
  handle_of(primary()).log().region()->history.epoch.store(12345);  // as when a primary loses a link
  const uint64_t commits = primary().stats().commits;
  std::future<void> own = add_later(primary());
  ASSERT_TRUE(eventually([&] { return primary().stats().commits > commits; }));
  hosts().fail_over();
  own.get();
  EXPECT_EQ(counter(), 1U);
}

TEST_F(Forwarding, AForwardedTicketDoesNotVouchForADeferredCommitThatIsLost) {
  const auto add = [&](Transaction& writes) { writes.add(table_, "n", 1); };
  hosts().hold({.commits = true}, /*at_once=*/true);
  const Ticket lost = primary().update_deferred(add);
  hosts().ban_writes();
  std::future<Ticket> later = std::async(std::launch::async, [&] { return primary().update_deferred(add); });
  EXPECT_EQ(later.wait_for(100ms), std::future_status::timeout);
  hosts().fail_over();
  EXPECT_EQ(error_of([&] { later.get(); }), Errc::outcome_unknown);
  EXPECT_EQ(error_of([&] { primary().wait(lost); }), Errc::outcome_unknown);
  EXPECT_EQ(counter(), 0U);
}

TEST_F(Forwarding, APlainTransactionOutlivesAFailoverOnEitherHost) {
  Transaction forwarded = standby().begin(), own = primary().begin(), loser = primary().begin();
  increment(loser);
  increment(forwarded);
  own.put(table_, "own", "");
  hosts().fail_over();
  forwarded.commit();
  own.commit();
  EXPECT_EQ(error_of([&] { loser.commit(); }), Errc::conflict);
  EXPECT_EQ(contents_of(primary().snapshot())["t"], (Rows{{"k", "1"}, {"own", ""}}));
}

TEST_F(Forwarding, AnUpdateThatOnlyReadsSeesEveryCommitThatHadReturned) {
  for (int round = 1; round <= 60; ++round) {
    put(primary(), "k", std::to_string(round));
    std::optional<std::string> seen;
    const auto body = [&](Transaction& reads) {
      seen = reads.get(table_, "k");
      if (round % 3 == 0) reads.await_durable();
      if (round % 3 == 1) throw std::domain_error("no");
    };
    EXPECT_EQ(succeeds([&] { standby().update(body); }), round % 3 != 1);
    EXPECT_EQ(seen, std::to_string(round));
  }
}

TEST_F(Forwarding, UnansweredRequestsFormAChainThatWinsWhole) {
  hosts().hold({.requests = true});
  std::vector<std::future<void>> commits;
  commits.reserve(8);
  for (int writer = 0; writer < 8; ++writer)
    commits.push_back(until(&HostPair::requests, [&] { return increment_later(standby()); }));
  hosts().hold({});
  for (std::future<void>& commit : commits) commit.get();
  EXPECT_EQ(get(primary()), "8");
  EXPECT_LT(standby().stats().conflicts, 7U);  // a body that is paused for long is sent as it is
}

TEST_F(Forwarding, ASlowBodyIsNotStarvedByThePrimarysWriters) {
  std::atomic<int> rivals = 0;
  {
    const std::jthread rival([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); ++rivals) increment_later(primary()).get();
    });
    ASSERT_TRUE(eventually([&] { return rivals > 0; }));
    standby().update([&](Transaction& writes) {
      increment(writes);
      std::this_thread::sleep_for(30ms);
    });
  }
  EXPECT_EQ(get(standby()), std::to_string(rivals + 1));
}

TEST_F(Forwarding, NorIsItByItsOwnHostsExclusiveTransactions) {
  std::atomic<int> turns = 0;
  const auto take_turns = [&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++turns) {
      Transaction turn = standby().begin_exclusive();
      increment(turn);
      turn.commit();
    }
  };
  {
    const std::jthread one(take_turns), another(take_turns);
    ASSERT_TRUE(eventually([&] { return turns > 0; }));
    int runs = 0;
    standby().update([&](Transaction& writes) {
      ASSERT_LT(++runs, 60);
      increment(writes);
      std::this_thread::sleep_for(30ms);
    });
  }
  EXPECT_EQ(get(standby()), std::to_string(turns + 1));
}

TEST_F(Forwarding, NorIsOneThatTakesTheFirstRowOfAQueue) {
  constexpr uint64_t length = 20;
  put_rows(primary(), "jobs", numbered_rows(length, 1));
  const Table jobs = primary().table("jobs");
  const auto take_first = [&](Transaction& writes) {
    for (const Row row : writes.scan(jobs)) return writes.erase(jobs, std::string(row.key));
  };
  const std::jthread rival([&](const std::stop_token& stop) {
    for (uint64_t next = length; !stop.stop_requested(); ++next) {
      primary().update([&](Transaction& writes) {
        take_first(writes);
        writes.put(jobs, key_of(next), "");
      });
    }
  });
  int runs = 0;
  standby().update([&](Transaction& writes) {
    ASSERT_LT(++runs, 60);
    take_first(writes);
    std::this_thread::sleep_for(30ms);
  });
}

TEST_F(Forwarding, APlaceInLineHoldsUpOnlyOtherPlacesUntilItIsGranted) {
  using txn::Claims;
  Claims& claims = Database::State::engine_behind(primary()).claims();
  txn::ReadSet reads;
  reads.add(table_.id, txn::Read::Kind::point, "k");
  txn::WriteSet writes;
  writes.erase(table_.id, "k");
  const Claims::Rank older{LogPosition{1}}, younger{LogPosition{3}};
  const auto waits = [&](Claims::Rank rank, Claims::Cleared cleared) {
    return claims.has_elder_besides(0, &writes, rank, cleared);
  };
  const Claims::Held place = claims
                                 .claim(0, reads, txn::Breadth::reads, LogPosition{2}, Claims::duration_max,
                                        std::nullopt, Claims::Kind::place_in_line)
                                 .value();
  const Claims::Cleared joined_before = claims.join_line();
  EXPECT_FALSE(waits(younger, {}));
  EXPECT_TRUE(waits(younger, joined_before));
  EXPECT_FALSE(waits(older, joined_before));
  put(primary(), "k", "1");
  put(standby(), "k", "2");
  EXPECT_TRUE(claims.holds(place));

  claims.grant(place);
  EXPECT_TRUE(waits(younger, {}));
  EXPECT_TRUE(waits(older, claims.join_line()));
  EXPECT_FALSE(waits(older, joined_before));  // or a stream of grants could starve it
  EXPECT_FALSE(waits(older, {}));
  claims.release(place);
}

// The line for one key, as two other hosts' appliers keep it. A claim is timed from the first look at it, and no step here
// relies on one that has been looked at before.
class Line : public Forwarding {
 protected:
  using Claims = txn::Claims;
  using HostClaims = txn::forward::HostClaims;
  static constexpr uint32_t group_max = HostClaims::group_max;

  void list_keys(txn::ReadSet& reads, txn::WriteSet& writes) const {
    reads.add(table_.id, txn::Read::Kind::point, "k");
    writes.erase(table_.id, "k");
  }
  void lose(HostClaims& host, uint32_t slot, uint64_t arrived_at, uint64_t losses = 0) {
    host.join_line(slot, std::bind_front(&Line::list_keys, this), {.rerun = 1, .losses = losses},
                   LogPosition{arrived_at});
  }
  // A thread never waits for its own claims, so another asks.
  std::chrono::milliseconds length_of_turn() {
    txn::ReadSet reads;
    txn::WriteSet writes;
    list_keys(reads, writes);
    const auto ask = [&] { return claims_.duration_of_elder(writes, {LogPosition{2}}); };
    return std::chrono::milliseconds(std::async(std::launch::async, ask).get() / 1'000'000);
  }

  Claims& claims_ = Database::State::engine_behind(primary()).claims();
  HostClaims crowded_{claims_}, quiet_{claims_};
};

TEST_F(Line, ACrowdOnOneHostTakesItsTurnsInGroupsAndStarvesNoOtherHost) {
  for (uint32_t slot = 0; slot < 200; ++slot) lose(crowded_, slot, slot < group_max ? 1 : 3);
  EXPECT_TRUE(crowded_.grant_turns(0));
  for (uint32_t slot = 0; slot < 200; ++slot) EXPECT_EQ(crowded_.has_turn(slot), slot < group_max);
  lose(quiet_, 0, 2);
  EXPECT_FALSE(quiet_.grant_turns(0));
  for (uint32_t slot = 0; slot < group_max; ++slot) crowded_.forget(slot);
  EXPECT_FALSE(crowded_.grant_turns(0));
  EXPECT_TRUE(quiet_.grant_turns(0));
  quiet_.forget(0);
  EXPECT_TRUE(crowded_.grant_turns(0));
  EXPECT_TRUE(crowded_.has_turn(group_max));
}

TEST_F(Line, ALoserDoesNotKeepTheRankOfAnOlderOneThatHasWon) {
  lose(crowded_, 0, 1);
  lose(crowded_, 1, 3);
  EXPECT_TRUE(crowded_.grant_turns(0));
  crowded_.forget(0);
  lose(crowded_, 1, 4, 1);
  lose(quiet_, 0, 2);
  EXPECT_TRUE(quiet_.grant_turns(0));
  EXPECT_FALSE(crowded_.grant_turns(0));
}

TEST_F(Line, ATurnHoldsUpItsOwnHostsYoungerExclusiveTransactionsButNoChain) {
  txn::ReadSet reads;
  txn::WriteSet writes;
  list_keys(reads, writes);
  const auto waits = [&](const txn::WriteSet* with, uint64_t arrived_at) {
    Claims::Cleared cleared;
    return quiet_.must_wait(1, with, LogPosition{arrived_at}, cleared);
  };
  lose(quiet_, 0, 2);
  EXPECT_TRUE(quiet_.grant_turns(0));
  EXPECT_FALSE(waits(&writes, 3));
  EXPECT_TRUE(waits(nullptr, 3));
  EXPECT_FALSE(waits(nullptr, 1));
}

// Its worker may be dead, and then everybody waits for all of that time.
TEST_F(Line, ManyLossesEarnNoLongerTurn) {
  lose(quiet_, 0, 1, 12);
  EXPECT_TRUE(quiet_.grant_turns(0));
  EXPECT_EQ(length_of_turn(), 10ms);
}

TEST_F(Line, ATurnThatRunsOutEarnsOneOfTwiceTheLength) {
  lose(quiet_, 0, 1);
  EXPECT_TRUE(quiet_.grant_turns(0));
  while (quiet_.tend()) std::this_thread::sleep_for(1ms);
  lose(quiet_, 0, 2, 1);
  EXPECT_TRUE(quiet_.grant_turns(0));
  EXPECT_EQ(length_of_turn(), 20ms);
}

TEST_F(Line, ACrowdOnThePrimaryLeavesSeatsForOtherHosts) {
  txn::ReadSet reads;
  reads.add(table_.id, txn::Read::Kind::point, "other");
  std::vector<Claims::Held> seats;
  while (const auto held =
             claims_.claim(0, reads, txn::Breadth::reads, LogPosition{1}, Claims::duration_max, std::nullopt))
    seats.push_back(*held);
  lose(quiet_, 0, 2);
  EXPECT_TRUE(quiet_.grant_turns(0));
  lose(crowded_, 0, 3);
  EXPECT_FALSE(crowded_.grant_turns(0));
  for (const Claims::Held held : seats) claims_.release(held);
}

TEST_F(Forwarding, UpdateManyKeepsItsOrderThroughLossesAndEndsAtAnException) {
  std::vector<Ticket> tickets;
  bool has_met_rival = false;
  const auto body = [&](Transaction& writes, size_t index) {
    if (index == 70) throw std::domain_error("no");
    const std::string before = writes.get(table_, "list").value_or("");
    if (index % 10 == 3) return;
    if (index == 5) increment(writes);
    if (index == 6 && !std::exchange(has_met_rival, true)) increment_later(primary()).get();
    writes.put(table_, "list", before + static_cast<char>(index));
  };
  EXPECT_THROW(standby().update_many(80, body, tickets), std::domain_error);
  std::string expected;
  for (char index = 0; index < 70; ++index) expected.append(index % 10 == 3 ? 0 : 1, index);
  EXPECT_EQ(get(primary(), "list"), expected);
  EXPECT_EQ(get(primary()), "2");
  ASSERT_EQ(tickets.size(), 70U);
  EXPECT_TRUE(
      std::ranges::is_sorted(tickets, {}, [&](Ticket ticket) { return primary().point_of(ticket).number; }));
}

TEST_F(Forwarding, UpdateManyLeavesOnlyOneBodyInDoubtWithoutATicket) {
  Database hurried = hurried_standby();
  hosts().hold({.requests = true});
  std::vector<Ticket> tickets;
  const auto add = [&](Transaction& writes, size_t /*index*/ = 0) { writes.add(table_, "n", 1); };
  ASSERT_TRUE(eventually(
      [&] { return error_of([&] { hurried.update_many(5, add, tickets); }) == Errc::outcome_unknown; }));
  hosts().hold({});
  EXPECT_LE(counter(), tickets.size() + 1);
  if (tickets.empty()) return;  // it was paused after its first body
  EXPECT_EQ(error_of([&] { std::ignore = hurried.update_deferred(add); }), Errc::outcome_unknown);
  EXPECT_EQ(error_of([&] { hurried.wait(tickets.back()); }), Errc::outcome_unknown);
  EXPECT_TRUE(eventually([&] { return succeeds([&] { std::ignore = hurried.update_deferred(add); }); }));
}

TEST_F(Forwarding, UpdateManyGoesOnWhenItsHostStopsBeingThePrimary) {
  std::vector<Ticket> tickets;
  bool has_failed_over = false;
  const auto body = [&](Transaction& writes, size_t index) {
    if (index == 40 && !std::exchange(has_failed_over, true)) hosts().fail_over();
    writes.add(table_, "n", 1);
  };
  primary().update_many(80, body, tickets);
  primary().wait(tickets.back());
  EXPECT_EQ(counter(), 80U);
}

TEST_F(Forwarding, ThePrimarysErrorIsTheCallers) {
  EXPECT_EQ(error_of([&] { standby().update([&](Transaction& writes) { writes.add(table_, "k", 1); }); }),
            Errc::invalid_argument);
  EXPECT_EQ(get(primary()), "0");
}

TEST_F(Forwarding, WhatCannotBeForwardedIsRefused) {
  const Table empty = standby().table("empty");
  EXPECT_EQ(error_of([&] { std::ignore = standby().bulk_load(empty); }), Errc::not_primary);
  EXPECT_EQ(error_of([&] { put(standby(), "k", std::string(limits::forwarded_bytes_max, 'x')); }),
            Errc::limit_exceeded);
  hosts().allow(false);
  EXPECT_EQ(error_of([&] { put(standby(), "k", "1"); }), Errc::not_primary);
  EXPECT_EQ(error_of([&] { std::ignore = standby().begin(); }), Errc::not_primary);
  EXPECT_EQ(get(primary()), "0");
}

TEST_F(Forwarding, AnExclusiveTransactionShutsOutEveryHostUntilItEnds) {
  Transaction holder = standby().begin_exclusive();
  Options hurried = options_;
  hurried.timeout = 20ms;
  Database rival = Database::open(primary_path_, hurried);
  EXPECT_EQ(error_of([&] { put(rival, "k", "rival"); }), Errc::busy);
  EXPECT_EQ(error_of([&] { std::ignore = standby().begin_exclusive({.timeout = 20ms}); }), Errc::busy);
  std::future<void> waiter = until(&HostPair::requests, [&] { return increment_later(standby()); });
  increment(holder);
  Snapshot left = holder.commit_and_read();
  waiter.get();
  EXPECT_EQ(get(standby()), "2");
  EXPECT_EQ(contents_of(std::move(left))["t"], (Rows{{"k", "1"}}));
  standby().begin_exclusive().rollback();
  put(primary(), "k", "free");
}

TEST_F(Forwarding, EachExclusiveTransactionKeepsOnePlaceInThePrimarysLine) {
  const LineState& line = handle_of(primary()).log().region()->gate.line;
  std::optional<Transaction> holder = primary().begin_exclusive();
  const uint64_t before = line.tickets.load();
  const auto lapses = std::make_shared<std::atomic<uint64_t>>();  // one who sleeps through its turn asks anew
  instrumented::on_step([lapses](std::string_view step) {
    if (step == "forward.evicts_lock") ++*lapses;
  });
  std::array<std::future<void>, 4> waiters;
  for (std::future<void>& waiter : waiters) {
    waiter = std::async(std::launch::async, [&] {
      Transaction turn = standby().begin_exclusive();
      increment(turn);
      turn.commit();
    });
  }
  EXPECT_TRUE(eventually([&] { return line.tickets.load() >= before + waiters.size(); }));
  std::this_thread::sleep_for(200ms);  // several of the applier's slices
  holder.reset();
  for (std::future<void>& waiter : waiters) waiter.get();
  instrumented::on_step(nullptr);
  EXPECT_EQ(line.tickets.load(), before + waiters.size() + *lapses);
  EXPECT_EQ(get(standby()), "4");
}

TEST_F(Forwarding, OneWhoIsPausedWhileItWaitsForTheGateDoesNotKeepIt) {
  struct Steps {
    std::atomic<bool> is_paused = false, is_granted = false, may_go_on = false;
  };
  const auto steps = std::make_shared<Steps>();
  instrumented::on_step([steps, &region = handle_of(standby()).log().region()](std::string_view step) {
    if (step == "forward.locked") steps->is_granted = true;
    if (step == "forward.posted" && !steps->is_paused.exchange(true)) {
      txn::forward::Outbox(region).tell_relay();  // as it would next
      steps->may_go_on.wait(false);
    }
  });
  std::future<void> waiter = std::async(std::launch::async, [&] {
    Transaction turn = standby().begin_exclusive();
    increment(turn);
    turn.commit();
  });
  EXPECT_TRUE(eventually([&] { return steps->is_granted.load(); }));
  EXPECT_NO_THROW(put(primary(), "k", "10"));
  steps->may_go_on = true;
  steps->may_go_on.notify_all();
  waiter.get();
  instrumented::on_step(nullptr);
  EXPECT_EQ(get(standby()), "11");
}

TEST_F(Forwarding, ManyWhoArePausedWhileTheyWaitForTheGateGetOneTurnAmongThem) {
  constexpr int count = 6;
  struct Steps {
    std::atomic<int> posts = 0, grants = 0, evictions = 0;
    std::atomic<bool> may_go_on = false;
  };
  const auto steps = std::make_shared<Steps>();
  Transaction first = primary().begin_exclusive();
  instrumented::on_step([steps, &region = handle_of(standby()).log().region()](std::string_view step) {
    if (step == "forward.locked") ++steps->grants;
    if (step == "forward.taken") ++steps->posts;
    if (step == "forward.evicts_lock") ++steps->evictions;
    if (step != "forward.posted") return;
    txn::forward::Outbox(region).tell_relay();  // as it would next
    steps->may_go_on.wait(false);
  });
  std::vector<std::jthread> waiters(count);
  for (std::jthread& waiter : waiters) {
    waiter = std::jthread([&] {
      Transaction turn = standby().begin_exclusive();
      increment(turn);
      turn.commit();
    });
  }
  EXPECT_TRUE(eventually([&] { return steps->posts == count; }));
  first.rollback();
  EXPECT_TRUE(eventually([&] { return steps->evictions == count; }));
  EXPECT_EQ(steps->grants, 1);
  steps->may_go_on = true;
  steps->may_go_on.notify_all();
  waiters.clear();
  instrumented::on_step(nullptr);
  EXPECT_EQ(get(standby()), std::to_string(count));
}

TEST_F(Forwarding, AnExclusiveTransactionThatHasLostTheGateCommitsNothing) {
  Transaction holder = standby().begin_exclusive();
  increment(holder);
  hosts().lose_links();
  put(primary(), "k", "rival");
  EXPECT_EQ(error_of([&] { holder.commit(); }), Errc::conflict);

  Transaction tentative = standby().begin_exclusive({.tentative = true});
  put(primary(), "j", "waits only for a moment");
  EXPECT_FALSE(tentative.confirm());
  EXPECT_EQ(get(standby()), "rival");
}

TEST_F(Forwarding, AGuardedExclusiveTransactionOutlivesAFailoverUnlessItsRowHasChanged) {
  for (Database* host : {&standby(), &primary()}) {
    for (const char* rivals_key : {"other", "k"}) {
      Transaction holder = host->begin_exclusive();
      increment(holder);
      guard_by_row(holder, table_, "k");
      hosts().fail_over();
      put(standby(), rivals_key, "100");
      EXPECT_EQ(error_of([&] { std::ignore = holder.commit_and_read(); }),
                *rivals_key == 'k' ? std::optional(Errc::conflict) : std::nullopt);
      EXPECT_EQ(get(standby()), *rivals_key == 'k' ? "100" : host == &standby() ? "1" : "101");
      hosts().fail_over();
      put(primary(), "other", "");  // so that the first host leads again
    }
  }
}

TEST_F(Forwarding, AReadAfterOutcomeUnknownIsFinal) {
  Database hurried = hurried_standby();
  hosts().hold({.requests = true});
  ASSERT_TRUE(
      eventually([&] { return error_of([&] { add_later(hurried).get(); }) == Errc::outcome_unknown; }));
  EXPECT_EQ(error_of([&] { get(hurried); }), Errc::busy);
  hosts().allow(false);
  EXPECT_EQ(error_of([&] { get(hurried); }), Errc::busy);
  hosts().allow(true);
  hosts().hold({});
  const uint64_t seen = counter();
  put(standby(), "k", "1");
  EXPECT_EQ(counter(), seen);
}

TEST_F(Forwarding, SoIsAnUpdate) {
  Database hurried = hurried_standby();
  hosts().hold({.requests = true});
  ASSERT_TRUE(
      eventually([&] { return error_of([&] { add_later(hurried).get(); }) == Errc::outcome_unknown; }));
  const auto look = [&](Transaction& reads, size_t /*index*/ = 0) { std::ignore = reads.get(table_, "n"); };
  std::vector<Ticket> tickets;
  EXPECT_EQ(error_of([&] { hurried.update(look); }), Errc::busy);
  EXPECT_EQ(error_of([&] { hurried.update_many(2, look, tickets); }), Errc::busy);
  hosts().hold({});
  std::optional<std::string> seen;
  standby().update([&](Transaction& reads) { seen = reads.get(table_, "n"); });
  put(standby(), "k", "1");
  EXPECT_EQ(get(standby(), "n"), seen);
}

TEST_F(Forwarding, UpdateManyBlamesNoReaderForThePrimarysError) {
  std::vector<Ticket> tickets;
  const auto body = [&](Transaction& writes, size_t index) {
    index < 2 ? void(writes.get(table_, "k")) : writes.add(table_, "k", 1);
  };
  EXPECT_EQ(error_of([&] { standby().update_many(3, body, tickets); }), Errc::invalid_argument);
  EXPECT_EQ(tickets.size(), 2U);
}

TEST_F(Forwarding, AWatchFromACommitMissesNoLaterOneThatCameWithIt) {
  const auto is_told = [&](Position after, const std::string& key) {
    return static_cast<bool>(wait_for_change(standby(), table_, Range::prefix(key), after, 0s));
  };
  const auto put_later = [&](const char* key, Position& position) {
    return until(&HostPair::requests, [&] {
      return std::async(std::launch::async, [&, key] { position = put(standby(), key, ""); });
    });
  };
  Position first = 0, second = 0;
  hosts().hold({.requests = true});
  std::future<void> asking = put_later("request", first), answering = put_later("answer", second);
  hosts().hold({});
  asking.get();
  answering.get();
  EXPECT_LT(first, second);
  EXPECT_EQ(first % 2, 0U);
  EXPECT_TRUE(is_told(first, "answer"));

  // With no verdict, a commit is found in a snapshot that has later ones too.
  hosts().hold({.verdicts = true});
  asking = until(&HostPair::winners, [&] {
    return std::async(std::launch::async, [&] { first = put(standby(), "request", "again"); });
  });
  put(primary(), "later answer", "");
  hosts().lose_links();
  asking.get();
  EXPECT_TRUE(is_told(first, "later answer"));
}

TEST_F(Forwarding, TheFeedHasTheSendersLabelAndNoReceipts) {
  const Point start = enable_feed(primary());
  Options labelled = options_;
  labelled.label = "gate 7";
  Database sender = Database::open(standby_path_, labelled);
  hosts().lose_links();
  const Ticket ticket = sender.update_deferred([&](Transaction& writes) { increment(writes); });
  Feed feed = primary().feed(start);
  get(primary());
  const auto commit = feed.next();
  ASSERT_TRUE(commit);
  EXPECT_EQ(commit->label, "gate 7");
  EXPECT_EQ(commit->point, sender.point_of(ticket));
}

// Long work on the primary, which makes a step whenever the giver of a respite looks.
class Respite : public Forwarding {
 protected:
  void begin_long_work(platform::Nanos last_hold) {
    instrumented::on_step([&region = region_, work = work_](std::string_view step) {
      if (step != "exclusive.gives_respite" || work->has_ended) return;
      ExclusiveGate::ask_for_respite(region);
      ++work->steps;
    });
    region_->gate.last_hold.set(last_hold);
    ExclusiveGate::ask_for_respite(region_);
  }
  void TearDown() override { instrumented::on_step(nullptr); }
  bool was_found_idle() const { return region_->gate.respite_steps.load() == 0; }

  struct Work {
    std::atomic<int> steps = 0;
    std::atomic<bool> has_ended = false;
  };
  const Region& region_ = handle_of(primary()).log().region();
  const std::shared_ptr<Work> work_ = std::make_shared<Work>();
};

TEST_F(Respite, AStandbysCommitsPassItsExclusiveTransactionThatGivesOne) {
  begin_long_work(Deadline::forever);
  std::future<void> turn = std::async(std::launch::async, [&] { standby().begin_exclusive().rollback(); });
  EXPECT_TRUE(eventually([&] { return work_->steps > 0 || was_found_idle(); }));
  put(standby(), "k", "1");
  // The respite lasts, unless its giver was paused for so long that it saw no step.
  EXPECT_TRUE(region_->gate.last_hold.get() == Deadline::forever || was_found_idle());
  work_->has_ended = true;
  turn.get();
}

TEST_F(Respite, AStandbysIsNoLongerThanTheLastHold) {
  begin_long_work(300 * platform::millisecond);
  standby().begin_exclusive().rollback();
  EXPECT_LT(work_->steps, 400);  // its giver naps for a millisecond after each look
}

class LargeForwarding : public Forwarding {
 protected:
  LargeForwarding() : Forwarding(Options{}) {}
};

TEST_F(LargeForwarding, ALargeTransactionGoesInPartsAndStartsAgainWithTheLink) {
  constexpr int rows = 6000;
  const std::string value(1000, 'v');
  hosts().hold({.requests = true});
  std::future<void> commit = until(&HostPair::requests, [&] {
    return std::async(std::launch::async, [&] {
      standby().update([&](Transaction& writes) {
        writes.add(table_, "n", 1);
        for (int row = 0; row < rows; ++row) writes.put(table_, "row" + std::to_string(row), value);
      });
    });
  });
  hosts().lose_links();
  commit.get();
  EXPECT_EQ(counter(), 1U);
  EXPECT_EQ(contents_of(standby().snapshot())["t"].size(), rows + 2U);
  expect_sound(primary());
}

// Each turn is longer than one of the applier's slices.
TEST_F(LargeForwarding, ALargeTransactionIsNotStarvedByThePrimarysExclusiveOnes) {
  std::atomic<int> turns = 0;
  const auto take_turns = [&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++turns) {
      const Transaction turn = primary().begin_exclusive();
      std::this_thread::sleep_for(60ms);
    }
  };
  const std::jthread one(take_turns), another(take_turns);
  ASSERT_TRUE(eventually([&] { return turns > 1; }));
  standby().update([&](Transaction& writes) {
    for (int row = 0; row < 6000; ++row)
      writes.put(table_, "row" + std::to_string(row), std::string(1000, 'v'));
  });
  EXPECT_EQ(contents_of(standby().snapshot())["t"].size(), 6001U);
}

}  // namespace
}  // namespace wharf::test
