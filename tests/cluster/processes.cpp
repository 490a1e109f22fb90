#include "processes.h"

#include <deque>
#include <fstream>
#include <iostream>
#include <sstream>
#include <thread>

#include "sim/checker.h"

namespace wharf::cluster::test {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t commits_kept = 30;
constexpr uint64_t commits_awaited =
    50;  // more than are kept, so that a server that missed them needs a copy
constexpr size_t writers = 4;
constexpr auto write_gap = 2ms;

std::string text_of(const std::string& path) {
  std::ostringstream text;
  text << std::ifstream(path).rdbuf();
  return text.str();
}

class Clients {
 public:
  Clients(StandIn& engine, Ledger& ledger, Server::Progress& progress)
      : engine_(engine), ledger_(ledger), progress_(progress) {}

  void take_answers() {
    for (; checked_ < engine_.confirmed().number; ++checked_)
      show(checked_ + 1, engine_.value_of(checked_ + 1));
    for (; !writes_.empty(); writes_.pop_front()) {
      const auto& [point, value] = writes_.front();
      const Outcome outcome = outcome_of(point, engine_);
      if (outcome == Outcome::pending) break;
      if (outcome != Outcome::committed) continue;
      show(point.number, value);
      progress_.acknowledged = point.number;
    }
    if (read_needs_ && engine_.released_read_index() == engine_.read_index()) {
      Checker::read(*std::exchange(read_needs_, std::nullopt), checked_);
      progress_.read = checked_;
    }
  }

  // Says whether it was time to.
  bool ask() {
    const auto now = std::chrono::steady_clock::now();
    if (now - asked_at_ < write_gap * writers) return false;
    asked_at_ = now;
    while (engine_.allows_writes() && writes_.size() < writers) {
      const std::string value = std::to_string(++ledger_.values_made);
      writes_.push_back({engine_.write(value), value});
    }
    if (!read_needs_) {
      read_needs_ = ledger_.known;
      engine_.take_read_index();
    }
    return true;
  }

 private:
  void show(uint64_t number, const std::string& value) {
    const uint64_t hash = std::hash<std::string>()(value);
    if (uint64_t first = 0; !ledger_.hashes.at(number).compare_exchange_strong(first, hash) && first != hash)
      throw Violation("commit " + std::to_string(number) + " was shown with two values");
    uint64_t before = number - 1;
    ledger_.known.compare_exchange_strong(before, number);
  }

  StandIn& engine_;
  Ledger& ledger_;
  Server::Progress& progress_;
  uint64_t checked_ = 0;
  std::deque<Commit> writes_;
  std::optional<uint64_t> read_needs_;
  std::chrono::steady_clock::time_point asked_at_;
};

}  // namespace

Server::Server(RelayOptions given, Ledger& ledger) : options(std::move(given)), ledger_(ledger) {
  options.listen = port_.address();
  options.log = [this](const std::string& line) {
    std::ofstream(directory_.file("log"), std::ios::app) << line << '\n';
  };
}

Server::~Server() {
  if (std::uncaught_exceptions() > 0)
    std::cerr << "The log of " << options.name << ":\n" << text_of(directory_.file("log"));
}

void Server::start() {
  process_.emplace([this] { serve(); });
}

void Server::kill() {
  check();
  process_.reset();
  std::construct_at(&*progress);
}

void Server::pause() {
  process_->signal(SIGSTOP);
  await("a process to stop", [&] { return process_->poll(); });
}

void Server::check() {
  if (!process_) return;
  process_->poll();
  if (process_->has_ended()) throw Violation(options.name + " " + process_->ending());
}

std::string Server::disk() const {
  return text_of(directory_.file("disk"));
}

void Server::set_disk(const std::string& text) const {
  if (!(std::ofstream(directory_.file("next")) << text << std::flush))
    refuse_with_errno("write a stand-in's disk");
  std::filesystem::rename(directory_.file("next"), directory_.file("disk"));
}

bool Server::has_logged(const std::string& words) const {
  return text_of(directory_.file("log")).find(words) != std::string::npos;
}

// Only what is synced reaches the file, so a kill loses as much as a power cut.
void Server::serve() {
  StandIn engine = StandIn::load(disk());
  engine.on_sync = [&] { set_disk(engine.save()); };
  Relay relay(options, engine);
  Clients clients(engine, ledger_, *progress);
  for (;;) {
    relay.turn();
    while (progress->is_held) std::this_thread::sleep_for(1ms);
    progress->role = relay.node().status().role;
    progress->sure = relay.node().status().sure;
    clients.take_answers();
    if (engine.durable() < engine.last().number) {
      engine.sync_to(engine.last().number);
      engine.keep_only(commits_kept);
      relay.ring();
    }
    if (clients.ask()) relay.ring();
  }
}

Processes::Processes() {
  create_key_file(directory_.file("key"));
  for (const char* name : {"a", "b", "c"}) add(name).start();
  await_voters({"a", "b", "c"});
}

Server& Processes::add(const Name& name) {
  // A link that timed out under load would leave its node unsure, and a test's own fault would then be a second.
  const RelayOptions options{.name = name,
                             .database = "yard",
                             .key_file = directory_.file("key"),
                             .etcd = etcd_server.options(),
                             .settings = {.link_timeout = 1h, .absence = 1h, .message_bytes = 500}};
  Server& server = servers.try_emplace(name, options, *ledger_).first->second;
  if (servers.size() == 1) {
    etcd().create(Record::found(name, server.options.listen, {}));
  } else {
    etcd().update([&](Record& record) { record.add(name, server.options.listen); });
  }
  return server;
}

Server& Processes::add_twin(const Name& name) {
  return servers.try_emplace("twin of " + name, servers.at(name).options, *ledger_).first->second;
}

void Processes::await(const std::string& what, const std::function<bool()>& condition) {
  test::await(what, [&] {
    for (auto& [name, server] : servers) server.check();
    return condition();
  });
}

void Processes::await_voters(const Names& voters) {
  await("the voters to change", [&] { return etcd().read().record.voters == voters; });
  await_progress(voters);
}

void Processes::await_progress(const Names& names) {
  const uint64_t goal = ledger_->known + commits_awaited;
  const auto has_written = [&](const Name& name) { return servers.at(name).progress->acknowledged >= goal; };
  const auto has_read = [&](const Name& name) {
    const Server::Progress& progress = *servers.at(name).progress;
    return progress.sure && progress.read >= goal;
  };
  await("commits and fresh reads",
        [&] { return std::ranges::any_of(names, has_written) && std::ranges::all_of(names, has_read); });
}

Name Processes::await_primary() {
  Name name;
  await("a primary", [&] {
    name = etcd().read().record.primary;
    return !name.empty() && servers.at(name).progress->role == Role::primary;
  });
  return name;
}

}  // namespace wharf::cluster::test
