// Format 2 stored its pages as format 3 does, so the engine's own code reads them from the newest root. Only the log's
// changes are applied here.
#pragma once

#include "legacy/source.h"
#include "read/stored_pages.h"

namespace wharf::legacy::format2 {

class Source final : public legacy::Source {
 public:
  // It refuses on any doubt.
  Source(const platform::File& main, const Header& header);

  std::optional<RootRef> root() const override { return root_; }
  void read(PageId id, MutableBytes page) const override;
  void prefetch(PageId first, uint32_t count) const override;

 private:
  bool try_read(PageId id, bool quickly, MutableBytes page) const;

  const Log* log_;
  RootRef root_;
  MainMapping mapping_;
  mutable platform::Mutex mutex_;  // for the rest
  mutable MainReader reader_;
  mutable StoredPages stored_;
};

}  // namespace wharf::legacy::format2
