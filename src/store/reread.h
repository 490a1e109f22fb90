// Reading for a checkpoint, which must not take a bad read for a bad disk, nor stop for either.
#pragma once

#include <functional>

#include "platform/file.h"

namespace wharf {

enum class Reading { sound, sound_at_second_try, damaged };

// Reads the bytes, and asks `is_sound`. If they are not, or the read fails, it reads them again past the page
// cache, and asks again. What cannot be read then, or lies past the end, is zeros.
Reading read_or_reread(const platform::File& file, uint64_t offset, MutableBytes into,
                       const std::function<bool()>& is_sound);

}  // namespace wharf
