// How commits and nodes are named across a cluster.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>
#include <utility>

namespace wharf::cluster {

using Name = std::string;  // of a member, chosen by the operator

// One commit, and the history that ends with it. All zeroes is the empty history.
struct Point {
  uint64_t term = 0;
  uint64_t number = 0;
  // A checksum of the commit and of its parent's digest. A primary that is restored with its memory can give
  // one term and number to a second commit, and only this tells the two apart.
  uint64_t digest = 0;

  bool operator==(const Point&) const = default;
  // The higher one wins an election.
  std::pair<uint64_t, uint64_t> rank() const { return {term, number}; }
};

inline std::string to_string(const Point& point) {
  return "commit " + std::to_string(point.number) + " of epoch " + std::to_string(point.term);
}

struct Commit {
  Point point;
  std::string bytes;  // which only the engine understands

  bool operator==(const Commit&) const = default;
};

// A place in a copy of the whole database as of a confirmed point.
struct CopyCursor {
  Point point;
  uint64_t offset = 0;

  bool operator==(const CopyCursor&) const = default;
};

struct CopyWish {
  CopyCursor at;
  std::string basis;  // what the standby already has, which only the engine understands

  bool operator==(const CopyWish&) const = default;
};

struct CopyPart {
  CopyCursor at;
  std::string bytes;
  bool is_last = false;

  bool operator==(const CopyPart&) const = default;
};

// Bad input from a peer, from etcd or from the operator. The text names the cause.
struct Refused : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A quorum's standby cannot store the commits yet. It keeps its link, so that its primary can go on answering reads.
struct LacksRoom : Refused {
  using Refused::Refused;
};

// A bug in the protocol's own code.
struct BrokenInvariant : std::logic_error {
  using std::logic_error::logic_error;
};

// A standby has confirmed a commit that the primary lacks.
struct Parted : Refused {
  explicit Parted(const Point& point)
      : Refused("the histories have parted: the standby has confirmed " + to_string(point) +
                ", which the primary lacks. Move the standby's files away to have it copied anew") {}
};

}  // namespace wharf::cluster
