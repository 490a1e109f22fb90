// Local sockets that carry descriptors.
#pragma once

#include <array>
#include <initializer_list>
#include <optional>
#include <utility>

#include "platform/linux/description.h"

namespace wharf::platform {

// A descriptor that no Description lists, as in a thread with a table of its own. Such a thread makes bare system calls,
// since whatever wraps the C library would take its numbers for the process's.
class BareDescriptor {
 public:
  BareDescriptor() = default;
  explicit BareDescriptor(long number) : number_(static_cast<int>(number)) {}
  BareDescriptor(BareDescriptor&& other) noexcept : number_(other.release()) {}
  BareDescriptor& operator=(BareDescriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~BareDescriptor();

  int number() const { return number_; }
  int release() { return std::exchange(number_, -1); }

 private:
  int number_ = -1;
};

struct Message {
  static constexpr size_t files_max = 4;  // even, or the kernel would find room for one more

  uint64_t word = 0;
  uint8_t senders_files_max = 2;  // it follows the word, except from releases that had room for only two
  std::array<BareDescriptor, files_max> files;
  bool lost_files = false;  // it had too many, or this process may open no more
};

// These three make bare calls, and never wait.
bool send_message(int socket, uint64_t word, std::initializer_list<int> files);
std::optional<Message> receive_message(int socket);
std::optional<uint64_t> cookie_of(int socket);  // a number that the kernel gives to no other socket

// A message with no descriptor, so large that the socket is not writable until it has been read.
bool send_probe(int socket);
bool is_writable(int socket);

using Socket = std::shared_ptr<Description>;

// Datagram sockets. Each is null if the name or the system does not allow it.
Socket connect_to(const Description& node, const Path& name);  // `node` is the name, opened with O_PATH
Socket bind_to(const Path& name);
std::array<Socket, 2> socket_pair(int type, Description::InChild in_child = Description::InChild::closed);

}  // namespace wharf::platform
