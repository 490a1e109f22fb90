#include "tree/builder.h"

#include "tree/value_pages.h"
#include "tree/writer.h"

namespace wharf::tree {

namespace {

[[gnu::always_inline]] inline bool try_append(NodeHeader& header, char* body, std::string_view key,
                                              size_t payload_bytes, const auto& write_payload) {
  const std::string_view suffix = key.substr(header.prefix_bytes);
  const std::string_view rest = suffix.substr(suffix.size() - rest_bytes(suffix.size()));
  const size_t pointer = sizeof header + header.prefix_bytes + header.count * sizeof(CellPointer);
  if (pointer + sizeof(CellPointer) + rest.size() + payload_bytes > header.cells_start) return false;
  if (header.count++ == 0) copy_bytes(body + sizeof header, key.substr(0, header.prefix_bytes));
  header.cells_start -= rest.size() + payload_bytes;
  store(body + pointer,
        CellPointer{header.cells_start, static_cast<uint16_t>(suffix.size()), head_of(suffix)});
  write_payload(copy_bytes(body + header.cells_start, rest));
  return true;
}

}  // namespace

Builder::OpenNode::OpenNode(const PageReader& pages, uint32_t level)
    : pages_(pages),
      header_{.level = static_cast<uint8_t>(level)},
      body_(pages.body_bytes()),
      spare_(pages.body_bytes()),
      last_key_(key_bytes_max(pages.body_bytes())) {
  restart(0);
}

void Builder::OpenNode::restart(PageId first_child) {
  header_ = {.kind = PageKind::node,
             .level = header_.level,
             .first_child = first_child,
             .cells_start = static_cast<uint16_t>(body_.size())};
  longest_key_bytes_ = 0;
}

Node Builder::OpenNode::view() {
  store(body_.data(), header_);
  return {pages_, 0, body_.data()};
}

bool Builder::OpenNode::try_add(std::string_view key, const Payload& payload) {
  uint32_t common = key.size();
  if (count() > 0) {
    const std::string_view shared = last_key().substr(0, common_bytes_);
    common = has_prefix(key, shared) ? shared.size() : std::ranges::mismatch(key, shared).in1 - key.begin();
  }
  const uint32_t longest = std::max<uint32_t>(longest_key_bytes_, key.size());
  const uint16_t prefix_bytes = std::min(common, rest_bytes(longest));
  const auto write_payload = [&](char* to) { payload.copy_to(to); };
  if (count() == 0) header_.prefix_bytes = prefix_bytes;
  if (prefix_bytes == header_.prefix_bytes) {
    if (!try_append(header_, body_.data(), key, payload.size(), write_payload)) return false;
  } else {
    const Node old = view();
    NodeHeader header = header_;
    header.count = 0;
    header.cells_start = spare_.size();
    header.prefix_bytes = prefix_bytes;
    std::string old_key(old.prefix());
    old_key.resize(longest + head_bytes);
    for (uint32_t index = 0; index < old.count(); ++index) {
      const size_t key_bytes = old.prefix().size() + old.copy_suffix(index, &old_key[old.prefix().size()]);
      const std::string_view stored = old.payload(index);
      if (!try_append(header, spare_.data(), {old_key.data(), key_bytes}, stored.size(),
                      [&](char* to) { copy_bytes(to, stored); }))
        return false;
    }
    if (!try_append(header, spare_.data(), key, payload.size(), write_payload)) return false;
    header_ = header;
    body_.swap(spare_);
  }
  copy_bytes(last_key_.data(), key);
  last_key_bytes_ = key.size();
  common_bytes_ = common;
  longest_key_bytes_ = longest;
  return true;
}

PageId Builder::OpenNode::take_back_last_child() {
  const Node node = view();
  header_.cells_start = node.pointer(--header_.count - 1).offset;
  return node.child(node.count());
}

// The free bytes may hold rows of earlier nodes, which would outlive their erasure there.
ByteSpan Builder::OpenNode::finish(uint8_t root_flags) {
  header_.root_flags = root_flags;
  const uint32_t free_bytes = view().free_bytes();
  std::fill_n(body_.data() + header_.cells_start - free_bytes, free_bytes, '\0');
  return body_;
}

Builder::Builder(const PageReader& pages, PageSink& sink) : pages_(pages), sink_(sink) {
  open_.emplace_back(pages, 0);
}

void Builder::add(std::string_view key, std::string_view bytes, bool flag) {
  check_row_size(pages_, key.size(), bytes.size());
  if (open_[0].count() > 0 && compare_keys(key, open_[0].last_key()) <= 0) {
    fail(Errc::invalid_argument, pages_.path(),
         "a key of the bulk load is not greater than the one before it; sort the rows and remove "
         "duplicates");
  }
  usable_ = false;
  const Value value = write_value(sink_, pages_.body_bytes(), key.size(), bytes, flag);
  if (value.is_large()) root_flags_ = NodeHeader::has_large_values;
  add_entry(0, key, Payload(value));
  usable_ = true;
}

PageId Builder::finish() {
  for (uint32_t level = 0; level + 1 < open_.size(); ++level) close(level);
  return write_node(open_.back(), root_flags_);
}

void Builder::add_entry(uint32_t level, std::string_view key, const Payload& payload) {
  OpenNode& node = open_[level];
  if (node.try_add(key, payload)) return;
  // A branch holds its last child back for the next, which thus has two even if no more come.
  const PageId held_back = level == 0 ? 0 : node.take_back_last_child();
  close(level);
  node.lower_bound = level == 0 ? separator_between(node.last_key(), key) : node.last_key();
  node.restart(held_back);
  const bool fits = node.try_add(key, payload);
  INVARIANT(fits);
}

void Builder::close(uint32_t level) {
  const PageId id = write_node(open_[level], 0);
  if (level + 1 == open_.size()) return open_.emplace_back(pages_, level + 1).restart(id);
  add_entry(level + 1, open_[level].lower_bound, Payload(id));
}

PageId Builder::write_node(OpenNode& node, uint8_t root_flags) {
  const PageId id = sink_.take(1).first;
  sink_.write(id, node.finish(root_flags));
  return id;
}

}  // namespace wharf::tree
