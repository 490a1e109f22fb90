#include "tree/writer.h"

#include "tree/entries.h"
#include "tree/node_editor.h"
#include "tree/reshape.h"
#include "tree/value_pages.h"

namespace wharf::tree {
namespace {

// The space page, a run page for it to spill into, and one page for freeing a value.
constexpr uint32_t space_pages_max = 3;

}  // namespace

PageId create_tree(PageEditor& pages) {
  const PageId root = allocate_page(pages);
  Entries(pages.body_bytes(), 0, pages.scratch()).write(0, 0, pages.create(root));
  return root;
}

void fail_row_size(const PageReader& pages, uint64_t key_bytes, uint64_t value_bytes) {
  if (key_bytes > key_bytes_max(pages.body_bytes())) {
    fail(Errc::limit_exceeded, pages.path(), "a key of ", key_bytes, " bytes is over the limit of ",
         key_bytes_max(pages.body_bytes()), "; use a shorter key, or a hash of it");
  }
  fail(Errc::limit_exceeded, pages.path(), "a value of ", value_bytes, " bytes is over the limit of ",
       limits::value_bytes_max, "; divide it among several keys");
}

std::optional<Value> Writer::find(std::string_view key) {
  if (!path_.seek(key)) return std::nullopt;
  return path_.leaf().node.value(path_.leaf().index);
}

void Writer::put(std::string_view key, std::string_view value, bool flag) {
  check_row_size(*pages_, key.size(), value.size());
  const bool exists = path_.seek(key);
  if (exists && value.size() + key.size() > row_bytes_max(pages_->body_bytes())) {
    const Value old = path_.leaf().node.value(path_.leaf().index);
    if (const auto rewritten = try_rewrite_value(*pages_, old, value, flag))
      return store_row(key, true, *rewritten);
  }
  if (exists) release_value(path_.leaf().index);  // first, so that the new value may take its pages
  CommitSink sink(*pages_);
  store_row(key, exists, write_value(sink, pages_->body_bytes(), key.size(), value, flag));
}

void Writer::adopt(std::string_view key, const Value& value) {
  const bool exists = path_.seek(key);
  if (exists) release_value(path_.leaf().index);
  store_row(key, exists, value);
}

void Writer::store_row(std::string_view key, bool exists, const Value& value) {
  if (value.is_large()) NodeEditor::set_root_flag(*pages_, path_[0].node, NodeHeader::has_large_values);
  Step& at = path_.leaf();
  const Payload payload(value);
  const std::string_view old = exists ? at.node.payload(at.index) : std::string_view();
  if (old.size() == payload.size() && !value.is_large() && payload.equals(old)) return;

  NodeEditor leaf(*pages_, at.node);
  if (value.is_large()) leaf.touch();  // new bytes in the same pages leave the row as it was
  if (old.size() == payload.size()) return leaf.overwrite(at.index, payload);
  if (exists) leaf.remove(at.index, at.index + 1);
  if (!leaf.try_insert(at.index, key, payload)) insert_with_reshape(*pages_, path_, key, payload);
  if (payload.size() < old.size() && path_.depth() > 0) rebalance(*pages_, path_);
}

void Writer::release_value(uint32_t index) {
  const Value value = path_.leaf().node.value(index);
  if (value.is_large()) free_value(*pages_, value);
}

bool Writer::remove_row(std::string_view key, ValuePages value_pages) {
  if (!path_.seek(key)) return false;
  Step& at = path_.leaf();
  if (value_pages == ValuePages::free) release_value(at.index);
  NodeEditor(*pages_, at.node).remove(at.index, at.index + 1);
  return true;
}

bool Writer::erase(std::string_view key, ValuePages value_pages) {
  if (!remove_row(key, value_pages)) return false;
  rebalance(*pages_, path_);
  return true;
}

void Writer::erase_before(std::string_view key, std::string_view next) {
  if (!remove_row(key, ValuePages::free)) return;
  Step& at = path_.leaf();
  Place place{at.index};
  if (!at.node.try_step_to(next, place)) place = at.node.search(next);
  if (!place.exact) return rebalance(*pages_, path_);
  at.index = place.index;
}

bool Writer::has_no_row_between(std::string_view begin, std::string_view end) {
  path_.seek(begin);
  const Step& at = path_.leaf();
  return at.index < at.node.count() && at.node.compare(at.index, end) >= 0;
}

std::optional<std::string> Writer::erase_range(std::string_view begin, std::optional<std::string_view> end,
                                               ValuePages value_pages) {
  for (bool first_step = true;; first_step = false) {
    path_.seek(begin);
    if (path_.leaf().index == path_.leaf().node.count() && !path_.step_leaf(Direction::forward)) {
      return std::nullopt;
    }
    const Step& at = path_.leaf();
    if (end && at.node.compare(at.index, *end) >= 0) return std::nullopt;
    if (!first_step && pages_->pages_left() < erase_pages_max()) return at.node.key(at.index);
    if (!drop_next_leaves(end, value_pages)) erase_in_leaf(end, value_pages);
  }
}

bool Writer::may_free_values(ValuePages value_pages) {
  return value_pages == ValuePages::free &&
         (path_[0].node.header().root_flags & NodeHeader::has_large_values) != 0;
}

// Frees, unread, the siblings after the path's leaf that cover only keys before `end`. Returns whether there were any.
bool Writer::drop_next_leaves(std::optional<std::string_view> end, ValuePages value_pages) {
  if (path_.depth() == 1 || may_free_values(value_pages) || (end && path_.leaf_ends_after(*end)))
    return false;
  const Step& parent = path_[path_.depth() - 2];
  const uint32_t stop = end ? parent.node.child_index(*end) : parent.node.count();
  // Each may take a page of the free list too.
  const uint32_t room = (pages_->pages_left() - std::min(pages_->pages_left(), erase_pages_max())) / 2;
  return stop > parent.index + 1 &&
         drop_leaves_after(*pages_, path_, std::min(stop - parent.index - 1, room));
}

// Erases the path's row and as many after it as the range and the commit allow.
void Writer::erase_in_leaf(std::optional<std::string_view> end, ValuePages value_pages) {
  Step& at = path_.leaf();
  uint32_t stop = std::max(at.index + 1, end ? at.node.search(*end).index : at.node.count());
  if (may_free_values(value_pages)) {
    const uint32_t pages_needed = erase_pages_max();
    for (uint32_t index = at.index; index < stop; ++index) {
      release_value(index);
      if (pages_->pages_left() < pages_needed) stop = index + 1;
    }
  }
  NodeEditor(*pages_, at.node).remove(at.index, stop);
  rebalance(*pages_, path_);
}

uint32_t Writer::erase_pages_max() {
  const uint32_t depth =
      path_.depth() > 0 ? path_.depth() : read_node(*pages_, path_.root()).node.level() + 1;
  return reshape_pages_max(depth) + space_pages_max;
}

}  // namespace wharf::tree
