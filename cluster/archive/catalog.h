// One listing of an archive, as a tree of commits.
//
// Each commit has one parent, but may have several children, since a database that is put back goes another way. Objects
// may overlap, since two archivers cut the log at different commits. Names link most objects to their neighbours. Only where
// a commit lies inside an object is that read.
#pragma once

#include <map>

#include "archive/objects.h"

namespace wharf::archive {

struct LogObject {
  LogName name;
  uint64_t bytes = 0;
  bool is_damaged = false;
  std::unique_ptr<LogIndex> index{};  // once it has been read
};

struct Base {
  BaseName name;
  uint64_t bytes = 0;  // of its parts
  bool is_damaged = false;
  bool has_damaged_lineage = false;  // it can be restored all the same
};

// All that the archive has of one history, without a gap, up to `last`.
struct Path {
  struct Step {
    LogObject* object;
    Range numbers;  // of the commits to take from it. They begin with its first
  };
  CommitId last;
  std::vector<Step> steps;
  std::vector<Base*> bases;  // the sound ones, oldest first

  const Step* step_with(CommitNumber number) const;
  std::span<const Step> steps_after(CommitNumber number) const;
};

// A commit that no other follows in a sound object.
struct End {
  CommitId commit;
  uint64_t tag = 0;
  uint64_t serial = 0;
  RecordTime time = 0;  // the latest of which the archive knows in that history
  Position position = 0;
  uint64_t odometer = 0;

  Point point() const { return {tag, commit.number}; }
};

// For one thread at a time.
class Catalog {
 public:
  explicit Catalog(Store& store);

  Store& store() const { return store_; }
  const std::map<std::string, Head>& heads() const { return heads_; }  // by their names
  std::span<LogObject> logs() { return logs_; }                        // by their parents' numbers
  std::span<Base> bases() { return bases_; }                           // by their numbers
  const std::map<uint64_t, std::vector<Listed>>& parts() const { return parts_; }  // by their bases' ids
  const std::map<uint64_t, Listed>& lineages() const { return lineages_; }         // likewise
  const std::vector<Listed>& partial_files() const { return partial_files_; }

  // A damaged object is on no path. Each error names one, and all but a missing part are found only by reading.
  const std::vector<std::string>& damage() const { return damage_; }
  void note_damage(bool& is_damaged, const Error& error);
  const LogIndex* index_of(LogObject& object);  // null if it is damaged

  // The point that the database gave that commit, to be shown. Names have only its tag, so this reads an object.
  Point point_of(CommitId commit, uint64_t tag);

  std::vector<LogObject*> logs_with(CommitNumber number);  // of any history
  std::vector<LogObject*> logs_after(CommitId commit);     // the sound ones that have a child of it
  Path path_to(CommitId last);
  bool is_on(const Path& path, CommitId commit);
  std::vector<End> ends();  // in the order in which they were written

  // Repeats `decide` until it has met no new damage, so that its answer rests on no object that proved damaged meanwhile.
  auto settled(const auto& decide) {
    for (;;) {
      const size_t damage_before = damage_.size();
      auto answer = decide();
      if (damage_.size() == damage_before) return answer;
    }
  }

 private:
  std::vector<End> find_ends();
  template <class Name>
  void list(const std::function<void(const Name&, const Listed&)>& visit);
  bool has(LogObject& object, CommitId commit);

  Store& store_;
  std::map<std::string, Head> heads_;
  std::vector<LogObject> logs_;
  std::vector<CommitNumber> reached_;  // the highest in each log object or any before it
  std::vector<Base> bases_;
  std::map<uint64_t, std::vector<Listed>> parts_;
  std::map<uint64_t, Listed> lineages_;
  std::vector<Listed> partial_files_;
  std::vector<std::string> damage_;
};

template <class Name>
std::vector<Name> names_in(Store& store) {
  std::vector<Name> names;
  for (const Listed& listed : store.list(Name::folder)) {
    if (const auto name = parse<Name>(listed.name)) names.push_back(*name);
  }
  return names;
}

void check_is_archive(Store& store);  // Errc::not_found unless some database has archived there

}  // namespace wharf::archive
