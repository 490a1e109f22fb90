// The catalogue of the feed's trees (feed/feed_store.h). The feed is cut into *volumes*, so that its oldest commits can go
// as whole trees, which are freed without being read.
//
// Every change to a volume's record also changes root_page.
#pragma once

#include <optional>
#include <vector>

#include "tree/root_record.h"

namespace wharf::tree {

// How far the feed had got with one commit.
struct FeedMark {
  CommitNumber number = 0;
  uint64_t epoch = 0;
  uint64_t time = 0;   // in milliseconds since 1970
  uint64_t bytes = 0;  // of all that the feed has ever had, up to and with that commit
};

struct Volume {
  FeedMark after;  // it has the commits that follow this, up to the next volume's mark
  PageId commits = 0;
  PageId pieces = 0;
};

std::vector<Volume> list_volumes(PageReader& pages);  // oldest first; none if there is no feed
// The one that has the commits just after that number. Nullopt if they are older than the first.
std::optional<Volume> find_volume_after(PageReader& pages, CommitNumber number);

void put_volume(PageEditor& pages, const Volume& volume);
void remove_volume(PageEditor& pages, const Volume& volume);  // the caller now owns its trees

}  // namespace wharf::tree
