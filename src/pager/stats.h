// The shared state, as users see it.
#pragma once

#include "files/file_set.h"
#include "log/log.h"
#include "wharf/stats.h"

namespace wharf {

Stats report_stats(const Log& log, const FileSet& files);
std::vector<Attachment> report_attachments(const Region& region);

}  // namespace wharf
