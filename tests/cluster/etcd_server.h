// A real etcd on loopback, for one test.
#pragma once

#include "net/etcd.h"
#include "net/sockets.h"
#include "support/process.h"
#include "support/temp_dir.h"

namespace wharf::cluster::test {

// Replaces this process with that program.
void execute(std::vector<std::string> words);

// Throws if the condition is still false after a time that no load explains.
void await(const std::string& what, const std::function<bool()>& condition);

// A port on loopback that the kernel gives to nobody else, even while its server is dead. The socket that holds
// it never listens, so a server can bind it too.
class Port {
 public:
  Port();
  const std::string& address() const { return address_; }

 private:
  Descriptor socket_;
  std::string address_;
};

// For 127.0.0.1, and signed by itself.
class Certificate {
 public:
  Certificate();
  std::string file() const { return directory_.file("certificate.pem"); }
  std::string key_file() const { return directory_.file("key.pem"); }

 private:
  wharf::test::TempDir directory_;
};

class EtcdServer {
 public:
  // With a certificate it speaks https, and wants the same one from its clients.
  explicit EtcdServer(const Certificate* certificate = nullptr);

  const EtcdOptions& options() const { return options_; }
  // Returns once it answers. It keeps its data from one start to the next.
  void start();
  void signal(int number) const { process_.value().signal(number); }
  void kill() { process_.reset(); }

 private:
  wharf::test::TempDir directory_;
  Port client_port_;
  Port peer_port_;
  EtcdOptions options_;
  std::optional<wharf::test::Process> process_;
};

}  // namespace wharf::cluster::test
