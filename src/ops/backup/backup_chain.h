// Decides whether backups fit one another. Verifying and restoring both read through it, so they accept the
// same chains.
#pragma once

#include <map>

#include "ops/backup/descent.h"

namespace wharf::ops {

class BackupChain {
 public:
  // A restored database that has not been written since. Increments may build on it, as on a full backup.
  struct Standby {
    Origin origin;
    Point last;
    PageReader* pages;
  };
  // Takes the pages of the resulting database. A later version of a page replaces an earlier one.
  using Output = std::function<void(ByteSpan page)>;

  explicit BackupChain(std::optional<Standby> standby = std::nullopt) : standby_(standby) {
    if (standby) from_standby_.emplace(standby->origin, standby->last);
  }

  // Refuses the backup whose header `reader` has just read, unless it comes next.
  void check_next(const BackupReader& reader) const;
  // Reads that backup to its end, and refuses it unless the chain has every page that it leaves out.
  void append(BackupReader& reader, Meter& meter, const Output& output);

  bool lacks_standbys_commits() const { return from_standby_ && !from_standby_->is_proved(); }
  // The header of the last backup that was appended.
  const std::optional<BackupHeader>& last() const { return last_; }
  // Visits, in order, the pages that were output but that the last backup does not have: they are free.
  void for_each_stale_page(const std::function<void(PageId id)>& visit) const;
  PageId page_limit() const { return page_limit_; }  // above every page that the last backup has
  bool has(PageId id) const { return has_bit(&Checksums::in_use, id); }  // in that backup
  // Whether a sparse increment gave the page, and whether it gave any. See branch_mender.h.
  bool is_from_increment(PageId id) const { return has_bit(&Checksums::from_increment, id); }
  bool needs_mending() const { return needs_mending_; }

 private:
  // In runs, so that memory follows the pages that were read and not the page numbers that a header states.
  static constexpr uint32_t run_pages = 64;
  struct Checksums {
    std::array<uint64_t, run_pages> of;
    std::array<LogPosition, run_pages> stamps;
    uint64_t known;        // a bit for each
    uint64_t in_use;       // those that the last backup has
    uint64_t were_in_use;  // and the one before, or the standby
    uint64_t from_increment;
  };

  // What the next backup goes on.
  Origin top() const;
  Point top_commit() const;
  bool has_bit(uint64_t Checksums::*set, PageId id) const;
  void take(ByteSpan pages, uint32_t page_bytes, bool is_sparse, const Output& output);
  void take_from_standby(const BackupReader& reader, const Output& output);
  bool has_pages(const BackupHeader& header, const BackupFrame& frame) const;

  std::optional<Standby> standby_;
  std::optional<Descent> from_standby_;
  std::optional<BackupHeader> last_;
  PageId page_limit_ = 0;
  bool needs_mending_ = false;
  std::map<PageId, Checksums> checksums_;  // of the newest version of each page
};

[[noreturn]] void fail_without_base(const std::string& increment);

}  // namespace wharf::ops
