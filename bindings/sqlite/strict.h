// WHARF_SQLITE_STRICT=1 refuses every database that would not be on Wharf.
//
// It shows a deployment that Wharf does not reach. It is off by default, since a program's libraries may have SQLite files
// of their own. Turn it on where all of a program's databases are meant to be on Wharf. See journal/sqlite-true-answers.md.
#pragma once

#include "common/environment.h"

namespace wharf::sqlite {

inline bool is_strict() {
  const std::string_view setting = setting_of("WHARF_SQLITE_STRICT");
  return !setting.empty() && setting != "0";
}

}  // namespace wharf::sqlite
