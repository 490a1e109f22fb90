// The feed's enumerators and status, by the same names in each binding.
#pragma once

#include <algorithm>
#include <array>

#include "wharf/feed.h"

namespace wharf::bindings {

inline constexpr std::array<std::string_view, 4> feed_details{"none", "keys", "values", "old_values"};

inline std::string name_of(FeedDetail detail) {
  return std::string(feed_details.at(static_cast<size_t>(detail)));
}

inline FeedDetail feed_detail_named(std::string_view name) {
  const auto* const found = std::ranges::find(feed_details, name);
  if (found != feed_details.end()) return static_cast<FeedDetail>(found - feed_details.begin());
  throw Error(Errc::invalid_argument,
              "the feed has no detail \"" + std::string(name) + "\"; give keys, values or old_values");
}

inline const char* name_of(RowChange::Kind kind) {
  constexpr std::array names{"put",          "erase",      "add",       "erase_range",
                             "create_table", "drop_table", "set_detail"};
  return names.at(static_cast<size_t>(kind));
}

}  // namespace wharf::bindings
