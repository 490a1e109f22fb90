# Writes OUTPUT, a header that lists the named steps and choices in the engine under SOURCE.
file(GLOB_RECURSE sources RELATIVE ${SOURCE} ${SOURCE}/*.cpp ${SOURCE}/*.h)

set(names)
foreach(source IN LISTS sources)
  file(READ ${SOURCE}/${source} text)
  string(REGEX MATCHALL "(reached|sometimes)\\([ \n]*\"[^\"]+\"" calls "${text}")
  list(TRANSFORM calls REPLACE "^[^\"]+" "")
  list(APPEND names ${calls})
endforeach()
list(REMOVE_DUPLICATES names)
list(SORT names)
list(JOIN names ",\n    " steps)

file(CONFIGURE OUTPUT ${OUTPUT} CONTENT [[
#pragma once

#include <string_view>
#include <vector>

namespace wharf::sim {
inline const std::vector<std::string_view> step_names{
    @steps@};
}  // namespace wharf::sim
]] @ONLY)
