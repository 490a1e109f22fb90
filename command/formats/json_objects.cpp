// The JSON library judges every object. This file only finds where values start and end, because the library would
// give 1.10 back as 1.1, and would round a number of 25 digits.
#include "formats/json_objects.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "formats/bytes.h"
#include "formats/dump.h"

namespace wharf::cli {
namespace {

using nlohmann::json;

// Follows strings and brackets.
class Nesting {
 public:
  void take(char next) {
    if (in_string_) {
      in_string_ = is_escaped_ || next != '"';
      is_escaped_ = !is_escaped_ && next == '\\';
    } else if (next == '"') {
      in_string_ = true;
    } else if (next == '{' || next == '[') {
      ++depth_;
    } else if (next == '}' || next == ']') {
      --depth_;
    }
  }
  bool is_in_string() const { return in_string_; }
  bool is_in_brackets() const { return !in_string_ && depth_ > 0; }
  bool is_at(int64_t depth) const { return !in_string_ && depth_ == depth; }

 private:
  int64_t depth_ = 0;
  bool in_string_ = false;
  bool is_escaped_ = false;
};

bool ends_in_brackets(std::string_view line) {
  Nesting nesting;
  for (const char next : line) nesting.take(next);
  return nesting.is_in_brackets();
}

// Unless `text` is whole, it need only be the start of a value.
void check_json(std::string_view text, bool is_whole) {
  constexpr size_t cause_bytes_max = 240;  // it quotes the last token, which may be a whole value
  if (text.find('\0') != std::string_view::npos) reject("it holds a zero byte; JSON is UTF-8 text");
  try {
    if (!json::accept(text)) std::ignore = json::parse(text);
  } catch (const json::exception& error) {
    const auto* of_syntax = dynamic_cast<const json::parse_error*>(&error);
    if (!is_whole && of_syntax != nullptr && of_syntax->byte > text.size()) return;
    const std::string_view cause = error.what();
    reject("it is not one JSON object in UTF-8:" +
           escaped(cause.substr(cause.find(':') + 1, cause_bytes_max)));
  }
}

std::string without_layout(std::string_view text) {
  std::string kept;
  kept.reserve(text.size());
  Nesting nesting;
  for (const char next : text) {
    if (nesting.is_in_string() || next > ' ') kept += next;
    nesting.take(next);
  }
  return kept;
}

JsonObject split(std::string_view text) {
  check_json(text, true);
  JsonObject object{text};
  Nesting nesting;
  size_t start = 1;
  for (size_t at = 0; at < text.size(); nesting.take(text[at++])) {
    if (!nesting.is_at(1) || (text[at] != ':' && text[at] != ',' && text[at] != '}')) continue;
    const std::string_view part = trimmed(text.substr(start, at - start));
    start = at + 1;
    if (text[at] == ':') {
      object.members.push_back({JsonMember{.text = part}.bytes()});
    } else if (!part.empty()) {
      object.members.back().text = part;
    }
  }
  return object;
}

// Reads across the ends of lines.
class Stream {
 public:
  // Files that were joined each bring their own mark.
  explicit Stream(Lines& lines)
      : lines_(lines), at_(lines.text().starts_with(byte_order_mark) ? byte_order_mark.size() : 0) {}

  std::string_view rest_of_line() const { return trimmed(lines_.text().substr(at_)); }

  // The next character that is not blank, on this line or a later one.
  char peek() {
    for (;; more()) {
      at_ = std::min(lines_.text().find_first_not_of(" \t", at_), lines_.text().size());
      if (at_ < lines_.text().size()) return lines_.text()[at_];
    }
  }
  bool skip(char expected) { return peek() == expected && ++at_ != 0; }

  std::string take_object() {
    if (peek() != '{') reject("expected a JSON object for each row");
    std::string text;
    size_t checked = 0;
    for (Nesting nesting;; more()) {
      for (const std::string_view line = lines_.text(); at_ < line.size();) {
        text += line[at_++];
        nesting.take(text.back());
        if (nesting.is_at(0)) return text;
      }
      if (!lines_.is_cut()) text += '\n';
      if (text.size() > limits::value_bytes_max)
        reject(fmt::format("the object is over the limit of {} GiB", limits::value_bytes_max >> 30));
      if (text.size() > 8 * checked) {  // so that a missing bracket does not swallow the whole input
        check_json(text, false);
        checked = text.size();
      }
    }
  }

  void expect_end_of_line() const {
    if (!rest_of_line().empty()) reject("expected the end of the line after the JSON");
  }

 private:
  void more() {
    if (lines_.is_cut()) return lines_.read_rest();
    if (!lines_.advance() || !lines_.skip_blanks())
      reject("the input ends inside the JSON, so it was cut short");
    at_ = 0;
  }

  Lines& lines_;
  size_t at_;
};

}  // namespace

std::string JsonMember::bytes() const {
  if (!is_string()) return without_layout(text);
  if (text.find('\\') == std::string_view::npos) return std::string(text.substr(1, text.size() - 2));
  return std::move(json::parse(text).get_ref<std::string&>());
}

void read_json_objects(Lines& lines, const std::function<void(JsonObject)>& visit) {
  do {
    Stream stream(lines);
    if (stream.skip('[')) {
      for (bool is_first = true; !stream.skip(']'); is_first = false) {
        if (!is_first && !stream.skip(',')) reject("expected a comma, or the end of the JSON array");
        visit(split(stream.take_object()));
      }
      stream.expect_end_of_line();
    } else {
      if (lines.is_cut()) check_json(lines.text(), false);
      if (stream.peek() != '{') reject("it is not one JSON object");
      lines.read_rest();
      if (ends_in_brackets(lines.text())) {
        visit(split(stream.take_object()));
        stream.expect_end_of_line();
      } else {
        visit(split(stream.rest_of_line()));
      }
    }
  } while (lines.advance() && lines.skip_blanks());
}

}  // namespace wharf::cli
