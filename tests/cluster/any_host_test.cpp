// Programs that write on every host of a real quorum, and are never told of its failovers.
#include <mutex>
#include <thread>

#include "refusals.h"
#include "three_hosts.h"

namespace wharf::cluster::test {
namespace {

using namespace std::chrono_literals;

// Each transaction takes the next number of one counter, and signs it.
uint64_t take_number(Database& database, const std::string& signature) {
  uint64_t number = 0;
  database.update([&](Transaction& transaction) {
    const Table table = transaction.find_table("numbers").value();
    number = std::stoull(std::string(transaction.peek(table, "last").value_or("0"))) + 1;
    transaction.put(table, "last", std::to_string(number));
    transaction.put(table, std::to_string(number), signature);
  });
  return number;
}

class AnyHost : public ThreeHosts {
 protected:
  AnyHost() {
    create_small(a_.path()).table("numbers");
    for (Site* host : hosts_) host->relay_options = {"--join", a_.address()};
    found_quorum();
  }

  static bool is_refused(const Site& host) try {
    Database database = host.open();
    take_number(database, host.name());
    return false;
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Errc::not_primary) << error.what();
    return true;
  }
};

TEST_F(AnyHost, EveryUpdateTakesEffectOnceAndNoneFailsWhileHostsAreKilledPausedAndSwitched) {
  await("all hosts to answer", [&] { return b_.command({"allow-writes"}).status == 0; });
  for (Site* host : hosts_) host->await_status(0, "writers   a, b, c");
  std::mutex mutex;
  std::map<std::string, std::string> taken;
  std::map<const Site*, size_t> counts{{&a_, 0}, {&b_, 0}, {&c_, 0}};
  const auto write = [&](const std::stop_token& stop, const Site* host, size_t writer) {
    Database database = host->open();
    for (size_t call = 0; !stop.stop_requested(); std::this_thread::sleep_for(2ms)) {
      const std::string signature = std::to_string(writer) + "/" + std::to_string(++call);
      uint64_t number = 0;
      ASSERT_NO_THROW(number = take_number(database, signature));
      const std::lock_guard lock(mutex);
      EXPECT_TRUE(taken.emplace(std::to_string(number), signature).second) << number << " was taken twice";
      ++counts[host];
    }
  };
  const auto await_commits = [&](const Site* but) {
    std::unique_lock lock(mutex);
    const auto before = counts;
    lock.unlock();
    await("commits on each host", [&] {
      const std::lock_guard again(mutex);
      return HasFailure() || std::ranges::all_of(hosts_, [&](const Site* host) {
               return host == but || counts[host] > before.at(host) + 10;
             });
    });
  };

  std::vector<std::jthread> writers;
  while (writers.size() < 6) writers.emplace_back(write, hosts_.at(writers.size() % 3), writers.size());
  const char* wanted = std::getenv("WHARF_ROUNDS");
  for (int round = 0; round < (wanted == nullptr ? 4 : std::stoi(wanted)) && !HasFailure(); ++round) {
    await_commits(nullptr);
    Site& primary = await_primary_among(hosts_);
    Site& standby = &primary == &a_ ? b_ : a_;
    if (round % 4 == 0) {
      primary.signal(SIGSTOP);
      await_commits(&primary);
      primary.signal(SIGCONT);
    } else if (round % 4 == 1) {
      primary.expect_command({"switch", "--to", standby.name()}, 0, "is the primary");
    } else {
      Site& victim = round % 4 == 2 ? primary : standby;
      victim.kill();
      await_commits(&victim);
      victim.start();
    }
    await_voters();
  }
  await_commits(nullptr);
  writers.clear();

  taken["last"] = std::to_string(taken.size());
  for (const Site* host : hosts_) {
    Snapshot snapshot = host->open().snapshot();
    std::map<std::string, std::string> rows;
    for (const auto [key, value] : snapshot.scan(snapshot.find_table("numbers").value()))
      rows.emplace(key, value);
    EXPECT_TRUE(rows == taken) << host->name() << " has " << rows.size() << " rows of " << taken.size();
  }
}

TEST_F(AnyHost, AStandbyWritesOnlyWhileTheOperatorAllowsIt) {
  const auto await_refusal = [&](Site& host) {
    await(host.name() + " to be refused", [&] {
      a_.command({"switch", "--to", "a"});
      return is_refused(host);
    });
  };
  await_refusal(b_);
  c_.stop();
  await("the command to miss a host", [&] {
    const Finished finished = a_.command({"allow-writes", "b"});
    return finished.status == 2 && finished.output.find("'c' does not answer") != std::string::npos;
  });
  c_.start();
  await("all hosts to answer", [&] {
    return a_.command({"allow-writes", "q"}).output.find("no member named 'q'") != std::string::npos;
  });
  await("all hosts to answer", [&] { return a_.command({"allow-writes", "b"}).status == 0; });
  await_refusal(c_);
  b_.await_status(0, "writers   b");
  EXPECT_FALSE(is_refused(b_));
  c_.expect_command({"deny-writes"}, 0, "only on the primary");
  await_refusal(b_);
}

TEST_F(AnyHost, EveryCommitThatADenialMeetsIsEitherMadeOrRefused) {
  await("all hosts to answer", [&] { return b_.command({"allow-writes"}).status == 0; });
  for (Site* host : hosts_) host->await_status(0, "writers   a, b, c");
  std::atomic<uint64_t> made = 0, refused = 0;
  const auto write = [&](const std::stop_token& stop, const Site* host) {
    for (Database database = host->open(); !stop.stop_requested();) {
      try {
        take_number(database, host->name());
        ++made;
      } catch (const Error& error) {
        EXPECT_EQ(error.code(), Errc::not_primary) << error.what();
        ++refused;
        std::this_thread::sleep_for(2ms);
      }
    }
  };
  std::vector<std::jthread> writers;
  while (writers.size() < 6) writers.emplace_back(write, hosts_.at(writers.size() % 3));
  for (int round = 0; round < 2; ++round) {
    a_.expect_command({"deny-writes"}, 0, "only on the primary");
    await("a refusal", [&, before = refused.load()] { return refused > before; });
    await("all hosts to answer", [&] { return a_.command({"allow-writes"}).status == 0; });
  }
  a_.expect_command({"deny-writes"}, 0, "only on the primary");
  writers.clear();
  b_.stop();
  b_.start();
  for (Site* host : hosts_) {
    Snapshot snapshot = host->open().snapshot();
    EXPECT_EQ(snapshot.get(snapshot.find_table("numbers").value(), "last"), std::to_string(made))
        << host->name();
  }
}

}  // namespace
}  // namespace wharf::cluster::test
