// The protocol's Engine on a real database, or on a name at which the first copy is yet to arrive.
#pragma once

#include "host/background_check.h"
#include "host/copy_server.h"
#include "host/installation.h"
#include "host/real_forwarding.h"
#include "platform/reseed_watch.h"
#include "replica/copy_receiver.h"
#include "wharf/wharf.h"

namespace wharf::cluster {

struct EngineOptions {
  bool sets_log_keep = false;              // or else the database goes on keeping as much as it did
  std::optional<uint64_t> log_keep_bytes;  // by default a quarter of the database, up to 8 GiB
  uint64_t copy_bytes_per_second = 0;      // 0 is no limit
  uint64_t check_bytes_per_second = 0;     // see BackgroundCheck
  Options handle;                          // for the database
  bool is_fallback = false;                // see Replica
  bool installs_later =
      false;  // an interrupted installation goes on from `start_ringing`, and not at the open
};

// An Error that a peer's message meets becomes Refused, so that the link is closed and the work tried again.
class RealEngine final : public Engine {
 public:
  // `directory` is the relay's, and the caller has locked it. If the database exists, it becomes a member of a cluster.
  RealEngine(std::string path, std::string directory, EngineOptions options = {});

  // A thread calls `ring` whenever a part of a copy or a verdict is ready, from now until `stop_ringing`.
  void start_ringing(std::function<void()> ring, CopyServer::Log log);
  void stop_ringing();
  // It is called by `end_fallback`, and each time before the database takes anything from another host.
  void end_fallback_by(std::function<void()> call) { end_fallback_ = std::move(call); }
  // It is called as a first copy's installation begins, and what it returns is called on that thread.
  void give_rights_by(std::function<replica::GiveRights()> call) { rights_to_give_ = std::move(call); }
  // As Replica::await_news. Any thread may call it, once there is a database.
  uint32_t await_news(uint32_t seen, Time longest) const;
  // As Replica::poll_news, where commits wait for this host.
  bool poll_news(const std::function<bool()>& has_input);
  // Call it about once a second. Throws Error or Refused.
  void tend(const Status& status);
  void note_primary(const std::string& address, uint64_t confirmed_there);

  // From now on nothing at this name answers by itself, even if older files are put there. Throws Error or Refused.
  void join_quorum(const std::string& database_id);
  bool mark_machine() const;  // as write_outer_marks
  void mark_term();           // that of the confirmed commit, as write_epoch_marks

  bool has_quorum() const { return has_quorum_; }
  bool has_database() const { return replica_.has_value(); }
  // Half of a copy is none, and nor is a log that an installation may be replacing.
  bool has_history() const { return replica_ && !installation_ && !replica_->is_copying(); }
  void await_installation();  // if there is one. Throws as end_installation
  Handle& handle() const;
  bool has_lost_database() const;                                  // since its file was moved or deleted
  const std::string& database_id() const { return database_id_; }  // empty if it has none
  double share_sent_to(const Name& standby) const { return copies_.value().share_sent_to(standby); }
  double share_received() const;
  std::vector<PageId> damaged_pages() {
    return background_check_ ? background_check_->damaged() : std::vector<PageId>();
  }

  // The operator's changes, for a cluster whose standbys may lag. They throw Error, and any text is for the operator.
  void found(uint64_t term, std::string_view host_list);
  void leave();
  void check_may_lead() const;
  void settle();  // syncs and confirms all that a standby has
  std::string promote(uint64_t term, std::string_view host_list);
  // Shuts the host, and then stops the writers for good. The protocol goes on leading until `stop_leading`, so that it can send the last commits.
  void stop_writers();
  uint64_t stream_end() const { return replica_.value().last().number; }
  void stop_leading() { is_draining_ = is_handing_over_ = false; }
  // The first durably holds the writers of a primary, which leads on as after `stop_writers`. The second takes that back, in the same term.
  void suspend();
  void resume() { replica_.value().confirm_alone_again(); }
  bool confirms_alone() const { return replica_ && replica_->confirms_alone(); }
  bool is_open() const { return replica_ && replica_->is_opened_as_primary(); }
  void open_as_primary() { replica_.value().open_as_primary(); }
  platform::Nanos lease_end() const { return replica_.value().lease_end(); }
  void set_lease_end(platform::Nanos uptime) { replica_.value().set_lease_end(uptime); }
  // These three use only memory. After the last, this host has no link with a primary of an earlier term.
  void shut_as_primary() { replica_.value().shut_as_primary(); }
  uint64_t term() const { return replica_.value().term(); }
  void note_known_term(uint64_t term) { known_term_ = term; }
  // As in Replica.
  std::string host_list() { return replica_.value().host_list(); }
  size_t host_list_bytes_max() const;
  void commit_host_list(std::string_view bytes);

