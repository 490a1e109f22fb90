#pragma once

namespace wharf::lmdb {

// Whether this thread is in a signal handler that has interrupted the C library's allocator, so that to allocate could wait
// for ever. It allocates nothing, and takes a second to say yes.
bool has_interrupted_malloc();

}  // namespace wharf::lmdb
