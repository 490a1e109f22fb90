#include "events/mailbox.h"

#include <mutex>

namespace wharf::events {

uint64_t Mailbox::open_wait() {
  std::list<Event> made(1);
  const std::lock_guard lock(mutex_);
  waits_.emplace(++last_wait_, Wait{made.begin()});
  open_.splice(open_.end(), made);
  return last_wait_;
}

void Mailbox::end_wait(Event event) noexcept {
  const std::lock_guard lock(mutex_);
  const auto wait = waits_.find(event.wait);
  if (wait == waits_.end()) return;
  if (ended_.empty()) flag_.raise();
  *wait->second.event = std::move(event);
  wait->second.has_ended = true;
  ended_.splice(ended_.end(), open_, wait->second.event);
}

void Mailbox::remove(std::unordered_map<uint64_t, Wait>::iterator wait) noexcept {
  const auto [event, has_ended] = wait->second;
  waits_.erase(wait);
  (has_ended ? ended_ : open_).erase(event);
  if (has_ended && ended_.empty()) flag_.lower();
}

void Mailbox::cancel(uint64_t wait) noexcept {
  const std::lock_guard lock(mutex_);
  if (const auto found = waits_.find(wait); found != waits_.end()) remove(found);
}

std::optional<Event> Mailbox::take() {
  const std::lock_guard lock(mutex_);
  if (ended_.empty()) return std::nullopt;
  Event event = ended_.front();
  remove(waits_.find(event.wait));
  return event;
}

}  // namespace wharf::events
