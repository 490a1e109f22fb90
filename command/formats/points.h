// Points as text, such as 52@1f3a90c27be4d508.
#pragma once

#include <optional>
#include <string>

#include "wharf/stats.h"

namespace wharf::cli {

std::optional<uint64_t> parse_whole(std::string_view text, int base);
std::optional<Point> try_parse_point(std::string_view text);
Point parse_point(std::string_view text);
std::string point_text(Point point);

}  // namespace wharf::cli
