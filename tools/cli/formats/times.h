// Moments as text.
#pragma once

#include <optional>
#include <string>

#include "wharf/feed.h"

namespace wharf::cli {

std::string time_text(FeedTime time);  // such as 2027-01-08T14:02:00.000Z
// Takes that form, with a blank for the T, no seconds, or an offset such as +01:00. One without a zone could be any of
// many moments, and is refused.
FeedTime parse_time(const std::string& text);

}  // namespace wharf::cli
