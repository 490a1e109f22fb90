// The names of an archive's objects. They say enough that a listing, and a look into very few objects, shows what can be
// restored. docs/internals/archive-format.md describes them.
#pragma once

#include <bit>
#include <compare>
#include <optional>
#include <string>

#include "base/interval.h"
#include "replica/tap.h"

namespace wharf::archive {

using replica::Moment;

// The digest covers the whole history that ends with a commit, so this names one in any database.
struct CommitId {
  CommitNumber number = 0;
  uint64_t digest = 0;

  auto operator<=>(const CommitId&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm
};

inline CommitId id_of(const Moment& commit) {
  return {commit.number, commit.digest};
}

// The times, or the positions, above `low` and up to `high`. The state *at* one has the commits before it.
using Range = Interval;

inline constexpr const char* head_name = "head/head";

// Each has a `folder`, and is given by `spelled` and `parse`.

// The commits after `parent`, up to `last`, which all have one tag.
struct LogName {
  uint64_t serial = 0;  // rises with each write to the archive, whatever the clocks do
  CommitId parent;
  CommitId last;
  uint64_t tag = 0;
  Range times;
  Range positions;
  uint64_t odometer = 0;  // version 1 has none, and its names end before it

  static constexpr const char* folder = "log";
};

// The manifest of a base, which is written after its parts.
struct BaseName {
  uint64_t serial = 0;
  CommitId commit;
  uint64_t tag = 0;
  Range times;
  Range positions;
  uint64_t id = 0;
  uint64_t parts = 0;
  uint64_t odometer = 0;  // as in a LogName
  Uptime low_uptime{};    // at the two times
  Uptime high_uptime{};

  static constexpr const char* folder = "base";
  Moment moment() const { return {commit.number, commit.digest, tag, times.low, positions.low, low_uptime}; }
};

struct PartName {
  uint64_t base = 0;  // its id
  uint64_t index = 0;

  static constexpr const char* folder = "pages";
};

// Which commits a base has, so that what came before a gap can be told from another copy's.
struct LineageName {
  uint64_t base = 0;  // its id
  CommitNumber number = 0;

  static constexpr const char* folder = "lineage";
  static LineageName of(const BaseName& base) { return {base.id, base.commit.number}; }
};

// Asks pruning to spare a base's parts, and the log of these commits, for a while after `time`.
struct HoldName {
  RecordTime time = 0;
  uint64_t id = 0;
  uint64_t base = 0;
  Range numbers;

  static constexpr const char* folder = "hold";
  static constexpr RecordTime lifetime = 10 * 60 * 1000;
  static constexpr uint64_t all_bases = 0;  // then nothing at all is pruned
};

// One archiver's own copy of the head, which it keeps once another history's archiver has replaced the shared one.
struct OwnHeadName {
  uint64_t database = 0;
  uint64_t writer = 0;

  static constexpr const char* folder = "head";
};

// It has no body. An earlier release reads it as a head, and refuses the archive for its version. Its pruning would
// otherwise take the parts of every newer base for abandoned.
inline constexpr OwnHeadName version_guard{};
inline constexpr const char* encryption_folder =
    "encryption";  // has one mark if the place takes no plain rows

// A database that archives here.
struct DatabaseName {
  uint64_t id = 0;
  uint64_t origin = 0;  // the one that it was restored from, or 0

  static constexpr const char* folder = "database";
};

// A path from which a database has archived here. Its body is that path.
struct HomeName {
  uint64_t serial = 0;  // when the file that was last there first did
  uint64_t path = 0;    // its checksum
  uint64_t file = 0;    // a checksum of that file's inode and database id

  static constexpr const char* folder = "home";
};

// The database at that path still had this commit as its last in the archive, while a copy of it was archiving too.
struct OriginalName {
  uint64_t path = 0;
  CommitId last;
  uint64_t is_continued = 0;  // 1 if the copy's log goes on from that commit

  static constexpr const char* folder = "original";
};

// The commits with this tag were made in that epoch of a cluster whose operator names the primary.
struct ReignName {
  uint64_t epoch = 0;
  uint64_t tag = 0;

  static constexpr const char* folder = "reign";
};

// The primary whose last commit this was met the primary of a later epoch, and stepped down.
struct YieldName {
  uint64_t epoch = 0;
  CommitId last;

  static constexpr const char* folder = "yield";
};

// A reading of the clocks that dated the commits (clocks.h).
struct ClockNote {
  Uptime uptime;
  RecordTime time = 0;
  CommitNumber commit = 0;  // the last before it
  uint64_t begins_run = 0;  // 1 if the reading before it was another boot's

  static constexpr const char* folder = "boot";
  ClockReading clock() const { return {time, uptime}; }
};

// A file that is being written, in any folder. Its text has no folder.
struct PartialName {
  RecordTime time = 0;
  uint64_t id = 0;

  static PartialName draw() { return {record_time_now(), platform::random_u64()}; }
};

template <class Name>
using NameWords = std::array<uint64_t, sizeof(Name) / sizeof(uint64_t)>;

std::string join_words(std::span<const uint64_t> words);
void split_words(std::string_view text, std::span<uint64_t> words);  // of its last part, as far as they go

template <class Name>
std::string joined(const Name& name) {
  return join_words(std::bit_cast<NameWords<Name>>(name));
}

template <class Name>
std::string spelled(const Name& name) {
  return Name::folder + ("/" + joined(name));
}
std::string spelled(const LogName& name);
std::string spelled(const BaseName& name);
std::string spelled(const PartName& name);
std::string spelled(const PartialName& name);

template <class Name>
std::optional<Name> parse(std::string_view text) {
  NameWords<Name> words{};
  split_words(text, words);
  if constexpr (std::is_same_v<Name, PartialName>) text.remove_prefix(text.rfind('/') + 1);
  const auto name = std::bit_cast<Name>(words);
  return spelled(name) == text ? std::optional(name) : std::nullopt;
}

}  // namespace wharf::archive
