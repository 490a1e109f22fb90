// A restore builds a new main file aside and renames it over the target.
//
// The new file is a database of its own, with a new identity, because its history parts from its source's:
// neither's log or increments may ever be applied to the other. So the rename is the only step that matters:
// a crash leaves the old database with its log, or the new one, whose first opener leaves that log alone.
#pragma once

#include "files/file_header.h"
#include "files/pending_file.h"
#include "log/record.h"
#include "ops/backup/backup_format.h"
#include "ops/meter.h"
#include "platform/output.h"
#include "store/whole_file.h"

namespace wharf::ops {

// A restore skips at least so many generations, until `last_to_skip`.
inline constexpr Generation restore_skip = 1 << 24;

// When a main file was restored, which none of its own commits can precede. It follows the Origin, and is sealed likewise.
struct Restoration {
  static constexpr uint64_t offset = Origin::offset + sizeof(Origin);

  uint64_t checksum = 0;
  RecordTime time = 0;
  CommitNumber first_own = 0;  // 0 unless it replaced a file of the very database that it came from
};
static_assert(sizeof(Origin) + sizeof(Restoration) <= origin_bytes_max);

// Releases before 0.7 wrote none.
std::optional<Restoration> read_restoration(const platform::File& file, uint64_t database_id);

class RestoreTarget {
 public:
  // Why that file must not be replaced unasked, or null.
  using Objection = std::function<const char*(const platform::File&)>;

  // A new name is no more readable than `sources`, and is private if there are none.
  RestoreTarget(const std::filesystem::path& target, const RestoreOptions& options,
                std::vector<const platform::File*> sources, Objection objection);

  const platform::Path& path() const { return path_; }
  Meter& meter() { return meter_; }
  const std::optional<platform::File>& old() const { return old_; }  // which nobody else has open
  void check_replaceable(const platform::File& file) const;

  void begin(const Geometry& geometry);
  bool has_begun() const { return new_.has_value(); }
  WholeFile& pages() { return whole_.value(); }
  // The origin's position is above every page's stamp.
  void finish(PageId page_limit, uint64_t features, Origin origin, const Heritage& heritage);

 private:
  void lock_out_others(const platform::File& file) const;
  std::optional<platform::File> claim() const;

  platform::Path path_;
  platform::Placed placed_ = platform::Placed::by_its_owner;
  std::vector<const platform::File*> sources_;
  Objection objection_;
  bool replace_;
  bool keep_rights_;
  Meter meter_;
  Geometry geometry_;
  std::optional<platform::File> old_;
  std::optional<PendingFile> new_;
  std::optional<WholeFile> whole_;
};

}  // namespace wharf::ops
