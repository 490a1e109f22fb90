#include "host/inquiry.h"

#include <csignal>
#include <future>
#include <thread>

#include "host/lease.h"
#include "net/url_host.h"

namespace wharf::cluster {
namespace {

constexpr Time greeting_wait_max = std::chrono::seconds(1);
constexpr Time promotion_wait_max = std::chrono::seconds(5);  // since a host that is missed may cost a fork
constexpr platform::Nanos asking_gap_max = lease_length / listenings_in_a_lease / 2;

bool may_have_record(const EtcdOptions& etcd, const RelayOptions& options) try {
  return Etcd(etcd, options.database).find().has_value();
} catch (const Refused& refused) {
  options.log(printable(refused.what()));
  return true;
}

enum class Purpose { find_quorum, find_twin, found_quorum, promote, replace };

std::optional<Greeting> greet(const RelayOptions& options, const std::string& address, Purpose purpose,
                              bool was_removed = false) {
  std::signal(SIGPIPE, SIG_IGN);
  const TlsContext tls(read_key_file(options.key_file));
  const Greeting ours{.database = options.database,
                      .page_format = options.page_format,
                      .from = an_inquirer,
                      .to = the_primary,
                      .address = options.address};
  Dialer dialer;
  std::optional<Connection> connection;
  size_t wrong_keys = 0;
  std::string failure = "it did not greet in time";
  std::optional<platform::Nanos> asked_at;
  bool has_dialled = false;
  const bool promotes = purpose == Purpose::promote || purpose == Purpose::replace;
  for (Time end = steady_now() + (promotes ? promotion_wait_max : greeting_wait_max);;
       std::this_thread::sleep_for(options.settings.tick())) {
    // A relay may have listened, and so extended its lease, while nobody asked, as during a pause or the first look-up of its name.
    const Time now = steady_now();
    if (const std::optional<platform::Nanos> last = std::exchange(asked_at, platform::uptime());
        purpose == Purpose::replace && (!last || !has_dialled || *asked_at - *last > asking_gap_max))
      end = steady_now() + Time(silence_outlasting_a_lease / platform::microsecond);
    if (now >= end) break;
    try {
      if (connection) {
        if (auto theirs = connection->greet()) return theirs;
      } else if (auto socket = dialer.dial(address)) {
        has_dialled = true;
        connection.emplace(tls, std::move(*socket), ours, wrong_keys);
      }
    } catch (const ReachedItself&) {
      return Greeting{.from = options.name};
    } catch (const Refused& refused) {
      has_dialled = true;
      failure = refused.what();
      if (promotes && dynamic_cast<const OtherVersion*>(&refused) != nullptr)
        throw Refused("a host of another release is still there, at " + address + "; upgrade it first");
      if (purpose != Purpose::replace) end = std::min(end, steady_now() + greeting_wait_max);
      // Commits wait meanwhile, and most hosts of a new cluster are not up yet.
      if (purpose == Purpose::found_quorum) end = std::min(end, steady_now() + options.settings.heartbeat);
      if (failure.starts_with(lacks_the_key) && ++wrong_keys >= tls.keys.size()) {
        if (purpose == Purpose::find_twin) throw Refused(failure.insert(0, address + ": "));
        if (promotes && !was_removed && dynamic_cast<const NoRelay*>(&refused) == nullptr)
          throw Refused("a relay with another key is still there, at " + address +
                        ", and may be the primary; give both hosts the cluster's key, or stop that relay");
      }
      connection.reset();  // the name may stand for another place too
    }
  }
  options.log(printable("no link to " + address + ": " + failure));
  return std::nullopt;
}

std::optional<Greeting> greet_other(const RelayOptions& options, const std::string& address,
                                    Purpose purpose) {
  return address == options.address ? std::nullopt : greet(options, address, purpose);
}

}  // namespace

std::vector<std::string> etcd_urls_of(const Greeting& greeting) {
  return split_urls(greeting.etcd);
}

bool shows_quorum(const RelayOptions& options, const Greeting& greeting) {
  EtcdOptions etcd = options.etcd;
  etcd.endpoints = etcd_urls_of(greeting);
  return !etcd.endpoints.empty() && may_have_record(etcd, options);
}

bool finds_twin(const RelayOptions& options, const std::string& address) {
  const std::optional<Greeting> theirs = greet(options, address, Purpose::find_twin);
  return theirs && theirs->from == options.name && !theirs->etcd.empty();
}

std::map<std::string, Greeting> greet_before_promotion(RelayOptions options,
                                                       const std::set<std::string>& addresses,
                                                       const std::set<std::string>& removed,
                                                       const std::function<void()>& meanwhile,
                                                       bool outlasts_a_lease) {
  options.log = [](const std::string& /*line*/) {};
  std::map<std::string, std::future<std::optional<Greeting>>> answers;
  for (const std::string& address : addresses)
    answers[address] =
        std::async(std::launch::async, greet, options, address,
                   outlasts_a_lease ? Purpose::replace : Purpose::promote, removed.contains(address));
  std::map<std::string, Greeting> greetings;
  for (auto& [address, answer] : answers) {
    while (answer.wait_for(Time()) != std::future_status::ready) meanwhile();
  }
  for (auto& [address, answer] : answers) {
    if (const std::optional<Greeting> theirs = answer.get()) greetings[address] = *theirs;
  }
  return greetings;
}

void check_no_peer_has_a_quorum(const RelayOptions& options) {
  for (const std::string& address : options.join) {
    const std::optional<Greeting> theirs = greet_other(options, address, Purpose::found_quorum);
    if (theirs && !theirs->etcd.empty()) throw Refused(is_in_unlisted_quorum(theirs->from));
  }
}

std::string is_in_unlisted_quorum(const Name& peer) {
  return "'" + peer +
         "' is in a quorum of this database, which etcd does not list; if that has ended, stop its relay";
}

bool finds_quorum(const RelayOptions& options) {
  if (!options.etcd.endpoints.empty()) return Etcd(options.etcd, options.database).find().has_value();
  return std::ranges::any_of(options.join, [&](const std::string& address) {
    const std::optional<Greeting> theirs = greet_other(options, address, Purpose::find_quorum);
    return theirs && shows_quorum(options, *theirs);
  });
}

}  // namespace wharf::cluster
