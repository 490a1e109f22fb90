// Places where tests reach into the engine. In a release build they compile to nothing.
#pragma once

namespace wharf {

#ifdef WHARF_HOOKS
// A named step, such as "flush.before_write". The simulator counts it; the instrumented build can stop
// or kill a real process exactly there.
void reached(const char* step);
// Whether to take a legal but unusual path this time.
bool sometimes(const char* choice);
#else
constexpr void reached(const char* /*step*/) {}
constexpr bool sometimes(const char* /*choice*/) {
  return false;
}
#endif

}  // namespace wharf
