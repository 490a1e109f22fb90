#include "sqlite_rows/store/rowids.h"

#include <algorithm>
#include <random>
#include <utility>

#include "sqlite_rows/store/entries.h"
#include "sqlite_rows/store/keys.h"

namespace wharf::sqlite_rows {
namespace {

using Reads = InteractiveTransaction::Reads;

constexpr int64_t drawn_rowid_max = INT64_MAX / 2;  // so that no crowd takes the counter past the last
constexpr size_t remembered_max = 1 << 16;

// The stamps lie before the rows of sqlite_sequence, and ids share them.
std::string stamp_key(int64_t rowid) {
  constexpr uint64_t stamps = 4093;  // a prime, since each host keeps to one remainder
  std::string key(1, '\0');
  append_big_endian(key, static_cast<uint64_t>(rowid) % stamps, sizeof(uint16_t));
  return key;
}

// A drawn id's stamp counts on from the one before, and names the id. So one such use of another id can be told from any of this one.
std::string stamp_after(Bytes stamp, Table table, int64_t rowid) {
  std::string next;
  for (const uint64_t word :
       {big_endian(stamp.substr(0, sizeof(uint64_t))) + 1, table.id, static_cast<uint64_t>(rowid)})
    append_big_endian(next, word, sizeof word);
  return next;
}

bool may_have_been_used(Table table, int64_t rowid, Bytes earlier, Bytes now) {
  const std::string same = stamp_after(earlier, table, rowid);
  const bool is_one_other =
      now.size() == same.size() && now.starts_with(same.substr(0, sizeof(uint64_t))) && now != same;
  return now != earlier && !is_one_other;
}

struct Sequence {
  std::string table;
  int64_t number;
  size_t number_bytes;  // with which its record ends
};

// A rival's number may then be longer, and the commit could not merge the two.
bool is_about_to_widen(const Sequence& sequence) {
  constexpr int64_t rivals_lead_max = 4096;
  if (sequence.number_bytes == 0 || sequence.number_bytes == sizeof(int64_t))
    return sequence.number_bytes == 0;
  return sequence.number + rivals_lead_max >= int64_t{1} << (8 * sequence.number_bytes - 1);
}

std::optional<Sequence> sequence_in(const std::optional<std::string>& record) {
  const std::vector<Value> values = record ? values_of(*record) : std::vector<Value>();
  if (values.size() != 2 || values[0].type != SQLITE_TEXT || values[1].type != SQLITE_INTEGER)
    return std::nullopt;
  const auto number_bytes =
      static_cast<size_t>(record->data() + record->size() - (values[0].bytes + values[0].size));
  return Sequence{{values[0].bytes, values[0].size}, values[1].integer, number_bytes};
}

auto reading_as(InteractiveTransaction& transaction, Table table, Reads treatment, const auto& read) {
  transaction.treat_reads(table, treatment);
  try {
    const auto result = read();
    transaction.treat_reads(table, Reads::usual);
    return result;
  } catch (...) {
    transaction.treat_reads(table, Reads::usual);
    throw;
  }
}

}  // namespace

void Rowids::begin(bool is_many, uint64_t schema_stamp, bool is_replay, bool has_kept_locks) {
  if (!is_replay) drawn_.clear();
  are_drawn_reserved_ = drawn_.empty() || (are_drawn_reserved_ && has_kept_locks);
  if (drawn_.empty()) schema_stamp_ = schema_stamp;
  has_same_schema_ = schema_stamp == schema_stamp_;
  is_many_ = is_many;
  used_ = used_at_mark_ = 0;
  has_drawn_in_order_ = is_revealed_ = is_spoilt_ = false;
  sequences_.reset();
  last_drawn_.reset();
  own_stamp_.clear();
  written_.clear();
}

// The step's reads are forgotten, and may have been the ones that made a merge final.
void Rowids::retract() {
  drawn_.resize(used_ = std::min(used_, used_at_mark_));
  after_rollback();
}

std::optional<int64_t> Rowids::last_rowid(Table table, Reads treatment) {
  return reading_as(view_.writer(), table, treatment, [&] {
    Cursor rows = view_.writer().scan(table, all_entries());
    return rows.last() ? std::optional(rowid_of_key(rows.key())) : std::nullopt;
  });
}

std::string Rowids::read_stamp(int64_t rowid) {
  InteractiveTransaction& transaction = view_.writer();
  transaction.treat_reads(sequences_.value(), Reads::unlocked);
  std::string stamp = transaction.get_committed(*sequences_, stamp_key(rowid)).value_or("");
  transaction.treat_reads(*sequences_, is_revealed_ ? Reads::usual : Reads::unnoted);
  return stamp;
}

// One stamp will do for a whole transaction.
void Rowids::note_use_of_id(int64_t rowid) {
  if (!is_many_) return;
  if (std::exchange(last_drawn_, std::nullopt) == rowid) {
    if (!view_.is_in_quorum()) return;
    const std::string committed = read_stamp(rowid);
    if (view_.writer().peek(sequences_.value(), stamp_key(rowid)).value_or("") == committed)
      return view_.writer().put(*sequences_, stamp_key(rowid),
                                stamp_after(committed, last_drawn_for_, rowid));
  }
  if (own_stamp_.empty()) {
    std::random_device source;
    append_big_endian(own_stamp_, std::uniform_int_distribution<uint64_t>()(source), sizeof(uint64_t));
  }
  if (view_.writer().peek(sequences_.value(), stamp_key(rowid)) != own_stamp_)
    view_.writer().put(*sequences_, stamp_key(rowid), own_stamp_);
}

// The read of the new row makes a conflict of any insert that names the same id, on this host or another.
std::optional<int64_t> Rowids::draw(Table table, int64_t floor, bool is_autoincrement) {
  InteractiveTransaction& transaction = view_.writer();
  const auto is_free = [&](int64_t rowid) {
    return reading_as(transaction, table, Reads::unlocked,
                      [&] { return !transaction.peek(table, key_of_rowid(rowid)); });
  };
  if (used_ < drawn_.size()) {
    Drawn& earlier = drawn_[used_];
    const auto is_unused = [&] {
      const std::string now = read_stamp(earlier.rowid);
      if (may_have_been_used(table, earlier.rowid, earlier.stamp, now)) return false;
      earlier.stamp = now;
      return true;
    };
    if (earlier.table == table && is_free(earlier.rowid) &&
        (!is_autoincrement ||
         (has_same_schema_ && (are_drawn_reserved_ || view_.is_in_quorum()) && is_unused())))
      return ++used_, earlier.rowid;
  }
  const std::optional<int64_t> rowid = transaction.draw_number(table, floor);
  if (!rowid || !is_free(*rowid)) return std::nullopt;
  std::string stamp = is_autoincrement ? read_stamp(*rowid) : "";
  drawn_.resize(used_);
  if (used_ < remembered_max) drawn_.push_back({table, *rowid, std::move(stamp)});
  used_ = drawn_.size();
  return rowid;
}

std::optional<int64_t> Rowids::next(Table table, std::optional<int64_t> floor) {
  const auto highest = [&](Reads treatment) {
    return std::max(last_rowid(table, treatment).value_or(0), floor.value_or(INT64_MIN));
  };
  if (is_many_ && table != sequences_) {
    const int64_t known = highest(Reads::unnoted);
    const std::optional<int64_t> drawn =
        known >= 0 && known < drawn_rowid_max ? draw(table, known, floor.has_value()) : std::nullopt;
    if (floor) last_drawn_ = drawn, last_drawn_for_ = table;
    if (drawn) return drawn;
  }
  has_drawn_in_order_ = true;
  if (is_many_ && (floor || table == sequences_)) {
    // The floor was read unchecked, as was the lack of a row for the table.
    reveal_sequences();
    if (sequences_) {
      for (const Row row : view_.writer().scan(*sequences_, all_entries())) std::ignore = row;
    }
  }
  const int64_t last = highest(table == sequences_ ? Reads::usual : Reads::hidden);
  return last == INT64_MAX ? std::nullopt : std::optional(last + 1);
}

std::map<std::string, std::optional<std::string>> Rowids::committed_sequences() {
  std::map<std::string, std::optional<std::string>> records;
  for (const Row row : view_.writer().scan(sequences_.value(), all_entries())) records[std::string(row.key)];
  for (auto& [key, record] : records) record = view_.writer().get_committed(*sequences_, key);
  return records;
}

// The commit merges each row that has changed, as it does those that were written before the move.
void Rowids::across_move(const std::function<void()>& move) {
  if (!is_many_ || is_revealed_ || !sequences_) return move();
  auto before = committed_sequences();
  move();
  const bool was_spoilt = std::exchange(is_spoilt_, true);  // should it throw
  for (const auto& [key, record] : committed_sequences()) {
    if (record == before[key]) continue;
    written_.try_emplace(key, before[key]);
    if (const std::optional<Sequence> sequence = sequence_in(record))
      risen_[sequence->table] = sequence->number;
  }
  is_spoilt_ = was_spoilt;
}

int64_t Rowids::current_floor(const char* table, int64_t floor) const {
  const auto risen = risen_.empty() ? risen_.end() : risen_.find(table);
  return risen != risen_.end() ? std::max(floor, risen->second) : floor;
}

void Rowids::open_sequences(Table table) {
  sequences_ = table;
  if (!is_revealed_) view_.writer().treat_reads(table, is_many_ ? Reads::unnoted : Reads::hidden);
  // If its snapshot has moved, its own row may hide a higher number.
  if (!is_revealed_) merge_sequences();
}

void Rowids::note_sequence_write(int64_t rowid) {
  if (!is_many_ || is_revealed_ || !sequences_) return;
  std::string key = key_of_rowid(rowid);
  if (!written_.contains(key)) written_.emplace(key, view_.writer().get_committed(*sequences_, key));
}

void Rowids::merge_sequences() {
  InteractiveTransaction& transaction = view_.writer();
  for (const auto& [key, before] : written_) {
    const std::optional<std::string> committed = transaction.get_committed(sequences_.value(), key);
    if (committed == before) continue;
    const std::optional<Sequence> old = sequence_in(before), now = sequence_in(committed);
    if (!old || !now || old->table != now->table || now->number < old->number) {
      is_spoilt_ = true;
      continue;
    }
    const std::optional<Sequence> own = sequence_in(transaction.get(*sequences_, key));
    if (own && own->number < now->number) transaction.put(*sequences_, key, committed.value());
  }
}

void Rowids::reveal_sequences() {
  if (std::exchange(is_revealed_, true) || !sequences_) return;
  for (const auto& [key, before] : written_) view_.writer().lock(*sequences_, key);
  view_.writer().treat_reads(*sequences_, Reads::usual);
  merge_sequences();
}

void Rowids::after_rollback() {
  if (is_revealed_ && !written_.empty()) merge_sequences();
}

// False if they must be locked instead.
bool Rowids::leave_merge_to_commit() {
  InteractiveTransaction& transaction = view_.writer();
  merge_sequences();
  return std::ranges::all_of(written_, [&](const auto& row) {
    const std::optional<std::string> own = transaction.get(sequences_.value(), row.first);
    const std::optional<Sequence> sequence = sequence_in(own);
    return sequence && !is_about_to_widen(*sequence) &&
           transaction.keep_highest(*sequences_, row.first, sequence->number_bytes);
  });
}

void Rowids::before_commit() {
  const bool is_merged = written_.empty() || is_revealed_ || leave_merge_to_commit();
  view_.prepare_commit();
  if (!is_merged) {
    for (const auto& [key, before] : written_) view_.writer().lock(sequences_.value(), key);
    view_.catch_up();
    reveal_sequences();
  }
  if (is_spoilt_) fail_conflict();
}

}  // namespace wharf::sqlite_rows
