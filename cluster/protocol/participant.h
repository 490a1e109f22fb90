// One host's part in the protocol, as a state machine with no I/O, clock or randomness of its own: a Node where etcd
// elects the primary, and a FixedNode where the operator names it.
//
// The host reports what has happened, calls `step`, and carries out what that returns. It calls `step` also when
// the engine has changed, and every Settings::tick. One thread calls at a time.
#pragma once

#include "protocol/context.h"
#include "protocol/status.h"

namespace wharf::cluster {

class Participant {
 public:
  virtual ~Participant() = default;

  // A link is one connection. A new one replaces any other to that peer.
  virtual void connected(const Name& peer, Time now) = 0;
  virtual void disconnected(const Name& peer) = 0;
  virtual void receive(const Name& peer, const Message& message, Time now) = 0;
  // Bytes have arrived, whether or not they end a message. On a slow link that is the only sign of life.
  virtual void hear(const Name& peer, Time now) = 0;
  // Some bytes from that peer had not yet reached this machine, not even its socket, at the last Output::mark.
  virtual void note_bytes_after_mark(const Name& /*peer*/) {}
  // The link has made a round trip while the state machine of one end was busy. That time may be past.
  virtual void note_round_trip(const Name& peer, Time time) = 0;
  [[nodiscard]] virtual Output step(Time now) = 0;

  virtual Status status() const = 0;
};

}  // namespace wharf::cluster
