// Format 2 is not released. Until it is, only this key in Geometry::reserved creates it.
#pragma once

#include "wharf/options.h"

namespace wharf {

inline constexpr uint32_t format_2_key = 0x3274'6D66;

constexpr Geometry with_format_2(Geometry geometry) {
  geometry.reserved = format_2_key;
  return geometry;
}

constexpr bool creates_format_2(const Geometry& geometry) {
  return geometry.reserved == format_2_key;
}

}  // namespace wharf
