#include "tree/entries.h"

#include "tree/placement.h"

namespace wharf::tree {
namespace {

// Leaves are reshaped in the turn to commit, and for so few bytes a call of the C library costs more than a loop.
constexpr uint32_t few_key_bytes = 8;

uint32_t common_bytes_from(uint32_t common, const Entry& left, const Entry& right, uint32_t limit) {
  while (common < limit) {
    const std::string_view one = left.key_piece(common).substr(0, limit - common);
    const std::string_view other = right.key_piece(common);
    const size_t size = std::min(one.size(), other.size());
    if (std::memcmp(one.data(), other.data(), size) != 0) {
      return common + (std::ranges::mismatch(one, other).in1 - one.begin());
    }
    common += size;
  }
  return limit;
}

// The length of the keys' common prefix, or `limit` if that is less.
inline uint32_t common_bytes(const Entry& left, const Entry& right, uint32_t limit) {
  limit = std::min(limit, std::min(left.key_bytes(), right.key_bytes()));
  uint32_t common = left.prefix == right.prefix ? std::min(left.prefix_bytes, right.prefix_bytes) : 0;
  if (limit > common + few_key_bytes) return common_bytes_from(common, left, right, limit);
  while (common < limit && left.key_byte(common) == right.key_byte(common)) ++common;
  return std::min(common, limit);
}

uint32_t stored_bytes(const Entry& entry, uint32_t prefix_bytes) {
  return sizeof(CellPointer) + rest_bytes(entry.key_bytes() - prefix_bytes) + entry.payload_bytes;
}

// Whether the entries fit under the prefix that their node has now, which lets its cells stay.
bool can_keep_prefix(std::span<const Entry> entries, const Measure& measure, uint32_t prefix_bytes,
                     uint32_t capacity) {
  if (prefix_bytes == measure.prefix_bytes()) return true;
  if (prefix_bytes > measure.common_prefix_bytes()) return false;
  uint32_t bytes = prefix_bytes;
  for (const Entry& entry : entries) bytes += stored_bytes(entry, prefix_bytes);
  return bytes <= capacity;
}

}  // namespace

void Entry::copy_key(uint32_t begin, uint32_t end, char* to) const {
  while (begin < end) {
    const std::string_view piece = key_piece(begin).substr(0, end - begin);
    to = copy_bytes(to, piece);
    begin += piece.size();
  }
}

void Measure::include(std::span<const Entry> entries, uint32_t index) {
  const Entry& entry = entries[index];
  if (begin_ == end_) {
    begin_ = index;
    common_bytes_ = entry.key_bytes();
  } else {
    common_bytes_ = common_bytes(entry, entries[index < begin_ ? begin_ : end_ - 1], common_bytes_);
  }
  begin_ = std::min(begin_, index);
  end_ = std::max(end_, index + 1);
  longest_key_bytes_ = std::max(longest_key_bytes_, entry.key_bytes());

  const uint32_t prefix_bytes = std::min(common_bytes_, rest_bytes(longest_key_bytes_));
  if (prefix_bytes == prefix_bytes_) {
    entry_bytes_ += stored_bytes(entry, prefix_bytes);
    return;
  }
  prefix_bytes_ = prefix_bytes;
  entry_bytes_ = 0;
  for (uint32_t i = begin_; i < end_; ++i) entry_bytes_ += stored_bytes(entries[i], prefix_bytes);
}

Entries::Entries(uint32_t body_bytes, uint32_t level, Scratch& scratch)
    : body_bytes_(body_bytes),
      level_(level),
      scratch_(scratch),
      arena_(scratch.entries.data(), scratch.entries.size(), std::pmr::new_delete_resource()),
      entries_(&arena_) {}

void Entries::reset(uint32_t level) {
  level_ = level;
  entries_ = std::pmr::vector<Entry>(&arena_);
  arena_.release();
}

void Entries::add_node(const Node& node, std::string_view lower_bound) {
  entries_.reserve(entries_.size() + node.count() + 2);
  if (!node.is_leaf()) insert(size(), lower_bound, Payload(node.child(0)));

  // A head is half the size of its pointer, so the copies are smaller than the node.
  char* const prefix = allocate(body_bytes_);
  char* next = copy_bytes(prefix, node.prefix());
  const uint16_t prefix_bytes = node.prefix().size();
  for (uint32_t index = 0; index < node.count(); ++index) {
    const std::string_view payload = node.payload(index);
    const uint16_t suffix_bytes = node.pointer(index).suffix_bytes;
    if ((next - prefix) + head_bytes + rest_bytes(suffix_bytes) + payload.size() > body_bytes_) {
      node.damaged("its cells overlap");
    }
    node.copy_suffix(index, next);
    entries_.push_back({prefix, next, prefix_bytes, suffix_bytes, static_cast<uint16_t>(payload.size()),
                        node.pointer(index).offset, node.id()});
    next = copy_bytes(next + suffix_bytes, payload);
  }
}

void Entries::insert(uint32_t index, std::string_view key, const Payload& payload) {
  char* const copy = allocate(key.size() + payload.size());
  payload.copy_to(copy_bytes(copy, key));
  entries_.insert(entries_.begin() + index,
                  {copy, copy, 0, static_cast<uint16_t>(key.size()), static_cast<uint16_t>(payload.size())});
}

[[gnu::flatten]] uint32_t Entries::reach_forward(uint32_t begin) const {
  Measure measure;
  for (uint32_t index = begin + unkeyed(); index < size(); ++index) {
    measure.include(entries_, index);
    if (measure.bytes() > node_capacity(body_bytes_)) return index;
  }
  return size();
}

[[gnu::flatten]] uint32_t Entries::reach_backward(uint32_t end) const {
  Measure measure;
  for (uint32_t index = end; index > unkeyed(); --index) {
    measure.include(entries_, index - 1);
    if (measure.bytes() > node_capacity(body_bytes_)) return index - unkeyed();
  }
  return 0;
}

uint32_t Entries::share(uint32_t begin, uint32_t parts) const {
  const auto weight = [&](uint32_t index) {
    return stored_bytes(entries_[index], entries_[index].prefix_bytes);
  };
  uint32_t total = 0;
  for (uint32_t index = begin; index < size(); ++index) total += weight(index);
  uint32_t end = begin;
  for (uint32_t taken = 0; end < size() && taken + weight(end) / 2 < total / parts; ++end)
    taken += weight(end);
  return end;
}

std::string Entries::separator(uint32_t index) const {
  const Entry& entry = entries_[index];
  uint32_t bytes = entry.key_bytes();
  // Below a branch lie keys that are not among the entries, so its separators must stay whole.
  if (level_ == 0) bytes = std::min(bytes, common_bytes(entries_[index - 1], entry, bytes) + 1);
  std::string key(bytes, '\0');
  entry.copy_key(0, bytes, key.data());
  return key;
}

void Entries::write(uint32_t begin, uint32_t end, char* body, PageId home) const {
  const auto old = load<NodeHeader>(body);
  NodeHeader header{
      .kind = PageKind::node, .level = static_cast<uint8_t>(level_), .root_flags = old.root_flags};
  header.first_child = level_ == 0 ? old.first_child + 1 : load<PageId>(entries_[begin++].payload().data());

  Measure measure;
  for (uint32_t index = begin; index < end; ++index) measure.include(entries_, index);
  INVARIANT(measure.bytes() <= node_capacity(body_bytes_));
  const std::span<const Entry> written = all().subspan(begin, end - begin);
  const bool in_place = home != 0 && std::ranges::count(written, home, &Entry::home) > 0 &&
                        can_keep_prefix(written, measure, old.prefix_bytes, node_capacity(body_bytes_));
  const uint32_t prefix_bytes = in_place ? old.prefix_bytes : measure.prefix_bytes();
  if (begin < end) written[0].copy_key(0, prefix_bytes, body + sizeof header);

  const auto present_offset = [&](const Entry& entry) {
    return in_place && entry.home == home ? entry.home_offset : uint16_t{0};
  };
  Cells cells(written.size(), scratch_);
  uint32_t cell_bytes = 0;
  for (uint32_t i = 0; i < written.size(); ++i) {
    cells[i] = {present_offset(written[i]),
                static_cast<uint16_t>(stored_bytes(written[i], prefix_bytes) - sizeof(CellPointer))};
    cell_bytes += cells[i].bytes;
  }
  const uint32_t pointers_start = sizeof header + prefix_bytes;
  const Placement placement =
      place_cells(cells, pointers_start + written.size() * sizeof(CellPointer), body_bytes_);
  for (uint32_t i = 0; i < written.size(); ++i) {
    const Entry& entry = written[i];
    const uint16_t suffix_bytes = entry.key_bytes() - prefix_bytes;
    const uint32_t rest = rest_bytes(suffix_bytes);
    uint32_t head = 0;
    for (uint32_t at = 0; at < suffix_bytes - rest; ++at)
      head |= uint32_t{entry.key_byte(prefix_bytes + at)} << (24 - 8 * at);
    store(body + pointers_start + i * sizeof(CellPointer), CellPointer{cells[i].offset, suffix_bytes, head});
    if (cells[i].offset == present_offset(entry)) continue;
    entry.copy_key(entry.key_bytes() - rest, entry.key_bytes(), body + cells[i].offset);
    copy_bytes(body + cells[i].offset + rest, entry.payload());
  }
  header.count = written.size();
  header.cells_start = placement.cells_start;
  header.dead_bytes = body_bytes_ - placement.cells_start - cell_bytes;
  header.hole_offset = placement.hole.offset;
  header.hole_bytes = placement.hole.bytes;
  header.prefix_bytes = prefix_bytes;
  store(body, header);
}

}  // namespace wharf::tree
