// Workloads that make their own data, of about --gb in keys and values, and remove it afterwards.
#pragma once

#include "harness/figures.h"
#include "shapes/rows.h"

namespace bench::shapes {

// One process fills a table, in key order or in random order, and reads all of it back.
Json measure_load(const CommonSettings& settings, size_t value_bytes, bool random_order);

// Many processes read and write Zipf-drawn rows, for --seconds.
Json measure_shape(const CommonSettings& settings, const Shape& shape);

// Many processes replace every row by one under a new random key, `rounds` times over.
Json measure_turnover(const CommonSettings& settings, size_t rounds);

}  // namespace bench::shapes
