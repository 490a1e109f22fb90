// Where this host's log had got at some of its commits. A page whose stamp is below a landmark's position has not changed
// since that commit, so a standby that has the commit needs no copy of it. One that is lost only makes a copy larger.
//
// Positions are local to one set of files, and between two relays those may be replaced with another host's, or with older
// ones. So a landmark is saved only if it holds for all files that may load it. It must be the very end of a commit, and of
// a term that these files confirm alone. No other host's files do that, and older ones that have the commit have it there.
#pragma once

#include "host/samples.h"
#include "replica/copy_format.h"

namespace wharf::cluster {

class Landmarks {
 public:
  struct Landmark {
    replica::CopyPoint point;
    LogPosition position;
    uint64_t is_commits_end;  // or else some later position
  };

  // `own_term` is the one that the database confirms alone, if there is one.
  Landmarks(const std::string& directory, std::optional<uint64_t> own_term);

  void add(const Landmark& landmark) { samples_.add(landmark.point.place.number, landmark); }
  void save(uint64_t own_term) const;
  void clear() { samples_ = {}; }
  // The last that is not after that commit. The caller checks that the history holds it.
  const Landmark* find(CommitNumber number) const { return samples_.last_up_to(number); }

 private:
  std::string path_;
  Samples<Landmark> samples_;
};

}  // namespace wharf::cluster
