#include "txn/merge.h"

#include "base/hooks.h"

namespace wharf::txn {
namespace {

std::optional<KeyRange> find_erased(PageReader& pages, tree::Cursor& ranges, Bytes key, std::string& buffer) {
  const bool begins_there = ranges.seek(key) && ranges.key() == key;
  if (!begins_there && !ranges.seek_before(key)) return std::nullopt;
  const KeyRange range = erased_range_at(pages, ranges, buffer);
  return range.ends_after(key) ? std::optional(range) : std::nullopt;
}

tree::Found find_noting(PageReader& pages, PageId root, Bytes key, Read* read) {
  tree::Found found = tree::find(pages, root, key);
  if (read != nullptr) read->served_by(found.leaf.id());
  return found;
}

}  // namespace

bool layer_erases(PageReader& pages, const Layer& layer, Bytes key, Read* read) {
  if (layer.erased == 0) return false;
  LeafNotes notes(read);
  tree::Cursor ranges(pages, layer.erased, &notes);
  std::string buffer;
  return find_erased(pages, ranges, key, buffer).has_value();
}

tree::Found find_committed(PageReader& pages, const Shape& shape, Bytes key, Read* read) {
  for (const Layer& layer : shape.newest_first()) {
    reached("txn.read_through_layer");
    tree::Found found = find_noting(pages, layer.rows, key, read);
    if (found.value) return found.value->flag ? tree::Found{} : found;
    if (layer_erases(pages, layer, key, read)) return {};
  }
  return find_noting(pages, shape.base, key, read);
}

bool TreeSource::seek(std::optional<Bytes> key, Direction direction) {
  if (direction == Direction::forward) return key && rows.seek(*key);
  return key ? rows.seek_before(*key) : rows.last();
}

std::optional<KeyRange> TreeSource::erased_around(Bytes key) {
  if (erased_root_ == 0) return std::nullopt;
  if (!erased_) erased_ = std::make_unique<tree::Cursor>(pages_, erased_root_, observer_);
  return find_erased(pages_, *erased_, key, end_buffer_);
}

bool BufferSource::seek(std::optional<Bytes> key, Direction direction) {
  if (direction == Direction::backward) return writes->rows.seek_before(row, key);
  row = key ? writes->rows.lower_bound(*key) : writes->rows.end();
  return row != writes->rows.end();
}

bool BufferSource::seek_past(Bytes key, Direction direction) {
  if (direction == Direction::backward) return seek(key, direction);
  row = writes->rows.upper_bound(key);
  return row != writes->rows.end();
}

bool BufferSource::step(Direction direction) {
  return direction == Direction::forward ? ++row != writes->rows.end() : writes->rows.step_back(row);
}

MergeCursor::MergeCursor(PageReader& pages, const Shape& shape, KeyRange range, tree::LeafObserver* observer)
    : range_(range) {
  for (const Layer& layer : shape.newest_first()) {
    layers_.push_back(std::make_unique<TreeSource>(pages, layer, observer));
  }
  if (shape.exists()) base_.emplace(pages, Layer{.rows = shape.base}, observer);
}

bool MergeCursor::seek(std::optional<Bytes> key, Direction direction, const TableWrites* writes) {
  direction_ = direction;
  input_count_ = 0;
  const auto add = [&](Source& source) { inputs_[input_count_++] = {&source, source.seek(key, direction)}; };
  buffer_.writes = writes;
  if (writes != nullptr) add(buffer_);
  for (const auto& layer : layers_) add(*layer);
  if (base_) add(*base_);
  return settle();
}

// The trees have passed only rows that are behind the cursor or in erased ranges, and those stay hidden.
bool MergeCursor::step_after_writes() {
  inputs_[0].on_row = buffer_.seek_past(key_, direction_);
  if (winner_ == 0) {
    step_below(0, key_);
  } else {
    step_past(winner_);
  }
  return settle();
}

bool MergeCursor::step_merged() {
  step_past(winner_);
  return settle();
}

// Moves on from where the inputs stand to the first row that nothing hides.
bool MergeCursor::settle() {
  for (;;) {
    winner_ = nearest();
    if (winner_ == input_count_) return false;
    Source& source = *inputs_[winner_].source;
    if (!in_range(source.key())) return false;
    if (skip_erased_range(winner_)) continue;
    if (source.is_tombstone()) {
      step_past(winner_);
      continue;
    }
    key_ = source.key();
    stored_ = &source == &buffer_ ? nullptr : static_cast<const TreeSource*>(&source);
    if (stored_ == nullptr) {
      buffered_ = buffer_.row->second;
      spilled_ = buffer_.row.block();
    }
    return true;
  }
}

// The topmost of the inputs whose key comes next, or input_count_ if all have run out.
uint32_t MergeCursor::nearest() const {
  uint32_t best = input_count_;
  for (uint32_t i = 0; i < input_count_; ++i) {
    if (!inputs_[i].on_row) continue;
    const auto beats = [&](Bytes other) {
      const Bytes key = inputs_[i].source->key();
      return direction_ == Direction::forward ? key < other : key > other;
    };
    if (best == input_count_ || beats(inputs_[best].source->key())) best = i;
  }
  return best;
}

// If an input above the winner erases its key, takes the winner out of that range in one seek.
bool MergeCursor::skip_erased_range(uint32_t winner) {
  Input& hidden = inputs_[winner];
  for (uint32_t above = 0; above < winner; ++above) {
    const auto range = inputs_[above].source->erased_around(hidden.source->key());
    if (!range) continue;
    const auto edge = direction_ == Direction::forward ? range->end : range->begin;
    hidden.on_row = hidden.source->seek(edge, direction_);
    return true;
  }
  return false;
}

void MergeCursor::step_below(uint32_t winner, Bytes key) {
  for (uint32_t below = winner + 1; below < input_count_; ++below) {
    Input& input = inputs_[below];
    if (input.on_row && input.source->key() == key) input.on_row = input.source->step(direction_);
  }
}

void MergeCursor::step_past(uint32_t winner) {
  if (winner + 1 < input_count_) step_below(winner, inputs_[winner].source->key());
  inputs_[winner].on_row = inputs_[winner].source->step(direction_);
}

}  // namespace wharf::txn
