#include "host/admin_socket.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include "platform/trust.h"

namespace wharf::cluster {
namespace {

constexpr const char* for_owner = "socket-of-owner";  // which relays of release 0.8 lack
constexpr const char* for_readers = "socket";
constexpr size_t visitors_max = 16;
constexpr Time visit_max = std::chrono::seconds(1);
constexpr size_t answer_bytes_max = 1 << 20;

// By way of the descriptor, since a socket's path may have only 107 bytes.
sockaddr_un address_in(const Descriptor& directory, const char* name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::string path = "/proc/self/fd/" + std::to_string(directory.number()) + "/" + name;
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  return address;
}

Descriptor local_socket() {
  return {socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "make a socket"};
}

int open_directory(const StateDirectory& state_dir) {
  return open(state_dir.directory().c_str(), O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
}

std::optional<uid_t> user_behind(const Descriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (getsockopt(socket.number(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) return std::nullopt;
  return peer.uid;
}

bool is_trusted(const Descriptor& socket) {
  const std::optional<uid_t> asker = user_behind(socket);
  return asker == 0U || asker == geteuid();
}

short events_of(const Descriptor& socket, Time timeout) {
  pollfd wait{socket.number(), POLLIN, 0};
  const auto milliseconds = std::min<int64_t>(timeout.count() / 1000, INT32_MAX);
  if (poll(&wait, 1, static_cast<int>(milliseconds)) < 0 && errno != EINTR) refuse_with_errno("wait");
  return wait.revents;
}

}  // namespace

AdminSocket::AdminSocket(const StateDirectory& state_dir)
    : path_(state_dir.directory()),
      directory_(open_directory(state_dir), "open " + path_.string()),
      entrances_{listen_at(for_owner), listen_at(for_readers)} {}

AdminSocket::Entrance AdminSocket::listen_at(const char* name) const {
  Descriptor listener = local_socket();
  unlinkat(directory_.number(), name,
           0);  // with no sync, since commits may await this start. Or else bind fails
  const sockaddr_un address = address_in(directory_, name);
  if (bind(listener.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 ||
      fchmodat(directory_.number(), name, S_IRUSR | S_IWUSR, 0) != 0 ||
      listen(listener.number(), SOMAXCONN) != 0)
    refuse_with_errno("make a socket in " + path_.string());
  return {name, std::move(listener)};
}

AdminSocket::~AdminSocket() {
  for (const Entrance& entrance : entrances_)
    unlinkat(directory_.number(), entrance.name, 0);  // or else the next relay does
}

void AdminSocket::open_to_readers_of(const platform::File& main) {
  const uint64_t rights = platform::digest_of_rights(main);
  const platform::Path socket = address_in(directory_, for_readers).sun_path;
  if (rights == rights_ || !platform::owner_at(socket)) return;
  platform::open_socket_to_readers(socket, main);
  rights_ = rights;
}

void AdminSocket::serve(const Answer& answer, Time now) {
  for (Entrance& entrance : entrances_) {
    while (entrance.visitors.size() < visitors_max) {
      std::optional<Descriptor> socket = accept_from(entrance.listener);
      if (!socket) break;
      entrance.visitors.push_back({std::move(*socket), now});
    }
    entrance.visitors.remove_if([&](const Visitor& visitor) {
      const short events = events_of(visitor.socket, {});
      if (events != POLLIN) return events != 0 || now - visitor.came_at > visit_max;
      std::array<char, 1024> request{};
      const ssize_t size = recv(visitor.socket.number(), request.data(), request.size(), 0);
      if (size <= 0) return true;
      const std::string text = answer(std::string(request.data(), size), is_trusted(visitor.socket));
      send(visitor.socket.number(), text.data(), text.size(),
           MSG_NOSIGNAL);  // the asker reports a missing answer
      return true;
    });
  }
}

AdminAnswer ask_relay(const StateDirectory& state_dir, const std::string& request, Time timeout) {
  const int number = open_directory(state_dir);
  if (number < 0 && errno == ENOENT) return {};
  const Descriptor directory(number, "open " + state_dir.directory().string());
  const Descriptor socket = local_socket();
  const auto try_connect = [&](const char* name) {
    const sockaddr_un address = address_in(directory, name);
    return connect(socket.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  };
  if (!try_connect(for_owner) && !try_connect(for_readers)) {
    if (errno == ENOENT || errno == ECONNREFUSED) return {};
    if (errno == EAGAIN) return {.has_relay = true};
    refuse_with_errno("reach the relay through " + state_dir.directory().string());
  }
  if (struct stat around{}; fstat(number, &around) != 0 || user_behind(socket) != around.st_uid)
    throw Refused("the socket in " + state_dir.directory().string() + " is not its owner's relay");
  std::string text(answer_bytes_max, '\0');
  if (send(socket.number(), request.data(), request.size(), MSG_NOSIGNAL) < 0 ||
      events_of(socket, timeout) == 0)
    return {.has_relay = true};
  const ssize_t size = recv(socket.number(), text.data(), text.size(), 0);
  if (size <= 0) return {.has_relay = true};
  text.resize(size);
  return {true, std::move(text)};
}

}  // namespace wharf::cluster
