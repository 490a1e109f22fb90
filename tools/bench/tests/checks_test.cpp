// The checks are worth something only if they fail on wrong data. Each test here builds a small right
// history by hand, spoils one thing, and expects the check that guards it to say so.
#include "gateway/check.h"
#include "gateway/timeline.h"
#include "gateway/workers.h"
#include "tests/fixture.h"

namespace bench::gateway {
namespace {

using testing::HasSubstr;

constexpr uint32_t scanner = 0;
constexpr uint32_t biller = 1;
constexpr size_t reporter = 2;
constexpr Stamp first_move{10, scanner, 0};
constexpr Stamp second_move{20, scanner, 1};
constexpr Stamp payment{30, biller, 0};
constexpr uint64_t moved = 7;
constexpr uint64_t held = 9;

class Checks : public test::SmallGateway {
 protected:
  Checks() {
    change([](Writer& writer) {
      move_container(writer, moved, first_move);
      move_container(writer, moved, second_move);
      bill(writer, {1, 2, 50}, payment);
      inspect_container(writer, held);
    });
    for (const Stamp& stamp : {first_move, second_move, payment}) {
      sequences(stamp.worker).begun_end.add(1);
      sequences(stamp.worker).acknowledge(stamp);
    }
  }

  Sequences& sequences(size_t worker) { return board_.slots[worker].sequences; }

  void with_connection(const std::function<void(Connection&)>& action) {
    run_in_child([&] {
      action(*dataset_.store().connect(Access::alone));
      return Json();
    });
  }
  void change(const WriteBody& body) {
    with_connection([&](Connection& connection) { connection.update(body); });
  }
  void undo_second_move() {
    change([](Writer& writer) {
      Container{moved, 1}.put(writer);
      writer.erase(events, second_move.key());
    });
  }
  void record_snapshot(uint32_t scanner_frontier, uint64_t moves_seen) {
    const uint64_t frontier = board_.sightings[0].frontiers.size();
    for (const uint32_t end : {scanner_frontier, 0U, 0U}) board_.sightings[0].frontiers.append(end);
    board_.sightings[0].samples.append({moved, moves_seen, frontier});
  }

  static std::string complaint_of(const std::function<void()>& check) {
    try {
      check();
    } catch (const std::runtime_error& error) {
      return error.what();
    }
    return "none";
  }
  std::string complaint(CheckedRows earlier = {}) {
    return complaint_of([&] { reopen_and_check(dataset_, board_, earlier); });
  }
  std::string complaint_of_report() {
    return complaint_of([&] {
      with_connection(
          [&](Connection& connection) { run_report(board_, reporter, connection, second_ns / 10); });
    });
  }

