#include "handle/deferrals.h"

#include <mutex>

namespace wharf {

void Deferrals::add(Ticket ticket, WriteGate::Tenure tenure, LogPosition confirmed) {
  const std::lock_guard lock(mutex_);
  const auto [first, end] = by_token_.equal_range(ticket.token);
  if (std::any_of(first, end, [](const auto& entry) { return entry.second.is_lost; })) return;
  by_token_.emplace(ticket.token, Given{ticket.position, tenure});
  if (settle_from_.load() == 0 || tenure + 1 < settle_from_.load()) settle_from_.store(tenure + 1);
  if (by_token_.size() < prune_at_) return;
  std::erase_if(by_token_, [&](const auto& entry) {
    const Given& given = entry.second;
    return !given.is_lost && given.tenure == tenure && LogPosition{given.position} <= confirmed;
  });
  prune_at_ = 2 * by_token_.size();
}

void Deferrals::add_lost(Ticket ticket) {
  const std::lock_guard lock(mutex_);
  by_token_.emplace(ticket.token, Given{.position = ticket.position, .is_lost = true});
  lost_.store(lost_.load() + 1);
  is_loss_new_ = true;
}

void Deferrals::note_told(Ticket ticket) {
  if (settle_from_.load() == 0 && !has_untold_loss()) return;
  const std::lock_guard lock(mutex_);
  const auto told = by_token_.find(name_of(ticket));
  if (told == by_token_.end()) return;
  if (told->second.is_lost) lost_.store(lost_.load() - 1);
  by_token_.erase(told);
}

std::vector<Ticket> Deferrals::unsettled(WriteGate::Tenure tenure) {
  const std::lock_guard lock(mutex_);
  std::vector<Ticket> tickets;
  for (const auto& [token, given] : by_token_) {
    if (given.tenure < tenure && !given.is_lost) tickets.push_back({given.position, token});
  }
  if (tickets.empty()) settle_from_.store(tenure + 1);
  return tickets;
}

void Deferrals::settle(WriteGate::Tenure tenure, const std::function<bool(Ticket)>& is_kept) {
  if (const WriteGate::Tenure from = settle_from_.load(); from == 0 || tenure < from) return;
  for (const Ticket ticket : unsettled(tenure)) {
    if (is_kept(ticket)) {
      note_told(ticket);
      continue;
    }
    const std::lock_guard lock(mutex_);
    is_loss_new_ = true;
    for (auto [entry, end] = by_token_.equal_range(ticket.token); entry != end; ++entry) {
      if (!std::exchange(entry->second.is_lost, true)) lost_.store(lost_.load() + 1);
    }
  }
}

bool Deferrals::take_new_loss() {
  if (!has_untold_loss()) return false;
  const std::lock_guard lock(mutex_);
  return std::exchange(is_loss_new_, false);
}

}  // namespace wharf
