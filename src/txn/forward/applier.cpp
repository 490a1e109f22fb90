#include <list>

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "shared/trace.h"
#include "txn/batch.h"
#include "txn/forward/host_claims.h"
#include "txn/forward/link.h"
#include "txn/forward/receipts.h"
#include "txn/forward/remote_locks.h"
#include "txn/forward/request.h"
#include "txn/forward/sender.h"
#include "txn/update.h"

namespace wharf::txn::forward {
namespace {

using platform::Nanos;

constexpr size_t partial_bytes_max = 4 * limits::forwarded_bytes_max;
constexpr Nanos partial_silence_max = 10 * platform::second;
constexpr size_t small_request_bytes = 64 << 10;
// Waits are cut into these, so that each request is refused in time, and barriers are answered.
constexpr Nanos wait_slice = 50 * platform::millisecond;
constexpr Nanos poll_min = 50 * platform::microsecond;
constexpr Nanos poll_max = 2 * platform::millisecond;
constexpr Nanos idle_poll = platform::second;

// A request, until it is answered.
struct Job {
  enum class State { ready, gives_way, has_lost, is_answered };

  bool is_lock() const { return request.members.empty(); }
  Nanos patience_left(Nanos now) const { return terms.patience - (now - arrived_time); }

  Verdict verdict;
  Terms terms;
  Nanos arrived_time = platform::now();
  LogPosition arrived_at{};
  std::string bytes{};
  Request request{};
  State state = State::ready;
  bool was_stalled = false;
  bool has_queued = false;    // with its next member, and so needs no second turn if that loses
  uint32_t gate_takings = 0;  // when it arrived
  // For a lock.
  Claims::Cleared cleared{};
  std::optional<GatePlace> place{};
};

// What the last run of one member's body came to.
struct Trial {
  enum class Result { wins, loses, gives_way, is_passed_over, fails, is_fenced };

  Job* job;
  size_t member;
  Result result = Result::is_passed_over;
  CommitNumber commit = 0;  // if it wins
  std::optional<uint32_t> lost_on{};
  std::optional<Error> error{};
  Claims::Cleared cleared{};
};

}  // namespace

struct Applier::Parts {
  Parts(Engine& of_engine, std::string_view name, Send to_host, bool is_allowed)
      : engine(of_engine), host(checksum(name)), send(std::move(to_host)), may_write(is_allowed) {}

  struct Partial {
    std::string bytes;
    Nanos grown_at = 0;
  };

  CommitNumber last_commit() const { return handle.log().region()->log.indexed.point().commit; }
  void receive(Bytes message);
  void receive_part(Bytes message);
  bool assemble(const Part& part, Bytes bytes, std::string& whole);
  Job& add_job(uint64_t request, uint64_t slot, const Terms& terms);
  void answer(Job& job, Outcome outcome, Bytes text = {});
  void refuse(Job& job, const Error& error);
  void try_open();
  bool must_give_way(Trial& trial, const WriteSet& writes) {
    return claims.must_wait(trial.job->verdict.slot, &writes, trial.job->arrived_at, trial.cleared);
  }
  bool judge(Workspace& on, Trial& trial);
  void conclude(Trial& trial);
  void wait_for_claims(Job& job, Job::State state);
  bool try_commit(std::vector<Trial>& trials);
  void line_up_locks();
  void try_lock(Job& job, Nanos slice);
  void commit_under_lock(Job& job);
  void look_at_waiters();
  void run_jobs();
  Nanos refuse_overdue();
  bool grant_locks();

