#include "formats/encoding.h"

#include <fmt/format.h>

#include <cerrno>

#include "formats/bytes.h"
#include "formats/dump.h"

namespace wharf::cli {

using namespace std::string_view_literals;

Utf8Input::Utf8Input(ReadBytes input, std::optional<std::string> encoding) : input_(std::move(input)) {
  fill();
  // The mark overrules the caller, who may give one encoding for a whole folder of files.
  if (unread_.starts_with(byte_order_mark)) return;
  if (unread_.starts_with("\xFF\xFE") || unread_.starts_with("\xFE\xFF")) encoding = "UTF-16";
  if (unread_.starts_with("\xFF\xFE\0\0"sv) || unread_.starts_with("\0\0\xFE\xFF"sv)) encoding = "UTF-32";
  if (!encoding) return;
  encoding_ = *encoding;
  iconv_t converter = iconv_open("UTF-8", encoding_.c_str());
  if (reinterpret_cast<intptr_t>(converter) == -1)
    reject(fmt::format("there is no encoding \"{}\"; `iconv --list` names them", escaped(encoding_)));
  converter_.reset(converter);
}

bool Utf8Input::fill() {
  const size_t kept = unread_.size();
  unread_.resize(kept + Lines::start_bytes);
  unread_.resize(kept + input_(std::span(unread_).subspan(kept)));
  return unread_.size() > kept;
}

size_t Utf8Input::read(std::span<char> into) {
  if (!converter_) {
    if (unread_.empty()) return input_(into);
    const size_t count = unread_.copy(into.data(), into.size());
    unread_.erase(0, count);
    return count;
  }
  for (;;) {
    char* from = unread_.data();
    char* to = into.data();
    size_t left = unread_.size(), room = into.size();
    const bool is_invalid = iconv(converter_.get(), &from, &left, &to, &room) == SIZE_MAX && errno == EILSEQ;
    unread_.erase(0, unread_.size() - left);
    if (room < into.size()) return into.size() - room;
    if (!is_invalid && fill()) continue;
    if (!unread_.empty()) reject(fmt::format("what follows is not {}; give the right --encoding", encoding_));
    // Some encodings hold a letter back, in case a combining mark follows.
    iconv(converter_.get(), nullptr, nullptr, &to, &room);
    return into.size() - room;
  }
}

}  // namespace wharf::cli
