// What Ruby's sqlite3 gem does otherwise than the bindings of Python and of most other languages.
#pragma once

namespace wharf::sqlite {

// It keeps the interpreter's lock inside SQLite, so no other thread of the program runs while one waits here.
bool holds_global_lock();

// Its callbacks let an exception jump over their callers. This returns 0 instead, then and until that jump is resumed.
int call_putting_off_jumps(int (*callback)(void*), void* argument);
void resume_jump();  // if one was put off. The caller must own nothing

}  // namespace wharf::sqlite
