#include "archive/hold.h"

#include "archive/clocks.h"

namespace wharf::archive {

// Its body is the odometer as its holder read it. Across boots either that or the date may leap, so both must agree.
bool has_lapsed(Store& store, const HoldName& hold, const Odometer& odometer) {
  const ClockReading& now = odometer.read_at;
  std::string body;
  unrecorded(
      "it then has only its date", [&] { body = get_object(store, spelled(hold)); }, Errc::corrupt,
      Errc::read_only);
  const bool is_dated_earlier = hold.time + HoldName::lifetime < now.time;
  if (body.size() != sizeof(Odometer)) return is_dated_earlier;
  const auto then = load<Odometer>(body.data());
  if (then.read_at.uptime.boot == now.uptime.boot)
    return then.read_at.uptime.milliseconds + HoldName::lifetime < now.uptime.milliseconds;
  return (is_dated_earlier || now.time + HoldName::lifetime < hold.time) &&
         then.milliseconds + HoldName::lifetime < odometer.milliseconds;
}

Hold::Hold(Store& store, uint64_t base, Range numbers, Log log)
    : store_(store),
      log_(std::move(log)),
      name_{record_time_now(), platform::random_u64(), base, numbers},
      renewed_(read_own_clock()) {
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
    const Odometer odometer = advanced(read_head(store_).value_or(Head()).odometer);
    next.time = odometer.read_at.time;
    ++next.id;
    put_object(store_, spelled(next), bytes_of(odometer));
    has_lapsed_ = may_have_lapsed();
    renewed_ = odometer.read_at;
    std::swap(name_, next);
    if (std::exchange(is_stored_, true)) store_.remove({spelled(next)});
  });
}

// A pruning by release 0.8 goes by the date, and half its life is left for that one's clock to be ahead.
bool Hold::may_have_lapsed() const {
  const ClockReading now = read_own_clock();
  return has_lapsed_ || now.time > renewed_.time + HoldName::lifetime / 2 ||
         now.uptime.milliseconds > renewed_.uptime.milliseconds + HoldName::lifetime / 2;
}

}  // namespace wharf::archive
