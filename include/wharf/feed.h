// The feed: every committed change of the chosen tables, in order and by transaction. docs/guide/feed.md is its manual.
#pragma once

#include <chrono>
#include <cstdint>
#include <iterator>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "wharf/wharf.h"

namespace wharf {

// ---- Choosing what it has

// What the feed says of a table's changes.
enum class FeedDetail {
  none,
  keys,        // which rows changed
  values,      // and what they became
  old_values,  // and what they were
};

// No consumer holds either limit up. Commits leave the feed in batches of a sixteenth of each.
struct FeedRetention {
  std::chrono::milliseconds age = std::chrono::hours(24);  // at least this long, unless `bytes` are reached
  uint64_t bytes = uint64_t{4} << 30;                      // at most this much of the main file
};

struct FeedOptions {
  std::optional<FeedDetail> detail;  // by default `values`, but a table that has `old_values` keeps that
  // One that is not set stays as it is, or has FeedRetention's default in a new feed.
  std::optional<std::chrono::milliseconds> keep_age;
  std::optional<uint64_t> keep_bytes;
};

// Sets the detail of those tables, which need not exist yet. With no names, it sets that of every table that has no
// setting of its own. The first call starts the feed. It returns a point from which the feed has those changes.
// The name of a table of records stands for its rows and indexes, whose changes come under "records/NAME" and below.
WHARF_API Point enable_feed(Database& database, const std::vector<std::string>& tables = {},
                            const FeedOptions& options = {});
// Leaves those tables out from now on. With no names, it ends the feed and erases all of it.
WHARF_API void disable_feed(Database& database, const std::vector<std::string>& tables = {});
// Erases that commit, and all before it, from the feed.
WHARF_API void expire_feed(Database& database, Point through);

using FeedTime = std::chrono::time_point<std::chrono::system_clock, std::chrono::milliseconds>;

struct FedTable {
  std::string name;
  FeedDetail detail = FeedDetail::none;
};

struct FeedStatus {
  bool enabled = false;  // if not, the rest means nothing
  std::vector<FedTable> tables;
  FeedDetail other_tables = FeedDetail::none;
  FeedRetention retention;
  uint64_t bytes = 0;
  Point start;  // the earliest point to read after
  FeedTime start_time;
  Point last;  // of its newest commit, or `start` if it has none
  FeedTime last_time;
};

WHARF_API FeedStatus feed_status(Database& database);
// The point after which the feed's commits are those made at `time` or later. Errc::feed_expired if some are gone,
// and Errc::invalid_argument with the possible points, if a step of the clock leaves that in doubt.
WHARF_API Point feed_point_before(Database& database, FeedTime time);

// ---- Reading it

// Applied in order, a commit's changes lead from the tables as they were to the tables as it left them. A row that the
// transaction wrote several times has one change. The bytes last until the next call on the Feed.
struct RowChange {
  enum class Kind {
    put,
    erase,        // the row may have been absent
    add,          // `value` is the sum
    erase_range,  // from `key` up to, but not including, `end`
    create_table,
    drop_table,
    set_detail,  // from here on, the feed has `detail` of `table`; of all other tables if `all_tables`
  };

  Kind kind = Kind::put;
  Bytes table;
  Bytes key;
  std::optional<Bytes> value;  // none with FeedDetail::keys
  std::optional<Bytes> end;
  int64_t amount = 0;  // of an add that has a value
  // If set, `old_value` is what the row held, or none if it was absent. For a range or a drop, it means that each of
  // its rows has just been given as an erase.
  bool knows_old = false;
  std::optional<Bytes> old_value;
  FeedDetail detail = FeedDetail::none;
  bool all_tables = false;
};

// for (const RowChange& change : commit) reads its changes from the first, for as long as its Feed is on it.
struct FeedCommit {
  Point point;
  FeedTime time;      // by the committer's clock. It never falls from one commit to the next
  std::string label;  // the committer's Options::label
  Feed* feed = nullptr;

  auto begin() const;
  static std::default_sentinel_t end() { return {}; }
};

// A place in the feed, from Database::feed. It sees only durable commits, and holds no snapshot between calls. Any
// thread may use it, one at a time. Once what comes next has left the feed, reading fails with Errc::feed_expired.
class WHARF_API Feed {
 public:
  Feed(Feed&&) noexcept;
  Feed& operator=(Feed&&) noexcept;
  ~Feed();

  // Moves to the next commit, waiting for up to `timeout`. Null if there is none. It lasts until this is called again.
  const FeedCommit* next(std::chrono::nanoseconds timeout = {});
  // That commit's next change, or null after its last.
  const RowChange* next_change();
  // Goes back to that commit's first change, as the body of an update must. Errc::invalid_argument if it is on another.
  void rewind(Point commit);

  // Of the commit that `next` last gave, or where it began. Store it to go on from there.
  [[nodiscard]] Point point() const;
  // Once `next` has given null, there is nothing to read before a commit after this. See wait_for_commit.
  [[nodiscard]] Position position() const;

  template <class Item>
  struct Iterator {
    Feed* feed;
    const Item* item;
    const Item& operator*() const { return *item; }
    void operator++() { feed->step(item); }
    bool operator==(std::default_sentinel_t /*end*/) const { return item == nullptr; }
  };
  // for (const FeedCommit& commit : feed) reads the commits that there are, without waiting.
  Iterator<FeedCommit> begin() { return {this, next()}; }
  static std::default_sentinel_t end() { return {}; }

  struct State;
  explicit Feed(std::unique_ptr<State> state);

 private:
  void step(const FeedCommit*& commit) { commit = next(); }
  void step(const RowChange*& change) { change = next_change(); }

  std::unique_ptr<State> state_;
};

inline auto FeedCommit::begin() const {
  feed->rewind(point);
  return Feed::Iterator<RowChange>{feed, feed->next_change()};
}

}  // namespace wharf
