// Keeps two more copies of the pages that every table needs: the root page, the space page and the catalogue's trees.
//
// They lie in *mirrors* (store/delta_buffers.h). A step that changes a group's line takes its mirror along, which also mends a
// damaged page, and then makes a new one for the same root. It also replaces any mirror that has lapsed.
#pragma once

#include "read/page_builder.h"
#include "store/root_writer.h"

namespace wharf {

// Call it once the step has set all its lines. `pages` reads through the root before.
void renew_mirrors(RootWriter& step, PageBuilder& pages);

}  // namespace wharf
