#include "attach/relay_lock.h"

#include "base/fail.h"
#include "platform/process.h"

namespace wharf {
namespace {

// With no lease, each relay draws one of the last bytes of a range, since a dead one's lock may outlast it for a while.
constexpr uint64_t range_bytes = uint64_t{1} << 32;
constexpr uint64_t first_endless_byte = range_bytes - (1 << 24);

// Every other byte is left out, since the kernel would join an old lock and the new one. They last for an uptime of 33 years.
constexpr uint64_t byte_for(platform::Nanos uptime) {
  return 2 * static_cast<uint64_t>(uptime / (500 * platform::millisecond));
}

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
  if (!taken_.contains(how)) return;
  unrecorded("the next call tries again, and the handle's close drops it too", [&] {
    main_.unlock(range_of(how), range_bytes);
    taken_.erase(how);
  });
}

void RelayLock::take(Opened how, platform::Nanos lease_end) {
  const auto old = taken_.find(how);
  const bool has_old = old != taken_.end();
  if (has_old &&
      (lease_end == endless_lease ? old->second >= first_endless_byte : old->second == byte_for(lease_end)))
    return;
  const uint64_t byte = lease_end == endless_lease
                            ? first_endless_byte + platform::random_u64() % (range_bytes - first_endless_byte)
                            : byte_for(lease_end);
  const bool is_taken = main_.try_lock(range_of(how) + byte, 1, platform::LockKind::exclusive);
  if (has_old) {
    main_.unlock(range_of(how) + old->second, 1);
    taken_.erase(old);
  }
  if (is_taken) taken_[how] = byte;
}

bool RelayLock::is_held(const platform::File& main, Opened how) {
  const uint64_t first = how == Opened::as_primary ? byte_for(platform::uptime()) + 1 : 0;
  const std::optional<platform::ByteRange> lock =
      main.find_lock(range_of(how) + first, range_bytes - first, platform::LockKind::shared);
  return lock && lock->size == 1;  // a longer one is another program's
}

}  // namespace wharf
