#pragma once

#include <cstdint>
#include <fstream>
#include <span>
#include <string>
#include <vector>

namespace wharf::test {

// Where this process has shared mappings of that file.
inline std::vector<std::span<char>> mappings_of(const std::string& path) {
  std::vector<std::span<char>> mappings;
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    if (!line.ends_with(path) || line[line.find(' ') + 4] != 's') continue;
    const uintptr_t begin = std::stoull(line, nullptr, 16);
    const uintptr_t end = std::stoull(line.substr(line.find('-') + 1), nullptr, 16);
    mappings.emplace_back(reinterpret_cast<char*>(begin), end - begin);  // NOLINT(performance-no-int-to-ptr)
  }
  return mappings;
}

}  // namespace wharf::test
