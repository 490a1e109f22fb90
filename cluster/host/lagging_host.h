// A host of a cluster without etcd: it shows a HostMachine the database and the record, and does what that says.
// Each write that the machine's rules rest on comes before the step that needs it, and if it fails, so does the step. The one step that
// waits for no disk is to shut a primary.
#pragma once

#include "host/lease.h"
#include "host/real_engine.h"
#include "host/record_file.h"
#include "protocol/host_machine.h"

namespace wharf::cluster {

// Everything here throws Refused or Error, and any text is for the operator. `status` is that of the host's FixedNode.
class LaggingHost final : public RollCallHost {
 public:
  LaggingHost(RealEngine& engine, RecordFile& record, HostOptions options, CopyServer::Log log,
              platform::Nanos lease = lease_length)
      : engine_(engine), record_(record), machine_(std::move(options)), log_(std::move(log)), lease_(lease) {}

  Standing standing() const override;
  std::vector<std::string> addresses_to_ask(Time now) override {
    return machine_.addresses_to_ask(state_, now);
  }
  uint64_t known_term() const override { return machine_.known_term(); }
  void hear(const Answer& answer) override;
  void admit(const Name& standby) override;
  void note_callers_served() override { listening_.note_turn(platform::uptime()); }
  void note_caller_dropped() override { listening_.begin_again(); }

  // Call it about once a tick. Says whether a roll call has just been passed.
  bool tend(const Status& status, Time now);
  void mark_again() { is_marked_ = false; }  // since old files are cleared from /var/tmp

  // These are as of the last `tend`.
  bool leads() const { return state_.leads; }
  bool is_successor() const { return machine_.is_successor(state_); }
  std::set<std::string> other_addresses() const { return machine_.other_addresses(state_); }
  std::string objection(bool accepts_loss, Time since) const {
    return machine_.objection(state_, accepts_loss, since);
  }
  HostList hosts() const { return known_hosts(state_.list, state_.record, state_.last.term); }
  std::vector<std::string> problems(Time now) const { return machine_.problems(state_, now); }
  std::string obstacles(Time now) const { return machine_.obstacles(state_, now); }

  void found();                                   // a new cluster, with an empty list
  void check_may_be_promoted(bool accepts_loss);  // as far as this host alone can tell
  // After a roll call that has left no objection, and whose last round began at that uptime.
  std::string promote(bool accepts_loss, platform::Nanos asked_at);
  void check_may_leave();
  // The successor may be empty. The protocol goes on leading until RealEngine::stop_leading, to send the last commits.
  std::string demote(const Name& successor);
  std::string remove(const std::string& name_or_address);

  // For a relay that is given etcd, and is in no quorum yet. A primary then durably holds its writers, but still leads.
  void seek_quorum();
  void stop_seeking_quorum();  // for a later relay that is given none
  void note_suspension();  // before a primary joins a quorum, since its files will stop showing that it led

 private:
  void look();
  bool is_suspended() const;
  void shut_if_in_doubt(const Answer& answer);
  void extend_lease();
  void fit_lease_to(const HostList& list);
  void prepare_to_open(const HostList& list, platform::Nanos asked_at);
  void commit(const HostList& list);
  void note_own_change(const HostList& list);
  void note_version(uint64_t version);
  void forget_failed_promotion();
  void step_down_for(const Answer& rival);

  RealEngine& engine_;
  RecordFile& record_;
  HostMachine machine_;
  CopyServer::Log log_;
  const platform::Nanos lease_;
  Listening listening_{lease_};
  platform::Nanos last_round_at_ = 0;  // no later than the start of the roll call's
  HostState state_;
  // Of the open primary that this relay has followed since it last had a history, and so since it could have been promoted.
  std::optional<uint64_t> copied_term_;
  bool has_failed_promotion_ = false;  // whose version is still noted
  bool has_read_marks_ = false;
  bool is_marked_ = true;
  std::optional<HostRecord::Yield> unrecorded_yield_;
  Time write_at_{};
};

}  // namespace wharf::cluster
