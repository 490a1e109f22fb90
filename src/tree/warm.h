// Reading ahead of a change, so that its commit finds the pages in the cache and keeps nobody waiting.
#pragma once

#include <optional>
#include <string_view>

#include "base/page.h"

namespace wharf::tree {

// Reads the nodes that a put of that size (or with nullopt, an erase) would.
void warm(PageReader& pages, PageId root, std::string_view key, std::optional<uint64_t> value_bytes);

// Reads the leaves of a range that is to be erased, up to `leaves_max` of them. Returns how many it read.
uint64_t warm_range(PageReader& pages, PageId root, std::string_view begin,
                    std::optional<std::string_view> end, uint64_t leaves_max);

}  // namespace wharf::tree
