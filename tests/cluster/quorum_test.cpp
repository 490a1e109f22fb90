// A quorum of three with a real etcd, through the programs that users run. Load can cause an election at any moment, so
// these wait for outcomes and never assume who leads.
#include <sys/ptrace.h>
#include <sys/syscall.h>

#include <future>
#include <mutex>
#include <thread>

#include "platform/call_filter.h"
#include "refusals.h"
#include "support/error_of.h"
#include "three_hosts.h"

namespace wharf::cluster::test {
namespace {

using namespace std::chrono_literals;
using wharf::test::error_of;

// Each write appends a row with the next number and a value of its own, so the table is
// the one order. Whatever anybody is shown of it goes in the Ledger.
class Ledger {
 public:
  void show(uint64_t number, const std::string& value) {
    const std::lock_guard lock(mutex_);
    EXPECT_EQ(shown_.try_emplace(number, value).first->second, value)
        << "row " << number << " had two values";
    newest_ = std::max(newest_.load(), number);
  }
  void refuse(const std::string& value) {
    const std::lock_guard lock(mutex_);
    refused_.insert(value);
  }
  uint64_t newest() const { return newest_; }

  void check(Snapshot snapshot) {
    const std::lock_guard lock(mutex_);
    std::map<uint64_t, std::string> rows;
    for (const auto [key, value] : snapshot.scan(snapshot.find_table("order").value())) {
      rows[std::stoull(std::string(key))] = value;
      EXPECT_FALSE(refused_.contains(std::string(value))) << value << " was said not to be committed";
    }
    EXPECT_TRUE(std::ranges::includes(rows, shown_)) << "a row that was shown is lost";
  }

  std::atomic<uint64_t> values_made = 0;

 private:
  std::mutex mutex_;
  std::map<uint64_t, std::string> shown_;
  std::set<std::string> refused_;
  std::atomic<uint64_t> newest_ = 0;
};

// A writer and a reader on one host.
class Client {
 public:
  Client(const Site& host, Ledger& ledger)
      : database_(Database::open(host.path(), {.create = false, .timeout = 2s})),
        ledger_(ledger),
        writer_([this](const std::stop_token& stop) { repeat(stop, &Client::write); }),
        reader_([this](const std::stop_token& stop) { repeat(stop, &Client::read); }) {}

  std::atomic<uint64_t> seen = 0;

 private:
  static std::pair<uint64_t, std::string> last_row(Snapshot& snapshot) {
    Cursor cursor = snapshot.scan(snapshot.find_table("order").value());
    if (!cursor.last()) return {};
    return {std::stoull(std::string(cursor.key())), std::string(cursor.value())};
  }

  void repeat(const std::stop_token& stop, void (Client::*work)()) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(3ms)) {
      try {
        std::invoke(work, this);
      } catch (const Error& error) {
        EXPECT_THAT(error.code(), testing::AnyOf(Errc::busy, Errc::not_primary, Errc::outcome_unknown))
            << error.what();
      }
    }
  }

  void write() {
    const std::string value = "value " + std::to_string(++ledger_.values_made);
    uint64_t number = 0;
    try {
      database_.update([&](Transaction& transaction) {
        number = std::max<uint64_t>(last_row(transaction).first + 1, 1'000'000'000);
        transaction.put(transaction.find_table("order").value(), std::to_string(number), value);
      });
    } catch (const Error& error) {
      if (error.code() != Errc::outcome_unknown) ledger_.refuse(value);
      throw;
    }
    ledger_.show(number, value);
  }

  void read() {
    const uint64_t known = ledger_.newest();
    Snapshot snapshot = database_.snapshot();
    const auto [number, value] = last_row(snapshot);
    EXPECT_GE(number, known) << "a stale answer";
    if (number != 0) ledger_.show(number, value);
    seen = number;
  }

  Database database_;
  Ledger& ledger_;
  std::jthread writer_;
  std::jthread reader_;
};

class Quorum : public ThreeHosts {
 protected:
  Quorum() {
    create_small(a_.path()).table("order");
    for (Site* host : hosts_) host->relay_options = {"--join", all_addresses()};
  }

