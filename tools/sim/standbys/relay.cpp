// A plain relay: it follows the contract of replica/replica.h, and talks to its peers through the Cluster.
#include "api/state.h"
#include "replica/copy_receiver.h"
#include "replica/copy_sender.h"
#include "shared/confirmed.h"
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
    if (engine_.is_copying()) {
      open_receiver({});
      if (!receiver_->is_whole()) world_.violate("the copy that was being installed has been lost");
      install_copy();
    }
    const uint64_t segment_bytes = world_.plan.options.geometry.segment_bytes;
    engine_.set_log_keep_bytes(segment_bytes * std::array{0, 1, 4, 200}[world_.plan.seed / 8 % 4]);
    for (uint32_t news = 0;
         !cluster_.is_ending && !(world_.actions_left > 0 && world_.random.one_in(2000));) {
      step();
      news = engine_.await_news(news, world_.plan.sync_time + 200 * microsecond);
    }
  }

 private:
  struct Outgoing {
    std::optional<replica::CopySender> sender;
    replica::CopySince since;
    uint64_t pass = 0;
    uint64_t answered = 0;
  };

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
    receiver_.reset();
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
    const LogPoint now = confirmed(pager().log().region());
    landmarks_[now.commit] = now.position;
    for (size_t peer = 0; peer < node_count; ++peer) {
      Reign::Standby& standby = reign().standbys[peer];
      if (!standby.matched || !standby.commits.empty() || standby.part || world_.random.one_in(3)) continue;
      const Place after = *standby.matched;
      const Holds holds = engine_.holds(after);
      if (holds == Holds::no && cluster_.epoch() == promise_) {
        world_.violate("the primary lacks commit ", after.number,
                       ", which a standby has from it or has confirmed");
      }
      if (standby.wish && standby.wish->id == outgoing_[peer].answered) standby.wish.reset();
      standby.needs_copy = holds == Holds::too_old;
      if (standby.needs_copy && standby.wish) send_part(standby, outgoing_[peer]);
      if (holds != Holds::yes) continue;
      std::vector<Shipped> commits = engine_.read_commits(after.number, world_.random.scaled(1, 50'000));
      std::erase_if(commits, [&](const Shipped& commit) { return commit.place.number > up_to; });
      standby.commits = std::move(commits);
      standby.sent_after = after;
    }
  }

  // A position of this node's from which pages may differ from what they were at that commit.
  LogPosition changes_since(const replica::CopyPoint& point) const {
    const auto later = landmarks_.upper_bound(point.place.number);
    return point == replica::CopyPoint() || later == landmarks_.begin() ? no_position
                                                                        : std::prev(later)->second;
  }

  // Now and then it starts again with a newer snapshot, as when the last has expired.
  void send_part(Reign::Standby& standby, Outgoing& outgoing) {
    const CopyWish wish = std::exchange(standby.wish, std::nullopt).value();
    PageId first = wish.next;
    if (!outgoing.sender || wish.pass != outgoing.pass || world_.random.one_in(8) ||
        first >= outgoing.sender->source().page_count) {
      outgoing.sender.emplace(pager(), engine_);
      engine_.hold_log_after(outgoing.sender->source().point.place.number);
      outgoing.since = {changes_since(wish.basis.own), std::nullopt,
                        static_cast<PageId>(wish.basis.staged_end)};
      if (wish.basis.staged_end != 0 &&
          wish.basis.newest.place.number <= outgoing.sender->source().point.place.number)
        outgoing.since.staged = changes_since(wish.basis.staged);
      outgoing.pass = wish.id;
      first = 0;
    }
    standby.part = {wish.id, first,
                    outgoing.sender->read(first, outgoing.since, world_.random.scaled(1, 50'000)).bytes};
    outgoing.answered = wish.id;
    if (world_.random.one_in(4)) engine_.hold_log_after(std::nullopt);
  }

  void follow() {
    Reign::Standby& own = reign().standbys[node_];
    if (own.needs_copy) {
      receive_part(own);
    } else {
      receiver_.reset();
      own.part.reset();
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
    if (const Place confirmed = engine_.confirmed(); confirmed.number > matched_.number) {
      matched_ = confirmed;
      return;
    }
    if (engine_.last() != matched_) engine_.undo_to(matched_.number);
    if (engine_.last() != matched_)
      world_.violate("an undo to commit ", matched_.number, " left another as the last");
    engine_.append(commits);
    matched_ = commits.back().place;
  }

  void open_receiver(const replica::CopyPoint& own) {
    receiver_.emplace(node_paths[node_] + ".copy", &pager(), own);
  }

  // Its readers must go on seeing the commit that the copy builds on, so it first confirms all that it ever will.
  void receive_part(Reign::Standby& own) {
    const Place confirmed = engine_.confirmed();
    if (confirmed.number < matched_.number) return;
    matched_ = confirmed;
    const std::optional<CopyPart> part = std::exchange(own.part, std::nullopt);
    if (!receiver_ || receiver_->basis().own.place != matched_) {
      open_receiver({matched_});
      wish_.pass = 0;
    } else if (part && part->wish == wish_.id) {
      receiver_->take(part->first, part->bytes);
      if (part->first == 0) wish_.pass = wish_.id;
      if (receiver_->is_whole()) return install_copy();
    } else {
      own.wish = wish_;
      return;
    }
    own.wish = wish_ = {world_.random.next(), receiver_->basis(), wish_.pass, receiver_->next()};
  }

  // A copy of what is here already would cut off the commits that follow it.
  void install_copy() {
    const Place place = receiver_->source().point.place;
    world_.trace("has a copy of commit ", place.number);
    if (!engine_.is_copying() && (place.number <= matched_.number || engine_.holds(place) == Holds::yes)) {
      receiver_->discard();
      if (place.number > matched_.number) matched_ = place;
    } else {
      landmarks_.clear();
      receiver_->install_into(engine_);
      matched_ = place;
    }
    receiver_.reset();
  }

  Pager& pager() const { return Database::State::engine_behind(database_).pager(); }

  Cluster& cluster_;
  World& world_;
  size_t node_;
  Database database_;
  replica::Replica engine_;
  uint64_t promise_ = 0;
  std::optional<CommitNumber> first_;  // of its own reign
  Place matched_;
  std::map<uint64_t, CommitNumber> reads_;  // what each ticket waits for
  std::map<CommitNumber, LogPosition> landmarks_;
  std::array<Outgoing, node_count> outgoing_;
  std::optional<replica::CopyReceiver> receiver_;
  CopyWish wish_;
};

}  // namespace

void serve_as_relay(Cluster& cluster, size_t node) {
  Relay(cluster, node).run();
}

}  // namespace wharf::sim
