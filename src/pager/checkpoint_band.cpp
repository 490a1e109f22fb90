#include "pager/checkpoint_band.h"

#include "base/hooks.h"

namespace wharf {
namespace {

// Freeing a band may take a new generation, so it must be more than one.
constexpr uint32_t generations_min = 2;
constexpr uint32_t bands_in_a_full_log = 16;
constexpr uint32_t whole_eighths_max = 3;  // of the cap: a little over what the pacer aims for
constexpr size_t records_per_progress = 256;

}  // namespace

Band find_band(const Log& log, Position origin, Position horizon, Position target,
               const std::function<void()>& show_progress) {
  const uint32_t cap = log.region().header().segments_cap;
  const uint32_t generations = std::max(generations_min, cap / bands_in_a_full_log);
  std::vector<Span> spans = log.spans(horizon, target);
  Band band{.end = target};
  if (spans.size() > std::max(generations, cap * whole_eighths_max / 8) && !planted("checkpoint_in_one_band")) {
    reached("checkpoint.several_bands");
    band.end = spans[generations].begin;
    spans.resize(generations);
  }

  const Position first_since = planted("band_skips_unwritten_page") ? 1 : origin;
  size_t records = 0;
  log.scan(spans, [&](ByteSpan record) {
    if (++records % records_per_progress == 0) show_progress();
    if (load<RecordHeader>(record.data()).kind != RecordKind::commit) return;
    for_each_entry(record, [&](uint32_t /*offset*/, const EntryHeader& entry) {
      if (entry.previous.position < first_since) band.pages.push_back(entry.page());
    });
  });
  return band;
}

}  // namespace wharf
