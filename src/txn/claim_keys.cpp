#include "txn/claim_keys.h"

#include "base/checksum.h"
#include "platform/atomic.h"

namespace wharf::txn {
namespace {

// Wrong about one key in five million, where there is room for it.
constexpr size_t filter_bytes_per_key = 4;
constexpr size_t filter_probes_max = 16;
constexpr uint64_t multiplier = 0x9E3779B97F4A7C15;
constexpr uint64_t every_bit = ~uint64_t{0};
constexpr uint64_t summarized_rows_max = 64;
constexpr Span no_span{{1}, {0}};
constexpr uint64_t names_table = 0;

// Cutting and padding keep the order of keys, though they make some equal. No key lies past the end.
Span::Key key_of(uint64_t table, std::optional<Bytes> key) {
  Span::Key result;
  result.fill(key ? 0 : 0xFF);
  char* bytes = reinterpret_cast<char*>(result.data());
  store(bytes, __builtin_bswap64(table));
  if (key) key->copy(bytes + sizeof table, result.size() - sizeof table);
  return result;
}

Span span_of(uint64_t table, KeyRange range) {
  return {key_of(table, range.begin), key_of(table, range.end)};
}

bool any_overlaps(std::span<const Span> spans, const Span& other) {
  return std::ranges::any_of(spans, [&](const Span& span) {
    return span.first <= other.last && other.first <= span.last && span.first <= span.last;
  });
}

// The multiplication spreads keys that differ in a few bits, which a CRC alone maps linearly.
uint64_t hash_of(uint64_t table, Bytes key) {
  const uint64_t hash = checksum(key, table) * multiplier;
  return hash ^ (hash >> 32);
}

uint64_t summary_bit(uint64_t hash) {
  return uint64_t{1} << (hash >> 58);
}

// A Bloom filter's size, stored just before its bits.
struct FilterShape {
  uint32_t bytes;
  uint32_t probes;

  static FilterShape for_keys(size_t count, size_t bytes_max) {
    const size_t bytes = std::min((count + 8) * filter_bytes_per_key, bytes_max);
    const size_t best_probes = bytes * 11 / 2 / (count + 1);  // ln 2 times the bits for each key
    return {static_cast<uint32_t>(bytes),
            static_cast<uint32_t>(std::clamp<size_t>(best_probes, 1, filter_probes_max))};
  }

