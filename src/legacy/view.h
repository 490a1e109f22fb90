// A read-only handle's view of a database of format 1 or 2, which it must not upgrade.
//
// It keeps no lock, so it holds up neither an upgrade nor an older release's writer. Both change the header or the
// file's name before they commit, which check_is_current looks for. An open snapshot goes on until it needs bytes that
// they have overwritten.
#pragma once

#include <memory>

#include "files/old_format_view.h"
#include "legacy/source.h"

namespace wharf::legacy {

class View final : public OldFormatView {
 public:
  // The caller keeps writers out meanwhile.
  View(const platform::File& main, const Header& header);

  platform::File make_stand_in() const;

  void read(PageId id, MutableBytes page) const override;
  void prefetch(PageId first, uint32_t count) const override { source_->prefetch(first, count); }
  std::optional<RootRef> root() const override { return source_->root(); }
  void check_is_current() const override;

 private:
  const platform::File& main_;
  std::unique_ptr<const Source> source_;
};

}  // namespace wharf::legacy
