// A real S3 server on loopback, for one test, and a proxy before it that can misbehave.
#pragma once

#include <atomic>

#include "fixture.h"
#include "support/shared_memory.h"

namespace wharf::archive::test {

class S3Server {
 public:
  static bool is_installed();

  // Returns once it has the bucket "port". It sets this process's environment to lead to the proxy, and nowhere else.
  S3Server();
  ~S3Server();

  std::string own_endpoint() const { return "http://" + ports_[0].address(); }

  struct Faults {
    std::atomic<bool> is_down;
    std::atomic<uint64_t> one_in;  // of the requests get an error, a late answer, half of one or none
    std::atomic<uint64_t> count;
    std::atomic<uint64_t> later_pages;  // of listings, that were asked for
  };
  wharf::test::Shared<Faults> faults;

 private:
  void start_server();

  TempDir directory_;
  Port proxy_port_;
  std::array<Port, 8> ports_;  // the first is S3's
  std::optional<Process> server_;
  std::optional<Process> proxy_;
};

}  // namespace wharf::archive::test