  void start() {
    found_quorum();
    await_whole();
  }

  Site& await_primary() {
    std::vector<Site*> hosts;
    for (const auto& [host, client] : clients_) hosts.push_back(host);
    return await_primary_among(hosts);
  }

  void await_whole() {
    for (Site* host : hosts_) {
      host->await_status(0, "voters    a, b, c");
      clients_.try_emplace(host, *host, ledger_);
    }
    await_progress();
  }

  void await_progress(const Site* but = nullptr) {
    const uint64_t goal = std::max<uint64_t>(ledger_.newest(), 1'000'000'000) + 20;
    await("commits and fresh reads", [&] {
      return std::ranges::all_of(clients_, [&](auto& each) {
        each.first->check();
        return each.first == but || each.second.seen >= goal;
      });
    });
  }

  void check(std::initializer_list<Site*> hosts) {
    clients_.clear();
    for (Site* host : hosts) ledger_.check(host->open().snapshot());
  }

  Ledger ledger_;
  std::map<Site*, Client> clients_;
};

// To a host, another database's ticket is just like one from an epoch that a primary began while it was cut off.
TEST_F(Quorum, EveryHostSaysThatATicketIsLostWhoseEpochNobodyKnows) {
  found_quorum();
  Database other = create_small(directory_.file("other"));
  const auto new_ticket = [&] {
    return other.update_deferred([](Transaction& each) { each.add(each.create_table("rows"), "n", 1); });
  };
  for (Site* host : hosts_) {
    Database database = host->open();
    const Ticket awaited = new_ticket(), polled = new_ticket();
    EXPECT_EQ(error_of([&] { (void)database.snapshot(Freshness::at_least(awaited)); }),
              Errc::outcome_unknown);
    await("a poll to say so",
          [&] { return error_of([&] { EXPECT_FALSE(database.poll(polled)); }) == Errc::outcome_unknown; });
  }
}

TEST_F(Quorum, EveryHostSaysThatAPointIsLostWhoseEpochNobodyKnowsThoughNoCommitHasItsNumber) {
  found_quorum();
  Database other = create_small(directory_.file("other"));
  other.update([](Transaction& each) { each.create_table("rows"); });
  wharf::Point point = other.snapshot().point();
  for (Site* host : hosts_) {
    Database database = host->open();
    point.number += 1000;
    EXPECT_EQ(error_of([&] { (void)database.snapshot(Freshness::at_least(point)); }), Errc::outcome_unknown);
    ++point.number;
    EXPECT_FALSE(database.holds(point));
  }
}

// WHARF_ROUNDS asks for more.
TEST_F(Quorum, LosesNothingWhenThePrimaryIsKilledCutOffEmptiedOrMoved) {
  start();
  const char* wanted = std::getenv("WHARF_ROUNDS");
  for (int round = 0; round < (wanted == nullptr ? 4 : std::stoi(wanted)) && !HasFailure(); ++round) {
    Site& primary = await_primary();
    if (round % 4 == 0) {
      primary.signal(SIGSTOP);
      await_progress(&primary);
      primary.signal(SIGCONT);
    } else if (round % 4 == 1) {
      const Name& heir = (&primary == &a_ ? b_ : a_).name();
      primary.expect_command({"switch", "--to", heir}, 0, "'" + heir + "' is the primary");
    } else {
      primary.kill();
      await_progress(&primary);
      if (round % 4 == 3) {
        clients_.erase(&primary);
        primary.remove_database();
      }
      primary.start();
    }
    await_whole();
  }
  check({&a_, &b_, &c_});
}

TEST_F(Quorum, OutlastsEtcdsAbsenceALostStateDirectoryAndFilesFromBeforeItsFirstElection) {
  namespace fs = std::filesystem;
  a_.expect_command({"init", "--key-out", key_, "--etcd", url()}, 0, "is a primary now");
  const fs::path folder = fs::path(a_.path()).parent_path();
  const fs::path early = directory_.file("early");
  fs::remove(folder / ".yard.db-door");  // a socket cannot be copied
  fs::copy(folder, early, fs::copy_options::recursive);
  for (Site* host : hosts_) host->start();
  await_whole();
  etcd_.kill();
  for (Site* host : hosts_) host->await_status(1, "etcd at");
  etcd_.start();
  await_whole();

  c_.kill();
  c_.expect_command({"promote", "--accept-loss"}, 2, "relay must be running");
  fs::remove_all(c_.state_dir());
  c_.start();
  await_whole();

  clients_.erase(&a_);
  a_.kill();
  fs::remove_all(folder);
  fs::copy(early, folder, fs::copy_options::recursive);
  EXPECT_THROW((void)Database::open(a_.path(), {.timeout = 50ms}).snapshot(), Error);
  EXPECT_EQ(a_.open().role().role, wharf::Role::standby);
  a_.start();
  await_whole();
  check({&a_, &b_, &c_});
}

// Load can keep a fallback sender from being ready in time. Another host is then elected, and has the next try.
TEST_F(Quorum, AFallbackSenderConfirmsCommitsWhileItsRelayIsPausedAndIsReplacedIfKilled) {
  start();
  await("a spare to be killed", [&] {
    const std::optional<pid_t> fallback = await_primary().fallback();
    return fallback && kill(*fallback, SIGKILL) == 0;
  });
  await("a spare to stand in", [&] {
    std::this_thread::sleep_for(500ms);
    Site& primary = await_primary();
    const uint64_t term = primary.open().role().epoch;
    primary.signal_relay(SIGSTOP);
    await_progress(&primary);
    const bool kept_term =
        std::ranges::all_of(hosts_, [&](Site* host) { return host->open().role().epoch == term; });
    primary.signal_relay(SIGCONT);
    await_whole();
    return kept_term;
  });
  check({&a_, &b_, &c_});
}

TEST_F(Quorum, HostsThatTradeAddressesComeBack) {
  start();
  clients_.clear();
  for (Site* host : hosts_) host->stop();
  a_.trade_addresses(b_);
  b_.trade_addresses(c_);
  for (Site* host : hosts_) host->start();
  await_whole();
  check({&a_, &b_, &c_});
}

// Traces a process and its new threads until one makes a child, and then kills it. The child stays stopped at its first instruction.
pid_t kill_as_it_spawns(pid_t parent) {
  std::set<pid_t> threads{parent};
  pid_t child = 0;
  await("a child", [&] {
    for (const pid_t thread : std::set(threads)) {
      int status = 0;
      if (waitpid(thread, &status, WNOHANG | __WALL) <= 0 || !WIFSTOPPED(status)) continue;
      const int event = status >> 16;
      uint64_t made = 0;
      ptrace(PTRACE_GETEVENTMSG, thread, nullptr, &made);
      if (event == PTRACE_EVENT_CLONE) threads.insert(static_cast<pid_t>(made));
      if (event == PTRACE_EVENT_VFORK) child = static_cast<pid_t>(made);
      ptrace(PTRACE_CONT, thread, nullptr, event == 0 ? WSTOPSIG(status) : 0);
    }
    return child != 0;
  });
  kill(parent, SIGKILL);
  threads.erase(parent);
  for (const pid_t thread : threads) waitpid(thread, nullptr, __WALL);
  return child;
}

// The parameter says whether the kernel has close_range, as from Linux 5.9.
class Kernels : public Quorum, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Quorum, Kernels, testing::Values(true, false));

TEST_P(Kernels, AFallbackSenderThatIsPausedAtItsStartKeepsNoNewRelayOut) {
  if (!GetParam() && (unshare(CLONE_FILES) != 0 ||
                      !wharf::test::filter_calls({SYS_close_range}, SECCOMP_RET_ERRNO | ENOSYS)))
    GTEST_SKIP() << "this needs unshare, and a filter of calls";
  for (Site* host : hosts_) host->relay_options.insert(host->relay_options.end(), {"--failover-after", "3"});
  start();
  Site& primary = await_primary();
  std::optional<pid_t> fallback;
  await("a spare", [&] { return (fallback = primary.fallback()).has_value(); });
  if (ptrace(PTRACE_SEIZE, primary.relay_id(), nullptr,
             PTRACE_O_TRACECLONE | PTRACE_O_TRACEVFORK | PTRACE_O_EXITKILL) != 0)
    GTEST_SKIP() << "this needs ptrace";
  kill(fallback.value(), SIGKILL);
  const pid_t paused = kill_as_it_spawns(primary.relay_id());
  primary.start();
  await_whole();
  kill(paused, SIGKILL);
  waitpid(paused, nullptr, __WALL);
  check({&a_, &b_, &c_});
}

TEST_F(Quorum, AFormerPrimaryTakesAFreshCopyIfItMustTakeBackACommitOnADamagedPage) {
  const std::string mark = "a row on a page that will be damaged";
  const auto put = [](const std::string& key, const std::string& value) {
    return [=](Transaction& writes) { writes.put(writes.create_table("frail"), key, value); };
  };
  a_.open().update(put("old", mark));
  start();
  Site& former = await_primary();
  {
    Database database = Database::open(former.path(), {.timeout = 1s, .local_reads = true});
    former.kill();
    EXPECT_THAT([&] { database.update(put("new", "never confirmed")); },
                testing::Throws<Error>(testing::Property(&Error::code, Errc::outcome_unknown)));
    clients_.erase(&former);
  }
  spoil_text_in(former.path(), mark);
  await_progress();

  former.start();
  await_whole();
  EXPECT_GE(former.times_logged("takes a fresh copy"), 1U);
  Snapshot snapshot = former.open().snapshot();
  EXPECT_EQ(snapshot.get(snapshot.find_table("frail").value(), "old"), mark);
  EXPECT_FALSE(snapshot.get(snapshot.find_table("frail").value(), "new"));
  check({&a_, &b_, &c_});
}

// Copies of the first host's folder, from each stage on its way into the quorum.
class OldFiles : public Quorum {
 protected:
  OldFiles() {
    keep("lone");
    a_.open().table("more");
    keep("just before init");
    a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "is a primary now");
    keep("lagging");
    a_.relay_options.insert(a_.relay_options.end(), {"--etcd", url()});
    for (Site* host : hosts_) host->start();
    a_.relay_options = b_.relay_options;
    await_whole();
  }

