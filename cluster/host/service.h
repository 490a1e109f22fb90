// wharf-relay: a database, its Relay and its AdminSocket, in one loop. A second thread sleeps on the engine's bell.
#pragma once

#include "host/admin_socket.h"
#include "host/disk_probe.h"
#include "host/enrolment.h"
#include "host/fallback_process.h"
#include "host/health.h"
#include "host/lagging_host.h"
#include "host/observer.h"
#include "host/quorum_founder.h"

namespace wharf::cluster {

struct ServiceOptions {
  std::filesystem::path database;
  RelayOptions relay;  // but for its settings, and what the database says
  EngineOptions engine;
  std::string http_address;  // if it is to answer as in host/health.h
  Duty duty = Duty::vote;
  Time silence = Settings().silence;
};

Settings settings_for(Time silence, bool has_etcd);

class Service {
 public:
  // Throws Refused or Error.
  explicit Service(ServiceOptions options);
  Service(const Service&) = delete;
  Service& operator=(const Service&) = delete;
  ~Service() { engine_.stop_ringing(); }

  // Returns once EngineOptions::interrupted says so.
  void run();
  bool leads_alone() const { return leads_alone_; }  // as a lagging primary. Any thread may ask

 private:
  void watch(const std::stop_token& stop);
  void take_up_etcd(const std::vector<std::string>& endpoints, const std::string& database);
  void enrol_if_due(Time now);
  void tend_nonces();
  void notice_refusals();
  void tend_lagging(Time now);
  void join_a_rivals_quorum();
  void claim_name();
  void tend_rights();
  bool unmark_if_removed();
  void mark_term_once();
  bool votes() const;
  void tend_marks(Time now);
  std::string answer(const std::string& request, bool is_trusted);
  HostReport report();
  void check_forwarding() const;
  std::string promote(bool accepts_loss);
  void check_hears_no_primary() const;
  platform::Nanos take_roll_call(bool accepts_loss);  // as PromotionRollCall::take
  std::string demote(const Name& successor);
  void put_up_with(const std::function<void()>& work);

  ServiceOptions options_;
  StateDirectory state_dir_;
  std::optional<Enrolment> enrolment_;  // if etcd elects the primary
  RealEngine engine_;
  LaggingHost lagging_;  // until the host is in a quorum
  Relay relay_;
  AdminSocket admin_socket_;
  Observer observer_;
  FallbackProcess fallback_;
  std::optional<Health> health_;
  DiskProbe probe_{state_dir_};
  std::optional<QuorumFounder> founder_;  // if the relay was given etcd, until the host is in a quorum
  uint32_t mode_ = 0;                     // as in Condition
  std::mutex mutex_;                      // for all of this object, while `run` runs
  std::exception_ptr failure_;            // of the thread that watches the engine
  std::atomic<bool> leads_alone_ = false;
  bool has_claimed_name_ = false;
  Time enrol_at_{};
  bool has_forked_elsewhere_ = false;  // as etcd says
  std::optional<uint64_t> refusals_;   // as in NodeState
  Time mark_at_{};
  uint64_t marked_rights_ = 0;
  std::optional<platform::Path> taken_name_;  // as find_name_taken_from_marks gave it
  bool has_marked_term_ = false;
  std::string last_trouble_;
  Time trouble_at_{};
};

// What a command asks of the relay. If there is none, it carries that out itself.
namespace order {
inline constexpr const char* status = "status";
inline constexpr const char* promote = "promote";
inline constexpr const char* greet_peers = "greet-peers";  // these two are for host/forced_promotion.h
inline constexpr const char* step_aside = "step-aside";
inline constexpr const char* take_over = "take-over";  // a promotion that must lose nothing
inline constexpr const char* demote = "demote";        // with a space and the successor, if there is one
inline constexpr const char* remove = "remove";        // with a space and the host
inline constexpr const char* check_forwarding = "check-forwarding";  // refused unless every host can
// An answer starts with one of these.
inline constexpr char done = '+';
inline constexpr char refused = '-';
inline constexpr char in_doubt = '?';
inline constexpr char not_found = '0';
}  // namespace order

}  // namespace wharf::cluster
