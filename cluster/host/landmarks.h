// Where this host's log had got at some of its commits. A page whose stamp is below a landmark's position has not changed
// since that commit, so a standby that has the commit needs no copy of it. One that is lost only makes a copy larger.
//
// Positions are local to one set of files, and between two relays those may be replaced with another host's. But only
// one host's files confirm an epoch alone. So only such a primary's landmarks are saved, and they count again only if it
// still is that.
#pragma once

#include "host/home.h"
#include "host/samples.h"
#include "replica/copy_format.h"

namespace wharf::cluster {

class Landmarks {
 public:
  struct Landmark {
    replica::CopyPoint point;
    LogPosition position;
  };

  // `own_epoch` is the one that the database confirms alone, if there is one.
  Landmarks(const Home& home, std::optional<uint64_t> own_epoch);

  void add(const Landmark& landmark) { samples_.add(landmark.point.place.number, landmark); }
  void save() const;  // throws Refused
  void clear() { samples_ = {}; }
  // The last that is not after that commit. The caller checks that the history holds it.
  const Landmark* find(CommitNumber number) const { return samples_.last_up_to(number); }

 private:
  const Home& home_;
  Samples<Landmark> samples_;
};

}  // namespace wharf::cluster
