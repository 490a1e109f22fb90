// Greetings and then messages, over TLS. After any call has thrown Refused, the connection is of no more use.
#pragma once

#include "net/frames.h"
#include "net/tls.h"

namespace wharf::cluster {

class Connection {
 public:
  // The greeting names the peer if this end dialled. See TlsStream for `attempt`.
  Connection(const TlsContext& tls, Descriptor socket, Greeting greeting, size_t attempt = 0);

  // Carries the handshake forward, and gives the peer's greeting once that has been accepted.
  std::optional<Greeting> greet();

  // These are for after that. `send` only queues, and `receive` gives none if no whole message has arrived.
  void send(const Message& message);  // unless the peer's release lacks that kind
  bool peer_knows(const Message& message) const { return message.index() < peers_kinds_; }
  void flush();  // a little, so that a link with much to send holds up no other
  bool awaits_room() const { return has_backlog_ || stream_.awaits_room(); }
  std::optional<Message> receive();

  const TlsStream& stream() const { return stream_; }

 private:
  std::optional<std::string_view> next_frame();

  TlsStream stream_;
  Greeting greeting_;
  uint64_t peers_kinds_ = 0;
  FrameReader incoming_;
  std::string outgoing_;
  size_t written_ = 0;  // of outgoing_
  bool has_backlog_ = false;
};

}  // namespace wharf::cluster
