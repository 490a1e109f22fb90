#include "formats/encoding.h"

#include <fmt/format.h>

#include <cerrno>

#include "formats/bytes.h"
#include "formats/dump.h"

namespace wharf::cli {

using namespace std::string_view_literals;

namespace {

constexpr std::string_view yen = "\u00A5", overline = "\u203E";

// iconv reads the backslash and the tilde of Shift JIS as those two signs. The programs that write such files mean ASCII's.
bool gives_yen_for_backslash(iconv_t converter) {
  char backslash = '\\';
  std::string result(yen.size(), '\0');
  char* from = &backslash;
  char* to = result.data();
  size_t left = 1, room = result.size();
  iconv(converter, &from, &left, &to, &room);
  iconv(converter, nullptr, nullptr, nullptr, nullptr);
  return result == yen;
}

// Returns its new size.
size_t restore_ascii(std::span<char> text) {
  size_t size = 0;
  for (std::string_view rest(text.data(), text.size()); !rest.empty();) {
    const auto [letter, taken] = rest.starts_with(yen)        ? std::pair('\\', yen.size())
                                 : rest.starts_with(overline) ? std::pair('~', overline.size())
                                                              : std::pair(rest.front(), size_t{1});
    rest.remove_prefix(taken);
    text[size++] = letter;
  }
  return size;
}

}  // namespace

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
  gives_yen_ = gives_yen_for_backslash(converter);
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
    if (const size_t count = into.size() - room; count != 0)
      return gives_yen_ ? restore_ascii(into.first(count)) : count;
    if (!is_invalid && fill()) continue;
    if (!unread_.empty()) reject(fmt::format("what follows is not {}; give the right --encoding", encoding_));
    // Some encodings hold a letter back, in case a combining mark follows.
    iconv(converter_.get(), nullptr, nullptr, &to, &room);
    return into.size() - room;
  }
}

}  // namespace wharf::cli
