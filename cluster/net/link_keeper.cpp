#include "net/link_keeper.h"

namespace wharf::cluster {
namespace {

// A window and the largest frame fit in this. The links of a loop that never returns close once heartbeats have filled it.
constexpr uint64_t queued_bytes_max = 2 * frame_bytes_max;
constexpr size_t queued_messages_max = 1 << 20;

}  // namespace

Time steady_now() {
  return std::chrono::duration_cast<Time>(std::chrono::steady_clock::now().time_since_epoch());
}

std::optional<Greeting> SharedConnection::greet() {
  const std::lock_guard lock(mutex_);
  std::optional<Greeting> theirs = connection_.greet();
  if (theirs) flushed_at_ = steady_now();
  return theirs;
}

void SharedConnection::send(const Message& message) {
  const std::lock_guard lock(mutex_);
  connection_.send(message);
}

void SharedConnection::flush() {
  const std::lock_guard lock(mutex_);
  flushed_at_ = steady_now();
  if (!failure_) connection_.flush();
}

bool SharedConnection::awaits_room() const {
  const std::lock_guard lock(mutex_);
  return connection_.awaits_room();
}

std::optional<Message> SharedConnection::receive() {
  const std::lock_guard lock(mutex_);
  if (queue_.empty() && failure_) std::rethrow_exception(failure_);
  if (queue_.empty()) return read();
  Message message = std::move(queue_.front());
  queue_.pop_front();
  return message;
}

void SharedConnection::prove_keys() {
  const std::lock_guard lock(mutex_);
  connection_.send(KeyProofs{connection_.stream().prove_keys()});
}

bool SharedConnection::shares_a_key() const {
  const std::lock_guard lock(mutex_);
  return connection_.stream().shares_a_key(peers_keys_.proofs);
}

bool SharedConnection::has_queued() const {
  const std::lock_guard lock(mutex_);
  return !queue_.empty() || failure_ != nullptr;
}

bool SharedConnection::take_sign_of_work() {
  const std::lock_guard lock(mutex_);
  const uint64_t bytes = connection_.stream().bytes_arrived();
  const bool has_heard_ping = std::exchange(has_heard_ping_, false);
  return std::exchange(bytes_seen_, bytes) != bytes && !has_heard_ping;
}

void SharedConnection::mark() {
  const std::lock_guard lock(mutex_);
  marked_byte_ = connection_.stream().bytes_on_machine();
}

bool SharedConnection::take_bytes_after_mark() {
  const std::lock_guard lock(mutex_);
  if (connection_.stream().bytes_arrived() <= marked_byte_) return false;
  marked_byte_ = UINT64_MAX;
  return true;
}

std::vector<Time> SharedConnection::take_round_trips() {
  const std::lock_guard lock(mutex_);
  return std::exchange(round_trips_, {});
}

bool SharedConnection::stand_in(Time gap) {
  const std::lock_guard lock(mutex_);
  if (!flushed_at_ || steady_now() - *flushed_at_ < gap || failure_) return false;
  const TlsStream& stream = connection_.stream();
  if (queue_.empty()) queued_from_byte_ = stream.bytes_arrived();
  try {
    for (;;) {
      if (stream.bytes_arrived() - queued_from_byte_ > queued_bytes_max ||
          queue_.size() > queued_messages_max)
        return true;
      std::optional<Message> message = read();
      if (!message) break;
      queue_.push_back(std::move(*message));
    }
    ping(true);
    do {
      connection_.flush();
    } while (connection_.awaits_room() && !stream.awaits_room());
  } catch (const std::exception&) {
    failure_ = std::current_exception();
  }
  return true;
}

std::optional<Message> SharedConnection::read() {
  for (;;) {
    std::optional<Message> message = connection_.receive();
    if (auto* keys = message ? std::get_if<KeyProofs>(&*message) : nullptr) {
      peers_keys_ = std::move(*keys);
      continue;
    }
    const auto* theirs = message ? std::get_if<Ping>(&*message) : nullptr;
    if (theirs == nullptr) return message;
    if (theirs->echo > beat_) throw Refused("it echoes a heartbeat that was never sent");
    if (theirs->echo > heard_.echo) round_trips_.push_back(steady_now());
    heard_ = *theirs;
    has_heard_ping_ = true;
    if (theirs->is_busy) ping(false);
  }
}

void SharedConnection::ping(bool is_busy) {
  connection_.send(Ping{.beat = ++beat_, .echo = heard_.beat, .is_busy = is_busy});
}

LinkKeeper::LinkKeeper(Time heartbeat)
    : thread_([this, heartbeat](const std::stop_token& stop) { run(stop, heartbeat); }) {}

void LinkKeeper::keep(std::weak_ptr<SharedConnection> connection) {
  const std::lock_guard lock(mutex_);
  connections_.push_back(std::move(connection));
}

void LinkKeeper::run(const std::stop_token& stop, Time heartbeat) {
  std::unique_lock lock(mutex_);
  while (!stopped_.wait_for(lock, stop, heartbeat / 2, [&] { return stop.stop_requested(); })) {
    std::erase_if(connections_, [](const auto& each) { return each.expired(); });
    for (const auto& each : connections_) {
      if (const auto connection = each.lock(); connection && connection->stand_in(heartbeat))
        has_news_ = true;
    }
  }
}

}  // namespace wharf::cluster
