#include "workload/follower.h"

#include "base/bytes.h"
#include "workload/data.h"
#include "workload/excuses.h"
#include "world.h"

namespace wharf::sim {

Follower::Tables Follower::tables_of(Snapshot& snapshot) {
  Tables tables;
  for (const std::string& name : snapshot.table_names()) {
    Rows& rows = tables[name];
    for (const auto [key, value] : snapshot.scan(snapshot.find_table(name).value())) rows.emplace(key, value);
  }
  return tables;
}

void Follower::follow(Database& database) {
  std::optional<Copy> copy = copy_;  // before the snapshot, so not ahead of it
  Snapshot snapshot = database.snapshot();
  world_.history.acknowledge(snapshot.position());
  Copy now{snapshot.point(), world_.history.epoch(), tables_of(snapshot)};
  if (copy && catch_up(database, *copy, now.point)) {
    if (copy->tables != now.tables) {
      world_.violate("the feed from commit ", copy->point.number, " to ", now.point.number,
                     " does not rebuild the tables");
    }
    world_.count("feed.", "tables_rebuilt");
    now.time = copy->time;
  }
  copy_ = std::move(now);
}

// False if the consumer must start again, and has been told so rightly.
bool Follower::catch_up(Database& database, Copy& copy, Point until) {
  world_.trace("reads the feed after commit ", copy.point.number);
  uint64_t reached = copy.point.number;
  try {
    for (const FeedCommit& commit : database.feed(copy.point)) {
      if (commit.point.number > until.number) break;
      if (commit.point.number <= reached || commit.time < std::exchange(copy.time, commit.time))
        world_.violate("the feed has commit ", commit.point.number, " out of order");
      for (const RowChange& change : commit) apply(copy.tables, change);
      reached = commit.point.number;
    }
    return true;
  } catch (const Error& error) {
    const bool is_foreign = error.code() == Errc::invalid_argument;
    const bool is_forgotten =
        error.code() == Errc::outcome_unknown && says_forgotten(error) && has_forgotten_epochs(world_);
    if (error.code() != Errc::feed_expired && !is_foreign && !is_forgotten) throw;
    world_.count("feed.", to_string(error.code()));
    const FeedStatus status = feed_status(database);
    if (is_foreign ? world_.history.descends_from(copy.epoch)
                   : !is_forgotten && status.enabled && status.start.number <= reached &&
                         std::string_view(error.what()).find("has no feed") == std::string_view::npos)
      world_.violate("a consumer was refused for no cause: ", error.what());
    return false;
  }
}

void Follower::apply(Tables& tables, const RowChange& change) const {
  using enum RowChange::Kind;
  world_.trace("the feed gives kind ", static_cast<int>(change.kind), " in ", change.table, ", key #",
               std::hex, digest(change.key), ", old value #",
               change.old_value ? digest(*change.old_value) : absent);
  if (change.kind == set_detail) return;
  const auto table = tables.find(change.table);
  if ((table == tables.end()) != (change.kind == create_table))
    world_.violate("the feed has a change to a table that is not there, or creates one that is");
  if (change.kind == create_table) return void(tables.emplace(change.table, Rows()));
  Rows& rows = table->second;
  if (change.kind != erase_range && change.kind != drop_table) return apply_to_row(rows, change);
  const auto first = rows.lower_bound(change.key);
  const auto last = change.end ? rows.lower_bound(*change.end) : rows.end();
  if (change.knows_old && first != last) world_.violate("the feed has not listed all the rows of a range");
  change.kind == drop_table ? void(tables.erase(table)) : void(rows.erase(first, last));
}

void Follower::apply_to_row(Rows& rows, const RowChange& change) const {
  const auto row = rows.find(change.key);
  const std::optional<Bytes> old = row == rows.end() ? std::nullopt : std::optional<Bytes>(row->second);
  if (change.knows_old && change.old_value != old) world_.violate("the feed has a wrong old value");
  if (change.kind == RowChange::Kind::add &&
      change.value != pack((old ? load<uint64_t>(old->data()) : 0) + change.amount))
    world_.violate("the feed has a wrong sum");
  if (change.kind == RowChange::Kind::erase) return void(rows.erase(std::string(change.key)));
  rows[std::string(change.key)] = change.value.value();
}

void Follower::tend(Database& database) {
  Random& random = world_.random;
  const FeedStatus status = feed_status(database);
  if (!status.enabled || random.one_in(2)) {
    world_.trace("sets the feed");
    const uint64_t bytes_min = uint64_t{256} * world_.plan.options.geometry.page_bytes;
    enable_feed(database, {},
                {.detail = random.pick({FeedDetail::values, FeedDetail::old_values, FeedDetail::old_values}),
                 .keep_age = std::chrono::milliseconds(random.pick({20, 100'000'000, 100'000'000})),
                 .keep_bytes = bytes_min * random.pick({1, 1, 4, 1000})});
  } else if (random.one_in(4)) {
    world_.trace("ends the feed");
    disable_feed(database);
  } else {
    const Point through = copy_ && world_.history.epoch() == copy_->epoch ? copy_->point : status.last;
    world_.trace("expires the feed through commit ", through.number);
    unrecorded(
        "another process has expired more", [&] { expire_feed(database, through); }, Errc::feed_expired);
  }
}

}  // namespace wharf::sim
