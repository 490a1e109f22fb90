#include "input.h"

#include "formats/dump.h"

namespace wharf::cli {

size_t Input::read(std::span<char> into) {
  const size_t count = read_from(stream_, name_, into);
  bytes_read_ += count;
  if (!length_) return count;
  if (bytes_read_ > *length_)
    reject(fmt::format("{} has more than the {} bytes of --length", name_, *length_));
  if (count == 0 && bytes_read_ < *length_)
    reject(fmt::format("{} has {} bytes, but --length is {}, so it was cut short", name_, bytes_read_,
                       *length_));
  return count;
}

CLI::Option* add_length_option(CLI::App& command, std::optional<uint64_t>& length) {
  return command
      .add_option(
          "--length", length,
          "Store nothing unless the input has exactly this many bytes, as when a pipe's writer is killed")
      ->transform(whole_number_check());
}

}  // namespace wharf::cli
