// Places where tests reach into the engine. In a release build they compile to nothing.
#pragma once

namespace wharf {

#ifdef WHARF_HOOKS
// A named step, such as "flush.before_write". The simulator counts it; the instrumented build can stop
// or kill a real process exactly there.
void reached(const char* step);
// Whether the named bug is switched on. Each marks a guard, and the tests must notice its absence.
bool planted(const char* bug);
// Whether to take a legal but unusual path this time.
bool sometimes(const char* choice);
#else
constexpr void reached(const char* /*step*/) {}
constexpr bool planted(const char* /*bug*/) {
  return false;
}
constexpr bool sometimes(const char* /*choice*/) {
  return false;
}
#endif

}  // namespace wharf
