#include "s3_server.h"

#include <netinet/in.h>

#include <fstream>
#include <thread>

#include "archive/store.h"

namespace wharf::archive::test {
namespace {

using cluster::Descriptor;
using namespace std::chrono_literals;

constexpr std::array parts{"s3", "master", "volume", "filer"};  // each has two ports

std::string program() {
  const char* const given = std::getenv("WHARF_S3_SERVER");
  return given != nullptr ? given : S3_SERVER;
}

std::string number_of(const Port& port) {
  return cluster::Address(port.address()).port;
}

// `use` is bind or connect.
Descriptor socket_at(const Port& port, int (*use)(int, const sockaddr*, socklen_t)) {
  Descriptor made(socket(AF_INET, SOCK_STREAM, 0), "make a socket");
  const int on = 1;
  const sockaddr_in address{AF_INET, htons(std::stoi(number_of(port))), {htonl(INADDR_LOOPBACK)}};
  if (setsockopt(made.number(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0 ||
      use(made.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    cluster::refuse_with_errno("use " + port.address());
  return made;
}

bool read_more(const Descriptor& from, std::string& bytes) {
  std::array<char, 4096> piece{};
  const ssize_t size = read(from.number(), piece.data(), piece.size());
  bytes.append(piece.data(), std::max<ssize_t>(size, 0));
  return size > 0;
}

std::string read_all(const Descriptor& from) {
  std::string bytes;
  while (read_more(from, bytes)) {
  }
  return bytes;
}

// A request or an answer, or nothing if it is cut short. The server may keep a connection open long after its answer,
// so only one with no stated length ends with that.
std::string read_message(const Descriptor& from) {
  std::string bytes;
  while (bytes.find("\r\n\r\n") == std::string::npos) {
    if (!read_more(from, bytes)) return "";
  }
  const size_t head_end = bytes.find("\r\n\r\n"), length_at = bytes.rfind("Content-Length:", head_end);
  if (length_at == std::string::npos) return bytes.starts_with("HTTP/") ? bytes + read_all(from) : bytes;
  const size_t size = head_end + 4 + std::stoul(bytes.substr(length_at + 15, 20));
  while (bytes.size() < size) {
    if (!read_more(from, bytes)) return "";
  }
  return bytes;
}

void send_to(const Descriptor& to, std::string_view bytes) {
  send(to.number(), bytes.data(), bytes.size(), MSG_NOSIGNAL);  // a client that was killed needs no answer
}

// Each connection carries one request.
void pass_on(const Descriptor& client, const Port& server_port, S3Server::Faults& faults,
             wharf::test::Random random) {
  enum Fault { error, late, half, unanswered, none };
  const auto fault = faults.is_down ? error : random.one_in(faults.one_in) ? Fault(random.below(none)) : none;
  std::string request = read_message(client);
  if (request.empty()) return;
  const size_t head_end = request.find("\r\n\r\n");
  faults.count += fault != none ? 1 : 0;
  faults.later_pages += request.rfind("continuation-token=", head_end) != std::string::npos ? 1 : 0;
  if (fault == error)
    return send_to(client,
                   "HTTP/1.1 503 Slow Down\r\nConnection: close\r\n\r\n<Error><Code>SlowDown</Code></Error>");

  const Descriptor server = socket_at(server_port, connect);
  send_to(server, request.insert(head_end, "\r\nConnection: close"));
  const std::string answer = read_message(server);
  if (fault == late) std::this_thread::sleep_for(150ms);
  if (fault != unanswered)
    send_to(client, std::string_view(answer).substr(
                        0, fault == half ? random.below(answer.size() + 1) : answer.size()));
}

// The server stores nothing in its first 15 s, and is slow for long afterwards if it was asked to.
bool has_warmed_up(const Port& master_port) try {
  const Descriptor master = socket_at(master_port, connect);
  send_to(master, "GET /dir/assign?collection=port HTTP/1.0\r\n\r\n");
  return read_all(master).find("fid") != std::string::npos;
} catch (const cluster::Refused&) {
  return false;
}

}  // namespace

// One that is named must be there, so that CI cannot skip.
bool S3Server::is_installed() {
  return std::getenv("WHARF_S3_SERVER") != nullptr || fs::exists(program());
}

S3Server::S3Server() {
  for (const char* name : {"AWS_ENDPOINT_URL_S3", "AWS_SESSION_TOKEN", "AWS_MAX_ATTEMPTS", "AWS_PROFILE"})
    unsetenv(name);
  setenv("AWS_ENDPOINT_URL", ("http://" + proxy_port_.address()).c_str(), 1);
  setenv("AWS_SHARED_CREDENTIALS_FILE", directory_.file("credentials").c_str(), 1);
  setenv("AWS_ACCESS_KEY_ID", "tester", 1);
  setenv("AWS_SECRET_ACCESS_KEY", "not/a+secret", 1);
  setenv("no_proxy", "*", 1);
  const Descriptor listener = socket_at(proxy_port_, bind);
  if (listen(listener.number(), SOMAXCONN) != 0) cluster::refuse_with_errno("listen");
  proxy_.emplace([&] {
    for (uint64_t seed = 0;; ++seed) {
      Descriptor client(accept(listener.number(), nullptr, nullptr), "accept");
      std::thread(pass_on, std::move(client), std::cref(ports_[0]), std::ref(*faults),
                  wharf::test::Random(seed))
          .detach();
    }
  });
  start_server();
}

// No option moves these sockets.
S3Server::~S3Server() {
  server_.reset();
  for (size_t part = 0; part < parts.size(); ++part)
    unlink(concat("/tmp/seaweedfs-", parts.at(part), "-grpc-", number_of(ports_.at(2 * part + 1)), ".sock")
               .c_str());
}

// This server makes a bucket when an administrator first puts something in it.
void S3Server::start_server() {
  std::ofstream(directory_.file("users.json")) << R"({"identities": [{"name": "tester", "actions": ["Admin"],
      "credentials": [{"accessKey": "tester", "secretKey": "not/a+secret"}]},
      {"name": "reader", "actions": ["Read", "List"], "credentials": [{"accessKey": "reader", "secretKey": "open"}]}]})";
  Words words{program(),
              "-logtostderr",
              "server",
              "-ip=127.0.0.1",
              "-dir=.",
              "-master.telemetry=false",
              "-master.peers=none",
              "-master.volumeSizeLimitMB=64",
              "-volume.max=32",
              "-volume.minFreeSpace=0",
              "-filer.localSocket=filer.sock",
              "-s3",
              "-s3.config=users.json",
              "-s3.localSocket=s3.sock",
              "-s3.port.iceberg=0"};
  const Port* port = ports_.data();
  for (const char* part : parts) {
    for (const char* kind : {"port", "port.grpc"})
      words.push_back(concat('-', part, '.', kind, '=', number_of(*port++)));
  }
  server_.emplace([&] {
    fs::current_path(directory_.file(""));
    setenv("GOMAXPROCS", "4", 1);
    execute_into("log", words);
  });
  const std::unique_ptr<Store> store = open_store({"s3://port", own_endpoint()});
  await("the S3 server to answer", [&] {
    if (server_->poll())
      throw std::runtime_error(program() + " " + server_->ending() + "\n" +
                               file_text(directory_.file("log")));
    return has_warmed_up(ports_[2]) && succeeds([&] { store->put("ready", std::string_view("yes")); });
  });
}

}  // namespace wharf::archive::test
