#include "diag/conflicts.h"

namespace wharf::diag {
namespace {

constexpr Nanos conflict_detail_interval = 100 * platform::millisecond;

uint64_t name_of(const Site& site) {
  return tally_name(site.key, site.table * 4 + static_cast<uint64_t>(site.kind));
}

}  // namespace

void count_conflict(const Recorder& recorder, const Site& site,
                    const std::function<std::string()>& table_name) {
  const HostTime now = recorder.host_time(platform::now());
  const uint64_t name = name_of(site);
  auto* const entry = recorder.state().conflicts.add(name, 1, now);
  if (entry == nullptr || now - entry->detailed_at.get() < conflict_detail_interval) return;
  entry->detailed_at.set(now);
  entry->detail.store({name, recorder.identity(), site.kind, {table_name()}, {site.key}});
}

void note_writer(const Recorder& recorder, uint64_t table, std::string_view key) {
  State& state = recorder.state();
  const uint64_t name = name_of({ConflictNote::Kind::key, table, key});
  if (const auto* const entry = state.conflicts.find(name))
    state.writers[entry - state.conflicts.entries.data()].store({name, recorder.identity()});
}

void forget_keys(const Recorder& recorder) {
  for (auto& entry : recorder.state().conflicts.entries) {
    entry.name.set(0);
    entry.clear();
    entry.detail.clear();
  }
  for (Sealed<WriterNote>& writer : recorder.state().writers) writer.clear();
}

}  // namespace wharf::diag
