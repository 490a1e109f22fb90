// The shared state, as users see it.
#pragma once

#include "attach/session.h"

namespace wharf {

Stats report_stats(const Session& session);
std::vector<Attachment> report_attachments(const Session& session);

}  // namespace wharf
