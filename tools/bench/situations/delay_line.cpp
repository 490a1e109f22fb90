#include "situations/delay_line.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>
#include <unistd.h>

#include <cerrno>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "harness/clock.h"
#include "harness/failure.h"

namespace bench::gateway {
namespace {

constexpr size_t piece_bytes_max = 64 << 10;

struct Piece {
  uint64_t due_ns;
  std::string bytes;
};

// One direction of a connection.
struct Flow {
  int to = -1;
  std::deque<Piece> held;
};
using Flows = std::map<int, Flow>;  // by the socket that it comes from

void pass_on(int entrance, int exit, Flows& flows) {
  const int caller = checked(accept(entrance, nullptr, nullptr), "accept a connection");
  const int callee = checked(socket(AF_INET, SOCK_STREAM, 0), "make a socket");
  sockaddr place{};
  socklen_t size = sizeof place;
  checked(getsockname(exit, &place, &size), "find a port");
  const bool is_up = connect(callee, &place, size) == 0;
  for (const auto& [from, to] : {std::pair(caller, callee), std::pair(callee, caller)}) {
    const int on = 1;
    checked(setsockopt(from, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "set up a socket");
    is_up ? void(flows[from].to = to) : void(close(from));
  }
}

// Both are false once the connection has ended.
bool take_in(int from, Flow& flow, uint64_t due_ns) {
  static std::string buffer(piece_bytes_max, '\0');
  const ssize_t size = recv(from, buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size > 0) flow.held.push_back({due_ns, buffer.substr(0, size)});
  return size > 0 || (size < 0 && errno == EAGAIN);
}

bool deliver(Flow& flow) {
  for (; !flow.held.empty() && flow.held.front().due_ns <= now_ns(); flow.held.pop_front()) {
    std::string& bytes = flow.held.front().bytes;
    const ssize_t size = send(flow.to, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size < 0) return errno == EAGAIN;
    if (!bytes.erase(0, size).empty()) break;
  }
  return true;
}

}  // namespace

void run_delay_line(std::span<const int> entrances, std::span<const int> exits, uint64_t delay_ns) {
  std::vector<pollfd> waits;
  for (const int entrance : entrances) {
    checked(listen(entrance, SOMAXCONN), "listen");
    waits.push_back({entrance, POLLIN, 0});
  }
  for (Flows flows;; sched_yield()) {
    waits.resize(entrances.size());
    for (const auto& [from, flow] : flows) waits.push_back({from, POLLIN, 0});
    checked(poll(waits.data(), waits.size(), 0), "look at the connections");
    const uint64_t due_ns = now_ns() + delay_ns;
    for (const pollfd& wait : std::span(waits).subspan(entrances.size())) {
      const auto found = flows.find(wait.fd);
      if (found == flows.end()) continue;
      Flow& flow = found->second;
      if ((wait.revents == 0 || take_in(wait.fd, flow, due_ns)) && deliver(flow)) continue;
      for (const int end : {flow.to, wait.fd}) {
        flows.erase(end);
        close(end);
      }
    }
    for (size_t index = 0; index < entrances.size(); ++index) {
      if (waits[index].revents != 0) pass_on(entrances[index], exits[index], flows);
    }
  }
}

}  // namespace bench::gateway
