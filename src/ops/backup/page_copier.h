// Reads a snapshot's pages for a backup, in file order. Nodes are stored without what erased rows have left in them
// (tree/remains.h, separators.h and branch_mender.h).
#pragma once

#include "ops/backup/backup_writer.h"
#include "ops/backup/node_finder.h"
#include "read/changed_pages.h"

namespace wharf::ops {

// `runs` are the pages in use. With `omissions`, those that cannot be read are stored as lost.
void copy_all_pages(PageReader& pages, const std::vector<tree::Run>& runs, BackupWriter& writer, Meter& meter,
                    Omissions* omissions);
// It reads only those that may have changed, and stores those that have.
void copy_changed_pages(PageReader& pages, const std::vector<tree::Run>& runs, const ChangedPages& changed,
                        LogPosition since, BackupWriter& writer, Meter& meter);

}  // namespace wharf::ops
