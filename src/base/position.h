// A place in the log: a generation and an offset in one growing number (shared/generation.h).
#pragma once

#include <cstdint>
#include <ostream>

namespace wharf {

// Its own type, so that no size or bare offset is taken for one. The public interface calls it Position, and
// gives it as a plain number.
enum class LogPosition : uint64_t {};

inline constexpr LogPosition no_position{};  // before every real one
inline constexpr LogPosition last_position{UINT64_MAX};

constexpr uint64_t number_of(LogPosition position) {
  return static_cast<uint64_t>(position);
}

// Within one generation. Log::distance measures across them.
constexpr LogPosition operator+(LogPosition position, uint64_t bytes) {
  return LogPosition{number_of(position) + bytes};
}
constexpr LogPosition operator-(LogPosition position, uint64_t bytes) {
  return LogPosition{number_of(position) - bytes};
}
constexpr uint64_t operator-(LogPosition end, LogPosition begin) {
  return number_of(end) - number_of(begin);
}

inline std::ostream& operator<<(std::ostream& out, LogPosition position) {
  return out << number_of(position);
}

}  // namespace wharf
