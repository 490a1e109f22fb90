#include "etcd_server.h"

#include <netinet/in.h>

#include <thread>

namespace wharf::cluster::test {

using namespace std::chrono_literals;

void execute(std::vector<std::string> words) {
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  execvp(words.front().c_str(), arguments.data());
  refuse_with_errno("run " + words.front());
}

void await(const std::string& what, const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + 200s;
  for (; !condition(); std::this_thread::sleep_for(10ms)) {
    if (std::chrono::steady_clock::now() > deadline) throw std::runtime_error("gave up waiting for " + what);
  }
}

Port::Port() : socket_(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "make a socket") {
  const int on = 1;
  sockaddr_in bound{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof bound;
  auto* address = reinterpret_cast<sockaddr*>(&bound);
  if (bind(socket_.number(), address, size) != 0 || getsockname(socket_.number(), address, &size) != 0 ||
      setsockopt(socket_.number(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0)
    refuse_with_errno("reserve a port");
  address_ = "127.0.0.1:" + std::to_string(ntohs(bound.sin_port));
}

Certificate::Certificate() {
  // It has no common name, since etcd's gateway refuses a client whose certificate has one.
  wharf::test::Process openssl([&] {
    execute({"openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc",
             "-subj", "/O=test", "-addext", "subjectAltName=IP:127.0.0.1,DNS:etcd.test", "-keyout",
             key_file(), "-out", file()});
  });
  openssl.join();
  if (!openssl.has_succeeded()) throw std::runtime_error("openssl " + openssl.ending());
}

EtcdServer::EtcdServer(const Certificate* certificate)
    : options_{.endpoints = {(certificate == nullptr ? "http://" : "https://") + client_port_.address()},
               .timeout = 60s} {
  if (certificate != nullptr) {
    options_.authority_file = options_.certificate_file = certificate->file();
    options_.key_file = certificate->key_file();
  }
  start();
}

void EtcdServer::start() {
  const std::string& client = options_.endpoints.front();
  const std::string peer = "http://" + peer_port_.address();
  std::vector<std::string> command{"etcd",
                                   "--data-dir=" + directory_.file("etcd"),
                                   "--logger=zap",
                                   "--log-level=fatal",
                                   "--heartbeat-interval=20",
                                   "--election-timeout=100",
                                   "--listen-client-urls=" + client,
                                   "--advertise-client-urls=" + client,
                                   "--listen-peer-urls=" + peer,
                                   "--initial-advertise-peer-urls=" + peer,
                                   "--initial-cluster=default=" + peer};
  if (!options_.key_file.empty()) {
    command.insert(command.end(),
                   {"--cert-file=" + options_.certificate_file, "--key-file=" + options_.key_file,
                    "--trusted-ca-file=" + options_.authority_file, "--client-cert-auth"});
  }
  process_.emplace([&] {
    setenv("GOMAXPROCS", "2", 1);
    execute(command);
  });
  await("etcd to answer", [&] {
    if (process_->poll()) throw std::runtime_error("etcd " + process_->ending());
    try {
      Etcd(options_, "nothing").read();
    } catch (const Refused& refused) {
      const std::string_view cause = refused.what();
      return cause.ends_with("has not been founded there") || cause.ends_with("give --etcd-login");
    }
    return false;
  });
}

}  // namespace wharf::cluster::test
