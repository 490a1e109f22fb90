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

// Counts a database's commits from 1, the steps of large work included. See history/history.h.
using CommitNumber = uint64_t;

// A position, and the last commit that ends there or earlier.
struct LogPoint {
  LogPosition position{};
  CommitNumber commit = 0;
};

// Where the newest epoch ends, in a log that has `reached` so far. A session that has committed nothing leaves that
// where it found it: the positions in between may have been those of commits that are lost.
constexpr LogPoint end_of_history(LogPoint inherited, LogPoint reached) {
  return reached.commit > inherited.commit ? reached : inherited;
}

inline std::ostream& operator<<(std::ostream& out, LogPosition position) {
  return out << number_of(position);
}

}  // namespace wharf