  // Whether `test` holds for the byte index and bit mask of each of the key's probes.
  template <class Test>
  bool all_probes(uint64_t hash, Test test) const {
    for (uint32_t probe = 0; probe < probes; ++probe, hash = hash * multiplier + 1) {
      const uint64_t bit = (hash >> 32) * (uint64_t{bytes} * 8) >> 32;
      if (!test(bit / 8, 1U << (bit % 8))) return false;
    }
    return true;
  }
};

// Larger for keys that are further apart.
size_t gap_between(const Span::Key& low, const Span::Key& high) {
  const auto [from, to] = std::ranges::mismatch(low, high);
  return from == low.end() ? 0 : (low.end() - from) * 256 + (*to - *from);
}

// Joins the spans into exactly `count`, keeping the widest gaps open.
std::vector<Span> coalesce(std::vector<Span> spans, size_t count) {
  const auto by_first = [](const Span& left, const Span& right) { return left.first < right.first; };
  if (!std::ranges::is_sorted(spans, by_first)) std::ranges::sort(spans, by_first);
  std::vector<std::pair<size_t, size_t>> gaps;  // width, and the span that follows
  for (size_t i = 1; i < spans.size(); ++i) {
    const Span::Key& reach = spans[i - 1].last;
    if (reach < spans[i].first) gaps.emplace_back(gap_between(reach, spans[i].first), i);
    spans[i].last = std::max(spans[i].last, reach);
  }
  const auto kept_end = gaps.begin() + static_cast<ptrdiff_t>(std::min(gaps.size(), count - 1));
  std::partial_sort(gaps.begin(), kept_end, gaps.end(), std::greater());
  std::vector<size_t> cuts;
  for (auto gap = gaps.begin(); gap != kept_end; ++gap) cuts.push_back(gap->second);
  if (!spans.empty()) cuts.push_back(spans.size());
  std::ranges::sort(cuts);

  std::vector<Span> joined;
  joined.reserve(count);
  size_t from = 0;
  for (const size_t cut : cuts)
    joined.push_back({spans[std::exchange(from, cut)].first, spans[cut - 1].last});
  joined.resize(count, no_span);
  return joined;
}

}  // namespace

uint64_t ClaimKeys::describe(const ReadSet& reads) const {
  const size_t spans_bytes = spans_each * sizeof(Span);
  char* const filter_at = bytes + 2 * spans_bytes + sizeof(FilterShape);
  const auto shape = FilterShape::for_keys(reads.keys.size() + reads.names.size(), bytes + size - filter_at);
  std::vector<unsigned char> filter(shape.bytes);
  std::vector<Span> ranges;
  std::vector<Span> points;
  points.reserve(reads.keys.size());
  uint64_t summary = 0;
  const auto add_point = [&](uint64_t table, Bytes key) {
    points.push_back(span_of(table, {key, key}));
    const uint64_t hash = hash_of(table, key);
    summary |= summary_bit(hash);
    shape.all_probes(hash, [&](size_t index, unsigned mask) { return (filter[index] |= mask) != 0; });
  };
  const auto add_range = [&](uint64_t table, KeyRange range) {
    ranges.push_back(span_of(table, range));
    summary = every_bit;
  };
  if (reads.listing) add_range(names_table, {});
  for (const auto& [name, table] : reads.names) add_point(names_table, name);
  for (const Read& read : reads.keys) {
    if (read.kind == Read::Kind::point) {
      add_point(read.table, read.begin);
    } else if (!read.is_point() && !read.range().empty()) {
      add_range(read.table, read.range());
    }
  }
  platform::copy_shared(bytes, coalesce(std::move(ranges), spans_each).data(), spans_bytes);
  platform::copy_shared(bytes + spans_bytes, coalesce(std::move(points), spans_each).data(), spans_bytes);
  platform::copy_shared(filter_at - sizeof shape, &shape, sizeof shape);
  platform::copy_shared(filter_at, filter.data(), filter.size());
  return summary;
}

bool ClaimKeys::overlaps(const WriteSet& writes) const {
  const size_t spans_bytes = 2 * spans_each * sizeof(Span);
  std::array<Span, 2 * spans_max> copy;
  platform::copy_shared(copy.data(), bytes, spans_bytes);
  const std::span<const Span> all(copy.data(), 2 * spans_each);

  FilterShape shape{};
  const char* const filter_at = bytes + spans_bytes + sizeof shape;
  platform::copy_shared(&shape, filter_at - sizeof shape, sizeof shape);
  shape.bytes = std::min<size_t>(shape.bytes, bytes + size - filter_at);
  shape.probes = std::min<size_t>(shape.probes, filter_probes_max);
  const auto in_filter = [&](uint64_t hash) {
    return shape.all_probes(hash, [&](size_t index, unsigned mask) {
      unsigned char byte = 0;
      platform::copy_shared(&byte, filter_at + index, 1);
      return (byte & mask) != 0;
    });
  };
  const auto covers = [&](uint64_t table, Bytes key) {
    const Span point = span_of(table, {key, key});
    return any_overlaps(all.first(spans_each), point) ||
           (in_filter(hash_of(table, key)) && any_overlaps(all.last(spans_each), point));
  };
  for (const auto& [name, table] : writes.names()) {
    if (covers(names_table, name)) return true;
  }
  for (const auto& [id, table] : writes.tables()) {
    if (table.dropped && any_overlaps(all, span_of(id, {}))) return true;
    for (const auto& [begin, end] : table.erased) {
      if (any_overlaps(all, span_of(id, {begin, end}))) return true;
    }
    for (const auto& [key, write] : table.rows) {
      if (covers(id, key)) return true;
    }
  }
  return false;
}

uint64_t summary_of(const WriteSet& writes) {
  if (!writes.names().empty()) return every_bit;
  uint64_t summary = 0;
  for (const auto& [id, table] : writes.tables()) {
    if (!table.erased.empty() || table.rows.size() > summarized_rows_max) return every_bit;
    for (const auto& [key, write] : table.rows) summary |= summary_bit(hash_of(id, key));
  }
  return summary;
}

}  // namespace wharf::txn
