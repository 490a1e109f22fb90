#pragma once

#include <string_view>

namespace wharf::cluster::test {

// Reads the bytes as a stream of frames, and as etcd's record. Whatever is not refused must be written back as it
// was read, or this throws Violation. Returns how many things were accepted.
size_t try_decoding(std::string_view bytes);

}  // namespace wharf::cluster::test
