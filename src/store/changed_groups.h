// Which of the main file's pages have changed since a position.
//
// The map's references hold the newest stamp below them, so a quiet part of the file is passed unread. In a busy one the
// bundles are read for their pages' stamps, and no image is.
#pragma once

#include "store/root.h"

namespace wharf {

// Visits every stored page whose stamp is at least `since`, as a word with a bit for each of its group's. It may visit
// others: all of an image that has such a page, and all that damage hides. A group may come more than once.
//
// Checkpoints may go on meanwhile. The result holds for the root that was the newest when it began.
using VisitGroup = std::function<void(uint32_t group, uint64_t pages)>;
void for_each_changed_group(const MetadataSource& source, const std::function<RootRef()>& newest_root,
                            LogPosition since, const VisitGroup& visit);

}  // namespace wharf
