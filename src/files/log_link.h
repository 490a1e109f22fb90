// The *link*: a second name for the log, by which its commits outlive the deletion of the first.
//
// A first opener makes it, and it goes just before the log's own name does. It only ever adds a name to a log or takes one
// of two away, so a late call harms nothing. A session does without one where the file system or the directory allows none.
#pragma once

#include "platform/file.h"

namespace wharf {

// For a first opener. It replaces a link to any other log, and leaves alone a file that is no log.
void link_log(const platform::File& log, const platform::Path& main);
void unlink_log(const platform::File& log, const platform::Path& main);  // if the link leads to that log

uint32_t own_names_of(const platform::File& log, const platform::Path& main);  // any others are a stranger's
// Whether the log's own name was deleted, or given to another file.
bool is_deleted(const platform::FileStatus& log, const platform::Path& main);

// Where to open that log. It is the link if that is the only name left, and so not if the log was moved away with its database.
platform::Path find_log(const platform::Path& main, uint32_t suffix);
// Gives such a log its name back. False if there is none, or that is refused.
bool try_restore_log(const platform::Path& main, uint32_t suffix);

}  // namespace wharf
