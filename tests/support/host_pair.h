// Two hosts of a quorum that may both write, with threads of the caller in the place of their relays. A test decides what crosses.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <thread>

#include "replica/replica.h"
#include "support/handle_of.h"
#include "txn/forward/link.h"
#include "txn/forward/messages.h"

namespace wharf::test {

class HostPair {
 public:
  // The last two begin with the next request, so that its transaction can get that far.
  struct Held {
    bool requests = false;
    bool verdicts = false;
    bool commits = false;  // so nothing is confirmed, and no round is answered
  };

  // The standby's database exists and is closed. The primary's is made from it.
  HostPair(const std::string& standby, const std::string& primary, Options options = {}) {
    options.local_reads = true;
    replica::Replica(handle_of(Database::open(standby, options))).allow_writes(false);
    std::filesystem::copy_file(standby, primary);
    hosts_[0] = std::make_unique<Host>(primary, "first", options);
    hosts_[1] = std::make_unique<Host>(standby, "second", options);
    lead();
    pump_ = std::jthread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::microseconds(200))) {
        const std::lock_guard lock(mutex_);
        turn();
      }
    });
    while (!is_ready_) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
  HostPair(const HostPair&) = delete;
  HostPair& operator=(const HostPair&) = delete;
  ~HostPair() {
    pump_ = {};
    for (const auto& host : hosts_) host->link.reset();
    hosts_[0]->replica.confirm(hosts_[0]->replica.last().number);  // or its close would wait
  }

  void hold(Held held, bool at_once = false) {
    const std::lock_guard lock(mutex_);
    planned_ = held;
    held_ = {.requests = held.requests, .commits = held.commits && at_once};
  }
  void allow(bool is_allowed) {
    const std::lock_guard lock(mutex_);
    for (const auto& host : hosts_) host->courier.allow(is_allowed);
  }
  void allow_only_standby() {
    const std::lock_guard lock(mutex_);
    hosts_[0]->courier.allow(false);
  }
  // As in an election, whose end the primary has yet to hear of.
  void ban_writes() {
    const std::lock_guard lock(mutex_);
    hosts_[0]->replica.allow_writes(false);
    held_.requests = planned_.requests = true;
  }
  // Whatever was held of requests and verdicts is lost.
  void lose_links() {
    const std::lock_guard lock(mutex_);
    link();
  }
  // The standby takes over, without any commit that was held.
  void fail_over() {
    const std::lock_guard lock(mutex_);
    hosts_[0]->replica.allow_writes(false);
    if (!held_.commits) ship();
    hosts_[0]->replica.undo_to(hosts_[1]->replica.last().number);
    std::swap(hosts_[0], hosts_[1]);
    lead();
  }

  // How many requests have left their hosts, and how many the primary has committed.
  uint64_t requests() const { return requests_; }
  uint64_t winners() const { return winners_; }

 private:
  using Messages = std::vector<std::string>;

  struct Link {
    Messages taken, given, verdicts;  // the last two are shared with the thread
    std::mutex mutex;
    std::condition_variable_any has_given;
    std::atomic<bool> has_failed = false;
    std::jthread applier;
  };
  struct Host {
    Host(const std::string& path, std::string of_name, const Options& options)
        : name(std::move(of_name)), database(Database::open(path, options)) {
      replica.set_log_keep_bytes(256 << 20);
      courier.allow(true);
    }

    std::string name;
    Database database;
    replica::Replica replica{handle_of(database)};
    txn::forward::Courier courier{handle_of(database), replica};
    std::unique_ptr<Link> link;
  };

  void lead() {
    replica::Replica& primary = hosts_[0]->replica;
    term_began_ = primary.begin_term(++term_, replica::Confirming::by_quorum).number;
    primary.allow_writes(true);
    link();
  }

  void link() {
    held_ = planned_ = {};
    for (const auto& host : hosts_) link(*host);
  }

  // An earlier applier may be waiting for a confirmation, so it ends in its own time.
  void link(Host& host) {
    if (host.link) ended_.emplace_back(std::move(host.link))->applier.request_stop();
    host.courier.begin_link();
    host.link = std::make_unique<Link>();
    host.link->applier =
        std::jthread([this, &link = *host.link, &host, &primary = *hosts_[0]](const std::stop_token& stop) {
          link.has_failed = !succeeds([&] { apply(stop, link, host.name, primary); });
        });
  }

  void apply(const std::stop_token& stop, Link& link, const std::string& name, Host& primary) {
    using namespace txn::forward;
    Applier applier(Database::State::engine_behind(primary.database), name, [&](std::string message) {
      const bool has_won = message.starts_with(static_cast<char>(MessageKind::verdict)) &&
                           load<Verdict>(&message[1]).committed != 0;
      const std::lock_guard lock(link.mutex);
      link.verdicts.push_back(std::move(message));
      if (has_won) ++winners_;
    });
    for (std::chrono::nanoseconds rest{}; !stop.stop_requested();) {
      std::unique_lock lock(link.mutex);
      link.has_given.wait_for(lock, stop, rest, [&] { return !link.given.empty(); });
      const Messages messages = std::exchange(link.given, {});
      lock.unlock();
      rest = std::chrono::nanoseconds(applier.apply(messages));
    }
  }

  void ship() {
    replica::Replica &primary = hosts_[0]->replica, &standby = hosts_[1]->replica;
    const std::array reads{primary.read_index(), standby.read_index()};
    for (const CommitNumber last = primary.last().number; standby.last().number < last;)
      standby.append(primary.read_commits(standby.last().number, 1 << 20));
    const CommitNumber safe = std::min(primary.durable(), standby.durable());
    if (safe < term_began_) return;
    primary.confirm(safe);
    standby.confirm(safe);
    primary.release_reads(std::max<uint64_t>(reads[0], 1));
    standby.release_reads(std::max<uint64_t>(reads[1], 1));
    is_ready_ = true;
  }

  void turn() {
    if (!held_.commits) ship();
    for (const auto& host : hosts_) {
      if (host->link->has_failed) link(*host);
      Link& link = *host->link;
      const std::lock_guard lock(link.mutex);
      if (!held_.verdicts) {
        for (const std::string& verdict : std::exchange(link.verdicts, {})) host->courier.deliver(verdict);
      }
      for (std::string& message : host->courier.take(1 << 20)) {
        if (message.starts_with(static_cast<char>(txn::forward::MessageKind::part))) {
          ++requests_;
          held_ = planned_;
        }
        link.taken.push_back(std::move(message));
      }
      if (held_.requests || link.taken.empty()) continue;
      std::ranges::move(link.taken, std::back_inserter(link.given));
      link.taken.clear();
      link.has_given.notify_one();
    }
  }

  std::mutex mutex_;
  std::array<std::unique_ptr<Host>, 2> hosts_;  // the primary first
  std::atomic<uint64_t> requests_ = 0, winners_ = 0;
  std::vector<std::unique_ptr<Link>> ended_;
  Held held_, planned_;
  uint64_t term_ = 0;
  CommitNumber term_began_ = 0;
  std::atomic<bool> is_ready_ = false;
  std::jthread pump_;
};

}  // namespace wharf::test
