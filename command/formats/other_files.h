// Files that people give to `load` and that it does not read.
#pragma once

#include <string_view>

namespace wharf::cli {

// If these are the first bytes of such a file, it throws an Error that says what the file is and what to do.
void refuse_other_file(std::string_view start);

}  // namespace wharf::cli
