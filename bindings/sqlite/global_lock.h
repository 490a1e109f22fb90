// Ruby's sqlite3 gem keeps the interpreter's lock inside SQLite, so no other thread of the program runs while one waits here.
// The bindings of Python and of most other such languages let go of theirs.
#pragma once

#include <dlfcn.h>

namespace wharf::sqlite {

inline bool holds_global_lock() {
  static const auto ask_ruby = reinterpret_cast<int (*)()>(dlsym(RTLD_DEFAULT, "ruby_thread_has_gvl_p"));
  return ask_ruby != nullptr && ask_ruby() != 0;
}

}  // namespace wharf::sqlite