  void keep(const char* stage) const {
    std::filesystem::remove(folder_ / ".yard.db-door");  // a socket cannot be copied
    std::filesystem::copy(folder_, directory_.file(stage), std::filesystem::copy_options::recursive);
  }
  void take_down() {
    clients_.erase(&a_);
    a_.kill();
    a_.remove_database();
  }
  void put_back(const char* stage) const {
    std::filesystem::copy(directory_.file(stage), folder_, std::filesystem::copy_options::recursive);
  }
  void expect_refusal(Errc code, const char* says) const {
    try {
      Database::open(a_.path(), {.timeout = 50ms});
      ADD_FAILURE() << "it opens";
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), code);
      EXPECT_THAT(error.what(), HasSubstr(says));
    }
  }

  const std::filesystem::path folder_ = std::filesystem::path(a_.path()).parent_path();
};

TEST_F(OldFiles, AnswerNobodyAtAMembersNameUntilTheyHaveCaughtUp) {
  for (const char* stage : {"lone", "just before init", "lagging"}) {
    SCOPED_TRACE(stage);
    take_down();
    expect_refusal(Errc::not_found, "until its relay has copied");
    create_small(directory_.file("other"));
    std::filesystem::copy(directory_.file("other"), a_.path());
    expect_refusal(Errc::incompatible, "another database");
    a_.remove_database();
    std::filesystem::remove_all(a_.state_dir());
    put_back(stage);
    expect_refusal(Errc::busy, "from before that quorum");
    EXPECT_TRUE(Database::open(a_.path(), {.read_only = true, .local_reads = true})
                    .snapshot(Freshness::at_least(Ticket()))
                    .find_table("order"));

    auto early_reader = std::async([&, known = ledger_.newest()] {
      Snapshot snapshot = a_.open().snapshot();
      return snapshot.get(snapshot.find_table("order").value(), std::to_string(known)).has_value();
    });
    a_.start();
    EXPECT_TRUE(early_reader.get());
    await_whole();
  }
  check({&a_, &b_, &c_});
}

