#include "situations/hosts.h"

#include <netinet/in.h>
#include <wharf/operations.h>

#include <fstream>
#include <sstream>

#include "engines/wharf.h"
#include "files/quorum_file.h"
#include "gateway/schema.h"
#include "harness/clock.h"
#include "harness/programs.h"
#include "harness/system.h"
#include "situations/delay_line.h"

namespace bench::gateway {
namespace {

namespace fs = std::filesystem;

constexpr size_t hosts_max = 26;
constexpr uint64_t poll_ns = 10 * millisecond_ns;
constexpr uint64_t nearly_level_ns = 100 * millisecond_ns;
constexpr unsigned comparison_wait_seconds = 600;

std::string name_of(size_t host) {
  return {static_cast<char>('a' + host)};
}

double number_in(const std::string& word, double least, double most) {
  std::istringstream text(word.substr(word.find('=') + 1));
  double number = 0;
  if (!(text >> number) || !text.eof() || number < least || number > most)
    throw std::runtime_error(fmt::format("'{}' needs a number from {} to {}", word, least, most));
  return number;
}

// The socket never listens, so a relay can bind the port too, and the kernel gives it to nobody else.
std::string reserve_port(int& holder) {
  holder = checked(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "make a socket");
  const int on = 1;
  sockaddr_in bound{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof bound;
  checked(bind(holder, reinterpret_cast<sockaddr*>(&bound), size), "reserve a port");
  checked(getsockname(holder, reinterpret_cast<sockaddr*>(&bound), &size), "reserve a port");
  checked(setsockopt(holder, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on), "reserve a port");
  return fmt::format("127.0.0.1:{}", ntohs(bound.sin_port));
}

uint64_t compare_rows(wharf::Snapshot& original, wharf::Snapshot& copy, const std::string& table) {
  wharf::Cursor theirs = original.scan(original.find_table(table).value());
  wharf::Cursor ours = copy.scan(copy.find_table(table).value());
  uint64_t rows = 0;
  for (bool more = theirs.first(), more_here = ours.first(); more || more_here; ++rows) {
    expect(more == more_here && theirs.key() == ours.key() && theirs.value() == ours.value(),
           "row {} of {} differs on a standby", rows, table);
    more = theirs.next();
    more_here = ours.next();
  }
  return rows;
}

}  // namespace

Layout::Layout(const Settings& settings) {
  for (std::string situation : settings.situations) {
    std::ranges::replace_if(
        situation, [](char letter) { return letter == '@' || letter == ':'; }, ',');
    std::istringstream words(situation);
    for (std::string word; std::getline(words, word, ',');) {
      if (word.starts_with("trip=")) round_trip_ns = from_seconds(number_in(word, 0, 100) / 1000);
      if (word.starts_with("voters=")) voters = static_cast<size_t>(number_in(word, 3, hosts_max));
      if (word.starts_with("followers=")) followers = static_cast<size_t>(number_in(word, 0, hosts_max));
      writes_everywhere |= word == "everywhere";
      has_quorum |= word == "quorum" || word == "failover" || word == "switch";
    }
  }
  has_quorum |= writes_everywhere || voters != 3 || followers != 0;
  if (voters + followers > hosts_max)
    throw std::runtime_error(fmt::format("there can be at most {} hosts", hosts_max));
}

bool Layout::takes(const std::string& word) {
  return word == "quorum" || word == "everywhere" || word.starts_with("trip=") ||
         word.starts_with("voters=") || word.starts_with("followers=");
}

std::shared_ptr<Hosts> Hosts::of(const Settings& settings) {
  static std::weak_ptr<Hosts> known;
  std::shared_ptr<Hosts> hosts = known.lock();
  if (!hosts) known = hosts = std::make_shared<Hosts>(settings);
  return hosts;
}

Hosts::Hosts(const Settings& settings)
    : layout(settings),
      directory_(settings.directory),
      folder_(directory_ / "standbys"),
      places_(settings.processes + 1),
      relays_(count),
      ended_cpu_ns_(count) {
  if (!settings.store.engine.starts_with("wharf")) throw std::runtime_error("only Wharf has standbys");
  while (addresses_.size() < first_delayed_port_ + count)
    addresses_.push_back(reserve_port(port_holders_.emplace_back()));
  wharf::remove_outer_marks(fs::weakly_canonical(database_of(0)).string(),
                            nullptr);  // of a run that was cut short
}

Hosts::~Hosts() {
  for (const int holder : port_holders_) close(holder);
  if (!is_founded_) return;
  try {
    for (auto& relay : std::span(relays_).subspan(1)) relay.reset();  // or they would elect a primary
    run_command({"promote", database_of(0), "--accept-loss"});
    relays_[0].reset();
    for (size_t host = 0; host < count; ++host)
      wharf::remove_outer_marks(fs::weakly_canonical(database_of(host)).string(), nullptr);
    if (!leave()) throw std::runtime_error(text_of(folder_ / "commands"));
    etcd_.reset();
    fs::remove_all(folder_);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "The standbys were not cleared away: %s\n", error.what());
  }
}

fs::path Hosts::database_of(size_t host) const {
  return (host == 0 ? directory_ : folder_ / name_of(host)) / "gateway.db";
}

fs::path Hosts::log_of(size_t host) const {
  return folder_ / name_of(host) / "log";
}

bool Hosts::run_command(const std::vector<std::string>& words) const {
  std::vector<std::string> all{"cluster"};
  all.insert(all.end(), words.begin(), words.end());
  fs::remove(folder_ / "commands");
  wharf::test::Process command([&] { execute("wharf", all, folder_ / "commands"); });
  command.join();
  return command.has_succeeded();
}

bool Hosts::leave() const {
  for (size_t host = 1; host < count && !has_quorum(); ++host)
    run_command({"remove", database_of(0), name_of(host)});
  return run_command({"leave", database_of(0)});
}

void Hosts::found() {
  if (std::exchange(is_founded_, true)) return;
  if (layout.round_trip_ns != 0) {
    delay_line_.emplace([&] {
      run_delay_line(std::span(port_holders_).last(count), port_holders_, layout.round_trip_ns / 2);
    });
  }
  const bool was_cut_short = fs::remove_all(folder_) != 0;
  for (size_t host = 0; host < count; ++host) fs::create_directories(folder_ / name_of(host));
  if (was_cut_short) leave();
  std::vector<std::string> init{"init", database_of(0), "--key-out", folder_ / "key"};
  if (!has_quorum()) init.emplace_back("--lagging");
  if (!has_quorum() && !run_command(init))
    throw std::runtime_error("cannot make the cluster: " + text_of(folder_ / "commands"));
  if (!has_quorum()) return start_missing_relays(1);  // which opens the primary
  start_etcd();
  init.insert(init.end(), {"--etcd", "http://" + addresses_[count]});
  await_command(init);
  start_missing_relays();
  for (size_t host = count; host-- > 0;) await_command({"status", database_of(host)});
  await_command({"switch", database_of(0), "--to", name_of(0)});
  if (!layout.writes_everywhere) return;
  await_command({"allow-writes", database_of(0)});
  for (size_t host = 0; host < count; ++host) await_command({"status", database_of(host)});
}

void Hosts::start_etcd() {
  const std::string client = "http://" + addresses_[count];
  const std::string peer = "http://" + addresses_[count + 1];
  etcd_.emplace([&] {
    execute("etcd",
            {"--data-dir", folder_ / "etcd", "--listen-client-urls", client, "--advertise-client-urls",
             client, "--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster",
             "default=" + peer},
            folder_ / "etcd-log");
  });
}

void Hosts::await_command(const std::vector<std::string>& words) {
  for (const uint64_t begin_ns = now_ns(); !run_command(words); sleep_for(10 * poll_ns)) {
    check_relays();
    if (etcd_ && etcd_->poll()) throw std::runtime_error("etcd has ended: " + text_of(folder_ / "etcd-log"));
    if (now_ns() - begin_ns > comparison_wait_seconds * second_ns)
      throw std::runtime_error("`wharf cluster " + words.front() +
                               "` keeps failing: " + text_of(folder_ / "commands"));
  }
}

void Hosts::start_switch_to(size_t host) {
  switch_.emplace([&] {
    execute("wharf", {"cluster", "switch", database_of(host), "--to", name_of(host)}, log_of(host));
  });
}

void Hosts::take_down(size_t host) {
  is_down_[host].set(true);
  kill_relay(host);
}

void Hosts::start_missing_relays(size_t among_first) {
  const auto reached_at = std::span(addresses_).subspan(delay_line_ ? first_delayed_port_ : 0);
  for (size_t host = 0; host < std::min(among_first, count); ++host) {
    if (relays_[host]) continue;
    is_down_[host].set(false);
    relays_[host].emplace([&] {
      std::vector<std::string> words{database_of(host), "--key",    folder_ / "key",  "--name",
                                     name_of(host),     "--listen", addresses_[host], "--address",
                                     reached_at[host],  "--join",   reached_at[0]};
      if (host >= layout.voters) words.emplace_back("--no-vote");
      execute("wharf-relay", words, log_of(host));
    });
  }
}

void Hosts::kill_relay(size_t host) {
  check_relays();
  ended_cpu_ns_[host] = relay_cpu_ns(host);
  relays_[host].reset();
}

void Hosts::signal_relay(size_t host, int signal) {
  check_relays();
  if (auto& relay = relays_[host]) relay->signal(signal);
}

std::optional<pid_t> Hosts::fallback_of(size_t host) const {
  const auto& relay = relays_[host];
  return relay ? relay->child() : std::nullopt;
}

void Hosts::check_relays() {
  for (size_t host = 0; host < count; ++host) {
    auto& relay = relays_[host];
    if (!relay) continue;
    relay->poll();
    if (relay->has_ended())
      throw std::runtime_error(
          fmt::format("the relay of {} has ended:\n{}", name_of(host), text_of(log_of(host))));
  }
}

uint64_t Hosts::relay_cpu_ns(size_t host) const {
  const auto& relay = relays_[host];
  return ended_cpu_ns_[host] + (relay ? process_cpu_ns(relay->id()) : 0);
}

size_t Hosts::copies_taken_by(size_t host) const {
  std::ifstream log(log_of(host));
  size_t copies = 0;
  for (std::string line; std::getline(log, line);)
    copies += line.find("copied the database") != line.npos ? 1 : 0;
  return copies;
}

Store Hosts::store_of(size_t host, Store primary) const {
  primary.path = database_of(host);
  primary.timeout_seconds = comparison_wait_seconds;  // for a copy that is being installed
  return primary;
}

size_t Hosts::await_primary(const Store& store) const {
  if (!has_quorum()) return 0;
  std::vector<std::optional<wharf::Database>> databases(layout.voters);
  for (;; sleep_for(millisecond_ns)) {
    for (size_t host = 0; host < layout.voters; ++host) {
      if (is_down_[host].get()) continue;
      auto& database = databases[host];
      if (!database) database = open_wharf(store_of(host, store), Access::observe);
      if (database->role().role == wharf::Role::primary) return *last_primary_ = host;
    }
  }
}

size_t Hosts::place(size_t worker) const {
  size_t host = worker % layout.voters;
  if (is_down_[host].get()) host = (host + 1 + worker / layout.voters % (layout.voters - 1)) % layout.voters;
  places_[worker].set(host);
  return host;
}

void Hosts::await_standby(size_t host, const Store& primary) const {
  while (!fs::exists(database_of(host))) sleep_for(poll_ns);
  wharf::Database original = open_wharf(store_of(await_primary(primary), primary), Access::observe);
  wharf::Database copy = open_wharf(store_of(host, primary), Access::observe);
  for (uint64_t begin_ns = 0; now_ns() - begin_ns > nearly_level_ns;) {
    begin_ns = now_ns();
    for (const uint64_t goal = last_commit_of(original); last_commit_of(copy) < goal;) sleep_for(poll_ns);
  }
}

// The last commit settles those of the killed workers.
Json Hosts::compare(const Store& primary) {
  if (!comparison_.is_null()) return comparison_;
  start_missing_relays();
  if (has_quorum()) {
    for (size_t host = 0; host < count; ++host) await_command({"status", database_of(host)});
    await_command({"switch", database_of(0), "--to", name_of(0)});
  }
  check_relays();
  comparison_ = run_in_child([&] {
    await_primary(primary);
    primary.connect(Access::shared)->update([](Writer& writer) {
      writer.put(extras, "compared", encode<8>({now_ns()}));
    });
    alarm(comparison_wait_seconds);
    for (size_t host = 1; host < count; ++host) await_standby(host, primary);
    alarm(0);
    std::atomic<uint64_t> rows = 0;
    run_in_parallel(2 * (count - 1), [&] {
      return [&](size_t part) {
        wharf::Database standby = open_wharf(store_of(1 + part / 2, primary), Access::observe);
        if (part % 2 == 0) return expect(wharf::check(standby).damage.empty(), "a standby is damaged");
        wharf::Snapshot original = open_wharf(primary, Access::observe).snapshot();
        wharf::Snapshot copy = standby.snapshot();
        expect(copy.point() == original.point(), "a standby ends at commit {}, and the primary at {}",
               copy.point().number, original.point().number);
        expect(copy.table_names() == original.table_names(), "a standby has other tables");
        for (const std::string& table : original.table_names()) rows += compare_rows(original, copy, table);
      };
    });
    return Json{{"rows_compared", rows.load()}};
  });
  for (size_t host = 0; host < count && !has_quorum(); ++host) kill_relay(host);
  start_missing_relays();  // the last check follows a recovery, and the primary then opens only after a roll call
  return comparison_;
}

}  // namespace bench::gateway
