#include "formats/points.h"

#include <fmt/format.h>

#include <charconv>

#include "formats/dump.h"

namespace wharf::cli {

std::optional<uint64_t> parse_whole(std::string_view text, int base) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

std::optional<Point> try_parse_point(std::string_view text) {
  const size_t at = text.find('@');
  if (at == std::string_view::npos) return std::nullopt;
  const std::optional<uint64_t> number = parse_whole(text.substr(0, at), 10);
  const std::optional<uint64_t> epoch = parse_whole(text.substr(at + 1), 16);
  return number && epoch ? std::optional(Point{*epoch, *number}) : std::nullopt;
}

std::string point_text(Point point) {
  return fmt::format("{}@{:016x}", point.number, point.epoch);
}

Point parse_point(std::string_view text) {
  if (const std::optional<Point> point = try_parse_point(text)) return *point;
  reject(fmt::format("\"{}\" is not a whole point, such as 52@1f3a90c27be4d508", text));
}

}  // namespace wharf::cli
