#pragma once

#include "files/file_header.h"
#include "files/fresh_copy.h"

namespace wharf::test {

inline bool is_signed_off(const platform::File& main,
                          const platform::File& log = platform::File::anonymous("log")) {
  return standing_of(main, log, read_file_header(main).value().in_use.tag) == Standing::signed_off;
}

}  // namespace wharf::test
