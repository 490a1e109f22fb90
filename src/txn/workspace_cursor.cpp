#include "txn/workspace_cursor.h"

#include "base/hooks.h"
#include "platform/faults.h"

namespace wharf::txn {
namespace {

// A walk is noted in stretches of about this many leaves, so that a change to one leaf costs only its
// stretch to compare. Each starts with a seek, which lists every leaf that the stretch depends on.
constexpr size_t stretch_leaves = 4;
constexpr uint64_t replaced_rows_min = 1024;  // fewer are overwritten more quickly than erased and grafted

}  // namespace

WorkspaceCursor::WorkspaceCursor(Workspace& workspace, Table table, Range range)
    : workspace_(workspace),
      table_(table),
      range_(std::move(range)),
      shape_(workspace.open(table)),
      writable_(workspace.sees_writes()),
      notes_(workspace.notes_reads_of(table.id) && shape_.exists()),
      merged_(workspace.lane(), shape_, view_of(range_), notes_ ? this : nullptr) {
  if (writable_) loan_ = workspace.loans().emplace(workspace.loans().end());
}

WorkspaceCursor::~WorkspaceCursor() {
  if (writable_) workspace_.loans().erase(loan_);
  end_streak();
  finish_read();
}

void WorkspaceCursor::finish_read() noexcept {
  if (!read_index_) return;
  workspace_.reads().finish(workspace_.reads().keys[*read_index_]);
  read_index_.reset();
}

void WorkspaceCursor::entered(const PageRef& leaf) {
  read().served_by(leaf.id());
}

bool WorkspaceCursor::seek(Bytes key) {
  start_ = std::max<Bytes>(key, range_.begin);  // a copy, since `key` may be the current row's
  return seek_past_gap(start_, Direction::forward);
}

bool WorkspaceCursor::seek_before(std::optional<Bytes> key) {
  if (range_.end && (!key || *key > *range_.end)) key = *range_.end;
  if (key) key = start_ = *key;
  return seek_past_gap(key, Direction::backward);
}

bool WorkspaceCursor::seek_past_gap(std::optional<Bytes> key, Direction direction) {
  end_streak();
  const WriteSet& writes = workspace_.writes();
  const TableWrites* const own = writes.find(table_.id);
  if (own == nullptr) return start_at(key, direction, false);
  const uint64_t revivals = writes.revivals(*own);
  const bool is_forward = direction == Direction::forward;
  const auto fits = [&](const std::optional<Gap>& gap) {
    return gap && gap->table == table_.id && gap->from == key && gap->is_forward == is_forward &&
           gap->revivals == revivals && gap->to >= range_.begin && (!range_.end || gap->to <= *range_.end);
  };
  // Each gap is made whole and then moved into place, since half of one would skip rows.
  if (fits(writes.last_gap())) gap_ = Gap(*writes.last_gap());
  if (!start_at(gap_ && fits(gap_) ? std::optional<Bytes>(gap_->to) : key, direction, false)) return false;
  Gap gap{std::optional<std::string>(key), is_forward, std::string(merged_.key()), table_.id, revivals};
  if (!is_forward) gap.to.push_back('\0');
  writes.last_gap() = Gap(gap);
  gap_ = std::move(gap);
  return true;
}

// After a move that failed, "no more rows" would be a wrong answer.
bool WorkspaceCursor::stay_off_rows() const {
  if (place_ == Place::no_row) return false;
  fail(Errc::invalid_argument, workspace_.handle().path(),
       "the cursor lost its place when its last move failed; seek to a key to go on");
}

void WorkspaceCursor::extend_streak() {
  const Bytes key = merged_.key();
  if (streak_.rows == 0) {
    streak_.first = key;
    streak_.began_at = workspace_.writes().version();
  }
  if (streak_.last.size() != key.size()) streak_.last.resize(key.size());
  tree::copy_bytes(streak_.last.data(), key);
  ++streak_.rows;
}

void WorkspaceCursor::end_streak() noexcept {
  const uint64_t rows = std::exchange(streak_.rows, 0);
  if (rows == 0 || (rows < replaced_rows_min && !sometimes("txn.replaces_few"))) return;
  if (workspace_.writes().has_rolled_back_since(streak_.began_at)) return;
  unrecorded("the note only saves time", [&] {
    const auto [low, high] = std::minmax(streak_.first, streak_.last);
    workspace_.note_replaced(table_, {low, high + '\0'});
  });
}

bool WorkspaceCursor::is_stretch_full() {
  return read().leaves.size() >= stretch_leaves + 2 * shape_.layer_count;
}

// Whether a walk from there starts where the current read did. A loop that seeks the same key again and again then has one note.
bool WorkspaceCursor::repeats_read(std::optional<Bytes> key, Direction direction) {
  if (!read_index_ || direction != merged_.direction() || is_stretch_full()) return false;
  return direction == Direction::forward ? key == Bytes(read().begin) : key == read().range().end;
}

bool WorkspaceCursor::step_with_care(Direction direction) {
  const bool same_read = direction == merged_.direction() && !(notes_ && is_stretch_full());
  const WriteSet& writes = workspace_.writes();
  const TableWrites* const own = writes_version_ != writes.version() ? writes.find(table_.id) : nullptr;
  const bool leaves_written_row = own != nullptr && own->rows.contains(merged_.key());
  leaves_written_row&& direction == merged_.direction() ? extend_streak() : end_streak();
  if (same_read && writes_version_ == writes.version()) {
    place_ = Place::lost;
    return arrive(merged_.step());
  }
  if (same_read && !writes.has_rolled_back_since(writes_version_) && merged_.writes() != nullptr &&
      !merged_.writes()->dropped) {
    place_ = Place::lost;
    writes_version_ = writes.version();
    return arrive(merged_.step_after_writes());
  }
  start_ = merged_.key();
  if (direction == Direction::forward) start_.push_back('\0');
  return start_at(start_, direction, same_read);
}

bool WorkspaceCursor::start_at(std::optional<Bytes> key, Direction direction, bool same_read) {
  place_ = Place::lost;
  if (writable_) workspace_.open(table_);
  writes_version_ = workspace_.writes().version();
  if (notes_ && !same_read && !repeats_read(key, direction)) {
    finish_read();
    ReadSet& reads = workspace_.reads();
    read_index_ = reads.index_of(
        reads.add(table_.id, key ? Read::Kind::bounded : Read::Kind::unbounded, key.value_or("")));
    read().end = read().begin;
    covers_nothing_ = true;
    KeyRange course = view_of(range_);
    if (key && direction == Direction::forward) course.begin = *key;
    if (key && direction == Direction::backward) course.end = key;
    if (!course.empty()) reads.add_course(table_.id, course);
  }
  return arrive(merged_.seek(key, direction, workspace_.writes().find(table_.id)));
}

// Stretches the read to the row reached, or to the edge of the range if there was none. It never shrinks.
bool WorkspaceCursor::arrive(bool on_row) {
  if (writable_) {
    const Write* write = on_row ? merged_.buffered() : nullptr;
    *loan_ = write != nullptr ? WriteSet::Loan{merged_.key(), write->value} : WriteSet::Loan{};
  }
  if (!notes_) return land(on_row);
  Read& covered = read();
  if (merged_.direction() == Direction::backward) {
    const Bytes reached = on_row ? merged_.key() : range_.begin;
    if (std::exchange(covers_nothing_, false) || reached < covered.begin) covered.begin = reached;
  } else if (on_row) {
    if (const Bytes key = merged_.key(); tree::compare_keys(key, covered.end) >= 0) {
      if (covered.end.size() != key.size() + 1) covered.end.resize(key.size() + 1);
      *tree::copy_bytes(covered.end.data(), key) = '\0';
    }
  } else if (range_.end) {
    covered.end = *range_.end;
  } else {
    covered.kind = Read::Kind::unbounded;
  }
  return land(on_row);
}

Bytes WorkspaceCursor::value() {
  const Write* write = merged_.buffered();
  if (write == nullptr) {
    const tree::Value stored = merged_.stored();
    if (!stored.is_large()) return stored.local;
    const platform::OwnCodeOnly own_code;
    return tree::read_value(workspace_.lane(), stored, value_bytes_);
  }
  if (write->kind == Write::Kind::put) return write->value;
  value_bytes_ = workspace_.sum(table_.id, key(), write->amount, std::nullopt).bytes();
  return value_bytes_;
}

void WorkspaceCursor::value_into(ValueSink& sink) {
  if (merged_.buffered() != nullptr) return workspace_.copy_into({.local = value()}, sink);
  workspace_.copy_into(merged_.stored(), sink);
}

}  // namespace wharf::txn
