// Where a primary's log had got at some of its commits. A page whose stamp is below a landmark's position has not changed
// since that commit, so a standby that has the commit needs no copy of it.
//
// Positions are local to one set of files, so a landmark counts only in the epoch in which this host made it, and only
// while the history holds its commit. One that is lost only makes a copy larger.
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

  explicit Landmarks(const Home& home);

  void add(const Landmark& landmark);
  void save() const;  // throws Refused
  // The last that is not after that commit. The caller checks that the history holds it.
  const Landmark* find(uint64_t epoch, CommitNumber number) const;

 private:
  const Home& home_;
  Samples<Landmark> samples_;
};

}  // namespace wharf::cluster
