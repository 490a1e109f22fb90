#include "tree/entries.h"

namespace wharf::tree {
namespace {

// The length of the keys' common prefix, or `limit` if that is less.
uint32_t common_bytes(const Entry& left, const Entry& right, uint32_t limit) {
  limit = std::min({limit, left.key_bytes(), right.key_bytes()});
  uint32_t common = left.prefix == right.prefix ? std::min(left.prefix_bytes, right.prefix_bytes) : 0;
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

uint32_t stored_bytes(const Entry& entry, uint32_t prefix_bytes) {
  return sizeof(Slot) + rest_bytes(entry.key_bytes() - prefix_bytes) + entry.payload_bytes;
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

Entries::Entries(uint32_t body_bytes, uint32_t level)
    : body_bytes_(body_bytes),
      level_(level),
      arena_(inline_.data(), inline_.size(), std::pmr::new_delete_resource()),
      entries_(&arena_) {}

void Entries::reset(uint32_t level) {
  level_ = level;
  entries_ = std::pmr::vector<Entry>(&arena_);
  arena_.release();
}

void Entries::add_node(const Node& node, std::string_view lower_bound) {
  entries_.reserve(entries_.size() + node.count() + 2);
  if (!node.is_leaf()) insert(size(), lower_bound, Payload(node.child(0)));

  // A head is half the size of its slot, so the copies are smaller than the node.
  char* const prefix = allocate(body_bytes_);
  char* next = copy_bytes(prefix, node.prefix());
  const uint16_t prefix_bytes = node.prefix().size();
  for (uint32_t index = 0; index < node.count(); ++index) {
    const std::string_view payload = node.payload(index);
    const uint16_t suffix_bytes = node.slot(index).suffix_bytes;
    if ((next - prefix) + head_bytes + rest_bytes(suffix_bytes) + payload.size() > body_bytes_) {
      node.damaged("its cells overlap");
    }
    node.copy_suffix(index, next);
    entries_.push_back({prefix, next, prefix_bytes, suffix_bytes, static_cast<uint16_t>(payload.size())});
    next = copy_bytes(next + suffix_bytes, payload);
  }
}

void Entries::insert(uint32_t index, std::string_view key, const Payload& payload) {
  char* const copy = allocate(key.size() + payload.size());
  payload.copy_to(copy_bytes(copy, key));
  entries_.insert(entries_.begin() + index,
                  {copy, copy, 0, static_cast<uint16_t>(key.size()), static_cast<uint16_t>(payload.size())});
}

uint32_t Entries::reach_forward(uint32_t begin, uint32_t spare_bytes) const {
  Measure measure;
  for (uint32_t index = begin + unkeyed(); index < size(); ++index) {
    measure.include(entries_, index);
    if (measure.bytes() + spare_bytes > node_capacity(body_bytes_)) return index;
  }
  return size();
}

uint32_t Entries::reach_backward(uint32_t end) const {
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

void Entries::write(uint32_t begin, uint32_t end, char* body) const {
  const auto old = load<NodeHeader>(body);
  NodeHeader header{
      .kind = PageKind::node, .level = static_cast<uint8_t>(level_), .root_flags = old.root_flags};
  header.first_child = level_ == 0 ? old.first_child + 1 : load<PageId>(entries_[begin++].payload().data());

  Measure measure;
  for (uint32_t index = begin; index < end; ++index) measure.include(entries_, index);
  INVARIANT(measure.bytes() <= node_capacity(body_bytes_));
  const uint32_t prefix_bytes = measure.prefix_bytes();
  if (begin < end) entries_[begin].copy_key(0, prefix_bytes, body + sizeof header);

  char* slot = body + sizeof header + prefix_bytes;
  uint16_t offset = body_bytes_;
  for (uint32_t index = begin; index < end; ++index, slot += sizeof(Slot)) {
    const Entry& entry = entries_[index];
    const uint16_t suffix_bytes = entry.key_bytes() - prefix_bytes;
    const uint32_t rest = rest_bytes(suffix_bytes);
    char head[head_bytes] = {};
    entry.copy_key(prefix_bytes, entry.key_bytes() - rest, head);
    offset -= rest + entry.payload_bytes;
    entry.copy_key(entry.key_bytes() - rest, entry.key_bytes(), body + offset);
    copy_bytes(body + offset + rest, entry.payload());
    store(slot, Slot{offset, suffix_bytes, head_of({head, head_bytes})});
  }
  header.count = end - begin;
  header.cells_start = offset;
  header.prefix_bytes = prefix_bytes;
  store(body, header);
}

}  // namespace wharf::tree
