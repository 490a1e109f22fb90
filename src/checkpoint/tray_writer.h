// Moves versions into and out of the trays (store/trays.h), within a piece.
//
// It never drops what it cannot read. A sheaf that is damaged in both copies stays with all that are older.
#pragma once

#include "store/root_writer.h"

namespace wharf {

class TrayWriter {
 public:
  // Both must outlive this.
  TrayWriter(RootWriter& piece, const Snapshots& snapshots)
      : piece_(piece), grid_(piece.grid()), snapshots_(snapshots) {}

  void ask_for(uint32_t first_group, uint32_t count);  // has the disk start on what `take` will read
  // Moves the group's versions out of its tray, and in front of `versions`. False, with nothing changed, if they
  // are damaged.
  [[nodiscard]] bool take(uint32_t group, GroupVersions& versions);

  // Uses them up. They are newer than all stored ones, and the piece does nothing more with their groups.
  void add(uint32_t group, GroupVersions& versions);
  void add(PageVersions versions);
  // Writes what has been added, as one sheaf for each tray. Call it before the root is written.
  void finish();

 private:
  bool read_all(const Sheaf& sheaf, PageVersions& into);
  void join(PageVersions& versions) const;
  uint32_t tray_of_page(PageId page) const { return tray_of(grid_, grid_.group_of(page)); }

  RootWriter& piece_;
  const Grid& grid_;
  const Snapshots& snapshots_;
  PageVersions added_;
  Buffer bytes_;
};

// Moves the group's versions to the end of `into`.
void move_versions(const Grid& grid, uint32_t group, GroupVersions& versions, PageVersions& into);
uint64_t stored_bytes(const PageVersions& versions);
Sheaf write_sheaf(RootWriter& piece, const PageVersions& versions);  // both copies. No tray lists it yet

}  // namespace wharf
