#pragma once

#include <cstdint>

// Past one of these, that one call fails with Errc::limit_exceeded and nothing else is affected, except that
// a bulk load which reaches pages_max ends.
namespace wharf::limits {

inline constexpr uint64_t key_bytes_max = 2000;  // less when Geometry::page_bytes is below 4096
inline constexpr uint64_t value_bytes_max = uint64_t{1} << 30;
inline constexpr uint64_t transaction_bytes_max = uint64_t{1} << 43;  // keys and values written
inline constexpr uint64_t table_name_bytes_max = 255;
inline constexpr uint64_t forwarded_bytes_max =
    65 << 20;  // what one transaction on a standby sends to the primary
inline constexpr uint64_t label_bytes_max = 128;
inline constexpr uint64_t tables_max = 100'000;
inline constexpr uint64_t slots_max = 16'384;  // open handles, snapshots and transactions, over all processes
inline constexpr uint64_t pages_max = uint64_t{1} << 31;  // 8 TiB

}  // namespace wharf::limits
