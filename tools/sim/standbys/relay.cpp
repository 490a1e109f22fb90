// A plain relay: it follows the contract of replica/replica.h, and talks to its peers through the Cluster.
#include "api/state.h"
#include "standbys/cluster.h"

namespace wharf::sim {
namespace {

using replica::Confirming;
using replica::Holds;
using replica::Place;
using replica::Shipped;

class Relay {
 public:
  Relay(Cluster& cluster, size_t node)
      : cluster_(cluster),
        world_(cluster.world),
        node_(node),
        database_(Database::open(node_paths[node], node_options(world_.plan))),
        engine_(Database::State::engine_behind(database_).pager()) {}

  void run() {
    if (engine_.is_copying()) take_copy();
    const uint64_t segment_bytes = world_.plan.options.geometry.segment_bytes;
    engine_.set_log_keep_bytes(segment_bytes * std::array{0, 1, 4, 200}[world_.plan.seed / 8 % 4]);
    for (uint32_t news = 0;
         !cluster_.is_ending && !(world_.actions_left > 0 && world_.random.one_in(2000));) {
      step();
      news = engine_.await_news(news, world_.plan.sync_time + 200 * microsecond);
    }
  }

 private:
  Reign& reign() { return cluster_.reign(promise_); }

  void step() {
    if (promise_ != cluster_.epoch()) promise();
    if (!cluster_.by_quorum) return node_ == 0 ? lead_alone() : follow();
    if (!reign().primary) return;
    if (reign().primary != node_) return follow();
    if (reign().reporters[node_] == &world_.scheduler.process()) lead();
  }

  void promise() {
    promise_ = cluster_.epoch();
    first_.reset();
    reads_.clear();
    if (!cluster_.by_quorum && node_ == 0) return;
    engine_.allow_writes(false);
    matched_ = engine_.confirmed();
    const Place last = engine_.last();
    Reign& election = reign();
    if (!cluster_.by_quorum || election.primary) return;
    election.reports[node_] = last;
    election.reporters[node_] = &world_.scheduler.process();
    if (std::ranges::count(election.reporters, nullptr) > std::ssize(node_paths) - majority) return;
    const auto rank = [](const std::optional<Place>& report) {
      return report ? std::pair(report->epoch + 1, report->number) : std::pair<uint64_t, uint64_t>();
    };
    election.primary = std::ranges::max_element(election.reports, {}, rank) - election.reports.begin();
    world_.trace(node_paths[*election.primary], " is the primary of epoch ", promise_);
  }

  void lead_alone() {
    if (!engine_.confirms_alone()) engine_.begin_epoch(engine_.last().epoch + 1, Confirming::alone);
    reign().is_open = true;
    cluster_.confirmed = reign().confirmed = engine_.confirmed().number;
    send(reign().confirmed);
  }

  void lead() {
    if (!first_) first_ = engine_.begin_epoch(promise_, Confirming::by_quorum).number;
    reign().active_at = world_.now();
    CommitNumber by_a_standby = 0;
    for (const Reign::Standby& standby : reign().standbys)
      by_a_standby = std::max(by_a_standby, standby.synced);
    if (const CommitNumber safe = std::min(by_a_standby, engine_.durable()); safe >= *first_) {
      reign().confirmed = std::max(reign().confirmed, safe);
      cluster_.confirmed = std::max(cluster_.confirmed, safe);
      engine_.confirm(safe);
      if (!std::exchange(reign().is_open, true)) engine_.allow_writes(true);
      const uint64_t ticket = engine_.read_ticket();
      if (cluster_.epoch() == promise_) engine_.release_reads(ticket);
    }
    send(UINT64_MAX);
  }

  void send(CommitNumber up_to) {
    for (Reign::Standby& standby : reign().standbys) {
      if (!standby.matched || !standby.commits.empty() || standby.copy || world_.random.one_in(3)) continue;
      const Place after = *standby.matched;
      const Holds holds = engine_.holds(after);
      if (holds == Holds::no && cluster_.epoch() == promise_)
        world_.violate("the primary lacks commit ", after.number,
                       ", which a standby has from it or has confirmed");
      if (holds == Holds::too_old) {
        PageCopy copy = copy_pages(database_, Pages::all);
        const std::optional<Place> place = engine_.place_of(copy.place.number);
        copy.place = place.value_or(Place());
        if (place) standby.copy = std::move(copy);
      } else if (holds == Holds::yes) {
        std::vector<Shipped> commits = engine_.read_commits(after.number, world_.random.scaled(1, 50'000));
        std::erase_if(commits, [&](const Shipped& commit) { return commit.place.number > up_to; });
        standby.commits = std::move(commits);
        standby.sent_after = after;
      }
    }
  }

  void follow() {
    Reign::Standby& own = reign().standbys[node_];
    if (std::optional<PageCopy> copy = std::exchange(own.copy, std::nullopt);
        copy && copy->place.number > matched_.number) {
      if (engine_.holds(copy->place) == Holds::yes) {
        matched_ = copy->place;
      } else {
        cluster_.spools[node_] = std::move(copy);
        take_copy();
      }
    }
    if (const std::vector<Shipped> commits = std::exchange(own.commits, {}); own.sent_after == matched_)
      append(commits);
    own.matched = matched_;
    own.synced = std::min(matched_.number, engine_.durable());
    engine_.confirm(std::min(matched_.number, reign().confirmed));

    const uint64_t ticket = engine_.read_ticket();
    if (cluster_.by_quorum) reads_.emplace(ticket, cluster_.confirmed);
    for (; !reads_.empty() && reads_.begin()->second <= engine_.confirmed().number;
         reads_.erase(reads_.begin()))
      engine_.release_reads(reads_.begin()->first);
  }

  void append(std::span<const Shipped> commits) {
    for (; !commits.empty() && engine_.holds(commits.front().place) == Holds::yes;
         commits = commits.subspan(1))
      matched_ = commits.front().place;
    if (commits.empty()) return;
    if (engine_.last() != matched_) engine_.undo_to(matched_.number);
    if (engine_.last() != matched_)
      world_.violate("an undo to commit ", matched_.number, " left another as the last");
    engine_.append(commits);
    matched_ = commits.back().place;
  }

  void take_copy() {
    const PageCopy& copy = cluster_.spools[node_].value();
    world_.trace("takes a copy of commit ", copy.place.number);
    std::vector<replica::PageBody> pages;
    pages.reserve(copy.bodies.size());
    for (const auto& [id, body] : copy.bodies) pages.push_back({id, body});
    engine_.begin_copy();
    engine_.put_pages(pages);
    engine_.end_copy(matched_ = copy.place, cluster_.by_quorum);
  }

  Cluster& cluster_;
  World& world_;
  size_t node_;
  Database database_;
  replica::Replica engine_;
  uint64_t promise_ = 0;
  std::optional<CommitNumber> first_;  // of its own reign
  Place matched_;
  std::map<uint64_t, CommitNumber> reads_;  // what each ticket waits for
};

}  // namespace

void serve_as_relay(Cluster& cluster, size_t node) {
  Relay(cluster, node).run();
}

}  // namespace wharf::sim
