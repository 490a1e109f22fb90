#include "pager/deferrals.h"

#include <mutex>

namespace wharf {

std::optional<Ticket> Deferrals::find_unsettled(WriteGate::Tenure tenure) {
  const std::lock_guard lock(mutex_);
  for (const auto& [thread, last] : by_thread_) {
    if (last.tenure < tenure && !last.is_lost) return last.ticket;
  }
  return std::nullopt;
}

bool Deferrals::take_loss(WriteGate::Tenure tenure, const std::function<bool(Ticket)>& is_kept) {
  if (was_used_.load() == 0) return false;
  while (const std::optional<Ticket> ticket = find_unsettled(tenure)) {
    if (is_kept(*ticket)) {
      note_told(ticket->token, false);
      continue;
    }
    const std::lock_guard lock(mutex_);
    for (auto& [thread, last] : by_thread_) last.is_lost |= last.ticket.token == ticket->token;
  }

  const std::lock_guard lock(mutex_);
  bool must_tell = false;
  for (const auto& [thread, last] : by_thread_) {
    if (!last.is_lost || last.tenure < told_before_) continue;
    told_before_ = last.tenure + 1;
    must_tell = true;
  }
  const auto own = by_thread_.find(platform::thread_number());
  if (own == by_thread_.end() || !own->second.is_lost) return must_tell;
  by_thread_.erase(own);
  return true;
}

void Deferrals::add(Ticket ticket, WriteGate::Tenure tenure, LogPosition confirmed) {
  const std::lock_guard lock(mutex_);
  was_used_.raise(1);
  const auto [own, is_new] = by_thread_.try_emplace(platform::thread_number(), Last{ticket, tenure});
  if (!own->second.is_lost && ticket.position > own->second.ticket.position) own->second = {ticket, tenure};
  if (!is_new) return;
  // Or threads that have ended would pile up.
  std::erase_if(by_thread_, [&](const auto& entry) {
    return entry.second.tenure == tenure && LogPosition{entry.second.ticket.position} <= confirmed;
  });
}

void Deferrals::note_told(uint64_t token, bool was_lost) {
  if (was_used_.load() == 0) return;
  const std::lock_guard lock(mutex_);
  std::erase_if(by_thread_, [&](const auto& entry) {
    if (entry.second.ticket.token != token) return false;
    if (was_lost) told_before_ = std::max(told_before_, entry.second.tenure + 1);
    return true;
  });
}

bool Deferrals::has_untold_loss() {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(by_thread_, [](const auto& entry) { return entry.second.is_lost; });
}

}  // namespace wharf
