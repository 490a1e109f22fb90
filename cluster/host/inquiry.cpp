#include "host/inquiry.h"

#include <csignal>
#include <future>
#include <list>
#include <thread>

#include "host/lease.h"
#include "net/url_host.h"

namespace wharf::cluster {
namespace {

constexpr Time greeting_wait_max = std::chrono::seconds(1);
constexpr Time promotion_wait_max = std::chrono::seconds(5);  // since a host that is missed may cost a fork
constexpr Time head_start = std::chrono::milliseconds(100);   // of one place over the next
constexpr platform::Nanos asking_gap_max = lease_length / listenings_in_a_lease / 2;

bool may_have_record(const EtcdOptions& etcd, const RelayOptions& options) try {
  return Etcd(etcd, options.database).find().has_value();
} catch (const Refused& refused) {
  options.log(printable(refused.what()));
  return true;
}

// The places that an address stands for. All are asked side by side, since one that is silent says nothing of the others.
class Places {
 public:
  struct Place {
    Endpoint endpoint;
    std::optional<Connection> connection{};
    std::optional<Time> first_dialled_at{};
    bool has_failed = false;
    size_t wrong_keys = 0;
  };

  explicit Places(std::string address) : address_(std::move(address)), answer_(start_look_up(address_)) {}

  // Throws Refused if the look-up has failed. The places that are known outlast that.
  void take_look_up() {
    if (!answer_.valid() && (places_.empty() || std::exchange(is_stale_, false)))
      answer_ = start_look_up(address_);
    if (!answer_.valid() || answer_.wait_for(Time()) != std::future_status::ready) return;
    const std::vector<Endpoint> endpoints = answer_.get();
    places_.remove_if([&](const Place& place) {
      return !place.connection && std::ranges::count(endpoints, place.endpoint) == 0;
    });
    for (const Endpoint& endpoint : endpoints) {
      if (std::ranges::count(places_, endpoint, &Place::endpoint) == 0) places_.push_back({endpoint});
    }
  }

  // Those whose turn has come.
  std::vector<Place*> to_ask() {
    std::vector<Place*> due;
    for (Place& place : places_) {
      due.push_back(&place);
      if (!place.first_dialled_at) place.first_dialled_at = steady_now();
      if (!place.has_failed && steady_now() - *place.first_dialled_at < head_start) break;
    }
    return due;
  }

  void note_failure(Place& place) {
    place.connection.reset();
    place.has_failed = true;
    is_stale_ = true;  // the name may have moved
  }

  bool are_all_dialled() const { return !places_.empty() && places_.back().first_dialled_at; }
  bool have_all_failed() const { return std::ranges::all_of(places_, &Place::has_failed); }

 private:
  std::string address_;
  std::future<std::vector<Endpoint>> answer_;
  std::list<Place> places_;
  bool is_stale_ = false;
};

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
  Places places(address);
  std::string failure = "it did not greet in time";
  std::optional<platform::Nanos> asked_at;
  bool has_dialled = false;
  const bool promotes = purpose == Purpose::promote || purpose == Purpose::replace;
  Time end = steady_now() + (promotes ? promotion_wait_max : greeting_wait_max);
  const auto note_failure = [&](const Refused& refused) {
    failure = refused.what();
    if (!places.have_all_failed()) return;
    has_dialled = true;
    if (purpose != Purpose::replace) end = std::min(end, steady_now() + greeting_wait_max);
    // Commits wait meanwhile, and most hosts of a new cluster are not up yet.
    if (purpose == Purpose::found_quorum) end = std::min(end, steady_now() + options.settings.heartbeat);
  };
  for (;; std::this_thread::sleep_for(options.settings.tick())) {
    // A relay may have listened, and so extended its lease, while nobody asked, as during a pause or the first look-up of its name.
    const Time now = steady_now();
    if (const std::optional<platform::Nanos> last = std::exchange(asked_at, platform::uptime());
        purpose == Purpose::replace && (!last || !has_dialled || *asked_at - *last > asking_gap_max))
      end = steady_now() + Time(silence_outlasting_a_lease / platform::microsecond);
    if (now >= end) break;
    try {
      places.take_look_up();
    } catch (const Refused& refused) {
      note_failure(refused);
    }
    for (Places::Place* place : places.to_ask()) {
      try {
        if (!place->connection) {
          place->connection.emplace(tls, dial(place->endpoint), ours, place->wrong_keys);
        } else if (auto theirs = place->connection->greet()) {
          return theirs;
        }
      } catch (const ReachedItself&) {
        return Greeting{.from = options.name};
      } catch (const Refused& refused) {
        places.note_failure(*place);
        note_failure(refused);
        if (promotes && dynamic_cast<const OtherVersion*>(&refused) != nullptr)
          throw Refused("a host of another release is still there, at " + address + "; upgrade it first");
        if (!failure.starts_with(lacks_the_key) || ++place->wrong_keys < tls.keys.size()) continue;
        if (purpose == Purpose::find_twin) throw Refused(failure.insert(0, address + ": "));
        if (promotes && !was_removed && dynamic_cast<const NoRelay*>(&refused) == nullptr)
          throw Refused("a relay with another key is still there, at " + address +
                        ", and may be the primary; give both hosts the cluster's key, or stop that relay");
      }
    }
    has_dialled = has_dialled || places.are_all_dialled();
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
