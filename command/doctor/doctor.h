// The checks of `wharf doctor`. Only check_speed needs the database to be open, and none changes anything.
#pragma once

#include <filesystem>
#include <fstream>
#include <optional>
#include <sstream>
#include <string>
#include <vector>

#include "wharf/wharf.h"

namespace wharf::cli {

struct Finding {
  // A problem stops the database or endangers its data. A warning may come to that, or slows it.
  enum Level { fine, unknown, warning, problem };

  Level level;
  std::string subject;
  std::string what;
  std::string advice{};
};

using Findings = std::vector<Finding>;

struct Process {
  int id;
  std::string name;  // for a sentence
};

// The file need not exist yet. Its directory is judged then.
void check_storage(const std::filesystem::path& file, Findings& findings);
void check_limits(const std::vector<Process>& processes, uint64_t main_file_bytes, Findings& findings);
// Watches for a moment, and says what holds commits back. The `writer` stands for all.
void check_speed(Database& database, const Process& writer, Findings& findings);
// Returns whether this process would survive an open. It forks, so it must come before any thread has started.
[[nodiscard]] bool check_system_calls(bool uses_socket, Findings& findings);

// Empty if the file cannot be read. Sandboxes hide many of the kernel's.
inline std::string kernel_text(const std::filesystem::path& file) {
  std::ostringstream text;
  text << std::ifstream(file).rdbuf();
  return text.str();
}

// What follows `label` at the start of a line. Nullopt for a word such as "unlimited" or "max".
std::optional<uint64_t> number_in(const std::filesystem::path& file, std::string_view label = "");
// The control group of the process with that folder in /proc, and all above it, in both versions of the hierarchy.
std::vector<std::filesystem::path> groups_of(const std::filesystem::path& process,
                                             const std::string& controller);

}  // namespace wharf::cli
