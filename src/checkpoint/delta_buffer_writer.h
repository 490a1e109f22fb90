// Moves versions into and out of the delta buffers (store/delta_buffers.h), within a step.
//
// It never drops what it cannot read. A delta run that is damaged in both copies stays with all that are older.
#pragma once

#include "store/root_writer.h"

namespace wharf {

class DeltaBufferWriter {
 public:
  // Both must outlive this.
  DeltaBufferWriter(RootWriter& step, const Snapshots& snapshots)
      : step_(step), grid_(step.grid()), snapshots_(snapshots) {}

  void ask_for(uint32_t first_group, uint32_t count);  // has the disk start on what `take` will read
  // Moves the group's versions out of its delta buffer, and in front of `versions`. False, with nothing changed, if they
  // are damaged.
  [[nodiscard]] bool take(uint32_t group, GroupVersions& versions);

  // Uses them up. They are newer than all stored ones, and the step does nothing more with their groups.
  void add(uint32_t group, GroupVersions& versions);
  void add(PageVersions versions);
  // Writes what has been added, as one delta run for each delta buffer. Call it before the root is written.
  void finish();

 private:
  bool read_all(const DeltaRun& delta_run, PageVersions& into);
  void join(PageVersions& versions) const;
  uint32_t delta_buffer_of_page(PageId page) const { return delta_buffer_of(grid_, grid_.group_of(page)); }

  RootWriter& step_;
  const Grid& grid_;
  const Snapshots& snapshots_;
  PageVersions added_;
  Buffer bytes_;
};

// Moves the group's versions to the end of `into`.
void move_versions(const Grid& grid, uint32_t group, GroupVersions& versions, PageVersions& into);
uint64_t stored_bytes(const PageVersions& versions);
DeltaRun write_delta_run(RootWriter& step,
                         const PageVersions& versions);  // both copies. No delta buffer lists it yet

}  // namespace wharf
