// The relay's loop: one thread that gives a Participant its clock, its connections and etcd.
#pragma once

#include <poll.h>

#include <list>
#include <mutex>

#include "net/dialer.h"
#include "net/etcd.h"
#include "net/link_keeper.h"
#include "protocol/fallback_sender.h"
#include "protocol/fixed_node.h"
#include "protocol/node.h"

namespace wharf::cluster {

struct RelayOptions {
  Name name;
  std::string listen;   // an address
  std::string address;  // at which others reach it
  std::string database;
  std::string page_format;
  std::string key_file;
  EtcdOptions etcd;               // with no endpoint, the operator names the primary
  std::vector<std::string> join;  // and these are the addresses at which a standby looks for it
  Settings settings;
  std::function<void(const std::string& line)> log;
};

class Relay {
 public:
  // Throws Refused for a bad option. From now on the process ignores SIGPIPE.
  Relay(RelayOptions options, Engine& engine);
  // For a fallback sender, which does not listen. The socket's other end was given to its relay's `link_to_fallback`.
  Relay(RelayOptions options, Engine& engine, Descriptor to_relay);

  // Waits for something to happen, for one tick at most, and deals with it. Trouble with a peer or with etcd is
  // logged and tried again. Whatever else the engine throws is passed on, and the relay must then be destroyed.
  // It lets go of `lock`, if it is given one, while it sleeps. It first calls any `stay_awake`, with a look at its sockets, and
  // does not sleep if that returns true.
  using StayAwake = std::function<bool(const std::function<bool()>& has_input)>;
  void turn(std::unique_lock<std::mutex>* lock = nullptr, const StayAwake& stay_awake = {});
  // Deals with a change in the engine. Another thread may call this while it holds that mutex, which saves waking this one.
  void step();
  // Ends that wait, or the next. Any thread may call this.
  void ring();
  // For a host that had no database.
  void set_database(std::string id) { options_.database = std::move(id); }

  // Ends every link, and keeps no other until `use_etcd`.
  void await_etcd();
  // From now on, etcd decides who leads. The database's id must be known.
  void use_etcd(EtcdOptions etcd, const Settings& settings);
  // The last greeting from a member of such a cluster, to a host that is not yet one.
  std::optional<Greeting> take_invitation() { return std::exchange(invitation_, std::nullopt); }

  // Without etcd, from now on that host hears every greeting, and says whom a primary asks and admits.
  void report_to(RollCallHost& host) { host_ = &host; }
  // While this holds, its greetings say that it has a primary, so that no other host is promoted or opened.
  void show_as_candidate(bool is_candidate) { is_candidate_ = is_candidate; }
  // The greeting of a quorum's member, while this host is a primary by itself.
  std::optional<Greeting> take_rival() { return std::exchange(rival_, std::nullopt); }

  // Tells every peer of this host's condition, and the node what follows from all of them.
  void share(Condition own);
  // Of each peer that has told its own.
  std::map<Name, Condition> conditions() const;
  void share(Capacity own);
  Capacity capacity() const { return capacity_.value_or(Capacity()); }
  // The last that each peer has told, even if its link has closed since.
  const std::map<Name, Capacity>& capacities() const { return capacities_; }
  bool listens_to(const Name& peer) const { return elected_ && elected_->listens_to(peer); }

  // The other members that have not shown on a present link that their release can forward commits.
  Names peers_that_may_not_forward() const;
  bool has_link_to_newer_than_0_8(const Name& peer) const;

  void link_to_fallback(Descriptor socket);
  bool has_its_relay() const { return !std::ranges::all_of(links_, &Link::was_dialled); }

  void log(const std::string& line);  // unless it has done so lately

  const RelayOptions& options() const { return options_; }
  const Record* record() const { return elected_ ? &elected_->record() : nullptr; }
  const Participant& node() const { return *participant_; }
  bool has_primary() const;  // as in Greeting
  bool has_somewhere_to_join() const;
  // Whether it has lately refused a relay of another release, which may be a primary.
  bool meets_other_version() const;
  std::string address_of(const Name& peer) const;  // empty unless it has a link
  // Why each address that was dialled in vain has no link.
  const std::map<std::string, std::string>& failures() const { return failures_; }

 private:
  struct Link {
    std::shared_ptr<SharedConnection> connection;
    Name peer;            // empty until a stranger has greeted
    std::string address;  // the one that was dialled, or else the one in its greeting
    bool was_dialled;
    Time made_at;
    bool looks_for_rival;
    std::string refusal{};     // by the peer, which may be why it closes the link
    bool has_greeted = false;  // and so the node knows of it
    Time heard_at{};
    Time round_trip_at{};  // of a Ping
    bool is_ready = true;
    bool has_more = false;  // that may have been read from the socket already
    bool is_closed = false;
    bool can_forward = false;
    std::optional<Condition> condition{};
  };

  bool leads_alone() const { return fixed_ && fixed_->leads(); }

  void wait(std::unique_lock<std::mutex>* lock, const StayAwake& stay_awake);
  void wait_for(std::span<pollfd> waits, std::unique_lock<std::mutex>* lock, const StayAwake& stay_awake);
  void tend_keys();
  void accept();
  void drop_surplus_strangers();
  void dial_peers();
  void close_links_to_old_addresses(const Record& record);
  void dial(const Name& peer, const std::string& address);
  void add_link(Descriptor socket, const Name& peer, const std::string& address);
  void read(Link& link);
  Time protocol_now();
  void pass_round_trips(Link& link);
  bool is_of_our_kind(const Link& link, const Greeting& theirs);
  void admit(Link& link, const Greeting& theirs);
  Standing standing() const;
  [[noreturn]] static void turn_away(Link& link, const std::string& cause);
  void carry_out(const Output& output);
  Link* link_to(const Name& peer);
  void attempt(Link& link, const std::function<void()>& work);
  void note_failure(const Name& peer, const std::string& address, const std::string& cause);
  void close(Link& link);

  RelayOptions options_;
  Engine& engine_;
  TlsContext tls_;
  std::optional<Etcd> etcd_;
  std::optional<Descriptor> listener_;
  Descriptor bell_;
  // One of these is made last, so that a second relay that cannot listen does not stop the first one's writers.
  std::optional<Node> elected_;
  std::optional<FixedNode> fixed_;
  std::optional<FallbackSender> fallback_;
  Participant* participant_ = nullptr;
  RollCallHost* host_ = nullptr;
  bool awaits_etcd_ = false;
  bool is_candidate_ = false;
  std::optional<Greeting> invitation_;
  std::optional<Greeting> rival_;
  std::map<Name, Time> shunned_until_;
  Condition condition_;
  std::optional<Capacity> capacity_;
  std::map<Name, Capacity> capacities_;
  std::map<std::string, Time>
      led_here_at_;  // addresses whose last attempt did. A name or a floating address may move
  Dialer dialer_;
  std::list<Link> links_;
  std::map<std::string, std::string> failures_;
  std::optional<Time> step_within_;
  bool has_callers_ = false;                    // that may wait to be accepted
  std::map<std::string, size_t> failed_dials_;  // by address, for the choice of a key
  Time read_keys_at_{};
  Time accept_at_{};
  Time dial_at_{};
  Time lost_link_at_{};  // to the primary
  std::optional<Time> met_other_version_at_;
  std::set<std::string> logged_;  // lately, and so not again
  Time forget_logged_at_{};
  LinkKeeper keeper_{options_.settings.heartbeat};
};

// A line may quote a peer, who must not be able to flood a log or to steer a terminal.
std::string printable(std::string line);

}  // namespace wharf::cluster
