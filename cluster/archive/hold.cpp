#include "archive/hold.h"

namespace wharf::archive {

Hold::Hold(Store& store, uint64_t base, Range numbers, Log log)
    : store_(store), log_(std::move(log)), name_{record_time_now(), platform::random_u64(), base, numbers} {
  renew_if_due();
  has_lapsed_ = !is_stored_;
}

Hold::~Hold() {
  if (is_stored_) put_up_with([&] { store_.remove({spelled(name_)}); });
}

void Hold::put_up_with(const std::function<void()>& work) const noexcept try {
  work();
} catch (const std::exception& error) {
  log_(concat("pruning cannot be told of this work: ", error.what()));
}

void Hold::renew_if_due() {
  if (platform::now() < due_) return;
  due_ = platform::now() + static_cast<platform::Nanos>(HoldName::lifetime) / 10 * platform::millisecond;
  put_up_with([&] {
    HoldName next = name_;
    next.time = record_time_now();
    ++next.id;
    put_object(store_, spelled(next), {});
    has_lapsed_ = may_have_lapsed();
    std::swap(name_, next);
    if (std::exchange(is_stored_, true)) store_.remove({spelled(next)});
  });
}

// Half its life is left for a pruner's clock to be ahead.
bool Hold::may_have_lapsed() const {
  return has_lapsed_ || record_time_now() > name_.time + HoldName::lifetime / 2;
}

}  // namespace wharf::archive
