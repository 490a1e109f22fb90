// A small transaction's part of the feed. Each build makes it afresh, from the pages that it is built on.
#pragma once

#include "txn/changes.h"

namespace wharf::txn {

class SmallEvents {
 public:
  // Before any edit. It throws EditorFull if they are too many for one commit.
  SmallEvents(PageEditor& pages, Catalog& catalog, const WriteSet& writes) {
    if (catalog.has_feed()) gather(pages, catalog, writes);
  }

  // After the other edits.
  void append(Committer& committer, const Options& options) const {
    if (shelf_) append_to(*shelf_, committer, options);
  }

 private:
  void gather(PageEditor& pages, Catalog& catalog, const WriteSet& writes);
  void append_to(const feed::Shelf& shelf, Committer& committer, const Options& options) const;

  std::optional<feed::Shelf> shelf_;  // if there are events
  feed::EventBuffer events_;
};

}  // namespace wharf::txn
