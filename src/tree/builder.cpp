#include "tree/builder.h"

#include "tree/value_pages.h"
#include "tree/writer.h"

namespace wharf::tree {

uint32_t Builder::OpenNode::add(std::string_view key, const Payload& payload) {
  const uint32_t index = entries.size();
  entries.insert(index, key, payload);
  if (index >= entries.unkeyed()) measure.include(entries.all(), index);
  return measure.bytes();
}

Builder::Builder(const PageReader& pages, PageSink& sink) : pages_(pages), sink_(sink) {
  open_.emplace_back(pages.body_bytes(), 0);
}

void Builder::add(std::string_view key, std::string_view bytes, bool flag) {
  check_row_size(pages_, key.size(), bytes.size());
  const std::span<const Entry> rows = open_[0].entries.all();
  if (!rows.empty() && key <= rows.back().key_piece(0)) {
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
  for (uint32_t level = 0; level + 1 < open_.size(); ++level) close(level, open_[level].entries.size());
  const Entries& top = open_.back().entries;
  return write_node(top, top.size(), root_flags_);
}

void Builder::add_entry(uint32_t level, std::string_view key, const Payload& payload) {
  if (level == open_.size()) open_.emplace_back(pages_.body_bytes(), level);
  OpenNode& node = open_[level];
  if (node.add(key, payload) <= node_capacity(pages_.body_bytes())) return;

  // A branch holds its last child back for the next, which thus has two even if no more come.
  const uint32_t end = node.entries.size() - 1 - node.entries.unkeyed();
  close(level, end);
  node.lower_bound = node.entries.separator(end);
  const PageId held_back = level == 0 ? 0 : load<PageId>(node.entries.all()[end].payload().data());
  node.entries.reset(level);
  node.measure = {};
  if (level > 0) node.add({}, Payload(held_back));
  node.add(key, payload);
}

void Builder::close(uint32_t level, uint32_t end) {
  add_entry(level + 1, open_[level].lower_bound, Payload(write_node(open_[level].entries, end, 0)));
}

PageId Builder::write_node(const Entries& entries, uint32_t end, uint8_t root_flags) {
  body_.assign(pages_.body_bytes(), 0);
  store(body_.data() + offsetof(NodeHeader, root_flags), root_flags);
  entries.write(0, end, body_.data());
  const PageId id = sink_.take(1).first;
  sink_.write(id, body_);
  return id;
}

}  // namespace wharf::tree