  Dataset dataset_{settings_.directory, settings_.store, settings_.gb};
  Board board_{settings_, {Role::scanner, Role::billing, Role::report}, dataset_.container_count()};
};

TEST_F(Checks, LogResetsAreCountedAcrossAFailover) {
  Timeline timeline(board_, dataset_.store());
  uint64_t time_ns = board_.start_ns;
  for (const uint64_t resets : {5, 6, 0, 2}) {
    board_.stats->emplace().log_resets = resets;
    timeline.tick(time_ns += second_ns / 10);
  }
  EXPECT_EQ(timeline.figures_between(board_.start_ns + second_ns / 10, time_ns)["log_resets"], 3);
}

TEST_F(Checks, AcceptRightData) {
  EXPECT_EQ(complaint_of_report(), "none");
  EXPECT_EQ(complaint(), "none");
}

// As the first of two hosts, this one has workers 0, 2 and 4. So the payment is the other host's.
TEST_F(Checks, OnSeveralHostsEachVouchesForItsOwnWorkers) {
  settings_.hosts = 2;
  EXPECT_THAT(complaint(), HasSubstr("row 0 of worker 1 was acknowledged and is lost"));
  change([](Writer& writer) { bill(writer, {3, 4, 5}, {40, 2, 0}); });
  change([](Writer& writer) { move_container(writer, moved, {50, 99, 7}); });
  EXPECT_EQ(complaint_of_report(), "none");
  EXPECT_EQ(complaint(), "none");
}

TEST_F(Checks, NoticeALostEvent) {
  change([](Writer& writer) { writer.erase(events, first_move.key()); });
  EXPECT_THAT(complaint(), HasSubstr("count 2 moves but there are 1 events"));
}

TEST_F(Checks, NoticeALostUpdate) {
  change([](Writer& writer) { Event{moved, 1}.put(writer, second_move); });
  EXPECT_THAT(complaint(), HasSubstr("two events carry move 1 of container 7"));
}

TEST_F(Checks, NoticeAStaleContainer) {
  change([](Writer& writer) { Container{moved, 1}.put(writer); });
  EXPECT_THAT(complaint(), HasSubstr("move 2 of container 7, which that does not count"));
}

TEST_F(Checks, NoticeAMissingContainer) {
  change([](Writer& writer) { writer.erase(containers, Container::key_of(100)); });
  EXPECT_THAT(complaint(), testing::ContainsRegex("(in place of container|ended at) 100"));
}

TEST_F(Checks, NoticeOneChangedByteOfFiller) {
  auto value = Container{100}.value();
  value.back() ^= 1;
  change([&](Writer& writer) { writer.put(containers, Container::key_of(100), value); });
  EXPECT_THAT(complaint(), HasSubstr("container 100 has bytes that nobody wrote"));
}

TEST_F(Checks, NoticeHalfATransfer) {
  change([](Writer& writer) { Account{2, 0}.put(writer); });
  EXPECT_THAT(complaint(), HasSubstr("account 2 holds 0 but its ledger gives 50"));
  EXPECT_THAT(complaint_of_report(), HasSubstr("the accounts in a snapshot sum to -50"));
}

TEST_F(Checks, NoticeALostHold) {
  change([](Writer& writer) { writer.erase(holds, Hold{held, 0}.key()); });
  EXPECT_THAT(complaint(), HasSubstr("container 9 counts 1 holds but has 0"));
}

TEST_F(Checks, NoticeAHoldThatNoContainerCounts) {
  change([](Writer& writer) { Container{held}.put(writer); });
  EXPECT_THAT(complaint(), HasSubstr("count 0 holds but there are 1"));
}

TEST_F(Checks, NoticeAWholeAcknowledgedCommitLost) {
  undo_second_move();
  EXPECT_THAT(complaint(), HasSubstr("row 1 of worker 0 was acknowledged and is lost"));
}

TEST_F(Checks, ExcuseOnlyACommitThatWasInFlightAtAKill) {
  undo_second_move();
  sequences(scanner).in_flight_at_kills.append({1, 2});
  EXPECT_EQ(complaint(), "none");
}

TEST_F(Checks, NoticeACommitOfAnEarlierRunLost) {
  undo_second_move();
  board_.first_clock_ns = payment.clock_ns + 1;
  EXPECT_THAT(complaint({2, 1}), HasSubstr("events has lost 1 rows of earlier runs"));
}

TEST_F(Checks, NoticeASnapshotOlderThanAnAcknowledgedCommit) {
  undo_second_move();
  sequences(scanner).begun_end.add(1);
  EXPECT_THAT(complaint_of_report(), HasSubstr("a snapshot lacks event 1 of worker 0"));
}

TEST_F(Checks, NoticeASnapshotWithAnEventButNotItsMove) {
  record_snapshot(2, 1);
  EXPECT_THAT(complaint(), HasSubstr("saw 1 moves of container 7 but held event 2"));
}

TEST_F(Checks, NoticeASnapshotWithAMoveButNotItsEvent) {
  record_snapshot(1, 2);
  EXPECT_THAT(complaint(), HasSubstr("saw 2 moves of container 7 but lacked event 2"));
}

TEST_F(Checks, NoticeOneWrongSnapshotAmongRightOnes) {
  record_snapshot(0, 0);
  record_snapshot(1, 1);
  record_snapshot(1, 1);
  EXPECT_EQ(complaint(), "none");
  record_snapshot(2, 1);
  record_snapshot(2, 2);
  EXPECT_THAT(complaint(), HasSubstr("saw 1 moves of container 7 but held event 2"));
}

TEST_F(Checks, NoticeASnapshotOlderThanTheOneBefore) {
  record_snapshot(2, 2);
  record_snapshot(1, 1);
  EXPECT_THAT(complaint(), HasSubstr("lacks an event that an earlier one held"));
}

}  // namespace
}  // namespace bench::gateway
