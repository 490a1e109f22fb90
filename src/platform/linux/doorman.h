// The thread that answers a door; see platform/door.h.
//
// It takes a table of descriptors of its own, which Linux allows since 5.9. Then the program cannot close them, so the
// handle's locks last. No child inherits the socket. And closing what a caller sent drops none of the program's own locks.
#pragma once

#include "platform/linux/sockets.h"

namespace wharf::platform {

// The byte of the main file that the owner of a reply socket must have locked. Nullopt if it is no socket.
std::optional<uint64_t> proof_byte(int reply);

class Doorman {
 public:
  // `main` outlives this, unless this has its own table. With no socket it only keeps that file open.
  // It throws if it cannot start.
  Doorman(const Description& main, std::shared_ptr<Description> memory, Socket socket, const Path& name);
  Doorman(const Doorman&) = delete;
  Doorman& operator=(const Doorman&) = delete;
  ~Doorman();

  // The handles of one process may share a thread that has its own table. A socket is known by the inode of its name.
  static void offer(const std::shared_ptr<Doorman>& doorman, uint64_t socket_inode);
  static std::shared_ptr<Doorman> find(const Description& memory, uint64_t socket_inode);  // or null

  bool has_own_table() const { return has_own_table_; }

 private:
  void run() noexcept;
  bool try_take_own_table() const;
  bool has_lost_a_descriptor() const;
  void answer(const Message& request) const;

  const Description& main_;  // it may be gone if the thread has its own table
  const int main_number_;
  const std::shared_ptr<Description> memory_;
  Socket socket_;  // null once the thread has its own
  const int socket_number_;
  Description stop_;
  std::atomic<bool> is_stopping_ = false;
  // The thread sets the next two before this.
  Atomic<uint32_t> has_started_{};
  bool has_own_table_ = false;
  int error_ = 0;
  std::optional<Thread> thread_;
};

}  // namespace wharf::platform
