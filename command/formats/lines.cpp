#include "formats/lines.h"

#include <fmt/format.h>

#include <algorithm>

#include "formats/bytes.h"
#include "formats/dump.h"

namespace wharf::cli {
namespace {

constexpr uint64_t blank_lines_max = 1 << 20;

// In either format a byte takes at most two characters, or six if the first is a backslash.
uint64_t least_bytes_spelt(uint64_t characters, uint64_t backslashes) {
  return (characters - 4 * std::min(backslashes, characters / 6)) / 2;
}

}  // namespace

// Returns what it added.
std::string_view Lines::append_piece() {
  if (unread_.empty()) unread_ = {buffer_.data(), input_(buffer_)};
  const auto has = [&](char wanted) { return unread_.find(wanted) != std::string_view::npos; };
  if (number_ == 0 && line_.empty() && has('\r') && !has('\n')) line_end_ = '\r';
  const std::string_view piece = unread_.substr(0, std::min(unread_.find(line_end_), unread_.size()) + 1);
  unread_.remove_prefix(piece.size());
  line_ += piece;
  cut_ = !piece.empty() && !piece.ends_with(line_end_);
  return piece;
}

void Lines::check_not_cut() const {
  if (cut_) reject(fmt::format("it is over {} KiB long, though it holds no value", start_bytes >> 10));
}

bool Lines::advance() {
  check_not_cut();
  line_.clear();
  do {
    append_piece();
  } while (cut_ && line_.size() < start_bytes);
  if (line_.empty()) return false;
  if (++number_ == 1 && line_.starts_with(byte_order_mark)) line_.erase(0, byte_order_mark.size());
  return true;
}

bool Lines::skip_blanks() {
  for (uint64_t count = 0; text().find_first_not_of(" \t") == std::string_view::npos; ++count) {
    if (count == blank_lines_max) reject("there are over a million blank lines in a row, so this is no dump");
    if (!advance()) return false;
  }
  return true;
}

std::string_view Lines::text() const {
  std::string_view text = line_;
  if (text.ends_with('\n')) text.remove_suffix(1);
  if (text.ends_with("\r\r")) text.remove_suffix(1);  // as Python's csv module can write on Windows
  if (text.ends_with('\r')) text.remove_suffix(1);
  return text;
}

void Lines::read_rest() {
  if (!cut_) return;
  for (uint64_t backslashes = std::ranges::count(line_, '\\'); cut_;) {
    backslashes += std::ranges::count(append_piece(), '\\');
    if (least_bytes_spelt(line_.size(), backslashes) > limits::value_bytes_max + start_bytes) {
      reject(fmt::format("its value is over the limit of {} GiB", limits::value_bytes_max >> 30));
    }
  }
}

}  // namespace wharf::cli
