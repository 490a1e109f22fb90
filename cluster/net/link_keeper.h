// Keeps a relay's links open while its loop is at work on something slow: installing a copy, a long undo, an append that waits
// for room in the log, or any sync. A link that closed meanwhile could cost both its ends their runs.
//
// So no link depends on that loop. Whenever the loop has left a connection alone for a heartbeat, a thread exchanges Pings on it,
// and queues whatever else arrives. It never touches the engine or the state machine, which learns of those round trips afterwards.
// A process that is paused sends no Ping, and its links time out.
#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>

#include "net/connection.h"
#include "protocol/context.h"

namespace wharf::cluster {

Time steady_now();

// A Connection that the loop shares with that thread. It takes Pings and KeyProofs by itself, and `receive` gives none.
class SharedConnection {
 public:
  SharedConnection(const TlsContext& tls, Descriptor socket, Greeting greeting, size_t attempt = 0)
      : connection_(tls, std::move(socket), std::move(greeting), attempt) {}

  // As in Connection.
  std::optional<Greeting> greet();
  void send(const Message& message);
  void flush();
  bool awaits_room() const;
  std::optional<Message> receive();
  int descriptor() const { return connection_.stream().descriptor(); }

  // As in TlsStream, so that a link outlasts a change of the cluster's key, unless its peer has only the old one.
  void prove_keys();
  bool shares_a_key() const;

  bool has_queued() const;  // for `receive`, though the socket may be empty
  // Whether bytes have arrived since the last call, and no Ping among them. Those say nothing of the peer's own loop.
  bool take_sign_of_work();
  // For Participant::note_bytes_after_mark. The second is true once for each mark.
  void mark();
  bool take_bytes_after_mark();
  std::vector<Time> take_round_trips();  // of Pings, oldest first

  // For the thread. False, with nothing done, if the loop has flushed within `gap`.
  bool stand_in(Time gap);

 private:
  std::optional<Message> read();
  void ping(bool is_busy);

  mutable std::mutex mutex_;
  Connection connection_;
  std::optional<Time> flushed_at_;  // none until the greetings are over
  std::deque<Message> queue_;
  uint64_t queued_from_byte_ = 0;
  std::exception_ptr failure_;  // of the thread, which `receive` throws after the queue
  uint64_t beat_ = 0;
  Ping heard_;
  KeyProofs peers_keys_;
  std::vector<Time> round_trips_;
  bool has_heard_ping_ = false;
  uint64_t bytes_seen_ = 0;
  uint64_t marked_byte_ = UINT64_MAX;
};

class LinkKeeper {
 public:
  explicit LinkKeeper(Time heartbeat);

  void keep(std::weak_ptr<SharedConnection> connection);
  // Whether it has stood in on any connection since the last call.
  bool take_news() { return has_news_.load() && has_news_.exchange(false); }

 private:
  void run(const std::stop_token& stop, Time heartbeat);

  std::mutex mutex_;
  std::condition_variable_any stopped_;
  std::vector<std::weak_ptr<SharedConnection>> connections_;
  std::atomic<bool> has_news_ = false;
  std::jthread thread_;
};

}  // namespace wharf::cluster
