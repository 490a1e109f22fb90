#include "store/metadata_block.h"

#include <vector>

#include "base/fail.h"
#include "base/hooks.h"
#include "store/reread.h"

namespace wharf {

SoundCopy read_metadata_block(const platform::File& file, const Grid& grid, Copies copies, size_t offset,
                              MutableBytes into, const std::function<bool()>& is_sound) {
  const auto start = [&](uint32_t block) { return grid.offset_of_block(block) + offset; };
  if (read_or_reread(file, start(copies.first), into, is_sound) != Reading::damaged) return SoundCopy::first;
  reached("metadata_block.tries_second_copy");
  if (read_or_reread(file, start(copies.second), into, is_sound) != Reading::damaged)
    return SoundCopy::second;
  for (const uint32_t block : {copies.first, copies.second}) {
    file.read(start(block), into);
    if (is_sound()) return SoundCopy::second;
  }
  return SoundCopy::none;
}

bool copies_agree(const platform::File& file, const Grid& grid, Copies copies) {
  std::vector<char> first(grid.page_bytes);
  std::vector<char> second(grid.page_bytes);
  const auto read = [&] {
    file.read(grid.offset_of_block(copies.first), first);
    file.read(grid.offset_of_block(copies.second), second);
  };
  return !caught(read, Errc::io) && first == second;
}

}  // namespace wharf
