// The shared state, as users see it.
#include <map>

#include "commit/exclusive_gate.h"
#include "diag/state.h"
#include "pager/pager.h"
#include "pager/standby.h"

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

}  // namespace

Stats Pager::stats() const {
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
  return stats;
}

std::vector<Attachment> Pager::attachments() const {
  const Region& region = session_.region();
  const std::array<std::pair<std::optional<uint32_t>, const char*>, 4> roles = {{
      {Lease::holder(region->commit.turn), "committer"},
      {Lease::holder(region->flush.turn), "flusher"},
      {Lease::holder(region->checkpoint.turn), "checkpointer"},
      {ExclusiveGate::holder(region), "exclusive"},
  }};
  std::map<Incarnation, Attachment> by_owner;
  for (uint32_t index = 0, count = region.slot_count(); index < count; ++index) {
    const Slot& slot = region->slots[index];
    Attachment& attachment = by_owner[slot.owner.load()];
    attachment.process_id = static_cast<int>(slot.process_id.get());
    if (const auto owner = region.diag().state().slots[index].identity.load())
      attachment.program = owner->program.view();
    for (const auto& [holder, role] : roles) {
      if (holder == index) attachment.roles.emplace_back(role);
    }
  }
  Attachment onlookers;
  onlookers.roles = {"onlookers"};
  for (const OpenSnapshot& snapshot : find_snapshots(region, files().main_reader())) {
    if (!snapshot.slot) {
      add_snapshot(snapshot, onlookers);
      continue;
    }
    const auto owner = by_owner.find(region->slots[*snapshot.slot].owner.load());
    if (owner != by_owner.end()) add_snapshot(snapshot, owner->second);
  }
  std::vector<Attachment> attachments;
  for (auto& [owner, attachment] : by_owner) {
    if (!region.alive(owner)) continue;
    attachments.push_back(std::move(attachment));
  }
  if (log().is_followed()) attachments.front().roles = {"onlooker"};
  if (onlookers.snapshots != 0) attachments.push_back(std::move(onlookers));
  share_out_retained(log(), attachments);
  return attachments;
}

}  // namespace wharf
