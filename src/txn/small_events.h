// A small transaction's part of the feed. It lasts from one build to the next, unless it holds what was read from rows.
#pragma once

#include "txn/changes.h"

namespace wharf::txn {

class SmallEvents {
 public:
  // Before any edit of each build, and always with the same writes. It throws EditorFull if they are too many for one commit.
  void prepare(PageEditor& pages, Catalog& catalog, const WriteSet& writes) {
    if (catalog.stamp() == right_for_) return;
    feed_store_.reset();
    right_for_.reset();
    if (catalog.has_feed()) gather(pages, catalog, writes);
  }

  void forget() { right_for_.reset(); }  // since the writes have changed

  // After the other edits.
  void append(Committer& committer, Bytes label) const {
    if (feed_store_) append_to(*feed_store_, committer, label);
  }

 private:
  void gather(PageEditor& pages, Catalog& catalog, const WriteSet& writes);
  void append_to(const feed::FeedStore& feed_store, Committer& committer, Bytes label) const;

  std::optional<feed::FeedStore> feed_store_;  // if there are events
  std::optional<feed::EventBuffer> events_;
  std::optional<LogPosition> right_for_;  // any build whose catalogue has this stamp
};

}  // namespace wharf::txn
