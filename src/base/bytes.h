// Fixed-layout values in byte buffers. All formats are little-endian.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <type_traits>

namespace wharf {

static_assert(std::endian::native == std::endian::little);

using ByteSpan = std::span<const char>;
using MutableBytes = std::span<char>;

template <class T>
T load(const char* from) {
  static_assert(std::is_trivially_copyable_v<T>);
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <class T>
void store(char* to, const T& value) {
  static_assert(std::is_trivially_copyable_v<T>);
  std::memcpy(to, &value, sizeof value);
}

template <class T>
ByteSpan bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <class T>
MutableBytes mutable_bytes_of(T& value) {
  return {reinterpret_cast<char*>(&value), sizeof value};
}

template <class... Parts>
std::string pack(const Parts&... parts) {
  std::string bytes;
  (bytes.append(bytes_of(parts).data(), sizeof parts), ...);
  return bytes;
}

constexpr uint64_t round_up(uint64_t value, uint64_t unit) {
  return (value + unit - 1) / unit * unit;
}

}  // namespace wharf
