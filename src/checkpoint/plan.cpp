#include "checkpoint/plan.h"

#include <algorithm>

#include "base/hooks.h"

namespace wharf {
namespace {

// A checkpoint uses up generations itself, to name its horizon and to carry pages, so it must free more.
constexpr uint32_t generations_freed_min = 4;
constexpr uint32_t steps_per_progress = 256;
constexpr uint32_t carry_list_share = 16;  // a list is well under this part of the pages that it lists
constexpr uint32_t no_slice = slice_count;
constexpr uint64_t slice_choices = no_slice + 1;

// 64 MiB by default. Disks and their caches work in large units, and a stripe should span many.
uint32_t stripe_pages(const Region& region) {
  return std::max(1U, region.header().index_buckets / slice_count / 4);
}

uint32_t slice_of(const Region& region, PageId id) {
  return id / stripe_pages(region) % slice_count;
}

bool is_nearly_full(const Region& region, size_t generations) {
  return generations + 3 >= region.header().segments_cap * 7 / 8;
}

// Comes before the next plan is set, so that all its checkpointers list the same pages. A page that only one
// of them listed could be left half written when the target moves on.
void note_finished_slice(const Region& region, LogPosition horizon) {
  const Pair reach = region->checkpoint.planned_reach.load();
  const Pair target = region->checkpoint.planned_target.load();
  if (reach.key != target.key || reach.key >= horizon || reach.value % slice_choices == no_slice) return;
  region->checkpoint.slice_written_to.at(reach.value % slice_choices).raise(target.value);
}

void propose(const Log& log, bool urgent, CheckpointPlan& plan) {
  const Region& region = log.region();
  const SessionHeader& header = region.header();
  const uint64_t whole_bytes_max =
      urgent ? uint64_t{header.segments_cap} * header.segment_bytes / 4 : header.checkpoint_bytes * 3 / 2;
  plan.next_horizon = plan.target;
  if (log.distance(plan.horizon, plan.target) <= whole_bytes_max && !sometimes("checkpoint.in_turns")) return;

  const std::vector<Span> spans = log.spans(plan.horizon, plan.target);
  const LogPosition next_longest = std::min(slice_backlogs(region, plan.horizon)[1], plan.target);
  if (is_nearly_full(region, spans.size())) {
    if (spans.size() <= generations_freed_min) return;
    if (next_longest < spans[generations_freed_min].begin) {
      reached("checkpoint.by_age");
      plan.next_horizon = spans[std::max(generations_freed_min, header.segments_cap / slice_count)].begin;
      return;
    }
  }
  reached("checkpoint.by_slice");
  const auto& written = region->checkpoint.slice_written_to;
  plan.slice = std::ranges::min_element(written, {}, &Atomic<LogPosition>::load) - written.begin();
  plan.next_horizon = next_longest > plan.horizon ? next_longest : log.first_record_end(spans);
}

void add_slice(const Log& log, PageBuilder& versions, const CheckpointPlan& plan, uint32_t slice,
               const std::function<void()>& step, std::vector<PageId>& pages) {
  const Region& region = log.region();
  const LogPosition since = std::max(plan.horizon, region->checkpoint.slice_written_to[slice].load());
  const auto add = [&](const Link& newest) {
    if (newest.position < since || slice_of(region, newest.page) != slice) return;
    if (newest.position >= plan.target) {
      versions.find_chain(newest, since, plan.target);
      if (!versions.has_changes()) return;
    }
    pages.push_back(newest.page);
  };

  // In an index of whole rounds of stripes, a bucket's pages are all in one slice.
  const uint32_t buckets = region.header().index_buckets;
  const bool buckets_have_slices = buckets >= slice_count * stripe_pages(region);
  Buffer buffer;
  for (uint32_t index = 0; index < buckets; ++index) {
    if (buckets_have_slices && slice_of(region, index) != slice) continue;
    step();
    const Bucket bucket = load_bucket(region, index);
    add(bucket.newest);
    if (bucket.newest.position < since || !bucket.has_neighbours) continue;
    buffer.clear();
    const Entry entry = log.read_entry(bucket.newest, buffer);
    for (size_t at = 0; at < entry.header.neighbours; ++at) add(entry.neighbour(buffer, at));
  }
}

// A checkpoint's own records must not call for the next one, or it would go on with nobody committing.
bool has_grown_since(const Log& log, LogPosition begin) {
  const Region& region = log.region();
  const LogPosition durable = region->flush.durable.load();
  const uint64_t carried_bytes = region->checkpoint.carried_bytes.get();
  return log.distance(begin, durable) >= region.header().checkpoint_bytes + carried_bytes &&
         log.distance(Reset(region).horizon().carry_list, durable) >= carried_bytes / carry_list_share;
}

}  // namespace

bool checkpoint_due(const Log& log) {
  const Region& region = log.region();
  const LogPosition horizon = Reset(region).horizon_position();
  const LogPosition session_start = start_of(region.header().first_generation);
  const bool recovered_backlog = horizon < session_start && Reset(region).target() > horizon;
  return recovered_backlog || region->checkpoint.planned_target.key() == horizon ||
         has_grown_since(log, std::max(horizon, session_start));
}

std::array<LogPosition, slice_count> slice_backlogs(const Region& region, LogPosition horizon) {
  std::array<LogPosition, slice_count> backlogs{};
  std::ranges::transform(
      region->checkpoint.slice_written_to, backlogs.begin(),
      [&](const Atomic<LogPosition>& written) { return std::max(horizon, written.load()); });
  std::ranges::sort(backlogs);
  return backlogs;
}

std::optional<CheckpointPlan> agree_on_plan(const Log& log, LogPosition horizon, bool urgent) {
  const Region& region = log.region();
  const auto agreed = [&](auto& word, auto proposal) {
    word.raise({horizon, proposal});
    const Pair first = word.load();
    if (first.key != horizon) throw Overtaken{};
    return first.value;
  };
  const LogPosition durable = region->flush.durable.load();
  if (durable == horizon) return std::nullopt;
  note_finished_slice(region, horizon);
  CheckpointPlan plan{.horizon = horizon, .target = agreed(region->checkpoint.planned_target, durable)};
  log.reset().aim_at(plan.target);

  if (region->checkpoint.planned_reach.key() < horizon) propose(log, urgent, plan);
  const uint64_t reach =
      agreed(region->checkpoint.planned_reach,
             (plan.next_horizon - horizon) * slice_choices + plan.slice.value_or(no_slice));
  plan.next_horizon = horizon + reach / slice_choices;
  plan.slice =
      reach % slice_choices == no_slice ? std::nullopt : std::optional<uint32_t>(reach % slice_choices);
  return plan;
}

std::vector<PageId> planned_pages(const Log& log, PageBuilder& versions, const CheckpointPlan& plan,
                                  const std::function<void()>& show_progress) {
  const Region& region = log.region();
  uint32_t steps = 0;
  const std::function<void()> step = [&] {
    if (++steps % steps_per_progress == 0) show_progress();
  };
  std::vector<PageId> pages;
  if (plan.slice) add_slice(log, versions, plan, *plan.slice, step, pages);

  std::array<LogPosition, slice_count> written_to{};
  std::ranges::transform(region->checkpoint.slice_written_to, written_to.begin(), &Atomic<LogPosition>::load);
  if (plan.slice) written_to.at(*plan.slice) = plan.target;
  if (std::ranges::min(written_to) >= plan.next_horizon) return pages;
  log.scan(log.spans(plan.horizon, plan.next_horizon), [&](ByteSpan record) {
    step();
    const auto header = load<RecordHeader>(record.data());
    if (header.kind != RecordKind::commit) return;
    for_each_entry(record, [&](uint32_t /*offset*/, const EntryHeader& entry) {
      if (header.position >= written_to.at(slice_of(region, entry.page()))) pages.push_back(entry.page());
    });
  });
  return pages;
}

}  // namespace wharf
