// Reads one group's parts for a checkpoint, and only those that some reader still needs.
//
// A part that fails its seals is read again, and is then damaged only if a page that is needed still fails.
// The caller then leaves it where it is, since a later read may succeed.
#pragma once

#include "store/bundle.h"
#include "store/root_writer.h"

namespace wharf {

class GroupReader {
 public:
  GroupReader(RootWriter& step, const Snapshots& snapshots) : step_(step), snapshots_(snapshots) {}

  // A bit for each page of which `newer` leaves a reader in need of older versions.
  uint64_t pages_needed(const GroupVersions& newer) const;

  // These two have the disk start on what will be read soon.
  void ask_for_rewrite(const Line& line, uint64_t pages) const;
  // The bundles from `level` up, of the first of these lines and of some that follow.
  void ask_for_runs(std::span<const Line> lines, uint32_t level);

  // These read the `pages` that the part has, and are false if it is damaged.

  // Puts their versions in front of those in `versions`, or changes nothing.
  // With `run_level`, the bundles after it in that run are likely to be wanted too.
  [[nodiscard]] bool prepend_versions(const Part& bundle, uint32_t group, uint64_t pages,
                                      GroupVersions& versions, std::optional<uint32_t> run_level = {});
  // `into` has room for each page of the group, by its index. The others are not touched, and damaged ones are
  // left as they were read, if they were.
  [[nodiscard]] bool read_pages(const Part& image, uint32_t group, uint64_t pages, MutableBytes into);

 private:
  struct Window {
    uint64_t offset = 0;
    Buffer bytes;
  };

  void ask_for(uint64_t offset, uint64_t bytes) const;
  std::optional<ByteSpan> read_ahead(Window& window, Place place);
  bool read(uint64_t offset, uint64_t size, const std::function<bool()>& is_sound);

  RootWriter& step_;
  const Snapshots& snapshots_;
  Buffer bytes_;
  std::array<Window, level_count> windows_;
  // What has been asked for of one level: the bundles before this line, of which so many bytes are yet to be read.
  struct Asked {
    const Line* end = nullptr;
    uint64_t bytes_ahead = 0;
  };
  std::array<Asked, level_count> asked_;
  GroupVersions older_;
};

}  // namespace wharf
