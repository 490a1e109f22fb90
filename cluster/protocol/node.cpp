#include "protocol/node.h"

namespace wharf::cluster {
namespace {

constexpr uint64_t patience_doublings_max = 4;

}  // namespace

Node::Node(Name name, const Settings& settings, Engine& engine)
    : LinkedNode(std::move(name), settings, engine) {
  engine.allow_writes(false);
}

void Node::connected(const Name& peer, Time now) {
  disconnected(peer);
  if (peer != fallback_of(name_))
    links_.open(peer, now);  // which would be restored with it, and so proves nothing
}

void Node::receive(const Name& peer, const Message& message, Time now) {
  const Context context = context_at(now);
  const auto* pulse = std::get_if<Pulse>(&message);
  if (pulse != nullptr && peer == fallback_of(name_)) return commission_fallback(context, *pulse);
  LinkedNode::receive(peer, message, now);
}

void Node::hear(const Name& peer, Time now) {
  if (run_.follower && run_.follower->hear(context_at(now), peer, links_)) run_.calm_at = now;
}

void Node::note_bytes_after_mark(const Name& peer) {
  if (run_.follower && run_.follower->primary() == peer && links_.is_usable(peer))
    run_.follower->prove_sync();
}

void Node::receive(const EtcdAnswer& answer, Time now) {
  const Context context = context_at(now);
  awaits_etcd_ = false;
  const bool asked_for_run = std::exchange(asks_for_run_, false);
  links_.hear_etcd(context, asked_at_beat_, answer.is_on_same_link);
  const auto is_older = [&](const Record& found) {
    return found.term < record().term || found.runs < record().runs;
  };
  if (!answer.stored || is_older(answer.stored->record)) {
    etcd_retry_at_ = etcd_poll_at_ = now + settings_.heartbeat;
    etcd_has_failed_ = true;
    return complain(context,
                    answer.stored ? "etcd has lost data: its record is older than it was" : answer.failure);
  }
  if (std::exchange(etcd_has_failed_, false)) complaint_.clear();
  learn(context, *answer.stored);
  if (answer.changed && asked_for_run) begin_run(context, asked_at_beat_);
}

Output Node::step(Time now) {
  const Context context = context_at(now);
  if (now - complained_at_ >= trouble_lasts) complaint_.clear();
  tend_installation(context, run_.follower ? run_.follower->primary() : Name());
  // It may report the log that is being replaced, which then is no longer there to lead with.
  if (engine_->is_installing()) run_.spent_term = run_.promise;
  check_machine(context);
  check_history(context);
  check_links(context);
  resume_run(context);
  end_fallback_if_outdated();
  if (!doubt_) play_role(context);
  check_invariants();

  // Pulses go first, since a peer ignores the rest until one has told it of this run.
  auto& messages = output_.messages;
  const auto others = std::ssize(messages);
  links_.send_pulses(context, {.run = run_.id,
                               .promise = run_.promise,
                               .restless = is_restless(now),
                               .is_empty = !has_history_,
                               .lapsed = run_to_resume(now),
                               .resumed = {resumed_.begin(), resumed_.end()}});
  std::rotate(messages.begin(), messages.begin() + others, messages.end());
  return std::exchange(output_, {});
}

void Node::play_role(const Context& context) {
  // Before any reader is released, since a program may write as soon as it has read.
  if (Forwarding* forwarding = engine_->forwarding(); forwarding != nullptr && stored_.revision != 0) {
    if (record().has_route(name_)) forwarding->expect_route();
    forwarding->allow(record().may_write(name_));
  }
  lead(context);
  if (auto& follower = run_.follower) {
    run_.sure = run_.sure || (run_.resumed_term == 0 && follower->has_caught_up(*engine_));
    follower->step(context, run_.sure, links_.is_usable(follower->primary()));
  }
  if (auto& follower = run_.fallback_follower)
    follower->step(context, run_.sure, context.now - follower->heard_at() < 2 * settings_.heartbeat);
  step_routes(context);
  ask_etcd(context);
}

Status Node::status() const {
  Status status{.run = run_.id,
                .promise = run_.promise,
                .sure = run_.sure,
                .trouble = run_.parted.value_or(complaint_),
                .has_parted = run_.parted.has_value()};
  status.reaches_etcd = !etcd_has_failed_;
  status.forwards = !run_.leader && route_.is_answered() && record().may_write(name_);
  if (run_.leader) {
    run_.leader->describe(*engine_, status);
  } else if (run_.follower) {
    run_.follower->describe(*engine_, status);
  } else if (run_.id != 0) {
    status.role = Role::electing;
  }
  return status;
}

bool Node::has_primary(Time now) const {
  const auto hears = [&](const std::optional<Follower>& follower) {
    return follower && now - follower->heard_at() < settings_.link_timeout;
  };
  return run_.leader || hears(run_.follower) || hears(run_.fallback_follower);
}

Names Node::peers_to_dial() const {
  Names names;
  const auto& peers = record().peers;
  for (auto peer = peers.find(name_); peer != peers.end(); ++peer) {
    if (peer->first != name_ && !links_.is_open(peer->first)) names.insert(peer->first);
  }
  return names;
}

void Node::dispatch(const Context& context, const Name& peer, const Message& message) {
  if (const auto* refusal = std::get_if<Refusal>(&message)) {
    complain(context, "'" + peer + "' refused this node: " + refusal->cause);
    if (refusal->has_parted) run_.parted = complaint_;
    if (run_.leader) run_.leader->was_refused(context, peer);
    return;
  }
  if (const auto* pulse = std::get_if<Pulse>(&message)) {
    links_.receive(peer, *pulse, context.now);
    hear_of_resumptions(peer, pulse->stance);
  }
  if (!links_.is_usable(peer)) return;
  promise(context, links_.stance_of(peer).promise);

  auto& leader = run_.leader;
  auto& follower = run_.follower;
  if (const auto* append = std::get_if<Append>(&message)) {
    follow(context, peer, *append);
  } else if (const auto* synced = std::get_if<Synced>(&message)) {
    if (follower && follower->primary() == peer && synced->term == run_.promise) follower->receive(*synced);
  } else if (const auto* uncounted = std::get_if<Uncounted>(&message)) {
    uncounted_[uncounted->first.term] = *uncounted;
  } else if (const auto* copy = std::get_if<Copy>(&message)) {
    if (follower && copy->term == run_.promise) follower->receive(context, copy->part);
  } else if (const auto* ack = std::get_if<Ack>(&message)) {
    if (leader && ack->term == run_.promise) leader->receive(context, peer, *ack, links_);
  } else if (const auto* want = std::get_if<WantCopy>(&message)) {
    if (leader && want->term == run_.promise) leader->receive(peer, *want);
  } else if (const auto* damaged = std::get_if<WantPages>(&message)) {
    if (leader) engine_->resend_pages(damaged->pages);
  } else if (const auto* requests = std::get_if<Requests>(&message)) {
    if (leader && !requests->packets.empty()) leader->note_request(context, peer);
    routes_.receive(context, office(), peer, *requests);
  } else if (const auto* verdicts = std::get_if<Verdicts>(&message)) {
    route_.receive(context, peer, *verdicts);
  }
}

void Node::follow(const Context& context, const Name& peer, const Append& append) {
  if (append.term < run_.promise) return;
  promise(context, append.term);
  if (run_.resumed_term != 0 && run_.resumed_term != append.term) return;
  auto& follower = is_fallback(peer) ? run_.fallback_follower : run_.follower;
  if (run_.leader || (follower && follower->primary() != peer))
    throw Refused("epoch " + std::to_string(append.term) + " has two primaries, so etcd has lost data");
  if (!follower) {
    follower.emplace(context, peer, append);
    context.note("following '" + peer + "' in epoch " + std::to_string(append.term));
  }
  run_.calm_at = context.now;
  follower->receive(context, append);
}

void Node::commission_fallback(const Context& context, const Pulse& pulse) {
  if (std::exchange(fallback_beat_, pulse.beat) != pulse.beat) beat_after_fallback_ = links_.mark();
  end_fallback_if_outdated();
  Commission commission;
  if (const auto& leader = run_.leader; leader && leader->is_open() && !doubt_) {
    if (pulse.stance.run == run_.id && !links_.is_proven(pulse.echo)) links_.trust_until(pulse.echo);
    commission = {.run = run_.id, .first = leader->first(), .awaited = links_.last_mark()};
    if (links_.is_proven(beat_after_fallback_)) commission.proven = fallback_beat_;
    for (const Name& name : leader->voters()) {
      const uint64_t run = fallback_runs_[name] = links_.newest_run(name);
      commission.voters.push_back(
          {name, record().peers.at(name).address, run, !leader->uncounted().contains(name)});
    }
  }
  context.send(fallback_of(name_), std::move(commission));
}

// A voter's new run may vote once it has what the log holds now. If the old one lives on, on another machine, what the fallback sender
// confirmed with it later would be lost. To tell the fallback sender is not enough, since it may be paused before it reads that.
void Node::end_fallback_if_outdated() {
  const auto is_newest = [&](const auto& each) { return links_.newest_run(each.first) == each.second; };
  if (std::ranges::all_of(fallback_runs_, is_newest)) return;
  engine_->end_fallback();
  fallback_runs_.clear();
}

void Node::close_link(const Name& peer) {
  links_.close(peer);
  if (run_.leader) run_.leader->forget(peer);
  route_.forget(*engine_, peer);
  routes_.forget(*engine_, peer);
  // Another spare would count its rounds and beats anew.
  if (auto& follower = run_.fallback_follower; follower && follower->primary() == peer) follower.reset();
  if (peer == fallback_of(name_)) fallback_beat_ = 0;
}

// A restore can be so quick that a link outlives it, and that link would prove the run. But no link outlives it to a voter with which
// this node has confirmed a commit since. So after a sign, the run goes on only once every voter has echoed on a link from before.
// One that had long been away is excused, or a false sign would stop a cluster that had outlasted its loss.
void Node::check_machine(const Context& context) {
  const uint64_t signs = engine_->signs_of_restore();
  if (std::exchange(signs_of_restore_, signs) != signs && run_.id != 0) doubt_ = {links_.mark(), context.now};
  if (!doubt_) return;
  const Doubt doubt = *doubt_;
  const auto has_echoed = [&](const Name& name) {
    const auto linked = linked_at_.find(name);
    const bool was_away =
        linked == linked_at_.end() || doubt.since - linked->second > 2 * settings_.link_timeout;
    return name == name_ || (was_away && !links_.is_open(name)) ||
           links_.has_echoed(name, doubt.beat, doubt.since - settings_.link_timeout);
  };
  if (std::ranges::all_of(record().voters, has_echoed) &&
      std::ranges::all_of(record().next_voters, has_echoed)) {
    doubt_.reset();
  } else if (context.now - doubt.since >= settings_.silence / 2) {
    note_lapse();
    leave_run(context,
              "the machine may have been restored from a snapshot, and not every voter could rule that out");
  }
}

// An engine loses its history if an undo meets damage, or a copy fails part-way. No election may trust this run's report then.
void Node::check_history(const Context& context) {
  const bool has_history = engine_->last() != Point();
  if (std::exchange(has_history_, has_history) == has_history || run_.id == 0) return;
  if (!has_history) return leave_run(context, "the database needs a fresh copy");
  if (!run_.leader && !run_.follower) leave_run(context, "its copy was installed during an election");
}

void Node::check_links(const Context& context) {
  for (const Name& peer : links_.peers()) {
    if (record().peers.contains(peer)) linked_at_[peer] = context.now;
    if (record().peers.contains(host_of(peer)) || stored_.revision == 0) {
      close_if_silent(context, peer);
    } else {
      context.refuse(peer, "etcd has not listed it as a member");
      hang_up(peer);
    }
  }
  if (run_.id == 0) return;
  if (is_only_voter()) return links_.trust_all();
  auto& since = run_.unlinked_since;
  if (links_.trusts_any() || links_.trusts_etcd(context)) return since.reset();
  // Its fallback sender's links may have outlasted a pause, and can then prove the new ones. A new run would need etcd.
  if (!since) since = context.now;
  const bool has_fallback = run_.leader && run_.leader->is_open() && fallback_beat_ != 0;
  if (has_fallback && context.now - *since < settings_.silence) return;
  note_lapse();
  end_run(context, "it has lost all its links");
}

void Node::learn(const Context& context, const StoredRecord& stored) {
  const Record& next = stored.record;
  if (next.reports != record().reports || next.primary != record().primary) run_.calm_at = context.now;
  if (stored.revision != stored_.revision) complaint_.clear();
  stored_ = stored;
  uncounted_.erase(uncounted_.begin(), uncounted_.lower_bound(next.opened.term));
  for (const auto& [name, peer] : next.peers) links_.learn_run(name, peer.run);
  if (run_.id == 0) return;

  const auto self = next.peers.find(name_);
  if (self != next.peers.end() && self->second.run == run_.id) return promise(context, next.term);
  if (run_.resumed_term != 0) return leave_run(context, "etcd is back, so it begins a new one");
  leave_run(context, self == next.peers.end()
                         ? "it was removed from the cluster"
                         : "a later one has its name, so the machine was restored or has a twin");
}

// No earlier run can have promised more than etcd's term, so the promise needs no place on the disk.
void Node::begin_run(const Context& context, uint64_t asked_at_beat) {
  run_ = {.id = record().runs};
  has_had_run_ = true;
  lapsed_.reset();
  links_.trust_until(asked_at_beat);
  promise(context, record().term);
  // A primary sends before it syncs. To go on after a crash, it would give one number to two commits.
  if (record().primary == name_) run_.spent_term = record().term;
}

void Node::leave_run(const Context& context, const std::string& cause) {
  for (const Name& peer : links_.peers()) hang_up(peer);  // a link serves one run
  end_run(context, cause);
}

void Node::end_run(const Context& context, const std::string& cause) {
  set_writes(Writes::forbidden);
  context.note("session " + std::to_string(run_.id) + " has ended: " + cause);
  run_ = {};
  doubt_.reset();
  links_.trust_until(0);
}

void Node::promise(const Context& context, uint64_t term) {
  if (term <= run_.promise) return;
  set_writes(Writes::forbidden);
  run_ = {.id = run_.id,
          .sure = run_.sure,
          .resumed_term = run_.resumed_term,
          .promise = term,
          .promise_beat = links_.mark(),
          .promised_at = context.now,
          .calm_at = context.now,
          .planned_uncounted = run_.plan ? run_.plan->uncounted : Names()};
  if (term > record().term) etcd_poll_at_ = context.now;
}

void Node::lead(const Context& context) {
  const uint64_t term = run_.promise;
  auto& leader = run_.leader;
  if (record().primary == name_ && record().term == term && run_.spent_term != term && is_whole()) {
    run_.spent_term = term;
    run_.sure = true;
    const Names uncounted = to_leave_uncounted(context.now);
    leader.emplace(context, term, record().next_voters, uncounted);
    uncounted_[term] = {leader->first(), {uncounted.begin(), uncounted.end()}};
    context.note("leading epoch " + std::to_string(term));
    for (const Name& name : uncounted) context.note("'" + name + "' counts in no quorum until it is back");
  }
  if (!leader) return;
  leader->step(context, links_, record().opened == leader->first());
  if (!leader->is_open()) return;

  // An heir wins only with the whole log, so writes stop for it, but not for longer than a failover would take.
  run_.plan = plan_election(context, record(), *leader, hints_);
  auto& since = run_.handing_over_since;
  if (!run_.plan || run_.plan->primary == name_) {
    since.reset();
  } else if (!since) {
    since = context.now;
  }
  // An only voter would confirm commits that rest on its own disk alone.
  if (leader->voters().size() == 1 || (run_.plan && run_.plan->voters.size() == 1))
    return set_writes(Writes::held);
  set_writes(!since || context.now - *since > settings_.silence ? Writes::allowed : Writes::forbidden);
}

// A voter that answers again is counted, since this term may need it in another's place.
Names Node::to_leave_uncounted(Time now) const {
  Names absent = uncounted();
  for (const Name& name : reached(now, settings_.silence)) absent.erase(name);
  absent.insert(run_.planned_uncounted.begin(), run_.planned_uncounted.end());
  return cluster::to_leave_uncounted(record(), record().next_voters, absent);
}

Names Node::uncounted() const {
  const auto found = uncounted_.find(record().opened.term);
  if (found == uncounted_.end() || found->second.first != record().opened) return {};
  return {found->second.voters.begin(), found->second.voters.end()};
}

IncomingRoutes::Office Node::office() const {
  if (!run_.leader) return {record()};
  return {record(), run_.promise, run_.leader->is_open()};
}

// Where this host's programs can and may send their commits, if anywhere. A verdict names a commit only by its number, which must
// not be taken for one of an earlier primary's that is yet to be undone here.
Name Node::route_end() const {
  if (!record().has_route(name_)) return {};
  if (run_.leader) return run_.leader->is_open() ? name_ : Name();
  const auto& follower = run_.follower;
  if (!follower || !follower->is_on_primarys_branch() || follower->needs_copy() || run_.parted ||
      !has_history_ || engine_->is_installing())
    return {};
  return links_.is_usable(follower->primary()) ? follower->primary() : Name();
}

// It comes after the stream's own step, so that verdicts follow their commits.
void Node::step_routes(const Context& context) {
  route_.step(context, route_end(), run_.promise);
  pass_to_self(context);
  routes_.step(context, office());
  pass_to_self(context);
}

void Node::pass_to_self(const Context& context) {
  auto& messages = output_.messages;
  for (auto own = messages.begin();
       (own = std::ranges::find(messages, name_, &std::pair<Name, Message>::first)) != messages.end();) {
    const Message message = std::move(own->second);
    messages.erase(own);
    if (const auto* requests = std::get_if<Requests>(&message)) {
      routes_.receive(context, office(), name_, *requests);
    } else if (const auto* verdicts = std::get_if<Verdicts>(&message)) {
      route_.receive(context, name_, *verdicts);
      if (!verdicts->packets.empty()) output_.step_within = Time();
    }
  }
}

void Node::set_writes(Writes writes) {
  if (std::exchange(writes_, writes) == writes) return;
  engine_->allow_writes(writes == Writes::allowed);
  if (writes == Writes::held) engine_->hold_writes();
}

void Node::complain(const Context& context, const std::string& trouble) {
  complained_at_ = context.now;
  if (std::exchange(complaint_, trouble) != trouble) context.note(trouble);
}

// Whether the node had not been restored when it made its promise. One that was may find in etcd a report, or an
// office, that its run had earned with a longer log.
bool Node::is_whole() const {
  return links_.is_proven(run_.promise_beat);
}

// Such a node needs no link, since nobody else could make good what it has forgotten.
bool Node::is_only_voter() const {
  const auto is_only = [&](const Names& voters) { return voters.size() == 1 && voters.contains(name_); };
  return is_only(record().voters) && (!run_.leader || is_only(run_.leader->voters()));
}

// It grows with each term that fails to open, so that slow disks or a slow etcd still get a primary elected.
Time Node::patience() const {
  const uint64_t unopened = record().term - record().opened.term;
  return settings_.silence * (1 << std::min(unopened, patience_doublings_max));
}

// A member that is no voter so offers to become one.
bool Node::is_restless(Time now) const {
  if (run_.id == 0 || run_.leader) return false;
  const bool has_waited = now - run_.calm_at >= patience();
  return record().voters.contains(name_) ? has_waited : has_waited || !run_.follower;
}

}  // namespace wharf::cluster
