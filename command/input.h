// The input of `put` and `load`. A pipe ends in the same way whether its writer finished or was killed, so the user may say how long it is.
#pragma once

#include <cstdio>
#include <optional>
#include <span>
#include <string>

#include "commands.h"

namespace wharf::cli {

class Input {
 public:
  Input(std::FILE* stream, std::string name, std::optional<uint64_t> length)
      : stream_(stream), name_(std::move(name)), length_(length) {}

  // Returns 0 at the end. It throws as soon as the input is known to have another length.
  size_t read(std::span<char> into);

 private:
  std::FILE* stream_;
  std::string name_;
  std::optional<uint64_t> length_;
  uint64_t bytes_read_ = 0;
};

CLI::Option* add_length_option(CLI::App& command, std::optional<uint64_t>& length);

}  // namespace wharf::cli
