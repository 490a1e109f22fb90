// The routes of forwarded commits, in the simulator's world, between ends that only number what they send.
#include "protocol/routes.h"

#include "refusals.h"
#include "sim/world.h"

namespace wharf::cluster::test {
namespace {

// Each request names its route and its place there, and an applier sends it back as its verdict.
class Echo final : public Forwarding {
 public:
  void expect_route() override { expects_route = true; }
  void allow(bool allowed) override { is_allowed = allowed; }
  void begin_route() override {
    on_begin();
    ++routes;
    has_route = true;
    sent_ = delivered_ = 0;
  }
  void lose_route() override { has_route = false; }
  Packets take_requests(size_t bytes_max) override {
    Packets packets;
    for (; has_route && wanted > 0 && weight_of(packets) < bytes_max; --wanted)
      packets.push_back(packet(routes, sent_++).append(padding, ' '));
    return packets;
  }
  void deliver(const std::string& verdict) override {
    EXPECT_TRUE(has_route);
    EXPECT_EQ(verdict, packet(routes, delivered_++));
    ++answered;
  }

  void start_applier(const Name& host, bool may_write) override {
    EXPECT_TRUE(appliers.try_emplace(host, Applier{.may_write = may_write}).second);
  }
  void stop_applier(const Name& host) override { EXPECT_EQ(appliers.erase(host), 1U); }
  void apply(const Name& host, Packets requests) override {
    std::ranges::move(requests, std::back_inserter(appliers.at(host).queue));
  }
  Progress progress_of(const Name& host) override {
    Applier& applier = appliers.at(host);
    Packets taken;
    if (!is_stuck) taken.swap(applier.queue);
    applier.bytes_taken += weight_of(taken);
    for (std::string& request : taken) {
      request.resize(request.find('.') + 1);
      if (applier.applied == 0) applier.route = std::stoull(request);
      EXPECT_EQ(request, packet(applier.route, applier.applied++));
    }
    return {std::move(taken), applier.bytes_taken, std::exchange(failure, std::nullopt)};
  }

  struct Applier {
    bool may_write = false;
    Packets queue{};
    uint64_t route = 0;
    uint64_t applied = 0;
    uint64_t bytes_taken = 0;
  };

  std::function<void()> on_begin;
  bool expects_route = false;
  bool is_allowed = false;
  bool has_route = false;
  uint64_t routes = 0;
  uint64_t wanted = 0;
  size_t padding = 0;
  uint64_t answered = 0;
  std::map<Name, Applier> appliers;
  bool is_stuck = false;
  std::optional<std::string> failure;

 private:
  static std::string packet(uint64_t route, uint64_t place) {
    return std::to_string(route) + "/" + std::to_string(place) + ".";
  }

  uint64_t sent_ = 0;
  uint64_t delivered_ = 0;
};

class Routes : public testing::Test {
 protected:
  Routes() {
    for (auto& [name, host] : world.hosts) {
      host.engine.forwarding_end = &ends[name];
      ends[name].on_begin = [&host = host] {
        EXPECT_EQ(host.engine.last().term, host.node.value().status().promise) << "its log may yet be undone";
      };
    }
    world.run_for(3s);
  }

  void edit(const std::function<void(Record&)>& change) {
    world.edit_record(change);
    world.run_for(1s);
  }
  bool is_answered(Echo& end) {
    const uint64_t before = end.answered;
    end.wanted = 1;
    return world.run_until([&] { return end.answered > before; }, 100ms);
  }