TEST_F(OldFiles, GiveALocalReaderNoFinalAnswerUntilTheyHaveCaughtUp) {
  const wharf::Point confirmed = b_.open().snapshot().point();
  for (const char* stage : {"lone", "lagging"}) {
    SCOPED_TRACE(stage);
    take_down();
    std::filesystem::remove_all(a_.state_dir());
    put_back(stage);
    Database reader = Database::open(a_.path(), {.read_only = true, .timeout = 500ms, .local_reads = true});
    const auto is_refused = testing::ThrowsMessage<Error>(HasSubstr("from before that quorum"));
    EXPECT_THAT([&] { return reader.snapshot(Freshness::latest()); }, is_refused);
    EXPECT_THAT([&] { return reader.snapshot(); }, is_refused);
    EXPECT_THAT([&] { return reader.holds(confirmed); }, is_refused);

    Database patient = Database::open(a_.path(), {.read_only = true, .local_reads = true});
    a_.start();
    EXPECT_GE(patient.snapshot(Freshness::latest()).point().number, confirmed.number);
    EXPECT_TRUE(patient.holds(confirmed));
    await_whole();
  }
}

TEST_F(OldFiles, RejoinByWhatAMemberSaysIfTheWholeFolderWasPutBack) {
  for (const char* stage : {"lone", "lagging"}) {
    SCOPED_TRACE(stage);
    take_down();
    std::filesystem::remove_all(folder_);
    put_back(stage);
    a_.start();
    await_whole();
  }
  check({&a_, &b_, &c_});
}

