#include "txn/changes.h"

#include "base/hooks.h"
#include "log/node_record.h"
#include "txn/apply.h"
#include "txn/commit_count.h"
#include "txn/counter.h"
#include "txn/merge.h"

namespace wharf::txn {
namespace {

using ChangeKind = RowChange::Kind;

constexpr uint64_t event_overhead_bytes = 4;
constexpr uint64_t old_rows_share = 4;  // of the feed's size, for one range or drop
constexpr size_t leaves_per_read = 5;

}  // namespace

feed::Signature sign(Committer& committer, Bytes label) {
  return {committer.next_point(), glance_at_clock(boot_of(committer.region())), label};
}

Changes::Fed Changes::fed(uint64_t id, const TableWrites* table) {
  if (table != nullptr && table->created)
    return {id, table->name, table->dropped ? FeedDetail::none : feed_detail_of(view_.pages, table->name)};
  const FedTable& known = view_.catalog.fed(view_.pages, id);
  return {id, known.name, known.detail};
}

bool Changes::are_any() {
  if (const uint64_t table = view_.catalog.table_of_commit_count(view_.pages);
      table != 0 && fed(table, nullptr).detail != FeedDetail::none &&
      counted_table(view_.pages, view_.catalog, writes_) != 0)
    return true;
  return std::ranges::any_of(writes_.tables(), [&](const auto& entry) {
    const auto& [id, table] = entry;
    return (table.drops_committed_table() || table.has_rows_to_commit()) &&
           fed(id, &table).detail != FeedDetail::none;
  });
}

// Drops come first, since their names may be given out again.
void Changes::write_all(feed::EventWriter& out) {
  for (const auto& [id, table] : writes_.tables()) {
    if (!table.drops_committed_table()) continue;
    if (const Fed dropped = fed(id, &table); dropped.detail != FeedDetail::none) {
      const bool knows_old = write_old_rows(out, dropped, {});
      out.write({.kind = ChangeKind::drop_table, .table = dropped.name, .knows_old = knows_old});
    }
  }
  for (const auto& [id, table] : writes_.tables()) {
    if (!table.has_rows_to_commit()) continue;
    if (const Fed written = fed(id, &table); written.detail != FeedDetail::none)
      write_table(out, written, table);
  }
}

void Changes::write_table(feed::EventWriter& out, const Fed& fed, const TableWrites& table) {
  if (table.created) out.write({.kind = ChangeKind::create_table, .table = fed.name});
  if (table.loaded.root != 0) write_loaded(out, fed, table.loaded.root);
  for (const auto& [begin, end] : table.erased) {
    const bool knows_old = write_old_rows(out, fed, {begin, end});
    spend(begin.size() + end.value_or("").size());
    out.write({.kind = ChangeKind::erase_range,
               .table = fed.name,
               .key = begin,
               .end = end,
               .knows_old = knows_old});
  }
  for (const auto& [key, write] : table.rows)
    write_row(out, fed, key, write, table.created || table.erased_around(key));
}

void Changes::write_loaded(feed::EventWriter& out, const Fed& fed, PageId root) {
  const auto rows = std::make_unique<tree::Cursor>(view_.pages, root);
  for (rows->first(); rows->valid(); rows->next()) {
    spend(rows->key().size());
    RowChange change{
        .table = fed.name, .key = rows->key(), .knows_old = fed.detail == FeedDetail::old_values};
    if (fed.detail != FeedDetail::keys) change.value = read(rows->value());
    out.write(change);
  }
}

void Changes::write_row(feed::EventWriter& out, const Fed& fed, Bytes key, const Write& write,
                        bool was_absent, feed::EventWriter::Role role) {
  const bool adds = write.kind == Write::Kind::add;
  const bool has_value = write.kind != Write::Kind::erase && fed.detail != FeedDetail::keys;
  RowChange change{.kind = adds                             ? ChangeKind::add
                           : write.kind == Write::Kind::put ? ChangeKind::put
                                                            : ChangeKind::erase,
                   .table = fed.name,
                   .key = key,
                   .amount = static_cast<int64_t>(write.amount),
                   .knows_old = fed.detail == FeedDetail::old_values};
  spend(key.size() + (has_value ? write.value.size() : 0));
  tree::Found old;
  if (!was_absent && (change.knows_old || (adds && has_value))) {
    has_read_rows_ = true;
    Read* const note =
        reads_ != nullptr && !adds ? &reads_->add_for_feed(fed.id, Read::Kind::point, key) : nullptr;
    old = find_committed(view_.pages, view_.shape(fed.id), key, note);
  }
  std::optional<Sum> sum;
  if (has_value)
    change.value = adds ? sum.emplace(view_.pages, old.value, write.amount).bytes() : write.value;
  // A value that is damaged can still be replaced.
  if (change.knows_old && old.value)
    change.knows_old = !caught([&] { change.old_value = read(*old.value); }, Errc::corrupt);
  out.write(change, role);
}

// Rows that would push much else out of the feed are not listed, nor are those of a table that is damaged.
bool Changes::may_list(const Shape& shape, KeyRange range) {
  const uint64_t bytes_max = view_.catalog.feed_store(view_.pages).settings.keep_bytes / old_rows_share;
  uint64_t bytes = 0;
  const auto measure = [&] {
    const auto rows = std::make_unique<MergeCursor>(view_.pages, shape, range, nullptr);
    for (bool on_row = rows->seek(range.begin, Direction::forward); on_row; on_row = rows->step()) {
      bytes += event_overhead_bytes + rows->key().size() + rows->stored().size();
      if (bytes > bytes_max) return;
      if (bytes > room_) throw TooMany{};
      tree::read_value(view_.pages, rows->stored(), buffer_);
    }
  };
  return !caught(measure, Errc::corrupt) && bytes <= bytes_max;
}

bool Changes::write_old_rows(feed::EventWriter& out, const Fed& fed, KeyRange range) {
  has_read_rows_ = true;
  if (fed.detail != FeedDetail::old_values || !may_list(view_.shape(fed.id), range)) return false;
  reached("feed.lists_old_rows");
  list_rows(out, fed, range);
  return true;
}

// Each few leaves are a read of their own, so that a correction is short.
void Changes::list_rows(feed::EventWriter& out, const Fed& fed, KeyRange range) {
  const Shape& shape = view_.shape(fed.id);
  for (std::optional<std::string> from(range.begin); from;) {
    const std::string begin = *std::exchange(from, std::nullopt);
    Read* const note =
        reads_ != nullptr ? &reads_->add_for_feed(fed.id, Read::Kind::unbounded, begin) : nullptr;
    LeafNotes notes(note);
    const auto rows = std::make_unique<MergeCursor>(view_.pages, shape, KeyRange{begin, range.end}, &notes);
    for (bool on_row = rows->seek(begin, Direction::forward); on_row && !from;
         on_row = !from && rows->step()) {
      spend(rows->key().size());
      out.write({.kind = ChangeKind::erase,
                 .table = fed.name,
                 .key = rows->key(),
                 .knows_old = true,
                 .old_value = read(rows->stored())});
      if (note != nullptr && note->leaves.size() >= leaves_per_read) from = std::string(rows->key()) + '\0';
    }
    if (note == nullptr || (!from && !range.end)) continue;
    note->kind = Read::Kind::bounded;
    note->end = from ? Bytes(*from) : range.end.value_or("");
  }
}

void Changes::write_count(feed::EventWriter& out) {
  has_read_rows_ |= view_.catalog.table_of_commit_count(view_.pages) != 0;
  const uint64_t table = counted_table(view_.pages, view_.catalog, writes_);
  if (table == 0) return;
  if (const Fed counted = fed(table, nullptr); counted.detail != FeedDetail::none)
    write_row(out, counted, commit_count_key, {.kind = Write::Kind::add, .amount = 1}, false);
}

void Changes::write_correction(feed::EventWriter& out, const Read& changed) {
  constexpr auto correction = feed::EventWriter::Role::correction;
  const TableWrites* const written = writes_.find(changed.table);
  const Fed corrected = fed(changed.table, written);
  if (corrected.detail <= FeedDetail::keys) return;
  if (WrittenRows::Found found; changed.is_point())
    return write_row(out, corrected, changed.begin, *written->rows.find(changed.begin, found), false,
                     correction);
  feed::EventBuffer rows;
  list_rows(rows, corrected, changed.range());
  out.write({.kind = ChangeKind::erase_range,
             .table = corrected.name,
             .key = changed.begin,
             .end = changed.range().end,
             .old_value = rows.bytes()},
            correction);
}

Bytes Changes::read(const tree::Value& value) {
  spend(value.size());
  return tree::read_value(view_.pages, value, buffer_);
}

void Changes::spend(uint64_t bytes) {
  if (event_overhead_bytes + bytes > room_) throw TooMany{};
  room_ -= event_overhead_bytes + bytes;
}

}  // namespace wharf::txn
