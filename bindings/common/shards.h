// What every call changes is split into shards, so that threads seldom share a cache line. They may share a shard, though.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>

namespace wharf {

inline constexpr size_t shard_count = 32;
inline constexpr size_t shard_alignment = 128;

inline size_t own_shard() {
  static std::atomic<size_t> threads;
  static thread_local const size_t shard = threads++ % shard_count;
  return shard;
}

struct alignas(shard_alignment) ShardCount : std::atomic<size_t> {};
using ShardCounts = std::array<ShardCount, shard_count>;

}  // namespace wharf
