// The shared state, as users see it.
#include <map>

#include "commit/exclusive_gate.h"
#include "diag/report.h"
#include "diag/troubles.h"
#include "handle/handle.h"
#include "handle/standby.h"

namespace wharf {
namespace {

// Less the generation numbers that recoveries skipped, which take no space.
uint64_t backlog_bytes(const Log& log, LogPosition horizon, LogPosition end) {
  const uint64_t segments = log.segments().count_between(generation_of(horizon), generation_of(end));
  const uint64_t bytes = segments * log.region().header().segment_bytes + offset_of(end);
  return bytes - std::min<uint64_t>(bytes, offset_of(horizon));
}

void add_snapshot(const OpenSnapshot& snapshot, Attachment& attachment) {
  if (attachment.snapshots++ == 0 || number_of(snapshot.position) < attachment.oldest_snapshot)
    attachment.oldest_snapshot = number_of(snapshot.position);
  attachment.oldest_snapshot_age =
      std::max(attachment.oldest_snapshot_age, std::chrono::nanoseconds(snapshot.age));
}

// The oldest snapshot keeps all the old versions. A later one is taken to keep those of its share of the time.
void share_out_retained(const Log& log, std::vector<Attachment>& attachments) {
  const LogPosition target = log.reset().target();
  const auto age = [&](const Attachment& attachment) {
    return attachment.snapshots == 0 ? 0 : log.distance(LogPosition{attachment.oldest_snapshot}, target);
  };
  uint64_t oldest = 1;
  for (const Attachment& attachment : attachments) oldest = std::max(oldest, age(attachment));
  const auto kept = static_cast<double>(log.region()->checkpoint.sweep.kept_bytes.get());
  for (Attachment& attachment : attachments) {
    attachment.retained_bytes =
        static_cast<uint64_t>(kept * (static_cast<double>(age(attachment)) / static_cast<double>(oldest)));
  }
}

diag::Report report_on(const Region& region) {
  return {region.diag(), std::bind_front(&Region::alive, &region)};
}

std::vector<Attachment> list_handles(const Handle& handle, diag::Report& report) {
  const Region& region = handle.log().region();
  const std::array<std::pair<std::optional<uint32_t>, const char*>, 4> roles = {{
      {Lease::holder(region->commit.turn), "committer"},
      {Lease::holder(region->flush.turn), "flusher"},
      {Lease::holder(region->checkpoint.turn), "checkpointer"},
      {ExclusiveGate::holder(region), "exclusive"},
  }};
  std::map<Incarnation, std::pair<Attachment, diag::Identity>> by_owner;
  for (uint32_t index = 0, count = region.slot_count(); index < count; ++index) {
    const Incarnation owner = region->slots[index].owner.load();
    auto& [attachment, identity] = by_owner[owner];
    identity.incarnation = owner;
    if (const std::optional<diag::Identity> signed_as = report.owner_of(index, owner)) {
      identity = *signed_as;
      report.count_commits(index, attachment);
    }
    for (const auto& [holder, role] : roles) {
      if (holder == index) attachment.roles.emplace_back(role);
    }
  }
  Attachment onlookers;
  onlookers.open = true;
  onlookers.roles = {"onlookers"};
  for (OpenSnapshot snapshot : find_snapshots(region, handle.files().main_reader())) {
    if (!snapshot.slot) {
      add_snapshot(snapshot, onlookers);
      continue;
    }
    const auto owner = by_owner.find(region->slots[*snapshot.slot].owner.load());
    if (owner == by_owner.end()) continue;
    auto& [attachment, identity] = owner->second;
    snapshot.age += identity.clock_offset - region.diag().identity().clock_offset;
    add_snapshot(snapshot, attachment);
  }
  std::vector<Attachment> attachments;
  for (auto& [owner, found] : by_owner) {
    static_cast<HandleInfo&>(found.first) = report.info_of(found.second);
    if (found.first.open) attachments.push_back(std::move(found.first));
  }
  if (handle.log().is_followed()) attachments.front().roles = {"onlooker"};
  if (onlookers.snapshots != 0) attachments.push_back(std::move(onlookers));
  share_out_retained(handle.log(), attachments);
  return attachments;
}

std::vector<OpenTransaction> list_transactions(const Handle& handle, diag::Report& report) {
  const Region& region = handle.log().region();
  const diag::Report::Surroundings around{.durable = number_of(handle.durable()),
                                          .confirmed = number_of(handle.confirmed()),
                                          .flusher = Lease::holder(region->flush.turn),
                                          .checkpointer = Lease::holder(region->checkpoint.turn)};
  std::vector<OpenTransaction> transactions;
  for (uint32_t index = 0, count = region.slot_count(); index < count; ++index) {
    if (auto found = report.transaction_in(index, region->slots[index].owner.load(), around))
      transactions.push_back(std::move(*found));
  }
  std::ranges::sort(transactions, std::greater(), &OpenTransaction::age);
  return transactions;
}

}  // namespace

Stats Handle::stats() const {
  const Log& log = session_.log();
  log.catch_up();
  const Region& region = log.region();
  const Counters& counters = region->counters;
  Stats stats;
  LogPosition horizon, durable, ordered;
  do {
    horizon = log.reset().horizon_position();
    durable = region->flush.durable.load();
    ordered = region->log.head.key();
  } while (log.reset().has_passed(horizon));
  stats.confirmed = number_of(std::min(confirmed(), durable));
  stats.lag_commits = role_of(log).lag_commits;
  stats.kept_log_bytes = log.segments().kept().count() * log.segments().stride();
  stats.horizon = number_of(horizon);
  stats.durable = number_of(durable);
  stats.ordered = number_of(ordered);
  stats.generation = generation_of(ordered);
  for (uint32_t index = 0, count = region.slot_count(); index < count; ++index) {
    const Slot& slot = region->slots[index];
    stats.commits += slot.commits.get();
    stats.conflicts += slot.conflicts.get();
    stats.commit_wait_ns += slot.commit_wait_ns.get();
  }
  stats.flushes = counters.flushes.get();
  stats.flush_ns = counters.flush_ns.get();
  stats.longest_sync_ns = counters.longest_sync_ns.load();
  stats.log_resets = counters.log_resets.get();
  stats.checkpointed_pages = counters.checkpointed_pages.get();
  stats.damaged_reads = counters.damaged_reads.get();
  stats.log_repairs = counters.log_repairs.get();
  stats.log_doubts = counters.log_doubts.get();
  stats.note_failures = counters.note_failures.get();
  stats.commit_takeovers = counters.commit_takeovers.get();
  stats.flush_takeovers = counters.flush_takeovers.get();
  stats.checkpoint_takeovers = counters.checkpoint_takeovers.get();
  stats.backlog_bytes = backlog_bytes(log, horizon, ordered);
  stats.main_file_bytes = files().main().status().size;
  stats.log_file_bytes = log.file().status().size;
  stats.retained_bytes = region->checkpoint.sweep.kept_bytes.get();
  report_on(region).count_errors(stats);
  return stats;
}

std::vector<Attachment> Handle::attachments() const {
  diag::Report report = report_on(region());
  return list_handles(*this, report);
}

std::string Handle::describe_oldest_reader() const {
  const std::vector<OpenSnapshot> found = find_snapshots(region(), files().main_reader());
  if (found.empty()) return "an unknown process";
  const std::optional<uint32_t> slot = std::ranges::min(found, {}, &OpenSnapshot::position).slot;
  return slot ? diag().describe_owner(*slot) : "a reader with no write access";
}

Diagnosis Handle::diagnose() const {
  diag::Report report = report_on(region());
  Diagnosis diagnosis = report.history();
  diagnosis.transactions = list_transactions(*this, report);
  diagnosis.handles = list_handles(*this, report);
  std::ranges::stable_sort(diagnosis.handles, std::greater(), &Attachment::oldest_snapshot_age);
  diagnosis.own_handle = static_cast<uint32_t>(incarnation());
  diagnosis.troubles = diag::find_troubles(diagnosis, number_of(ordered()));
  return diagnosis;
}

}  // namespace wharf
