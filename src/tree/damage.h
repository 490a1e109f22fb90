#pragma once

#include "base/fail.h"
#include "base/page.h"

namespace wharf::tree {

// For a page whose checksum is right but whose contents make no sense.
[[noreturn, gnu::cold, gnu::noinline]] inline void fail_damaged(const PageReader& pages, PageId id,
                                                                const char* cause) {
  fail(Errc::corrupt, pages.path(), "page ", id, " is damaged: ", cause, "; restore the file from a backup");
}

}  // namespace wharf::tree
