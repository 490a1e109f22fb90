// Whether the host has room for a crowd.
#pragma once

#include <fmt/format.h>

#include <fstream>
#include <stdexcept>
#include <string>

namespace bench {

inline int64_t number_after(const std::string& path, const std::string& label) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (const size_t at = line.find(label); at != std::string::npos)
      return std::stoll(line.substr(at + label.size()));
  }
  throw std::runtime_error(path + " does not say " + label);
}

// A crowd that used up the process ids would stop every other program.
inline void check_room_for(int processes) {
  constexpr int64_t threads_each = 3, left_to_others = 4000;
  const int64_t free_ids = number_after("/proc/sys/kernel/pid_max", "") - number_after("/proc/loadavg", "/");
  if (processes * threads_each + left_to_others > free_ids)
    throw std::runtime_error(fmt::format("only {} process ids are free; ask for fewer processes", free_ids));
}

}  // namespace bench
