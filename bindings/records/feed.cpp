// The records that the feed's changes stand for. The feed has no definitions, so a change is read by its table's present
// one. That is right for every row since the table was created, because a column never changes its place.
#include "wharf/feed.h"

#include "base/record_tables.h"
#include "records/rows.h"

namespace wharf::records {
namespace {

// A table that the feed leaves out could be replaced unseen.
bool may_replace(const RowChange& change, Bytes table) {
  if (change.kind == RowChange::Kind::create_table) return change.table == table;
  return change.kind == RowChange::Kind::set_detail && change.detail == FeedDetail::none &&
         (change.all_tables || change.table == table);
}

// The last such commit in (after, through].
std::optional<uint64_t> last_replacement(Database& database, Bytes table, Point after, uint64_t through) {
  std::optional<uint64_t> last;
  for (const FeedCommit& commit : database.feed(after)) {
    if (commit.point.number > through) break;
    for (const RowChange& change : commit) {
      if (may_replace(change, table)) last = commit.point.number;
    }
  }
  return last;
}

// Whether the table of that layout is the one that the commit changed. A snapshot at `now` has the layout.
bool was_table_of(Database& database, const Layout& layout, Point commit, uint64_t now) {
  Lifetime& life = *layout.lifetime;
  const uint64_t known_from = std::min(life.known_from.load(), now);
  if (commit.number < life.unknown_before) return false;
  const std::optional<uint64_t> replaced =
      commit.number < known_from
          ? last_replacement(database, rows_table_name(layout.name), commit, known_from)
          : std::nullopt;
  if (replaced) life.unknown_before = *replaced;
  life.known_from = std::min(known_from, replaced.value_or(commit.number));
  return !replaced;
}

}  // namespace

std::optional<Record> Records::decode(Database& database, Point commit, Bytes key,
                                      std::optional<Bytes> row) const {
  Snapshot snapshot = database.snapshot(Freshness::at_least(commit));
  if (!state_->is_defined(snapshot)) return std::nullopt;
  const Layout& layout = *state_->layout(snapshot);
  if (!was_table_of(database, layout, commit, snapshot.point().number)) return std::nullopt;
  try {
    if (row) return layout.record_of(decode_record(layout, key, *row));
    return Record{layout.shown_key, decode_record(*layout.shown_key, key, {})};
  } catch (const Error&) {
    fail(layout, "that is no row of " + quoted_name(rows_table_name(layout.name)));
  }
}

}  // namespace wharf::records
