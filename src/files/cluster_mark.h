// One of the small files that say that a name belongs to a cluster (files/quorum_file.h). It holds a number, and the main file's path.
//
// Only its owner may write it. In a sticky directory a stranger may have taken its name. It then has that name with a random
// ending.
#pragma once

#include "platform/trust.h"

namespace wharf {

// Stands for the number in a mark that this user may not read. To pass over that mark would let old files answer.
constexpr uint64_t unreadable_id = 0;

class ClusterMark {
 public:
  struct Found {
    platform::Path path;
    uint64_t number = unreadable_id;
    bool is_doubtful = false;  // a stranger could have written it, as release 0.8 may have allowed
  };

  // When to list the directory for another name. Only `always` finds a mark whose usual name a stranger has held and given up.
  enum class Search { if_name_is_taken, always };

  // `way` is the end of the main file's path that the mark must hold. Release 0.8 left the path out, except in /var/tmp.
  ClusterMark(platform::Path place, platform::Path main, std::string way, Search search)
      : place_(std::move(place)), main_(std::move(main)), way_(std::move(way)), search_(search) {}

  const platform::Path& place() const { return place_; }
  std::optional<Found> find() const;
  // That, or else a doubtful one of someone who may make files in the database's sticky folder, and so may have owned an earlier one.
  std::optional<Found> find_any() const;
  std::optional<uint64_t> read() const;
  // These are durable. One that has the number already only gets the database's present rights. With no main file it is private.
  void write(const platform::File* main, uint64_t number) const;
  void remove() const;
  void follow_rights(const platform::File& main) const;  // if it is there

  // Whether any mark of the same database has another name in this directory. One listing so serves for all kinds.
  bool has_displaced_kin() const;

  static constexpr const char* shared_directory = "/var/tmp/";

 private:
  std::optional<Found> look_at(const platform::Path& path,
                               platform::Whose whose = platform::Whose::writers) const;
  std::vector<platform::Path> other_names() const;
  bool is_name_taken() const { return platform::size_of(place_) || platform::owner_at(place_); }
  platform::File create_aside() const;

  platform::Path place_;
  platform::Path main_;
  std::string way_;
  Search search_;
};

}  // namespace wharf
