#include "pager/standby.h"

#include "base/hooks.h"
#include "commit/quorum_wait.h"
#include "files/quorum_file.h"
#include "platform/output.h"
#include "shared/confirmed.h"

namespace wharf {
namespace {

bool needs_rounds(const Region& region) {
  return awaits_relay(region) && node_settings(region).has(NodeSettings::by_quorum);
}

uint64_t take_read_ticket(NodeState& node) {
  const uint64_t ticket = node.read_ticket.fetch_add(1) + 1;
  Bell(node.relay_bell).ring();
  reached("node.took_read_ticket");
  return ticket;
}

bool may_have_shown_more(const Pager& pager) {
  const Region& region = pager.log().region();
  return confirmed(region).commit < region->history.certain.point().commit && needs_rounds(region) &&
         !pager.log().is_followed() && region->node.released_ticket.load() == 0;
}

bool opens_any_files(const Pager& pager) {
  return pager.options().read_only && pager.options().local_reads;
}

void await_members_files(const Pager& pager, bool is_relay) {
  const Region& region = pager.log().region();
  if (needs_rounds(region)) return;
  const FileSet& files = pager.files();
  const std::optional<uint64_t> id = read_quorum_file(files.path(), &files.main());
  if (!id && !is_quorum_required(files.path())) return;
  if (id == unreadable_id)
    fail_in_quorums_place(
        Errc::incompatible, files.path(),
        "holds files that are not that member's. This user cannot read its quorum file; give "
        "that the database's rights");
  if (id && *id != region.header().database_id)
    fail_in_quorums_place(Errc::incompatible, files.path(),
                          "holds another database; move that to another name");
  for (const Deadline deadline = pager.deadline(); !is_relay && !needs_rounds(region);
       platform::sleep_for(deadline.nap(Deadline::poll_interval))) {
    deadline.check_interrupted(pager.path(), "the relay");
    pager.log().catch_up();
    if (deadline.passed()) {
      if (!id) fail_for_lack_of_quorum(Errc::busy, files.path(), "these files are in no quorum");
      fail_in_quorums_place(
          Errc::busy, files.path(),
          "holds files from before that quorum; start wharf-relay, which brings them up to date");
    }
  }
}

[[noreturn]] void fail_cannot_ask(const Pager& pager, std::string_view what) {
  fail(Errc::busy, pager.path(), "a reader without write access cannot ask ", what,
       "; ask for a local read, or use a handle that may write the files");
}

// The host's relay has gone on to the new file. That is in this handle's folder, or in one that has taken the folder's place.
void check_is_not_replaced(const FileSet& files) {
  const auto is_another = [&](const platform::Path& path) { return is_name_of(path, files.main()) == false; };
  if (!is_another(files.path()) && !is_another(files.path().text())) return;
  fail(Errc::incompatible, files.path(),
       "is no longer the file that this handle opened, and no relay answers for that one; close the handle, "
       "and open the database again");
}

Finding look_up(Pager& pager, Ticket ticket) {
  return pager.ask_history([&](const History& history) { return history.find_token(ticket.token); });
}

[[noreturn]] void fail_lost_deferrals(const Pager& pager) {
  reached("node.reports_lost_deferrals");
  fail(Errc::outcome_unknown, pager.path(),
       "earlier deferred commits of this handle were not confirmed before its primary was replaced or the "
       "process that made them ended, and may be lost; this call committed nothing, so read the data to see "
       "what to do again, and reopen the "
       "database to defer more");
}

}  // namespace

void check_can_settle(const Pager& pager) {
  await_membership_for_final_answer(pager);
  if (const Lookout* lookout = pager.files().lookout(); lookout != nullptr && lookout->has_session())
    fail_cannot_ask(pager, "the writers to settle commits that are in doubt");
}

void await_latest(const Pager& pager, const Deadline& deadline) {
  const Region& region = pager.log().region();
  WriteGate(pager.log()).await_roll_call(deadline);
  if (!awaits_relay(region)) return;
  if (pager.files().lookout() != nullptr) fail_cannot_ask(pager, "the cluster which commit is the latest");
  NodeState& node = region->node;
  const uint64_t ticket = take_read_ticket(node);
  for (const Bell bell(node.readers_bell);;) {
    const uint32_t signal = bell.signal();
    if (node.released_ticket.load() >= ticket || !awaits_relay(region)) return;
    if (deadline.interrupted() || deadline.passed()) check_is_not_replaced(pager.files());
    deadline.check_interrupted(region.path(), "the cluster to answer");
    if (deadline.passed()) {
      fail<TimedOut>(
          Errc::busy, region.path(),
          "timed out waiting for the cluster to say which commit is the latest; see that its relay runs "
          "and reaches the other hosts, or ask for a local read, which may be out of date");
    }
    bell.wait(signal, deadline.nap(platform::second));
  }
}

bool ask_about_inherited_tail(const Pager& pager) {
  if (!may_have_shown_more(pager)) return false;
  take_read_ticket(pager.log().region()->node);
  return true;
}

void await_inherited_tail(const Pager& pager) {
  if (!ask_about_inherited_tail(pager)) return;
  reached("node.awaits_inherited_tail");
  const Bell bell(pager.log().region()->node.readers_bell);
  for (const Deadline deadline = pager.deadline();;) {
    const uint32_t signal = bell.signal();
    if (!may_have_shown_more(pager)) return;
    deadline.check(pager.path(), "this host's relay to learn whether its last commits were confirmed");
    bell.wait(signal, deadline.nap(Deadline::poll_interval));
  }
}

void await_membership(const Pager& pager, const Location& location) {
  if (!opens_any_files(pager)) await_members_files(pager, location.is_for_relay);
}

void await_membership_for_final_answer(const Pager& pager) {
  if (opens_any_files(pager)) await_members_files(pager, false);
  if (may_be_replaced(pager.log().region())) WriteGate(pager.log()).await_roll_call(pager.deadline());
}

void ask_if_replaced(const Pager& pager) {
  const Region& region = pager.log().region();
  if (!is_node(region) || !node_settings(region).is_member() || needs_rounds(region) ||
      pager.log().is_followed())
    return;
  if (region->node.read_ticket.load() == 0 && may_have_standbys(pager.files().path(), pager.files().main()))
    take_read_ticket(region->node);
}

RoleInfo role_of(const Log& log) {
  log.catch_up();
  const Region& region = log.region();
  const NodeState& node = region->node;
  const NodeRecord record = node_record(region);
  if (!record.settings.is_member()) return {};
  RoleInfo info{.role = WriteGate(log).is_open() ? Role::primary : Role::standby,
                .epoch = record.settings.is_rewriting() ? 0 : record.epoch,
                .by_quorum = needs_rounds(region)};
  const uint64_t heard_at = node.primary_heard_at.get();
  if (heard_at == 0) return info;
  for (const Counter& word : node.primary_address) info.primary_address += pack(word.get());
  info.primary_address.resize(strnlen(info.primary_address.data(), info.primary_address.size()));
  if (info.role == Role::primary) return info;
  const CommitNumber there = node.primary_confirmed.get();
  info.lag_commits = there - std::min(there, confirmed(region).commit);
  info.primary_silence = std::chrono::nanoseconds(
      std::max<platform::Nanos>(platform::now() - static_cast<platform::Nanos>(heard_at), 0));
  return info;
}

bool wait_until_primary(Pager& pager, const Deadline& deadline) {
  const Bell bell(pager.log().region()->node.role_bell);
  for (;;) {
    const uint32_t signal = bell.signal();
    if (WriteGate(pager.log()).is_open()) return true;
    deadline.check_interrupted(pager.path(), "this node to become the primary");
    if (deadline.passed()) return false;
    pager.files().check_is_current();
    bell.wait(signal, deadline.nap(platform::second));
  }
}

void await_at_least(Pager& pager, const Freshness& freshness) {
  const Deadline deadline = pager.deadline();
  bool is_finding = false;
  const auto find = [&] {
    is_finding = true;
    const Finding found =
        freshness.point
            ? pager.ask_history([&](const History& history) { return history.find(*freshness.point); })
            : pager.find(freshness.ticket);
    is_finding = false;
    return found;
  };
  // Here Errc::outcome_unknown says that the commit was lost, so a flush that is slow or fails must not give it.
  Fate fate = Fate::pending;
  const std::optional<Error> doubt =
      caught([&] { fate = await_settled(pager, find, deadline).fate; }, Errc::outcome_unknown);
  if (doubt && is_finding)
    throw Error(*doubt);  // the ticket was lost, which a second look may no longer know
  if (doubt) fate = find().fate;
  if (fate == Fate::confirmed) return;
  if (fate != Fate::pending) {
    fail(Errc::outcome_unknown, pager.path(), "does not have commit ", freshness.point.value().number,
         " of that epoch, or no longer knows whether it has; read the data to find out");
  }
  deadline.check(pager.path(), "this node to catch up with that commit");
  fail(Errc::io, pager.path(),
       "cannot show that commit until this host has stored it: ", doubt.value().what());
}

Finding await_settled(Pager& pager, const std::function<Finding()>& find, const Deadline& deadline) {
  for (;;) {
    const LogPosition seen = pager.confirmed();
    const Finding commit = find();
    if (commit.fate != Fate::pending || deadline.passed() || deadline.interrupted()) return commit;
    pager.files().check_is_current();
    pager.lane()->committer().await_flush(commit.latest, deadline);
    pager.await_commit_after(seen, deadline.nap(Deadline::poll_interval));
  }
}

void report_lost_deferrals(Pager& pager, const Committer& committer, bool gives_ticket,
                           const Deadline& deadline) {
  Deferrals& deferrals = pager.outcomes().deferrals();
  if (!is_node(pager.log().region()) && !deferrals.has_untold_loss()) return;
  const auto is_kept = [&](Ticket ticket) {
    if (is_plainly_confirmed(pager.log().region(), LogPosition{ticket.position})) return true;
    const auto find = [&] {
      const bool leads = WriteGate(pager.log()).admits(committer.tenure());
      const Finding found = look_up(pager, ticket);
      // A standby waits for an epoch that it does not know. Nothing more will come to a primary.
      return leads && found.point == Point{} ? Finding{Fate::absent} : found;
    };
    const Fate fate = await_settled(pager, find, deadline).fate;
    if (fate == Fate::pending) deadline.check(pager.path(), "the cluster to settle earlier deferred commits");
    return fate == Fate::confirmed;
  };
  deferrals.settle(committer.tenure(), is_kept);
  if (gives_ticket ? deferrals.has_untold_loss() : deferrals.take_new_loss()) fail_lost_deferrals(pager);
}

void await_deferred(Pager& pager, const Deadline& deadline) {
  if (pager.outcomes().deferrals().has_untold_loss()) fail_lost_deferrals(pager);
  if (is_plainly_confirmed(pager.log().region(), pager.outcomes().last_deferred())) return;
  const auto find = [&] { return pager.find(pager.outcomes().last_ticket()); };
  if (await_settled(pager, find, deadline).fate != Fate::pending) return;
  if (deadline.interrupted()) fail_unconfirmed(pager.path());
  give_up_on_quorum(pager.log().region());
}

// A machine that is restored with its memory can give one point to two commits, so to find it there proves nothing.
void fail_as_history_says(Pager& pager, Ticket ticket, const Deadline& deadline) {
  const auto find = [&] { return look_up(pager, ticket); };
  if (pager.outcomes().after_ordering([&] { return await_settled(pager, find, deadline).fate; }) ==
      Fate::absent) {
    reached("node.commit_was_lost");
    fail_not_primary(pager.path());
  }
  fail_outcome_unknown(pager.path(), "this node is no longer the primary");
}

}  // namespace wharf