TEST_F(Quorum, TheStatusTellsOfATwinAndOfAPrimaryThatCannotBeReplaced) {
  start();
  Site twin("c", key_);
  twin.relay_options = c_.relay_options;
  twin.start();
  twin.await_status(1, "already has the name 'c'");
  await_whole();
  EXPECT_EQ(c_.times_logged("a later one has its name"), 0U);

  c_.signal(SIGSTOP);
  twin.await_status(0, "voters    a, b, c");
  c_.signal(SIGCONT);
  EXPECT_THROW(c_.await_log("nothing, since it ends"), std::runtime_error);
  EXPECT_EQ(c_.times_logged("has taken the name 'c'"), 1U);
  c_.start();
  c_.await_status(1, "already has the name 'c'");
  twin.kill();
  await_whole();

  Site& primary = await_primary();
  clients_.clear();
  etcd_.kill();
  primary.kill();
  (&primary == &b_ ? c_ : b_).await_status(1, "state     away");
}

TEST_F(Quorum, TakesOverFromLaggingStandbysAndEndsWithOneHostByForce) {
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "is a primary now");
  for (Site* host : hosts_) host->start();
  for (Site* host : hosts_) host->await_status(0, "");
  a_.expect_command({"switch", "--to", "b"}, 2, "has no etcd");
  a_.stop();
  a_.relay_options.insert(a_.relay_options.end(), {"--etcd", url()});
  a_.start();
  await_whole();
  a_.expect_command({"demote"}, 2, "use `wharf cluster switch`");
  a_.expect_command({"switch", "--to", "d"}, 2, "no member named 'd'");

  Site& survivor = await_primary();
  for (Site* host : hosts_) {
    if (host != &survivor) host->kill();
  }
  survivor.await_status(1, "state     away");
  std::erase_if(clients_, [&](const auto& each) { return each.first != &survivor; });
  survivor.expect_command({"promote", "--accept-loss"}, 0, "It is the primary");
  survivor.await_status(1, "this host is the only voter");
  check({&survivor});
  survivor.stop();
  survivor.expect_command({"leave"}, 0, "in no cluster");
  Database lone = survivor.open();
  lone.table("more");
  ledger_.check(lone.snapshot());
  survivor.expect_command({"init", "--etcd", url()}, 0, "is a primary now");
}

}  // namespace
}  // namespace wharf::cluster::test