  std::map<Name, Echo> ends;
  Echo& a = ends["a"];
  Echo& b = ends["b"];
  Echo& c = ends["c"];
  World world{1, 3};
};

TEST_F(Routes, OnlyTheHostsThatTheRecordAllowsHaveOne) {
  EXPECT_FALSE(b.is_allowed || is_answered(b));
  edit([](Record& record) { record.allow_writes({"b"}); });
  EXPECT_TRUE(b.is_allowed && is_answered(b));
  EXPECT_FALSE(c.is_allowed || is_answered(c));
  edit([](Record& record) { record.allow_writes({}); });
  EXPECT_TRUE(is_answered(a) && is_answered(c));

  // The primary does not rely on a standby's having heard.
  world.hosts.at("b").reaches_etcd = false;
  edit([](Record& record) { record.writers = {"a", "c"}; });
  EXPECT_TRUE(b.is_allowed);
  EXPECT_FALSE(is_answered(b));
  EXPECT_TRUE(is_answered(c));
  edit([](Record& record) { record.writers.clear(); });
  EXPECT_TRUE(a.appliers.empty());
  EXPECT_THAT(refusal_of([&] { edit([](Record& record) { record.allow_writes({"q"}); }); }),
              HasSubstr("no member named 'q'"));
}

TEST_F(Routes, AHostThatIsDeniedKeepsOneThatOnlyFences) {
  edit([](Record& record) { record.allow_writes({"b"}); });
  EXPECT_TRUE(a.appliers.at("b").may_write);
  world.hosts.at("b").reaches_etcd = false;
  edit([](Record& record) { record.deny_writes({}); });
  EXPECT_TRUE(b.is_allowed && is_answered(b));
  EXPECT_FALSE(a.appliers.at("b").may_write);

  world.hosts.at("b").reaches_etcd = true;
  world.kill(world.hosts.at("b"));
  b.expects_route = false;
  world.start(world.hosts.at("b"));
  world.run_for(3s);
  EXPECT_TRUE(!b.is_allowed && b.expects_route && is_answered(b));
  EXPECT_FALSE(world.hosts.at("b").node.value().status().forwards);
  EXPECT_FALSE(c.expects_route || is_answered(c));

  edit([](Record& record) { record.allow_writes({}); });
  EXPECT_TRUE(b.is_allowed && a.appliers.at("b").may_write);
}

TEST_F(Routes, KeepTheirOrderThroughLostRepeatedAndLateMessagesAndNewPrimaries) {
  edit([](Record& record) { record.allow_writes({}); });
  world.conditions = {.loss_odds = 30, .repeat_odds = 10, .straggler_odds = 200};
  for (int round = 0; round < 2000; ++round) {
    for (auto& [name, end] : ends) end.wanted = 3;
    if (round % 200 == 0)
      world.edit_record([&](Record& record) { record.preferred = Name(1, "abc"[round / 200 % 3]); });
    if (round % 70 == 0) world.reset_link(world.hosts.at("b"), "a");
    world.run_for(10ms);
  }
  world.conditions = {};
  world.run_for(10s);
  for (auto& [name, end] : ends) {
    EXPECT_GT(end.routes, 10U);
    EXPECT_GT(end.answered, 1000U);
    EXPECT_TRUE(is_answered(end)) << name;
    EXPECT_EQ(end.appliers.size(), name == world.record().primary ? 3U : 0U);
  }
}

TEST_F(Routes, AnApplierThatIsStuckIsSentNoMoreThanAWindow) {
  edit([](Record& record) { record.allow_writes({"b"}); });
  world.conditions.network_delay = 1us;  // so that nothing overtakes
  a.is_stuck = true;
  b.padding = 10'000;
  b.wanted = 1000;
  world.run_for(2s);
  EXPECT_LT(weight_of(a.appliers.at("b").queue), request_window_bytes + 2 * b.padding);
  a.is_stuck = false;
  world.run_for(2s);
  EXPECT_EQ(b.answered, 1000U);
}

TEST_F(Routes, AnApplierThatFailsEndsOnlyItsRouteAndBothHostsLearnWhy) {
  edit([](Record& record) { record.allow_writes({"b"}); });
  const uint64_t routes = b.routes;
  a.failure = "it is no request";
  world.run_for(1s);
  EXPECT_GT(b.routes, routes);
  for (const char* name : {"a", "b"}) EXPECT_THAT(world.hosts.at(name).notes, HasSubstr("it is no request"));
  EXPECT_TRUE(is_answered(b));
}

}  // namespace
}  // namespace wharf::cluster::test
