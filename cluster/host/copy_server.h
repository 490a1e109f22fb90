// A primary's copies: which snapshot each standby gets, what it can be spared, and how long the log is held for it.
#pragma once

#include "host/landmarks.h"
#include "host/outgoing_copy.h"
#include "protocol/context.h"
#include "protocol/status.h"

namespace wharf::cluster {

class CopyServer {
 public:
  using Log = std::function<void(const std::string& line)>;

  // See OutgoingCopy for `bytes_per_second` and `ring`.
  CopyServer(const std::string& directory, Handle& handle, replica::Replica& replica,
             uint64_t bytes_per_second, std::function<void()> ring, Log log);

  // As Engine::read_copy, but it may also throw Error.
  std::optional<CopyPart> read(const Name& standby, const CopyWish& wish, size_t bytes_max);
  std::optional<CopyPart> read_ahead(const Name& standby);
  void abandon(const Name& standby);
  // Call it about once a second. Throws Error or Refused.
  void tend(const Status& status);

  // Before this host installs a copy, which does not touch a page that has changed and changed back.
  void forget_landmarks() { landmarks_.clear(); }

  // How much of its copy a standby has asked for, from 0 to 1.
  double share_sent_to(const Name& standby) const;

 private:
  struct Client {
    std::optional<OutgoingCopy> copy;  // until the standby has installed it
    CopyWish first_wish;
    replica::CopyBasis counts_on;  // for the pages that the copy leaves out
    PageId asked = 0;              // the furthest part of this copy
    CommitNumber needs_log_after = 0;
    Time progressed_at{};

    void reach(PageId part);
  };

  void begin(const Name& standby, Client& client, const CopyWish& wish, size_t bytes_max);
  Fate fate_of(const replica::CopyPoint& point);
  bool holds(const replica::CopyPoint& point) { return fate_of(point) == Fate::confirmed; }
  std::optional<LogPosition> position_by(const replica::CopyPoint& point);
  void hold_log();
  void add_landmark();
  void add_landmark(const replica::CopyPoint& point, LogPosition reached);

  Handle& handle_;
  replica::Replica& replica_;
  uint64_t bytes_per_second_;
  std::function<void()> ring_;
  Log log_;
  Landmarks landmarks_;
  Time landmark_due_{};
  CommitNumber last_landmark_ = 0;
  CommitNumber last_tended_ = 0;
  std::map<Name, Client> clients_;
};

}  // namespace wharf::cluster
