// Fills an archive's gaps from a database's kept log. An archiver whose own log does not reach back to the archive's end,
// such as a new standby's, leaves a gap, though another host may still have those commits.
#pragma once

#include "archive/catalog.h"

namespace wharf::archive {

// Only gaps before the head's commit, which was archived before the catalog was listed. Returns the bytes that it wrote.
uint64_t fill_gaps(Catalog& catalog, Handle& handle, const Head& head);

}  // namespace wharf::archive
