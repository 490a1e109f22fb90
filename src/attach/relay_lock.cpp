#include "attach/relay_lock.h"

#include "base/fail.h"
#include "platform/process.h"

namespace wharf {
namespace {

// Each relay draws a byte of a range, since a dead one's lock may outlast it for a while.
constexpr uint64_t range_bytes = uint64_t{1} << 32;

// Just above the bytes of attach/membership.cpp.
constexpr uint64_t range_of(Opened how) {
  return (uint64_t{1} << 61) + static_cast<uint32_t>(how) * range_bytes;
}

}  // namespace

RelayLock::~RelayLock() {
  drop(Opened::as_primary);
  drop(Opened::in_quorum);
}

void RelayLock::drop(Opened how) noexcept {
  const auto flag = static_cast<uint32_t>(how);
  if ((taken_ & flag) == 0) return;
  unrecorded("the next call tries again, and the handle's close drops it too", [&] {
    main_.unlock(range_of(how), range_bytes);
    taken_ &= ~flag;
  });
}

void RelayLock::take(Opened how) {
  const auto flag = static_cast<uint32_t>(how);
  if ((taken_ & flag) == 0 &&
      main_.try_lock(range_of(how) + platform::random_u64() % range_bytes, 1, platform::LockKind::exclusive))
    taken_ |= flag;
}

bool RelayLock::is_held(const platform::File& main, Opened how) {
  const std::optional<platform::ByteRange> lock =
      main.find_lock(range_of(how), range_bytes, platform::LockKind::shared);
  return lock && lock->size == 1;  // a longer one is another program's
}

}  // namespace wharf
