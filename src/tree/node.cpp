#include "tree/node.h"

#include <tuple>

#include "base/hooks.h"
#include "base/preload.h"

namespace wharf::tree {

Payload::Payload(PageId child) : front_bytes_(sizeof child) {
  store(front_, child);
}

bool Payload::equals(std::string_view stored) const {
  return stored.starts_with({front_, front_bytes_}) && stored.substr(front_bytes_) == back_;
}

// When heads are equal and one suffix ends within its head, it is a prefix of the other.
[[gnu::always_inline]] inline int Node::compare_suffix(CellPointer stored, uint32_t head,
                                                       std::string_view suffix) const {
  if (stored.head != head) return stored.head < head ? -1 : 1;
  if (stored.suffix_bytes <= head_bytes || suffix.size() <= head_bytes) {
    return static_cast<int>(stored.suffix_bytes > suffix.size()) -
           static_cast<int>(stored.suffix_bytes < suffix.size());
  }
  return compare_keys(rest(stored), suffix.substr(head_bytes));
}

int Node::compare(uint32_t index, std::string_view key) const {
  if (const int order = compare_keys(prefix(), key.substr(0, prefix_bytes_)); order != 0) return order;
  key.remove_prefix(prefix_bytes_);
  return compare_suffix(pointer(index), head_of(key), key);
}

// The first and the number of the pointers to search. Cells are mostly in order, so theirs are asked for at once too.
std::pair<size_t, size_t> Node::narrow_by_guide(uint32_t head, SearchGuide& guide) const {
  const auto edge = [&](uint32_t part) {
    return (count_ * part + SearchGuide::parts - 1) / SearchGuide::parts;
  };
  if (!std::exchange(guide.is_made, true)) {
    for (uint32_t part = 0; part < guide.heads.size(); ++part)
      guide.heads[part] = pointer(edge(part + 1) - 1).head;
    for (uint32_t part = 0; part < guide.cells.size(); ++part)
      guide.cells[part] = pointer(std::max(edge(part), 1U) - 1).offset;
  }
  uint32_t part = 0;
  for (const uint32_t last : guide.heads) part += last < head ? 1 : 0;
  const uint32_t first = edge(part), size = edge(part + 1) - first;
  preload(body_ + pointer_offset(first), size * sizeof(CellPointer) + cache_line_bytes);
  const uint32_t one = guide.cells[part], other = guide.cells[part + 1];
  for (const uint32_t offset : {one, (one + other) / 2, other}) preload(body_ + offset, 1);
  return {first, size};
}

// An eight-way search. Its probes do not wait for each other's cache misses, and no branch depends on them.
uint32_t Node::count_heads_below(uint32_t head, SearchGuide* guide) const {
  constexpr size_t ways = 8;
  const char* heads = body_ + pointer_offset(0) + offsetof(CellPointer, head);
  const auto is_below = [&](size_t index) -> size_t {
    return load<uint32_t>(heads + index * sizeof(CellPointer)) < head;
  };
  // The lowest branches are too many to stay in the processor's cache.
  const bool is_guided =
      guide != nullptr && (count_ >= 4 * SearchGuide::parts || sometimes("tree.guides_search"));
  if (level_ == 1 && !is_guided) preload(heads, count_ * sizeof(CellPointer));
  size_t low = 0;
  size_t size = count_;
  if (is_guided) std::tie(low, size) = narrow_by_guide(head, *guide);
  while (size >= ways) {
    const size_t part = size / ways;
    size_t parts_below = 0;
#pragma GCC unroll 8
    for (size_t way = 1; way < ways; ++way) parts_below += is_below(low + way * part - 1);
    low += parts_below * part;
    size -= (ways - 1) * part;
  }
  size_t below = low;
  for (size_t index = low; index < low + size; ++index) below += is_below(index);
  return below;
}

Place Node::search(std::string_view key, SearchGuide* guide) const {
  if (const int order = compare_keys(prefix(), key.substr(0, prefix_bytes_)); order != 0 || count_ == 0) {
    return {order > 0 ? 0 : count(), false};
  }
  key.remove_prefix(prefix_bytes_);
  const uint32_t head = head_of(key);

  uint32_t low = count_heads_below(head, guide);

  // Few keys share a head as a rule, so gallop from the first that may.
  uint32_t high = count_;
  for (uint32_t stride = 0; low < high; stride = stride * 2 + 1) {
    const uint32_t probe = low + std::min(stride, (high - low) / 2);
    const int order = compare_suffix(pointer(probe), head, key);
    if (order == 0) return {probe, true};
    if (order < 0) {
      low = probe + 1;
    } else {
      high = probe;
    }
  }
  return {low, false};
}

bool Node::try_step_to(std::string_view key, Place& place) const {
  if (count_ == 0 || !has_prefix(key, prefix())) return false;
  key.remove_prefix(prefix_bytes_);
  const uint32_t head = head_of(key);
  uint32_t index = std::min<uint32_t>(place.index, count_ - 1);
  int order = compare_suffix(pointer(index), head, key);
  if (order > 0) return false;
  if (order < 0) order = ++index == count_ ? 1 : compare_suffix(pointer(index), head, key);
  if (order < 0) return false;
  place = {index, order == 0};
  return true;
}

std::string Node::key(uint32_t index) const {
  std::string key(prefix());
  key.resize(prefix_bytes_ + head_bytes + pointer(index).suffix_bytes);
  key.resize(prefix_bytes_ + copy_suffix(index, key.data() + prefix_bytes_));
  return key;
}

void Node::take_paged_part(Value& value) const {
  if (value.local.size() < sizeof(PagedPart)) damaged("a large value's reference is cut short");
  const auto part = load<PagedPart>(value.local.data());
  value.local.remove_prefix(sizeof part);
  value.paged_bytes = part.bytes & ~PagedPart::indexed;
  value.indexed = (part.bytes & PagedPart::indexed) != 0;
  value.page = part.page;
  if (!value.is_large() || value.size() > limits::value_bytes_max ||
      (!value.local.empty() && value.paged_bytes % body_bytes_ != 0)) {
    damaged("a large value has an impossible size");
  }
  if (value.page <= first_user_page || value.page >= limits::pages_max) {
    damaged("a large value's page is out of range");
  }
}

}  // namespace wharf::tree
