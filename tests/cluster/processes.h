// A cluster of real processes, sockets and etcd. Each process runs a relay on a stand-in engine, and is also its
// client: it writes whenever it may, always has a fresh read under way, and exits if an answer is wrong.
//
// Load can cause an election at any moment, so tests wait for outcomes, and never assume who leads.
#pragma once

#include <atomic>

#include "etcd_server.h"
#include "net/relay.h"
#include "support/shared_memory.h"

namespace wharf::cluster::test {

// The one order, as any process has seen it.
struct Ledger {
  std::atomic<uint64_t> values_made;
  std::atomic<uint64_t> known;
  std::array<std::atomic<uint64_t>, 1 << 18> hashes;  // of the values, by commit number
};

class Server {
 public:
  struct Progress {
    std::atomic<Role> role;
    std::atomic<bool> sure;
    std::atomic<bool> is_held;           // the test holds up its loop, as slow work would
    std::atomic<uint64_t> acknowledged;  // the last commit that this process ordered and saw confirmed
    std::atomic<uint64_t> read;          // the last commit that a fresh read has seen
  };

  Server(RelayOptions given, Ledger& ledger);
  // Prints the log if the test has failed.
  ~Server();

  void start();
  void kill();
  void pause();
  void resume() { process_->resume(); }
  // Throws if the process has ended by itself.
  void check();

  std::string disk() const;
  void set_disk(const std::string& text) const;
  bool has_logged(const std::string& words) const;

  RelayOptions options;
  wharf::test::Shared<Progress> progress;

 private:
  [[noreturn]] void serve();

  Ledger& ledger_;
  Port port_;
  wharf::test::TempDir directory_;
  std::optional<wharf::test::Process> process_;
};

class Processes {
 public:
  // Returns once a, b and c are the voters.
  Processes();

  // Makes it a member, but does not start it.
  Server& add(const Name& name);
  // A second server with the same name, and an address and a disk of its own.
  Server& add_twin(const Name& name);
  void await(const std::string& what, const std::function<bool()>& condition);
  void await_voters(const Names& voters);
  // Waits until new commits have been acknowledged, and these servers are sure and have read them.
  void await_progress(const Names& names);
  // A server that was the primary a moment ago.
  Name await_primary();

  EtcdServer etcd_server;
  std::map<Name, Server> servers;
  // A new client each time, since a forked process must not share a connection.
  Etcd etcd() const { return {etcd_server.options(), "yard"}; }

 private:
  wharf::test::TempDir directory_;
  wharf::test::Shared<Ledger> ledger_;
};

}  // namespace wharf::cluster::test
