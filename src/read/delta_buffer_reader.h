// Fetches one page's versions from its delta buffer (store/delta_buffers.h). For one thread at a time.
#pragma once

#include "files/main_reader.h"
#include "read/page_masks.h"
#include "store/root.h"

namespace wharf {

class DeltaBufferReader {
 public:
  DeltaBufferReader(const platform::File& file, MainReader& reader, const Grid& grid, PageMasks* masks)
      : file_(file), reader_(reader), grid_(grid), masks_(masks) {}

  // Finds the delta runs that may have the group, for the calls below.
  void find(const Root& root, uint32_t group, bool with_mirrors = false) {
    found_ = 0;
    const MetadataRef& top = root.delta_buffers.metadata_block;
    const bool has_only_mirrors = top.is_stored() && top.most == 0;
    if (!top.is_empty() && (with_mirrors || !has_only_mirrors))
      find_in_delta_buffer(root, group, with_mirrors);
  }
  bool has_any() const { return found_ != 0; }

  // Forgets those that are known to have nothing for the page, until the next `find`.
  void narrow_to(PageId id);

  // Each delta run costs two waits for memory, one after the other. These let both overlap others.
  void preload_offsets();
  void preload_slots();

  enum class Fetched {
    changes,
    whole,
    damage
  };  // `whole`: one that is before `at`, so nothing older is needed
  Fetched fetch(PageId id, LogPosition at, bool quickly);
  void visit_fetched(PageId id, const VersionVisitor& visit) const;  // oldest first

 private:
  static constexpr size_t delta_runs_max = 14;

  struct Known {
    uint64_t serial = 0;  // of a root that has it
    uint32_t number = 0;
    std::optional<std::pair<uint64_t, uint64_t>> digests;  // if its leaves were sound
    DeltaBuffer delta_buffer;
  };
  struct Held {
    const DeltaRun* delta_run = nullptr;
    uint64_t start = 0;  // of its first copy
    uint32_t slot = 0;
    Buffer bytes;  // the slot, once fetched
    std::optional<std::pair<uint64_t, uint32_t>>
        sealed_as;  // the digest and slot of those, if they were read quickly
  };

  void find_in_delta_buffer(const Root& root, uint32_t group, bool with_mirrors);
  bool fetch_slot(Held& held, bool quickly);

  const platform::File& file_;
  MainReader& reader_;
  Grid grid_;
  PageMasks* masks_;  // or null
  LeafFinder leaves_{file_, grid_};
  std::vector<Known> known_;
  std::optional<Error> unreadable_;        // of the delta buffer that was read last
  std::array<Held, delta_runs_max> held_;  // oldest first
  size_t found_ = 0;
  size_t first_fetched_ = 0;
};

}  // namespace wharf
