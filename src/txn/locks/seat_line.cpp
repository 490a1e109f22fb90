#include "txn/locks/seat_line.h"

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "shared/backoff.h"

namespace wharf::txn {
namespace {

constexpr uint64_t lookers_max = 8;
constexpr platform::Nanos first_nap = platform::millisecond;

}  // namespace

std::optional<LockTable::Place> await_seat(const LockTable& table, uint32_t preferred,
                                           platform::Nanos standstill_max,
                                           const std::function<bool()>& is_out_of_time) {
  LockTable::Line& line = table.line();
  TicketQueue queue(table.region(), line.queue);
  if (queue.length() == 0 && !sometimes("locks.seats_seem_taken")) {
    if (const auto place = table.sit(preferred)) return place;
  }
  reached("locks.awaits_seat");
  Sighting standstill;
  const std::function<bool()> gives_up = [&] {
    return standstill.unchanged_for(line.seated.load(), platform::now()) >= standstill_max ||
           is_out_of_time();
  };
  const Deadline deadline(Deadline::forever, &gives_up);
  const ScopeExit leave([&]() noexcept { queue.leave(); });
  if (queue.enter(lookers_max) && caught([&] { queue.await(deadline); }, Errc::interrupted))
    return table.sit(preferred);
  for (Backoff backoff(first_nap);; backoff.sleep(deadline)) {
    if (const auto place = table.sit(preferred)) return line.seated.fetch_add(1), place;
    if (deadline.interrupted()) return std::nullopt;
  }
}

SeatRequest::SeatRequest(const LockTable& table)
    : table_(table), queue_(table.region(), table.line().queue) {}

std::optional<LockTable::Place> SeatRequest::poll(uint32_t preferred) {
  if (!queue_.has_entered()) {
    if (const auto place = queue_.length() == 0 ? table_.sit(preferred) : std::nullopt) return place;
    std::ignore = queue_.enter(lookers_max);
  }
  const auto place = queue_.is_admitted() ? table_.sit(preferred) : std::nullopt;
  if (place) table_.line().seated.fetch_add(1);
  return place;
}

platform::Nanos SeatRequest::standstill() {
  return standstill_.unchanged_for(table_.line().seated.load(), platform::now());
}

}  // namespace wharf::txn
