#include "platform/linux/sockets.h"

#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>

#include "platform/linux/at.h"
#include "platform/linux/system_error.h"

namespace wharf::platform {
namespace {

// A message's word, with room for its descriptors.
struct Envelope {
  explicit Envelope(uint64_t& word) : part{&word, sizeof word} {
    header.msg_iov = &part;
    header.msg_iovlen = 1;
    header.msg_control = control.data();
    header.msg_controllen = control.size();
  }

  iovec part;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(2 * sizeof(int))> control{};
  msghdr header{};
};

// After a rename or a chroot, the text may lead to another directory than the one that the Path holds.
bool text_still_leads_there(const Path& name) {
  const At at(name);
  const Path text = name.text();
  const std::optional<FileStatus> held = status_of(at.directory, at.parent().c_str());
  const std::optional<FileStatus> named = status_of(AT_FDCWD, At(text).parent().c_str());
  return held && named && held->identity == named->identity;
}

// An address has room for only 107 bytes, and no call takes a directory with it. So it goes through /proc if that is there.
Socket new_socket(decltype(&connect) call, const std::string& through_proc, const Path& name) {
  const auto made = std::make_shared<Description>();
  if (!made->open([] { return socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0); })) {
    if (errno == EMFILE) fail_with(errno, name, "create a socket");
    return nullptr;
  }
  const auto call_with = [&](const std::string& path) {
    sockaddr_un address{};
    address.sun_family = AF_UNIX;
    if (path.size() >= sizeof address.sun_path) return false;
    path.copy(address.sun_path, path.size());
    const auto* const generic = reinterpret_cast<const sockaddr*>(&address);
    return uninterrupted([&] { return call(made->descriptor(), generic, sizeof address); }) == 0;
  };
  return call_with(through_proc) || (text_still_leads_there(name) && call_with(name)) ? made : nullptr;
}

}  // namespace

BareDescriptor::~BareDescriptor() {
  if (number_ >= 0) syscall(SYS_close, number_);
}

bool send_message(int socket, uint64_t word, std::initializer_list<int> files) {
  Envelope envelope(word);
  cmsghdr* const rights = CMSG_FIRSTHDR(&envelope.header);
  rights->cmsg_len = CMSG_LEN(files.size() * sizeof(int));
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(rights), files.begin(), files.size() * sizeof(int));
  return syscall(SYS_sendmsg, socket, &envelope.header, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

std::optional<Message> receive_message(int socket) {
  Message message;
  Envelope envelope(message.word);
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

Socket connect_to(const Description& node, const Path& name) {
  return new_socket(connect, concat("/proc/thread-self/fd/", node.descriptor()), name);
}

Socket bind_to(const Path& name) {
  const At at(name);
  return new_socket(bind, concat("/proc/thread-self/fd/", at.directory, "/", at.name), name);
}

std::array<Socket, 2> socket_pair(int type, Description::InChild in_child) {
  std::array<int, 2> numbers{};
  if (socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, numbers.data()) != 0) return {};
  std::array bare{BareDescriptor(numbers[0]), BareDescriptor(numbers[1])};
  std::array<Socket, 2> ends;
  for (size_t end = 0; end < ends.size(); ++end) {
    ends[end] = std::make_shared<Description>(in_child);
    if (!ends[end]->open([&] { return bare[end].release(); })) return {};
  }
  return ends;
}

}  // namespace wharf::platform
