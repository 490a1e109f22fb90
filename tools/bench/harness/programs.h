// Running the product's programs.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace bench {

// Replaces this process, and appends its output to `log`. Any program but etcd is one beside this one.
[[noreturn]] void execute(const char* program, std::vector<std::string> words,
                          const std::filesystem::path& log);
std::string text_of(const std::filesystem::path& path);

}  // namespace bench
