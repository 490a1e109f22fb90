// Hosts as an operator has them: real databases, each in its own folder, with wharf-relay and `wharf cluster` on loopback.
#pragma once

#include "etcd_server.h"
#include "support/random.h"
#include "wharf/wharf.h"

namespace wharf::cluster::test {

using Words = std::vector<std::string>;

struct Finished {
  int status;
  std::string output;  // both streams
};

std::string file_text(const std::string& path);
void spoil_text_in(const std::string& path, const std::string& text);  // wherever it occurs
void execute_into(const std::string& log, const Words& words);
Finished run(const Words& words);

class Site {
 public:
  Site(Name name, std::string key_file) : name_(std::move(name)), key_file_(std::move(key_file)) {}
  // Prints the relay's log if the test has failed.
  ~Site();

  const Name& name() const { return name_; }
  std::string path() const { return directory_.file("yard.db"); }
  std::string state_dir() const { return directory_.file(".yard.db-relay"); }
  std::string address() const;  // by a host's name
  void trade_addresses(Site& other) { std::swap(port_, other.port_); }
  Database open() const;
  void remove_database() const;

  // `wharf cluster`, with this database after the first word.
  Finished command(Words words) const;
  void expect_command(const Words& words, int status, const std::string& says) const;
  void await_status(int status, const std::string& says, const Words& options = {});

  Words relay_options;  // besides the database, the key, the name and where it listens
  void use_key(std::string file) { key_file_ = std::move(file); }
  Finished run_relay() const;  // one that is expected to end
  void start();
  void start_cut_off(const std::string& etcd_url = {});  // from all but that
  void stop();                                           // as a service manager does
  void kill();
  // A forced promotion, by a relay that reaches no other host, and is stopped again afterwards.
  void promote_while_cut_off();
  void signal(int number) const;  // the relay and its fallback sender
  void signal_relay(int number) const { relay_.value().signal(number); }
  pid_t relay_id() const { return relay_.value().id(); }
  std::optional<pid_t> fallback() const { return relay_.value().child(); }
  void check();  // throws if its relay has ended by itself
  size_t times_logged(const std::string& words) const;
  void await_log(const std::string& words, size_t times = 1);

 private:
  Words relay_words() const;

  Name name_;
  std::string key_file_;
  Port port_;
  wharf::test::TempDir directory_;
  std::optional<wharf::test::Process> relay_;
};

// Every kind of write, at random, and every state that they have led to.
class Workload {
 public:
  explicit Workload(uint64_t seed) : random_(seed) {}

  void write(Database& database, int count = 1);
  size_t newest() const { return states_.size() - 1; }
  // The first state, from that one on, that the snapshot shows. Throws if there is none.
  size_t state_of(Snapshot& snapshot, size_t from = 0) const;
  void await_newest(Site& standby) const;

 private:
  void write_once(Database& database);

  wharf::test::Random random_;
  std::vector<uint64_t> states_;  // digests
};

uint64_t digest_of_rows(Snapshot& snapshot);

// Small pages and segments, so that a few commits pass many resets.
Database create_small(const std::string& path);

}  // namespace wharf::cluster::test