  Engine& engine;
  Handle& handle = engine.handle();
  const uint64_t host;
  Send send;
  const bool may_write;
  HostClaims claims{engine.claims()};
  ProxyLocks proxies{handle.log().region()};
  std::optional<Opening> opening;
  std::optional<Channel> channel;
  Engine::WorkspacePtr workspace{nullptr, {&engine}};
  Engine::WorkspacePtr locked{nullptr, {&engine}};  // has the exclusive gate
  Engine::WorkspacePtr taker{nullptr, {&engine}};   // waits for that
  bool is_in_line = false;                          // this round has ended in a wait for it
  uint64_t lock_request = 0;
  std::map<uint32_t, Partial> partials;  // by slot
  std::list<Job> jobs;
  std::vector<Ticket> tickets;
};

void Applier::Parts::receive(Bytes message) {
  const auto kind = take<MessageKind>(message);
  if (kind == MessageKind::opening && !opening) {
    opening = take<Opening>(message);
    if (opening->number_min > UINT64_MAX / 4) fail_malformed("its channel's number is too high");
    return;
  }
  if (!channel) fail_malformed("no channel is open");
  if (kind == MessageKind::part) return receive_part(message);
  if (kind == MessageKind::lock) {
    const auto lock = take<Lock>(message);
    add_job(lock.request, lock.slot, {.patience = lock.patience});
  } else if (kind == MessageKind::unlock) {
    const uint64_t request = take<Unlock>(message).request;
    if (request == lock_request) locked.reset();
    std::erase_if(jobs, [&](const Job& job) { return job.is_lock() && job.verdict.request == request; });
  } else if (kind == MessageKind::wants) {
    proxies.receive(message);
  } else if (kind == MessageKind::release) {
    proxies.release(take<Release>(message).holder);
  } else if (kind == MessageKind::barrier) {
    const uint64_t ticket = take<Barrier>(message).ticket;
    reached("forward.barrier");
    for (Job& job : jobs) {
      if (!job.is_lock()) answer(job, Outcome::again);
    }
    send(message_of(BarrierPassed{last_commit(), ticket}));
  } else {
    fail_malformed("it is not one that a standby may send now");
  }
}

// A slot's next request takes the place of one that still waits, whose worker has given up.
Job& Applier::Parts::add_job(uint64_t request, uint64_t slot, const Terms& terms) {
  if (slot >= slots_in_all) fail_malformed("it is from no slot");
  std::erase_if(jobs, [&](const Job& job) { return job.verdict.slot == slot; });
  trace(handle.log().region(), "arrived", request);
  if (terms.losses == 0) claims.forget(slot);
  if (!claims.has_turn(slot)) claims.leave_line(slot);
  Job& job = jobs.emplace_back(Job{.verdict = {.request = request, .slot = static_cast<uint32_t>(slot)},
                                   .terms = terms,
                                   .arrived_at = handle.ordered(),
                                   .gate_takings = handle.log().region()->gate.takings.load()});
  job.terms.patience = std::clamp<Nanos>(terms.patience, 0, Deadline::forever);
  job.terms.rerun = std::max<Nanos>(terms.rerun, 0);
  if (!may_write)
    refuse(job, Error(Errc::not_primary, "this host may no longer write; nothing was committed"));
  return job;
}

// False if a part is missing, or there was no room for it.
bool Applier::Parts::assemble(const Part& part, Bytes bytes, std::string& whole) {
  if (part.offset == 0) partials.erase(part.slot);
  if (bytes.size() == part.total) return whole = bytes, true;
  const Nanos now = platform::now();
  std::erase_if(partials, [&](const auto& each) { return now - each.second.grown_at > partial_silence_max; });
  if (part.offset == 0) {
    size_t held = part.total;
    for (const auto& [slot, partial] : partials) held += partial.bytes.capacity();
    for (const Job& job : jobs) held += job.bytes.size();
    if (held <= partial_bytes_max) partials[part.slot].bytes.reserve(part.total);
  }
  auto partial = partials.extract(part.slot);
  if (!partial || partial.mapped().bytes.size() != part.offset ||
      partial.mapped().bytes.capacity() < part.total)
    return false;
  partial.mapped().bytes += bytes;
  partial.mapped().grown_at = now;
  if (partial.mapped().bytes.size() < part.total) return partials.insert(std::move(partial)), false;
  whole = std::move(partial.mapped().bytes);
  return true;
}

void Applier::Parts::receive_part(Bytes message) {
  const auto part = take<Part>(message);
  if (part.slot >= slots_in_all || part.total > limits::forwarded_bytes_max ||
      uint64_t{part.offset} + message.size() > part.total)
    fail_malformed("a part lies outside its request");
  std::string whole;
  const bool is_whole = assemble(part, message, whole);
  if (part.offset + message.size() < part.total) return;
  Job& job = add_job(part.request, part.slot, part.terms);
  if (!is_whole) return answer(job, Outcome::again);
  job.bytes = std::move(whole);
  const auto parse = [&] {
    if (checksum_of_request(job.bytes) != part.checksum) fail_malformed("its checksum is wrong");
    job.request = Request::parse(job.bytes);
  };
  if (const std::optional<Error> error = caught(parse, Errc::invalid_argument)) refuse(job, *error);
}

void Applier::Parts::answer(Job& job, Outcome outcome, Bytes text) {
  if (std::exchange(job.state, Job::State::is_answered) == Job::State::is_answered) return;
  Verdict& verdict = job.verdict;
  verdict.outcome = outcome;
  if (outcome == Outcome::done) proxies.release(job.terms.holder);
  if (verdict.committed == 0) verdict.commit = last_commit();
  const bool comes_again = outcome == Outcome::lost && job.terms.rerun != 0;
  if (!comes_again) claims.forget(verdict.slot);
  if (!claims.has_turn(verdict.slot)) claims.leave_line(verdict.slot);
  trace(handle.log().region(), "answered", verdict.request, verdict.commit);
  send(message_of(verdict, text.substr(0, Verdict::text_bytes_max)));
}

void Applier::Parts::refuse(Job& job, const Error& error) {
  if (error.code() == Errc::snapshot_expired) return answer(job, Outcome::again);
  job.verdict.detail = static_cast<uint32_t>(error.code());
  answer(job, Outcome::failed, error.what());
}

// The workspace keeps the tenure that it has now, so no later one takes this link's requests.
void Applier::Parts::try_open() {
  if (!workspace) workspace = engine.workspace_for_writing();
  Channel opened;
  const auto body = [&] {
    opened = open_channel(*workspace, host, opening.value().session, opening.value().number_min);
    return true;
  };
  const ScopeExit end([&]() noexcept { workspace->end(); });
  if (caught([&] { update(engine, *workspace, body, Wait::deferred, wait_slice); }, Errc::busy)) return;
  reached("forward.opened_channel");
  channel = opened;
  send(message_of(Opened{workspace->lane().committer().number(), opened.number, host,
                         LockTable(handle.log().region()).remainders().of(host)}));
}

// A transaction's body. It may run many times, and the last run counts.
bool Applier::Parts::judge(Workspace& on, Trial& trial) {
  using enum Trial::Result;
  const Job& job = *trial.job;
  const auto name_of = [&](size_t member) {
    return ReceiptName{host, job.verdict.slot, job.verdict.request, member};
  };
  const auto decide = [&] {
    on.note_latest();  // a loss vouches for nothing, so it needs no round
    const Channel current = find_channel(on, host);
    if (current.number != channel.value().number || current.session != channel.value().session)
      return is_fenced;
    if (trial.member > job.verdict.committed && !find_receipt(on, name_of(trial.member - 1)))
      return is_passed_over;
    if (job.terms.lock != 0 && on.mode() != Mode::exclusive) return loses;  // it has noted no reads
    const Replayed replayed = replay(on, job.request.members[trial.member], opening.value().key);
    trial.lost_on = replayed.lost_on;
    if (!replayed.holds) return loses;
    if (on.mode() != Mode::exclusive && must_give_way(trial, on.writes())) return gives_way;
    ask_for_receipt(on, name_of(trial.member), job.request.label, trial.commit);
    on.watch_claims_by([this, &trial](const WriteSet& writes) {
      return engine.claims().has_news_for(trial.cleared) && must_give_way(trial, writes);
    });
    return wins;
  };
  try {
    trial.result = decide();
  } catch (const Error& error) {
    trial.result = error.code() == Errc::not_primary ? is_fenced : fails;
    trial.error = error;
  }
  return trial.result == wins;
}

void Applier::Parts::wait_for_claims(Job& job, Job::State state) {
  const Bytes member = job.request.members[job.verdict.committed];
  job.state = state;
  job.has_queued = true;
  const auto list_keys = [&](ReadSet& reads, WriteSet& writes) {
    list_reads(member, reads);
    list_writes(member, writes);
  };
  claims.join_line(job.verdict.slot, list_keys, job.terms, job.arrived_at);
}

void Applier::Parts::conclude(Trial& trial) {
  using enum Trial::Result;
  Job& job = *trial.job;
  if (trial.result == is_fenced) {
    reached("forward.fenced");
    fail(Errc::not_primary, handle.path(),
         "takes no more commits over this link: it is no longer the primary, ",
         "or the host has opened a later channel");
  }
  if (job.state != Job::State::ready) return;
  if (trial.result == wins) {
    job.verdict.commit = trial.commit;
    job.has_queued = false;
    if (++job.verdict.committed == job.request.members.size()) answer(job, Outcome::done);
  } else if (trial.result == loses) {
    reached("forward.lost");
    job.verdict.detail = trial.lost_on.value_or(Verdict::no_read);
    const bool needs_turn = job.terms.rerun != 0 && !(job.has_queued && claims.has_turn(job.verdict.slot));
    needs_turn ? wait_for_claims(job, Job::State::has_lost) : answer(job, Outcome::lost);
  } else if (trial.result == gives_way) {
    reached("forward.gives_way");
    wait_for_claims(job, Job::State::gives_way);
  } else {
    trial.result == fails ? refuse(job, trial.error.value()) : answer(job, Outcome::again);
  }
}

// False if the database takes no commits just now.
bool Applier::Parts::try_commit(std::vector<Trial>& trials) {
  if (trials.empty()) return true;
  Job& first = *trials.front().job;
  const Region& region = handle.log().region();
  const bool is_large = first.bytes.size() > small_request_bytes;
  // A small one slips in between two holders. A large one waits for many, once it has seen that they let go.
  const bool needs_long = ExclusiveGate::holder(region)
                              ? is_large && region->gate.takings.load() != first.gate_takings
                              : is_large || first.was_stalled;
  const Nanos limit = std::max(wait_slice, needs_long ? first.patience_left(platform::now()) : 0);
  std::optional<Error> failure;
  tickets.clear();
  try {
    const ScopeExit end([&]() noexcept { workspace->end(); });
    const auto body = [&](size_t index) { return judge(*workspace, trials[index]); };
    // A batch would only find out that it is too large.
    for (size_t size = first.bytes.size(); size > small_request_bytes && tickets.size() < trials.size();) {
      const auto alone = [&] { return body(tickets.size()); };
      tickets.reserve(tickets.size() + 1);
      tickets.push_back(update(engine, *workspace, alone, Wait::deferred, limit));
    }
    update_many(engine, *workspace, trials.size() - tickets.size(), body, tickets, limit);
  } catch (const Error& error) {
    if (error.code() == Errc::outcome_unknown || error.code() == Errc::not_primary ||
        error.code() == Errc::interrupted)
      throw;
    failure = error;
  }
  // Commits that share a record travel under the last one's number.
  for (size_t index = tickets.size(), last = index; index-- > 0;) {
    if (trials[index].result != Trial::Result::wins) continue;
    if (last == tickets.size() || tickets[last].position != tickets[index].position) last = index;
    trials[index].commit = trials[last].commit;
  }
  for (Trial& trial : std::span(trials).first(tickets.size())) conclude(trial);
  const bool is_stalled = failure && failure->code() == Errc::busy;
  if (failure && tickets.size() < trials.size()) {
    Job& job = *trials[tickets.size()].job;
    job.was_stalled = is_stalled;
    if (!is_stalled && job.state == Job::State::ready) refuse(job, *failure);
  }
  trials.clear();
  return !is_stalled;
}

// Each has its own place in the primary's line, so that turns go in the order of coming on all hosts.
void Applier::Parts::line_up_locks() {
  for (Job& job : jobs) {
    if (job.is_lock() && job.state == Job::State::ready && !job.place &&
        !claims.must_wait(job.verdict.slot, nullptr, job.arrived_at, job.cleared))
      job.place.emplace(handle.log().region());
  }
}

void Applier::Parts::try_lock(Job& job, Nanos slice) {
  if (!taker) taker = engine.workspace();
  Committer& committer = taker->lane().committer();
  committer.join_work_of(workspace->lane().committer());
  committer.check_tenure();
  const Deadline deadline(std::max<Nanos>(job.patience_left(platform::now()), 0));
  is_in_line = !committer.try_begin_exclusive(job.place, deadline, slice);
  if (is_in_line) return;
  reached("forward.locked");
  locked = std::move(taker);
  lock_request = job.verdict.request;
  answer(job, Outcome::done);
}

void Applier::Parts::commit_under_lock(Job& job) {
  const Engine::WorkspacePtr holder = std::move(locked);
  Trial trial{&job, job.verdict.committed};
  try {
    holder->begin(Mode::exclusive, Start::ordered);
    const bool wins = judge(*holder, trial);
    holder->reads().clear();
    if (wins) commit(engine, *holder, Wait::deferred);
  } catch (const Error& error) {
    if (error.code() == Errc::outcome_unknown || error.code() == Errc::not_primary) throw;
    return refuse(job, error);
  }
  conclude(trial);
}

void Applier::Parts::look_at_waiters() {
  if (!claims.grant_turns(workspace->lane().slot())) return;
  for (Job& job : jobs) {
    if (job.state != Job::State::gives_way && job.state != Job::State::has_lost) continue;
    if (!claims.has_turn(job.verdict.slot)) continue;
    job.state == Job::State::has_lost ? answer(job, Outcome::lost) : void(job.state = Job::State::ready);
  }
}

// In the order of their coming, but for those that wait for claims, are far back in the gate's line, or wait out a respite.
void Applier::Parts::run_jobs() {
  const auto is_holders = [&](const Job& job) {
    return job.state == Job::State::ready && job.terms.lock == lock_request && !job.is_lock();
  };
  is_in_line = false;
  line_up_locks();
  if (locked) {
    const auto job = std::ranges::find_if(jobs, is_holders);
    if (job == jobs.end()) return;
    commit_under_lock(*job);
  }
  std::vector<Trial> trials;
  Job* next_lock = nullptr;
  const Region& region = handle.log().region();
  const bool is_respite = region->gate.respite_steps.load() != 0 && !ExclusiveGate::holder(region);
  for (Job& job : jobs) {
    if (job.state != Job::State::ready || (job.is_lock() && !job.place)) continue;
    if (job.is_lock() && (is_respite || !job.place->is_near_front())) {
      if (next_lock == nullptr) next_lock = &job;
      continue;
    }
    const bool goes_alone = job.is_lock() || job.bytes.size() > small_request_bytes;
    if ((goes_alone || trials.size() + job.request.members.size() > members_max) && !try_commit(trials))
      return;
    if (job.is_lock()) return try_lock(job, wait_slice);
    for (size_t member = job.verdict.committed; member < job.request.members.size(); ++member)
      trials.push_back({&job, member});
    if (goes_alone && !try_commit(trials)) return;
  }
  if (try_commit(trials) && next_lock != nullptr) try_lock(*next_lock, poll_max);
}

// Returns when to look again.
Nanos Applier::Parts::refuse_overdue() {
  const Nanos now = platform::now();
  Nanos next = claims.tend() ? poll_max : idle_poll;
  for (Job& job : jobs) {
    if (job.state == Job::State::is_answered) continue;
    if (job.patience_left(now) > 0) {
      next = std::min(next, std::clamp((now - job.arrived_time) / 16, poll_min, poll_max));
    } else if (job.state == Job::State::has_lost) {
      answer(job, Outcome::lost);
    } else {
      reached("forward.overdue");
      const char* const what = job.state == Job::State::gives_way
                                   ? "a transaction that has priority on the same keys"
                               : locked || ExclusiveGate::holder(handle.log().region()) ? the_gates_holder
                                                                                        : "a turn to commit";
      refuse(job, Error(Errc::busy, concat("timed out waiting for ", what,
                                           "; nothing was committed, so try again or raise the timeout")));
    }
  }
  std::erase_if(jobs, [](const Job& job) { return job.state == Job::State::is_answered; });
  return next;
}

// False if no request for locks is left.
bool Applier::Parts::grant_locks() {
  return proxies.poll([&](Verdict verdict) {
    verdict.commit = last_commit();
    send(message_of(verdict));
  });
}

Applier::Applier(Engine& engine, std::string_view host, Send send, bool may_write)
    : parts_(std::make_unique<Parts>(engine, host, std::move(send), may_write)) {}

Applier::~Applier() = default;

Nanos Applier::apply(std::span<const std::string> messages) {
  Parts& parts = *parts_;
  for (const std::string& message : messages) parts.receive(message);
  if (!parts.opening) return idle_poll;
  if (!parts.channel) parts.try_open();
  if (!parts.channel) return poll_max;
  parts.grant_locks();
  parts.look_at_waiters();
  parts.run_jobs();
  parts.look_at_waiters();
  const bool has_lock_waiters = parts.grant_locks();
  return std::min(parts.refuse_overdue(), parts.is_in_line ? 0 : has_lock_waiters ? poll_min : idle_poll);
}

}  // namespace wharf::txn::forward
