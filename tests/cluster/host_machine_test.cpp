// The rules of lagging standbys that real hosts would need wrong clocks or odd page sizes to show.
#include "protocol/host_machine.h"

#include "refusals.h"

namespace wharf::cluster::test {
namespace {

using namespace std::string_literals;
using State = ListedHost::State;

// The host a has returned as the primary of term 50, which replaced term 10.
class HostMachineTest : public testing::Test {
 protected:
  // As often as a roll call needs.
  HostActions hear_b(const Standing& standing) {
    HostActions actions;
    for (int round = 0; round < 2; ++round, now_ += std::chrono::milliseconds(1)) {
      machine_.hear({"b", "b:1", "b:1", standing, false, now_});
      actions = machine_.step(state_, now_ + Time(1));
    }
    return actions;
  }

  HostMachine machine_{{"a", "a:1", {"a:1", "b:1"}, {}}};
  HostState state_{.has_history = true,
                   .leads = true,
                   .last = {50, 100},
                   .list = HostList{50, 1, {10}, {{"a", "a:1", State::primary}, {"b", "b:1"}}},
                   .record = {},
                   .marked_version = 51,
                   .status = {}};
  Time now_ = std::chrono::hours(1);
};

TEST_F(HostMachineTest, AnAnswerCountsOnlyIfItsCommitsAreThisHostsOrOfATermThatItReplaced) {
  EXPECT_FALSE(hear_b({.is_sure = true, .term = 50, .number = 101}).has_passed_roll_call);
  EXPECT_FALSE(hear_b({.is_sure = true, .term = 30, .number = 5}).has_passed_roll_call);
  EXPECT_FALSE(hear_b({.leads = true, .is_sure = true, .term = 10, .number = 5}).has_passed_roll_call);
  EXPECT_TRUE(hear_b({.is_sure = true, .term = 10, .number = 500}).has_passed_roll_call);
  EXPECT_TRUE(hear_b({.is_sure = true, .term = 50, .number = 100}).has_passed_roll_call);
}

TEST_F(HostMachineTest, AHostThatHasJustReturnedGivesWayToAPrimaryWhoseClockWasBehind) {
  EXPECT_FALSE(hear_b({.leads = true, .term = 10}).step_down_for);
  EXPECT_TRUE(hear_b({.leads = true, .term = 30}).step_down_for);
  ASSERT_TRUE(hear_b({.is_sure = true, .term = 50}).has_passed_roll_call);
  EXPECT_FALSE(hear_b({.leads = true, .term = 30}).step_down_for);
  EXPECT_TRUE(hear_b({.term = 51}).step_down_for);
}

TEST_F(HostMachineTest, APromotionOutranksEveryTermThatWasHeardWhateverTheClockSays) {
  (void)hear_b({.leads = true, .term = 900});
  const HostList list = machine_.promote(state_, 1, true);
  EXPECT_GT(list.term, 900U);
  EXPECT_EQ(list.past, (std::vector<uint64_t>{10, 50, 900}));
}

TEST_F(HostMachineTest, AHostThatWasCalledLostIsAwaitedAgainOnceTheListHasChanged) {
  state_.record = machine_.remove_later(state_, "b");
  EXPECT_TRUE(machine_.step(state_, now_).has_passed_roll_call);
  ++state_.list.value().changes;
  EXPECT_FALSE(machine_.step(state_, now_).has_passed_roll_call);
}

TEST_F(HostMachineTest, AHostThatSendsItsLastCommitsTakesNoNewLink) {
  state_.leads = false;
  state_.is_open = true;
  (void)hear_b({.is_sure = true, .term = 50});
  EXPECT_THROW(machine_.admit(state_, "b"), Refused);
  (void)hear_b({});
  EXPECT_THROW(machine_.admit(state_, "b"), Refused);
}

TEST_F(HostMachineTest, APrimaryThatListsNobodyWaitsForItsJoinHoweverLongThatTakes) {
  state_.list = HostList{50, 1, {}, {}};
  for (int hour = 0; hour < 3; ++hour)
    EXPECT_FALSE(machine_.step(state_, now_ += std::chrono::hours(1)).has_passed_roll_call);
  EXPECT_TRUE(hear_b({}).has_passed_roll_call);
}

TEST_F(HostMachineTest, AcceptingLossExcusesSilenceButNoSignOfALivePrimary) {
  state_.leads = false;
  const auto objection_to = [&](Answer answer) {
    answer.from = "b";
    answer.asked_at = now_ += Time(1);
    machine_.hear(answer);
    return machine_.objection(state_, true, now_);
  };
  EXPECT_EQ(machine_.objection(state_, true, now_), "");
  EXPECT_THAT(machine_.objection(state_, false, now_), HasSubstr("'b' does not confirm"));
  EXPECT_THAT(objection_to({.has_primary = true}), HasSubstr("still hears a primary"));
  EXPECT_THAT(objection_to({.is_in_quorum = true}), HasSubstr("is in a quorum"));
  EXPECT_THAT(objection_to({.standing = {.leads = true, .term = 50}}), HasSubstr("is still there"));
  EXPECT_THAT(objection_to({.standing = {.leads = true, .is_open = true, .term = 10}}),
              HasSubstr("is still there"));
  // These two are shut for good, and may have no room to step down.
  EXPECT_EQ(objection_to({.standing = {.leads = true, .term = 10}}), "");
  EXPECT_EQ(objection_to({.standing = {.leads = true, .term = 50}, .known_term = 900}), "");
  EXPECT_GT(machine_.promote(state_, 1, true).term, 900U);
}

TEST(HostList, AnAddressThatIsCalledLostMeansEveryHostThatHasHadIt) {
  HostList list{50, 3, {}, {{"a", "a:1", State::primary}, {"b", "b:1", State::lost}, {"b2", "b:1"}}};
  list.mark_lost("b:1");
  EXPECT_FALSE(list.has_peer("b2"));
  EXPECT_TRUE(list.has_peer("a"));
}

// Every later release must read these bytes.
TEST(HostList, IsReadAsItWasStoredAndOnlyInItsTerm) {
  const std::string bytes = "\1\x32\0\0\0\0\0\0\0\3\0\0\0\1\x0A\0\0\0\0\0\0\0\2\0\2\1a\3a:1\4\0\3b:1"s;
  const HostList list{50, 3, {10}, {{"a", "a:1", State::primary}, {"", "b:1", State::lost}}};
  EXPECT_EQ(encode(list, 100), bytes);
  EXPECT_TRUE(decode_host_list(bytes + "\0\0"s, 50) == list);
  EXPECT_FALSE(decode_host_list(bytes, 51));
  for (size_t size = 0; size < bytes.size(); ++size)
    EXPECT_THROW(decode_host_list(bytes.substr(0, size), 50), Refused);
}

TEST(HostList, KeepsEveryNameWhereRoomIsShortOrElseIsRefused) {
  const HostList list{50, 3, {10}, {{"a", "a:1"}, {"gone", "g:1", State::lost}, {"b", "b:1"}}};
  const HostList least{50, 3, {}, {{"a", ""}, {"b", ""}}};
  const size_t room = encode(least, 100).size();
  EXPECT_TRUE(decode_host_list(encode(list, room), 50) == least);
  EXPECT_THAT(refusal_of([&] { encode(list, room - 1); }), HasSubstr("shorter --name"));
}

}  // namespace
}  // namespace wharf::cluster::test
