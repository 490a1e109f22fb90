// Several hosts, their network and etcd, in one thread and on simulated time. The hosts run the real protocol on
// stand-in engines, and a seed decides everything. Any call may throw Violation.
#pragma once

#include <functional>

#include "protocol/fallback_sender.h"
#include "protocol/node.h"
#include "sim/checker.h"
#include "support/random.h"

namespace wharf::cluster::test {

using namespace std::chrono_literals;

// Odds are "one in so many", and 0 is never.
struct Conditions {
  Time network_delay = 100us;  // each of these is the most
  Time etcd_delay = 2ms;
  Time sync_delay = 1ms;
  uint64_t loss_odds = 0;
  uint64_t repeat_odds = 0;
  uint64_t straggler_odds = 0;  // of a delay of up to 2 s
  uint64_t commits_kept = UINT64_MAX;
  Time commit_passage{};  // for which each commit fills its link
};

// All that an image of a machine holds.
struct Machine {
  struct Write {
    Point point;
    std::string value;
  };
  struct Read {
    uint64_t read_index;
    uint64_t known;
  };

  StandIn engine;
  std::optional<Node> node;        // while the relay runs
  std::map<Name, uint64_t> links;  // as this end sees them
  std::optional<FallbackSender> fallback;
  std::map<Name, uint64_t> fallback_links;
  bool awaits_etcd = false;
  Time clock{};
  std::vector<Write> writes;
  std::vector<Read> reads;
};

struct Host : Machine {
  Name name;
  bool is_paused = false;
  Names paused_alone;    // the relay, which has the host's name, or its fallback sender
  bool is_busy = false;  // its relay is paused, but for the thread that keeps its links
  bool disk_is_stalled = false;
  bool reaches_etcd = true;
  Names deaf_to;  // whose packets do not arrive here
  bool hears_only_fallback = false;
  bool fallback_is_unanswered = false;  // as one is that was paused after it had last looked for an answer
  uint64_t clock_percent = 100;
  std::string notes;
  uint64_t commits_acknowledged = 0;
  uint64_t reads_answered = 0;

  uint64_t life = 0;  // counts the relay's starts, so that none gets another's answer
  uint64_t checked = 0;
  Time clock_read_at{};
  bool has_link_to_etcd = false;
  bool is_syncing = false;
  bool will_step = false;
  std::vector<std::function<void()>> held;         // what arrived during a pause
  std::vector<std::pair<Name, Time>> round_trips;  // that were made while it was busy
};

class World {
 public:
  // The hosts are named a, b, c and so on. All are members and run, and a is the first voter.
  World(uint64_t seed, size_t host_count, const Settings& settings = {});
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  Conditions conditions;
  wharf::test::Random random;
  std::map<Name, Host> hosts;
  bool is_traced = false;
  std::function<void(Host&)> on_record_change;  // given the host that made it

  Time now() const { return now_; }
  void after(Time delay, std::function<void()> event);
  void run_for(Time span);
  // Says whether the condition came true.
  bool run_until(const std::function<bool()>& condition, Time span_max = 120s);
  void trace(const Name& who, const std::string& what) const;

  const Record& record() const { return stored_.record; }
  void edit_record(const std::function<void(Record&)>& edit);
  // The host that etcd has named, if it takes writes.
  Host* primary();
  uint64_t commits_known() const { return checker_.known(); }

  // Clients. A write does nothing on a host that forbids them.
  void write(Host& host);
  void read(Host& host);

  void start(Host& host);
  // Only the relay dies, with its fallback sender. Its peers are told.
  void kill(Host& host);
  void kill_fallback(Host& host);  // its relay soon starts another
  void cut_power(Host& host);
  void replace_disk(Host& host, const StandIn& disk);
  // The host runs on from the image, with the image's clock. It is not told that its links are dead.
  void restore(Host& host, const Machine& image);
  void resume(Host& host);
  void set_clock_rate(Host& host, uint64_t percent);
  void reset_link(Host& host, const Name& peer);
  // Cuts the host off from its peers in both directions, but not from etcd.
  void isolate(Host& host);
  void heal_network();

 private:
  Time delay(Time usual_max);
  Time clock_of(Host& host);
  // An *end* of a link is a relay or a fallback sender, by its name.
  std::map<Name, uint64_t>& links_of(const Name& end);
  Participant& participant_of(const Name& end);
  bool is_awake(const Name& end) const;
  void when_awake(const Name& end, std::function<void()> event);
  void tick(Host& host);
  void exchange_pings(Host& host);
  void wake(Host& host);
  void step(Host& host);
  void carry_out(const Name& end, const Output& output);
  void sync(Host& host);
  void answer_clients(Host& host);
  void dial(const Name& from, const Name& to);
  void close(const Name& end, const Name& peer);
  void transmit(const Name& from, const Name& to, const std::function<void()>& arrive);
  void ask_etcd(Host& host, const EtcdRequest& request);
  void answer(Host& host, uint64_t life, const EtcdAnswer& answer, Time wait);

  Settings settings_;
  Time now_{};
  std::multimap<Time, std::function<void()>> events_;
  StoredRecord stored_;
  Checker checker_;
  uint64_t links_made_ = 0;
  std::set<uint64_t> dead_links_;
  std::map<std::pair<Name, Name>, Time> link_is_full_until_;  // by sender and receiver
  uint64_t values_made_ = 0;
};

}  // namespace wharf::cluster::test
