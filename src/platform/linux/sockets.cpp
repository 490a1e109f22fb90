#include "platform/linux/sockets.h"

#include <poll.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <bit>

#include "base/scope_exit.h"
#include "platform/linux/affinity.h"
#include "platform/linux/at.h"
#include "platform/linux/signals_blocked.h"
#include "platform/linux/system_error.h"

// The C library's clone, by the name that the sanitizers do not wrap. They would take the new thread for a forked child.
extern "C" int bare_clone(int (*run)(void*), void* stack, int flags, void* argument, ...) __asm__("__clone");

namespace wharf::platform {
namespace {

// A message's bytes, with room for its descriptors.
struct Envelope {
  explicit Envelope(Message& message)
      : parts{{{&message.word, sizeof message.word},
               {&message.senders_files_max, sizeof message.senders_files_max}}} {
    header.msg_iov = parts.data();
    header.msg_iovlen = parts.size();
    header.msg_control = control.data();
    header.msg_controllen = control.size();
  }

  std::array<iovec, 2> parts;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(Message::files_max * sizeof(int))> control{};
  msghdr header{};
};

bool call_with_address(long call, int socket, std::string_view path) {
  sockaddr_un address{};
  address.sun_family = AF_UNIX;
  if (path.size() >= sizeof address.sun_path) return false;
  path.copy(address.sun_path, path.size());
  return syscall(call, socket, &address, sizeof address) == 0;
}

// `work` runs with this thread's memory and descriptors, while this thread sleeps. Returns the id of what ran it, or -1.
template <typename Work>
int run_aside(int flags, Work work) {
  const auto run = [](void* given) {
    (*static_cast<Work*>(given))();
    return 0;
  };
  constexpr size_t stack_bytes = 64 << 10;  // not from the heap, which the door's thread must not use
  const long stack =
      syscall(SYS_mmap, nullptr, stack_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1L, 0L);
  if (stack == -1) return -1;
  const ScopeExit unmap([&]() noexcept { syscall(SYS_munmap, stack, stack_bytes); });
  const SignalsBlocked blocked;
  return bare_clone(run, std::bit_cast<char*>(stack) + stack_bytes,
                    flags | CLONE_VM | CLONE_FILES | CLONE_VFORK, &work);
}

// On a bare thread with a working directory of its own. A Thread would have to call unshare, which containers refuse.
bool call_from_directory(long call, int socket, const At& at) {
  bool done = false;
  run_aside(CLONE_SIGHAND | CLONE_THREAD, [&] {
    done = (at.directory == AT_FDCWD || syscall(SYS_fchdir, at.directory) == 0) &&
           call_with_address(call, socket, at.name);
  });
  return done;
}

bool send_now(int socket, const msghdr& header) {
  return syscall(SYS_sendmsg, socket, &header, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

// Linux passes no descriptor while its user has more of them in sockets' queues than the sender's soft limit, as requests to
// paused processes can bring about. A child can raise that limit without changing the program's. A filter might kill for it.
[[gnu::noinline]] bool send_past_soft_limit(int socket, const msghdr& header) {
  rlimit limit{};
  if (has_call_filter() || getrlimit(RLIMIT_NOFILE, &limit) != 0 || limit.rlim_cur == limit.rlim_max)
    return false;
  limit.rlim_cur = limit.rlim_max;
  bool is_sent = false;
  const int child = run_aside(0, [&] {
    is_sent = syscall(SYS_prlimit64, 0, RLIMIT_NOFILE, &limit, nullptr) == 0 && send_now(socket, header);
  });
  if (child > 0) uninterrupted([&] { return syscall(SYS_wait4, child, nullptr, __WALL, nullptr); });
  return is_sent;
}

// An address has room for only 107 bytes, and neither `call` takes a directory with it. After a rename or a chroot, the
// name's text would not lead there anyway. So it goes through /proc if that is there.
Socket new_socket(long call, const std::string& in_descriptors, const Path& name) {
  const auto made = std::make_shared<Description>();
  if (!made->open([] { return socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0); })) {
    if (errno == EMFILE) fail_with(errno, name, "create a socket");
    return nullptr;
  }
  const std::string descriptors = "/proc/thread-self/fd/";
  const bool done = status_of(AT_FDCWD, descriptors.c_str())
                        ? call_with_address(call, made->descriptor(), descriptors + in_descriptors)
                        : call_from_directory(call, made->descriptor(), At(name));
  return done ? made : nullptr;
}

}  // namespace

BareDescriptor::~BareDescriptor() {
  if (number_ >= 0) syscall(SYS_close, number_);
}

bool send_message(int socket, uint64_t word, std::initializer_list<int> files) {
  Message message{.word = word, .senders_files_max = Message::files_max, .files = {}};
  Envelope envelope(message);
  cmsghdr* const rights = CMSG_FIRSTHDR(&envelope.header);
  rights->cmsg_len = CMSG_LEN(files.size() * sizeof(int));
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::ranges::copy(files, reinterpret_cast<int*>(CMSG_DATA(rights)));
  envelope.header.msg_controllen = CMSG_SPACE(files.size() * sizeof(int));
  return send_now(socket, envelope.header) ||
         (errno == ETOOMANYREFS && send_past_soft_limit(socket, envelope.header));
}

std::optional<Message> receive_message(int socket) {
  Message message;
  Envelope envelope(message);
  if (syscall(SYS_recvmsg, socket, &envelope.header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) < 0)
    return std::nullopt;
  const cmsghdr* const rights = CMSG_FIRSTHDR(&envelope.header);
  if (rights != nullptr && rights->cmsg_type == SCM_RIGHTS) {
    const auto* const numbers = reinterpret_cast<const char*>(CMSG_DATA(rights));
    for (size_t index = 0; index < (rights->cmsg_len - CMSG_LEN(0)) / sizeof(int); ++index)
      message.files.at(index) = BareDescriptor(load<int>(numbers + index * sizeof(int)));
  }
  message.lost_files = (envelope.header.msg_flags & MSG_CTRUNC) != 0;
  return message;
}

std::optional<uint64_t> cookie_of(int socket) {
  uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  if (syscall(SYS_getsockopt, socket, SOL_SOCKET, SO_COOKIE, &cookie, &size) != 0) return std::nullopt;
  return cookie;
}

// A socket is writable while it has a quarter of its buffer in queues at most.
bool send_probe(int socket) {
  static constexpr std::array<char, 2048> probe{};
  const int smallest_buffer = 0;  // which is about 4.5 KiB
  syscall(SYS_setsockopt, socket, SOL_SOCKET, SO_SNDBUF, &smallest_buffer, sizeof smallest_buffer);
  iovec part{const_cast<char*>(probe.data()), probe.size()};
  const msghdr header{.msg_iov = &part, .msg_iovlen = 1};
  return send_now(socket, header);
}

bool is_writable(int socket) {
  pollfd wait{socket, POLLOUT, 0};
  return uninterrupted([&] { return poll(&wait, 1, 0); }) != 0;
}

Socket connect_to(const Description& node, const Path& name) {
  return new_socket(SYS_connect, concat(node.descriptor()), name);
}

Socket bind_to(const Path& name) {
  const At at(name);
  return new_socket(SYS_bind, concat(at.directory, "/", at.name), name);
}

std::array<Socket, 2> socket_pair(int type, Description::InChild in_child) {
  std::array<int, 2> numbers{};
  if (socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, numbers.data()) != 0) return {};
  std::array bare{BareDescriptor(numbers[0]), BareDescriptor(numbers[1])};
  // A filter may refuse only these.
  if (!send_message(numbers[0], 0, {}) || !receive_message(numbers[1])) return {};
  std::array<Socket, 2> ends;
  for (size_t end = 0; end < ends.size(); ++end) {
    ends[end] = std::make_shared<Description>(in_child);
    if (!ends[end]->open([&] { return bare[end].release(); })) return {};
  }
  return ends;
}

}  // namespace wharf::platform
