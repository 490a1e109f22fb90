#include "txn/priority/claim_keys.h"

#include "base/checksum.h"
#include "platform/atomic.h"

namespace wharf::txn {
namespace {

constexpr uint64_t every_bit = ~uint64_t{0};
constexpr uint64_t summarized_rows_max = 64;
constexpr uint64_t names_table = 0;
constexpr uint32_t bounds_per_block = 32;

// The multiplication spreads keys that differ in a few bits, which a CRC alone maps linearly.
uint64_t summary_bit(uint64_t table, Bytes key) {
  return uint64_t{1} << (checksum(key, table) * 0x9E3779B97F4A7C15 >> 58);
}

// A cursor's limit may have any length. Cut to one byte more than a key, it has the same keys on each side.
void set_bound(std::string& bound, uint64_t table, std::optional<Bytes> key) {
  const uint64_t prefix = __builtin_bswap64(key ? table : table + 1);
  bound.assign(bytes_of(prefix).data(), sizeof prefix);
  if (key) bound.append(key->substr(0, limits::key_bytes_max + 1));
}

struct BoundHeader {
  uint16_t shared;
  uint16_t rest;
};

uint32_t blocks_for(uint32_t bounds) {
  return bounds / bounds_per_block + (bounds % bounds_per_block != 0 ? 1 : 0);
}

class BoundsWriter {
 public:
  void add(Bytes bound) {
    if (count_++ % bounds_per_block == 0) {
      offsets_.push_back(bounds_.size());
      last_.clear();
    }
    const size_t shared = std::ranges::mismatch(last_, bound).in1 - last_.begin();
    const BoundHeader header{static_cast<uint16_t>(shared), static_cast<uint16_t>(bound.size() - shared)};
    bounds_.append(bytes_of(header).data(), sizeof header).append(bound.substr(shared));
    last_ = bound;
  }

  std::string finish() const {
    std::string bytes(bytes_of(count_).data(), sizeof count_);
    for (const uint32_t offset : offsets_) bytes.append(bytes_of(offset).data(), sizeof offset);
    bytes += bounds_;
    return bytes;
  }

 private:
  uint32_t count_ = 0;
  std::vector<uint32_t> offsets_;
  std::string bounds_;
  std::string last_;
};

class BoundsReader {
 public:
  explicit BoundsReader(ByteSpan bytes) : bytes_(bytes) {
    count_ = std::min<size_t>(read<uint32_t>(0), bytes.size() / sizeof(BoundHeader));
  }

  bool covers_any(uint64_t table, KeyRange keys) {
    if (covers(table, keys.begin)) return true;
    const auto next = next_covered();
    return next && keys.ends_after(*next);
  }

  // Each side skips to the other's next key, so the cost follows whichever has fewer.
  template <class Map>
  bool covers_any_key(uint64_t table, const Map& written) {
    for (auto row = written.begin(); row != written.end();) {
      if (covers(table, row->first)) return true;
      const auto next = next_covered();
      if (!next) return false;
      row = written.lower_bound(*next);
    }
    return false;
  }

 private:
  // Leaves bound_ at the first one above the key, or empty if there is none.
  bool covers(uint64_t table, Bytes key) {
    set_bound(sought_, table, key);
    uint32_t block = 0;
    for (uint32_t end = blocks_for(count_); end - block > 1;) {
      const uint32_t middle = block + (end - block) / 2;
      read_bound(block_offset(middle));
      (bound_ > sought_ ? end : block) = middle;
    }
    size_t offset = block_offset(block);
    const uint32_t end = std::min(count_, (block + 1) * bounds_per_block + 1);
    for (uint32_t index = block * bounds_per_block; index < end; ++index) {
      offset = read_bound(offset);
      if (bound_ > sought_) return index % 2 == 1;
    }
    bound_.clear();
    return false;
  }

  // After a key that is not covered, the next one in its table that is.
  std::optional<Bytes> next_covered() const {
    if (!bound_.starts_with(Bytes(sought_).substr(0, sizeof(uint64_t)))) return std::nullopt;
    return Bytes(bound_).substr(sizeof(uint64_t));
  }

