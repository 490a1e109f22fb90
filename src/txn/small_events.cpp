#include "txn/small_events.h"

namespace wharf::txn {

// The large path also deals with events that are more than the feed may keep.
void SmallEvents::gather(PageEditor& pages, Catalog& catalog, const WriteSet& writes) {
  const feed::FeedStore& feed_store = catalog.feed_store(pages);
  const uint64_t room = uint64_t{pages.pages_left()} / 2 * pages.body_bytes();
  Changes changes({pages, catalog}, writes, std::min(room, feed_store.settings.keep_bytes / 2));
  if (!changes.are_any()) return;
  try {
    changes.write_count(events_.emplace());
    changes.write_all(*events_);
  } catch (const Changes::TooMany&) {
    throw EditorFull{};
  }
  feed_store_ = feed_store;
  if (!changes.has_read_rows()) right_for_ = catalog.stamp();
}

void SmallEvents::append_to(const feed::FeedStore& feed_store, Committer& committer, Bytes label) const {
  feed::append(committer.draft(), feed_store, sign(committer, label), {.events = events_.value().bytes()});
}

}  // namespace wharf::txn
