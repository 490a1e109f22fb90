// The one thread of a process that answers the doors of all its databases, and keeps their parked locks; see
// platform/door.h.
//
// It takes a table of descriptors of its own, which Linux allows since 5.9. Then the program cannot close them, and no
// child inherits them. And what it closes drops none of the program's own locks. It allocates no memory, since an
// allocator that keeps a trace would write that to whatever has its descriptor's number here.
#pragma once

#include "platform/linux/sockets.h"
#include "platform/tripwire.h"

namespace wharf::platform {

// The byte of the main file that the owner of a reply socket must have locked. Nullopt if it is no socket.
std::optional<uint64_t> proof_byte(int reply);

// The word of a request for parked locks. Any other asks for the memory and the socket, and for the alarm too if the
// sender has room for that. A release that has none must still get the memory, to see why it cannot join.
// The memory comes alone if the answerer's tripwire is tripped.
//
// A request carries one descriptor, its reply socket. Linux passes no more descriptors for a user who has over 1,024 in
// queues, by the usual limits. So a request is sent only once a *probe*, which has none and gets no answer, has been read.
inline constexpr uint64_t asks_for_locks = ~uint64_t{0};

class Porter;

// What the porter does for one handle. For one thread at a time.
class Lodge {
 public:
  // `main` is kept open, and `memory` is given to those who knock. It throws if no thread can do that.
  Lodge(std::shared_ptr<Description> main, std::shared_ptr<Description> memory, const Tripwire& tripwire,
        const Path& name);
  Lodge(const Lodge&) = delete;
  Lodge& operator=(const Lodge&) = delete;
  ~Lodge();

  bool has_own_table() const;
  // In place of any other. If no `alarm` came with the socket, it keeps the one that it has.
  void listen_to(Socket socket, const Description* alarm, const Path& name);

  // These need a table of its own. The first takes the locks in new descriptions. The second takes those in the
  // answer that has come to `reply`, if any has, and no later one.
  bool park(std::span<const ByteLock> on_main, const Description& log, std::span<const ByteLock> on_log);
  bool take_parked(const Description& reply, const Description& log);
  void unpark() noexcept;
  // So do these; see Door::set_alarm.
  bool set_alarm(Nanos delay, const std::function<void()>& on_ring);
  void ignore_alarm() noexcept;

 private:
  friend class Porter;

  // By its number in the porter's table.
  struct Held {
    Held() = default;
    Held(BareDescriptor copy, std::shared_ptr<Description> original);
    int number() const { return shared ? shared->descriptor() : own.number(); }
    bool is_lost() const { return shared && shared->is_lost(); }

    BareDescriptor own;
    std::shared_ptr<Description> shared;  // if there is only the program's table
  };

  // What the porter does when a descriptor is ready.
  struct Cue {
    Lodge* lodge;
    void (Lodge::*act)();
  };

  // The porter's thread calls these.
  void answer();
  int alarm();  // it makes one if there is none. Negative if it cannot
  void ring();
  void replace_alarm(BareDescriptor alarm);
  bool keep(BareDescriptor main, BareDescriptor log);
  void stop_listening();
  void drop_parked();

  std::shared_ptr<Porter> porter_;
  FileIdentity main_identity_;
  const Tripwire& tripwire_;
  bool has_parked_ = false;
  std::atomic<const std::function<void()>*> on_ring_ = nullptr;
  // The rest are that thread's.
  Cue knocked_{this, &Lodge::answer}, rang_{this, &Lodge::ring};
  BareDescriptor alarm_;
  Held main_, memory_, socket_;
  BareDescriptor parked_main_, parked_log_;
  Mapping parked_mapping_;  // which outlasts a dying process's last write, as this thread may not
  bool parked_are_shared_ = false, may_lend_ = false;
};

}  // namespace wharf::platform