  size_t block_offset(uint32_t block) const {
    return (size_t{1} + blocks_for(count_)) * sizeof(uint32_t) +
           read<uint32_t>((size_t{1} + block) * sizeof(uint32_t));
  }

  // Returns the offset of the next.
  size_t read_bound(size_t offset) {
    const auto header = read<BoundHeader>(offset);
    bound_.resize(header.shared + header.rest);
    copy(bound_.data() + header.shared, offset + sizeof header, header.rest);
    return offset + sizeof header + header.rest;
  }

  template <class T>
  T read(size_t offset) const {
    T value{};
    copy(&value, offset, sizeof value);
    return value;
  }

  void copy(void* to, size_t offset, size_t size) const {
    if (offset + size <= bytes_.size()) platform::copy_shared(to, bytes_.data() + offset, size);
  }

  ByteSpan bytes_;
  uint32_t count_ = 0;
  std::string sought_;
  std::string bound_;
};

}  // namespace

ClaimedKeys::ClaimedKeys(const ReadSet& reads, Breadth breadth) {
  const auto add_point = [&](uint64_t table, Bytes key) {
    stretches_.push_back({table, {.begin = key}, true});
    summary_ |= summary_bit(table, key);
  };
  const auto add_range = [&](uint64_t table, KeyRange keys) {
    stretches_.push_back({table, keys, false});
    summary_ = every_bit;
  };
  if (reads.listing) add_range(names_table, {});
  for (const auto& [name, table] : reads.names) add_point(names_table, name);
  for (const Read& read : reads.keys) {
    if (read.for_feed) continue;
    if (read.kind == Read::Kind::point) {
      add_point(read.table, read.begin);
    } else if (!read.is_point() && !read.range().empty()) {
      add_range(read.table, read.range());
    }
  }
  if (breadth == Breadth::courses_too) {
    for (const Course& course : reads.courses) add_range(course.table, course.keys);
  }
  const auto beginning = [](const Stretch& stretch) { return std::pair(stretch.table, stretch.keys.begin); };
  if (!std::ranges::is_sorted(stretches_, {}, beginning)) std::ranges::sort(stretches_, {}, beginning);
  encode(1);
}

void ClaimedKeys::encode(size_t stretches_per_range) {
  BoundsWriter bounds;
  std::string reach;  // the end of the range that is being put together
  std::string bound;
  for (size_t i = 0; i < stretches_.size(); ++i) {
    const auto& [table, keys, is_point] = stretches_[i];
    set_bound(bound, table, keys.begin);
    if (i % stretches_per_range == 0 && bound > reach) {
      if (i != 0) bounds.add(reach);
      bounds.add(bound);
    }
    if (is_point) {
      bound.push_back('\0');
    } else {
      set_bound(bound, table, keys.end);
    }
    if (bound > reach) reach.swap(bound);
  }
  if (!stretches_.empty()) bounds.add(reach);
  bytes_ = bounds.finish();
}

bool ClaimedKeys::shrink_to(size_t bytes_max) {
  for (size_t joined = 1; bytes_.size() > bytes_max && joined < stretches_.size();) {
    joined *= 1 + bytes_.size() / bytes_max;
    encode(joined);
  }
  return bytes_.size() <= bytes_max;
}

bool overlaps(ByteSpan claimed, const WriteSet& writes) {
  BoundsReader bounds(claimed);
  if (bounds.covers_any_key(names_table, writes.names())) return true;
  for (const auto& [id, table] : writes.tables()) {
    if (table.dropped && bounds.covers_any(id, {})) return true;
    for (const auto& [begin, end] : table.erased) {
      if (bounds.covers_any(id, {begin, end})) return true;
    }
    if (bounds.covers_any_key(id, table.rows)) return true;
  }
  return false;
}

uint64_t summary_of(const WriteSet& writes) {
  if (!writes.names().empty()) return every_bit;
  uint64_t summary = 0;
  for (const auto& [id, table] : writes.tables()) {
    if (!table.erased.empty() || table.rows.size() > summarized_rows_max) return every_bit;
    for (const auto& [key, write] : table.rows) summary |= summary_bit(id, key);
  }
  return summary;
}

}  // namespace wharf::txn
