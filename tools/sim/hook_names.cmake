# Writes OUTPUT, a header that lists the named steps and the planted bugs in the engine under SOURCE.
file(GLOB_RECURSE sources RELATIVE ${SOURCE} ${SOURCE}/*.cpp ${SOURCE}/*.h)

function(find_names result hooks)
  set(names)
  foreach(source IN LISTS sources)
    file(READ ${SOURCE}/${source} text)
    string(REGEX MATCHALL "(${hooks})\\([ \n]*\"[^\"]+\"" calls "${text}")
    list(TRANSFORM calls REPLACE "^[^\"]+" "")
    list(APPEND names ${calls})
  endforeach()
  list(REMOVE_DUPLICATES names)
  list(SORT names)
  list(JOIN names ",\n    " joined)
  set(${result} "${joined}" PARENT_SCOPE)
endfunction()

find_names(steps "reached|sometimes")
find_names(bugs "planted")
file(CONFIGURE OUTPUT ${OUTPUT} CONTENT [[
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace wharf::sim {
inline const std::vector<std::string_view> step_names{
    @steps@};
inline const std::vector<std::string> bug_names{
    @bugs@};
}  // namespace wharf::sim
]] @ONLY)
