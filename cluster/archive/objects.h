// The bytes of an archive's objects, which docs/internals/archive-format.md describes. Nothing that is read is trusted: damage is
// Errc::corrupt, as is an object that is missing, and a later release's object is Errc::incompatible.
#pragma once

#include "archive/names.h"
#include "archive/store.h"
#include "base/page_image.h"
#include "ops/backup/restore_target.h"
#include "tree/nonces.h"

namespace wharf::archive {

// Compresses the body, and seals it to the name. It returns the object's size.
uint64_t put_object(Store& store, const std::string& name, ByteSpan body);
std::string get_object(Store& store, const std::string& name);

// An encrypted object leaves its outline readable: all that listing, pruning and archiving need, and no row. A plain
// object is always read whole.
enum class Depth { outline, rows };
inline Depth deepest_for(const Store& store) {
  return store.keys.to_decrypt.empty() ? Depth::outline : Depth::rows;
}

// A commit was still the last that had been confirmed just before this time and this position. Either is 0 if unknown.
struct Reach {
  RecordTime time = 0;
  Position position = 0;
  Uptime uptime{};  // at that time

  ClockReading clock() const { return {time, uptime}; }
};

// How long archivers have seen the archive grow older. It may fall behind the true time, but no clock makes it leap.
struct Odometer {
  uint64_t milliseconds = 0;
  ClockReading read_at{};  // by its archiver's host
};

// Where the archive ends. Heads are the only objects that change, and a late write may put an older one back.
struct Head {
  uint64_t serial = 0;
  uint64_t writer = 0;  // random, for each archiver
  Moment last;
  Reach reach;
  RecordTime base_time = 0;  // when the newest base under `last` was taken, or 0 if its writer knows of none
  Odometer odometer{};

  ClockReading clock() const { return reach.time != 0 ? reach.clock() : last.clock(); }  // the latest

  static constexpr RecordTime idle_gap_max =
      5000;  // between two writes, unless the archiver's rounds are longer
};

// Nullopt if it is missing or damaged, since it is only a hint.
std::optional<Head> read_head(Store& store, const std::string& name = head_name);

// The body of a restored database's name.
struct Restoration : ops::Restoration {
  LogPosition inherited{};  // only its own commits have higher stamps. Releases before 0.9 end before this
};

// Nullopt if the name has no body, or is damaged.
std::optional<Restoration> read_restoration(Store& store, const DatabaseName& name);

struct Manifest {
  uint64_t database_id = 0;
  uint64_t first_epoch = 0;
  LogPosition position{};  // above every stamp
  uint32_t root_features = 0;
  tree::Nonce nonce = 0;  // of its commit
  uint32_t page_bytes = 0;
  uint32_t segment_bytes = 0;
  PageId page_count = 0;
  uint32_t part_pages = 0;  // each part stands for so many page numbers

  uint64_t parts() const { return round_up(page_count, part_pages) / part_pages; }
};

Manifest read_manifest(Store& store, const BaseName& name);
// Its pages, end to end and in rising order. They are intact.
std::string read_part(Store& store, const PartName& name, const Manifest& manifest);
uint64_t put_part(Store& store, const PartName& name, ByteSpan pages);

// Of its first page, or zeros if it has none.
struct PartOutline {
  uint64_t id = 0;
  LogPosition stamp{};
};
PartOutline check_part(Store& store, const PartName& name, const Manifest& manifest, Depth depth);

struct Lineage {
  std::vector<Point> epoch_ends;  // newest first

  // Nullopt if that commit's epoch may have been forgotten.
  std::optional<bool> has(Point commit) const;
};

// It is empty if the base has none, as those of releases before 0.7.1.
Lineage read_lineage(Store& store, const BaseName& base);

// One change to one page.
struct Change {
  PageId page;
  uint16_t delta_bytes;
  uint16_t is_whole;
  uint64_t checksum;  // of the resulting page, with a stamp of 0
};

// Calls `visit(change, delta)` for each of a sound list, in which each is followed by its delta.
void for_each_change(ByteSpan changes, const auto& visit) {
  while (!changes.empty()) {
    const auto change = load<Change>(changes.data());
    visit(change, changes.subspan(sizeof change, change.delta_bytes));
    changes = changes.subspan(sizeof change + change.delta_bytes);
  }
}

struct LogHeader {
  Moment parent;
  Reach reach;  // of its last commit
  uint64_t root_features = 0;
  uint64_t page_bytes = 0;
};

// What a log object has, but for the changes.
struct LogIndex {
  LogHeader header;
  std::vector<Moment> commits;      // at least one
  std::vector<tree::Nonce> nonces;  // one for each, which is 0 if it has none or that was no longer known

  const Moment* find(CommitNumber number) const;
  tree::Nonce nonce_of(CommitNumber number) const;
  const Moment* first_after(CommitNumber number) const;
};

class LogReader {
 public:
  LogReader(Store& store, const LogName& name, Depth depth = Depth::rows);

  const LogIndex& index() const { return index_; }
  ByteSpan changes_of(size_t commit) const {  // only at the depth of rows
    return ByteSpan(body_).subspan(changes_[commit].offset, changes_[commit].size);
  }

 private:
  std::string body_;  // or its decrypted changes
  LogIndex index_;
  std::vector<platform::ByteRange> changes_;
};

class LogWriter {
 public:
  explicit LogWriter(uint32_t page_bytes) : page_bytes_(page_bytes) {}

  void begin(const Moment& parent);
  // False if the commit belongs in the next object.
  bool try_add(const Moment& commit, std::span<const ForeignEntry> entries);
  bool empty() const { return last_.number == parent_.number; }
  const Moment& last() const { return last_; }
  void add_nonces(Handle& handle);  // to the commits that it has, as far as the database still knows them
  // Returns the object's size.
  uint64_t put(Store& store, uint64_t serial, uint64_t odometer, Reach reach, uint64_t root_features);

 private:
  uint32_t page_bytes_;
  Moment parent_;
  Moment last_;
  LogName name_;
  Buffer body_;
  std::vector<size_t> header_offsets_;
  bool has_nonces_ = false;
};

// Writes a copy of a log object that reaches further. Returns its size.
uint64_t put_with_reach(Store& store, const LogName& name, Reach reach, uint64_t odometer);
// Writes a copy of a log object that lacks its commits up to that one, which is not its last. Returns false if
// the object is encrypted, and so cannot be cut.
bool put_commits_after(Store& store, const LogName& name, CommitNumber number);
// Gives a manifest a name that reaches further.
void move_to_reach(Store& store, const BaseName& name, Reach reach, uint64_t odometer);

}  // namespace wharf::archive
