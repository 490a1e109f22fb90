// `wharf cluster run`.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace wharf::cluster {

// Runs the program whenever the database is the primary, and ends it whenever it is not. Returns the program's exit
// status once that ends by itself, or 0 once `is_stopping` says so. Throws Error or Refused.
int run_while_primary(const std::filesystem::path& path, std::vector<std::string> words,
                      const std::function<bool()>& is_stopping);

}  // namespace wharf::cluster
