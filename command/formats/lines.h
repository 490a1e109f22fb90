// Splits an input into numbered lines, and holds no more of one than its reader asks for.
#pragma once

#include <string>

#include "wharf/operations.h"

namespace wharf::cli {

class Lines {
 public:
  // Longer than any line but one that holds a value.
  static constexpr size_t start_bytes = 64 << 10;

  explicit Lines(ReadBytes input) : input_(std::move(input)) {}

  bool advance();      // false at the end
  bool skip_blanks();  // stays on this line unless it is blank; false at the end

  // The line without its ending, or only its start if it is cut. Good until the next change.
  std::string_view text() const;
  std::string_view ending() const { return std::string_view(line_).substr(text().size()); }
  uint64_t number() const { return number_; }

  // A long line is cut, so that what is no dump can be refused by its start, even if it never ends. It is an
  // error to advance from it without reading the rest.
  bool is_cut() const { return cut_; }
  void read_rest();

 private:
  std::string_view append_piece();
  void check_not_cut() const;

  ReadBytes input_;
  std::string buffer_ = std::string(start_bytes, '\0');
  std::string_view unread_;  // in buffer_
  std::string line_;
  char line_end_ = '\n';  // spreadsheets on a Mac can end lines with a carriage return alone
  bool cut_ = false;
  uint64_t number_ = 0;
};

}  // namespace wharf::cli
