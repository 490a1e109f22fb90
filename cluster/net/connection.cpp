#include "net/connection.h"

namespace wharf::cluster {
namespace {

constexpr size_t tls_record_bytes = 16 << 10;
constexpr size_t flush_bytes_max = 2 * tls_record_bytes;

}  // namespace

Connection::Connection(const TlsContext& tls, Descriptor socket, Greeting greeting, size_t attempt)
    : stream_(tls, std::move(socket),
              greeting.to.empty() ? TlsStream::End::accepted : TlsStream::End::dialled, attempt),
      greeting_(std::move(greeting)) {
  append_frame(outgoing_, greeting_);
}

std::optional<Greeting> Connection::greet() {
  flush();
  if (!outgoing_.empty()) return std::nullopt;  // ours goes first, so that a peer that is refused can see why
  const auto body = next_frame();
  if (!body) return std::nullopt;
  Greeting theirs = decode_greeting(*body);
  check_greeting(greeting_, theirs);
  peers_kinds_ = theirs.message_kinds;
  return theirs;
}

void Connection::send(const Message& message) {
  if (peer_knows(message)) append_frame(outgoing_, message);
}

void Connection::flush() {
  const size_t end = std::min(outgoing_.size(), written_ + flush_bytes_max);
  has_backlog_ = end < outgoing_.size();
  while (written_ < end) {
    const size_t moved = stream_.write(std::string_view(outgoing_).substr(written_));
    if (moved == 0) break;
    written_ += moved;
  }
  if (written_ > outgoing_.size() / 2) outgoing_.erase(0, std::exchange(written_, 0));
}

std::optional<Message> Connection::receive() {
  const auto body = next_frame();
  return body ? std::optional(decode_message(*body)) : std::nullopt;
}

std::optional<std::string_view> Connection::next_frame() {
  std::array<char, tls_record_bytes> bytes;
  for (;;) {
    if (const auto body = incoming_.next()) return body;
    const auto moved = stream_.read(bytes);
    if (!moved)
      throw Refused(incoming_.is_inside_frame() ? "the connection was cut inside a frame"
                                                : "it closed the connection");
    if (*moved == 0) return std::nullopt;
    incoming_.feed({bytes.data(), *moved});
  }
}

}  // namespace wharf::cluster
