// A consumer of the feed, and its operator. The consumer keeps a copy of the tables outside the database, which outlasts
// every fault. Any client may bring it up to date, and it must then equal a snapshot, which the model checks in turn.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "wharf/feed.h"

namespace wharf::sim {

class World;

class Follower {
 public:
  explicit Follower(World& world) : world_(world) {}

  void follow(Database& database);
  void tend(Database& database);  // changes the feed's settings, expires some of it, or ends it

 private:
  using Rows = std::map<std::string, std::string, std::less<>>;
  using Tables = std::map<std::string, Rows, std::less<>>;
  struct Copy {
    Point point;
    size_t epoch = 0;  // of the simulator's history
    Tables tables;
    FeedTime time{};
  };

  static Tables tables_of(Snapshot& snapshot);
  bool catch_up(Database& database, Copy& copy, Point until);
  void apply(Tables& tables, const RowChange& change) const;
  void apply_to_row(Rows& rows, const RowChange& change) const;

  World& world_;
  std::optional<Copy> copy_;
};

}  // namespace wharf::sim
