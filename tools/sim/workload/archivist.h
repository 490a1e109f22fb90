// An archiver's use of the engine. It keeps each database's pages outside it, which outlast every fault. Any client may bring
// them up to date from the log, and they must then equal a copy's.
#pragma once

#include <map>

#include "replica/tap.h"
#include "wharf/wharf.h"

namespace wharf::sim {

class World;

class Archivist {
 public:
  explicit Archivist(World& world) : world_(world) {}

  void archive(Database& database);
  // If so, a last close may leave the log.
  bool may_have_log_kept() const { return requests_revoked_ != requests_begun_; }
  // It asks for the log before it writes a status, if it writes any.
  bool may_have_lacked_status(platform::Nanos since) const {
    return requests_begun_ != 0 && status_stored_at_.value_or(since) >= since;
  }
  // Until then no archive can be behind.
  bool has_written_status() const { return has_written_status_; }
  // A copy of the files brings its own setting back.
  void put_back(bool may_have_log_kept) {
    requests_revoked_ = requests_begun_;
    requests_ended_ = requests_begun_ += may_have_log_kept ? 1 : 0;
  }

 private:
  using Pages = std::map<PageId, std::string>;  // their bodies
  struct Shadow {
    replica::Moment last;
    size_t epoch = 0;  // of the simulator's history
    Pages pages{};
    std::vector<tree::Run> in_use{};  // of a copy, if they could be listed
  };

  void report(Handle& handle, replica::Moment last);
  void forget(Database& database);
  Shadow take_copy(Handle& handle, replica::Tap& tap);
  bool catch_up(replica::Tap& tap, Shadow& shadow, CommitNumber until);
  void note(const replica::Moment& commit);

  World& world_;
  std::map<std::string, Shadow> shadows_;               // by the databases' paths
  std::map<CommitNumber, replica::Moment> in_cluster_;  // every commit that any host has archived
  uint64_t requests_begun_ = 0, requests_ended_ = 0, requests_revoked_ = 0;  // to keep the log
  CommitNumber reported_ = 0;  // the highest in a status. An archiver that was paused can be behind it
  bool has_written_status_ = false;
  std::optional<platform::Nanos> status_stored_at_;  // the first
  bool has_forgotten_ = false;
};

}  // namespace wharf::sim
