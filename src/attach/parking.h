// Where an open handle keeps the locks of attach/membership.h, attach/handover.h and files/log_file.h.
//
// It takes them in its own descriptions, but two things are wrong with leaving them there. A child of _Fork or clone
// keeps its parent's descriptors, and so would keep their locks after the parent's death. And each lock call walks all
// of a file's locks, so a crowd would make every open slow. Hence it parks them:
//
//   its incarnation's   on the session's memory, in a description that only a mapping holds
//   the others          in two descriptions that the door's thread holds (platform/door.h). They say only that somebody
//                       is a user, so a crowd shares them. The kernel drops them with their last holder
//
// With no such thread, it leaves those on the main file to a mapping. On an overlay they stay where they are.
//
// A parked lock looks like another handle's, so a handle takes them back before it leaves, or looks for other users. At
// each move both places hold them for a moment.
#pragma once

#include "attach/handover.h"
#include "attach/membership.h"
#include "files/file_set.h"

namespace wharf {

// Thread-safe.
class Parking {
 public:
  Parking(const FileSet& files, const Membership& membership, Handover& handover)
      : files_(files), membership_(membership), handover_(handover) {}

  // For a user. What cannot be moved stays as it is. Errc::io if only a descriptor would keep the incarnation's lock.
  void park(const Region& region);
  void unpark();                   // but for the incarnation's
  void stop_answering() noexcept;  // at the door, whose thread may have had some
  void let_go() noexcept;

 private:
  enum class Place { own, mapping, door, borrowed };

  bool park_incarnation(const Region& region);
  void secure_incarnation() const;
  Place park_the_rest(const Region& region);
  bool try_leave_to_mapping(Incarnation own);

  const FileSet& files_;
  const Membership& membership_;
  Handover& handover_;
  const std::function<void()> check_has_locks_ = [this] { handover_.check_has_locks(); };
  platform::Mutex mutex_;    // for the rest
  Incarnation voucher_ = 0;  // whose byte of the main file it locks: its own, or the session's first
  Place place_ = Place::own;
  std::optional<platform::Mapping> incarnation_, mapping_;
};

}  // namespace wharf
