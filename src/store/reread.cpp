#include "store/reread.h"

#include "base/hooks.h"
#include "log/bad_blocks.h"

namespace wharf {

Reading read_or_reread(const platform::File& file, uint64_t offset, MutableBytes into,
                       const std::function<bool()>& is_sound) {
  if (try_read(file, offset, into) && is_sound()) return Reading::sound;
  reached("store.reads_again");
  read_by_blocks(file, offset, into);
  return is_sound() ? Reading::sound_at_second_try : Reading::damaged;
}

}  // namespace wharf
