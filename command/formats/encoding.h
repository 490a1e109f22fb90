// Turns an input into UTF-8.
#pragma once

#include <iconv.h>

#include <memory>
#include <optional>
#include <string>

#include "wharf/operations.h"

namespace wharf::cli {

class Utf8Input {
 public:
  // A byte order mark decides the encoding, and otherwise `encoding` does. With neither, the input passes as it is.
  Utf8Input(ReadBytes input, std::optional<std::string> encoding);

  std::string_view start() const { return unread_; }  // the first bytes as they came, until the first read
  size_t read(std::span<char> into);

 private:
  bool fill();

  ReadBytes input_;
  std::string unread_;
  std::string encoding_;
  bool gives_yen_ = false;
  std::unique_ptr<void, int (*)(iconv_t)> converter_{nullptr, iconv_close};
};

}  // namespace wharf::cli
