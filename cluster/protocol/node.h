// One member of a cluster, as a state machine with no I/O, clock or randomness of its own. It begins runs and
// takes part in elections, and leaves the stream to a Leader or a Follower. docs/internals/standbys-internals.md gives the
// protocol, and tests/cluster/model/failover.pml is its model.
#pragma once

#include "protocol/follower.h"
#include "protocol/linked_node.h"
#include "protocol/membership.h"
#include "protocol/routes.h"

namespace wharf::cluster {

class Node final : public LinkedNode {
 public:
  // Forbids writes: whoever led this engine before is gone.
  Node(Name name, const Settings& settings, Engine& engine);

  void connected(const Name& peer, Time now) override;
  void receive(const Name& peer, const Message& message, Time now) override;
  void hear(const Name& peer, Time now) override;
  void note_bytes_after_mark(const Name& peer) override;
  // Every request to etcd gets one answer, and the next is not made before that.
  void receive(const EtcdAnswer& answer, Time now);

  [[nodiscard]] Output step(Time now) override;

  void take_hints(Hints hints) { hints_ = std::move(hints); }

  Status status() const override;
  bool has_primary(Time now) const;  // it is that, or has lately heard it or its fallback sender
  // The missing links that are this host's to make: those to the members whose names come after its own.
  Names peers_to_dial() const;
  // Whether it has a link on which that peer has shown its newest run.
  bool listens_to(const Name& peer) const { return links_.is_usable(peer); }
  Names winners() const { return record().winners(uncounted()); }
  // The newest that etcd has given. It is empty at first.
  const Record& record() const { return stored_.record; }

 private:
  enum class Writes { forbidden, held, allowed };

  // What is forgotten when the node can no longer prove that it has forgotten nothing.
  struct Run {
    uint64_t id = 0;
    bool sure = false;
    uint64_t resumed_term = 0;  // if it went on without etcd, the only one that it may follow
    uint64_t promise = 0;       // it takes nothing from a lower term
    uint64_t promise_beat = 0;  // a report needs this proven
    uint64_t spent_term = 0;    // it may not start to lead this one
    Time promised_at{};
    Time calm_at{};  // when it last heard the primary, or saw the election move
    std::optional<Leader> leader;
    std::optional<Follower> follower;
    std::optional<Follower>
        fallback_follower;              // of the primary's fallback sender, for as long as that link lasts
    std::optional<std::string> parted;  // what this term's primary said, if it refuses this history
    std::optional<Plan> plan;
    Names planned_uncounted;  // if it led the term before
    std::optional<Time> handing_over_since;
    std::optional<Time> unlinked_since;
  };

  struct Lapse {
    uint64_t run = 0;
    uint64_t term = 0;
  };

  // Whether the machine was restored. Meanwhile the node only sends pulses.
  struct Doubt {
    uint64_t beat = 0;
    Time since{};
  };

  void play_role(const Context& context);
  void dispatch(const Context& context, const Name& peer, const Message& message) override;
  void follow(const Context& context, const Name& peer, const Append& append);
  void commission_fallback(const Context& context, const Pulse& pulse);
  void end_fallback_if_outdated();
  void close_link(const Name& peer) override;
  void check_machine(const Context& context);
  void check_history(const Context& context);
  void check_links(const Context& context);

  void learn(const Context& context, const StoredRecord& stored);
  void begin_run(const Context& context, uint64_t asked_at_beat);
  void leave_run(const Context& context, const std::string& cause);  // and its links
  void end_run(const Context& context, const std::string& cause);
  void promise(const Context& context, uint64_t term);
  void lead(const Context& context);
  Names to_leave_uncounted(Time now) const;
  Names uncounted() const;  // in the last opened term, as far as this node knows
  IncomingRoutes::Office office() const;
  Name route_end() const;
  void step_routes(const Context& context);
  void pass_to_self(const Context& context);
  void set_writes(Writes writes);
  void complain(const Context& context, const std::string& trouble);

  bool is_whole() const;
  bool is_only_voter() const;
  Time patience() const;
  bool is_restless(Time now) const;

  // In proposals.cpp. Each returns the record as this node now wants it, if that is a change.
  void ask_etcd(const Context& context);
  std::optional<Record> propose_run(const Context& context);
  std::optional<Record> propose_as_leader(const Context& context, const Leader& leader) const;
  std::optional<Record> propose_as_voter(const Context& context) const;
  bool wants_to_step_down(const Context& context, const Leader& leader) const;
  bool may_report(Time now) const;
  Names reached(Time now, Time within) const;
  enum class Empty { left_out, counted };
  std::optional<Names> with_majority(Names voters, const Names& present, Empty empty) const;
  bool has_forked() const;
  bool may_take_office(Time now) const;
  bool wants_new_term(Time now) const;

  // In resumption.cpp.
  void note_lapse();
  uint64_t run_to_resume(Time now) const;
  void hear_of_resumptions(const Name& peer, const Stance& stance);
  void resume_run(const Context& context);
  std::optional<Record> propose_end_of_resumed() const;

  // In invariants.cpp. They throw BrokenInvariant.
  void check_invariants() const;
  void check_change(const Record& next) const;

  Run run_;
  uint64_t signs_of_restore_ = 0;
  std::optional<Doubt> doubt_;
  std::map<Name, Time> linked_at_;           // when it last had a link to each member
  std::optional<Lapse> lapsed_;              // its last run, if that may be resumed
  std::set<uint64_t> resumed_;               // runs, of any member, that must end before this node reports
  std::map<uint64_t, Uncounted> uncounted_;  // by term, from the last opened one on
  OutgoingRoute route_;
  IncomingRoutes routes_;
  Hints hints_;
  bool has_had_run_ = false;  // since when it may hear of a term sooner from a peer than from etcd
  bool has_history_ = false;
  Writes writes_ = Writes::forbidden;
  uint64_t fallback_beat_ = 0;  // which its own fallback sender wants proven
  uint64_t beat_after_fallback_ = 0;
  std::map<Name, uint64_t> fallback_runs_;  // of each voter that a commission has named

  StoredRecord stored_;
  bool awaits_etcd_ = false;
  bool etcd_has_failed_ = false;  // the last time that it was asked
  uint64_t asked_at_beat_ = 0;    // the last before the request under way
  Time asked_at_{};
  bool asks_for_run_ = false;
  Time etcd_retry_at_{};
  Time etcd_poll_at_{};
  std::string complaint_;  // the last, which is not repeated
  Time complained_at_{};
};

}  // namespace wharf::cluster