  Point last() const override;
  uint64_t durable() const override;
  Point confirmed() const override;
  Point kept() const override;
  Point lost_end() const override;
  Holds holds(const Point& point) const override;
  std::vector<Commit> read_commits(uint64_t after, size_t bytes_max) const override;
  void append(std::span<const Commit> commits) override;
  void undo_to(uint64_t number) override;
  void confirm(uint64_t number) override;
  Point begin_term(uint64_t term) override;
  void allow_writes(bool allowed) override;
  bool allows_writes() const override { return is_draining_ || (replica_ && replica_->confirms_alone()); }
  void hold_writes() override { replica_.value().hold_writes(); }
  void note_lost_link() override;
  uint64_t signs_of_restore() override { return reseeds_.count_signs(); }
  bool takes_writes() const override { return replica_ && replica_->takes_writes(); }
  bool may_be_replaced() const override;
  bool keeps_links(uint64_t term) const override;
  void end_fallback() override { end_fallback_(); }
  std::optional<CopyPart> read_copy(const Name& standby, const CopyWish& wish, size_t bytes_max) override;
  std::optional<CopyPart> read_copy_ahead(const Name& standby) override;
  void abandon_copy(const Name& standby) override;
  CopyWish copy_wish() const override;
  void write_copy(const CopyPart& part) override;
  bool is_installing() const override { return installation_.has_value(); }
  bool end_installation() override;
  std::vector<PageId> take_damage_report() override {
    return background_check_ ? background_check_->take_report() : std::vector<PageId>();
  }
  void resend_pages(std::span<const PageId> pages) override { background_check_.value().resend(pages); }
  uint64_t read_index() const override { return replica_ ? replica_->read_index() : 0; }
  void release_reads(uint64_t read_index) override;
  void note_drained(uint64_t read_index) override;
  Forwarding* forwarding() override;

 private:
  void open();
  bool has_outlived_quorum() const;
  void note_features();
  void keep_log();
  void renew_term_if_due();
  replica::CopyReceiver& receiver() const;
  bool has_interrupted_installation() const;
  void begin_installation();
  [[noreturn]] void refuse_copy(const Error& error);
  void confirm_all();

  std::string path_;
  std::string directory_;
  EngineOptions options_;
  std::optional<Database> database_;
  mutable std::optional<replica::Replica> replica_;
  std::optional<CopyServer> copies_;
  std::optional<RealForwarding> forwarding_;
  std::optional<BackgroundCheck> background_check_;
  mutable std::optional<replica::CopyReceiver> receiver_;  // made when it is first needed
  mutable std::optional<Point> first_;  // the log's first commit, while the log reaches back before any term
  std::string database_id_;
  std::optional<uint64_t> log_keep_bytes_;
  bool has_quorum_ = false;
  bool is_draining_ = false;
  bool is_handing_over_ = false;  // it drains after `stop_writers`
  uint64_t known_term_ = 0;
  bool has_lost_link_ = false;  // as a primary, since it last began a term for that
  platform::Nanos next_renewal_ = INT64_MIN;
  platform::ReseedWatch reseeds_;
  std::function<void()> end_fallback_ = [] {};
  std::function<replica::GiveRights()> rights_to_give_ = [] { return replica::GiveRights(); };
  std::function<void()> ring_;
  CopyServer::Log log_;
  std::optional<Installation> installation_;  // which has `replica_` and `receiver_` to itself
};

// The least that a term may be, if the operator begins it now.
uint64_t term_by_clock();

// What two hosts must share to use each other's pages and commits.
std::string page_format();

}  // namespace wharf::cluster
