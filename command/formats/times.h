// Moments as text.
#pragma once

#include <optional>
#include <string>

#include "wharf/feed.h"

namespace wharf::cli {

std::string time_text(FeedTime time);  // such as 2027-01-08T14:02:00.000Z
// Takes that form, and the others that docs/guide/archive.md lists. One that could be any of several moments is refused.
FeedTime parse_time(const std::string& text);
std::chrono::milliseconds parse_age(const std::string& text);  // such as 7d, 1h30m or "10 minutes"

}  // namespace wharf::cli
