// One transaction at a time: its snapshot, its writes, and a note of what it has read.
#pragma once

#include "txn/catch_up.h"
#include "txn/counter.h"
#include "txn/high_mark.h"
#include "txn/merge.h"
#include "txn/validation.h"

namespace wharf::txn {

enum class Mode {
  reading,
  writing,
  exclusive,  // nobody else commits, so reads need no notes
};

// It is used again and again, so that its lane, its cached shapes and its memory stay warm. Its methods
// check their arguments; those named like Transaction's do what they do.
class Workspace {
 public:
  // Hears of an interactive transaction's doings (interactive.h).
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual bool notes_reads_of(uint64_t table) const = 0;
    virtual void wrote(uint64_t table, Bytes key) = 0;
    virtual void wrote(uint64_t table, KeyRange keys) = 0;
    virtual void before_commit() = 0;   // it may refuse
    virtual void ended() noexcept = 0;  // its commit is ordered, or never will be
  };

  // With more reads, `advance` indexes them by leaf.
  static constexpr size_t unindexed_reads_max = 1000;

  // Of a transaction that was begun on a standby (forward/routes.h).
  struct Forwarding {
    bool is_on = false;
    bool was_behind = false;           // so check_was_latest has ended its body's run
    Atomic<uint64_t>* lock = nullptr;  // see forward::Cell. It lasts until the workspace ends
    uint64_t holder = 0;               // see forward::Wants
    std::optional<std::pair<LogPosition, Point>> committed_as{};  // see become_reader_of_commit
    std::optional<std::pair<Table, std::string>> guard{};         // see guard_by_row
  };

  Workspace(Handle& handle, SpareBuffers& spares);

  // Starts a transaction, in place of any earlier one.
  void begin(Mode mode, Start start);
  void note_latest();  // it was begun through pin_fresh. Errc::not_primary if its host was replaced meanwhile
  // For one that may not have been, before its reads count with no write of its own being confirmed. It takes the round now.
  // Errc::not_primary if another host may have committed since it began.
  void check_was_latest(const Deadline& deadline);
  // Whether an undo or a copy has come since the snapshot. No comparison of pages with a later one then proves anything: *confirmed*
  // has passed the commits that were undone, and a copy leaves the pages that are now free as they were. Ask after the comparison.
  bool has_met_rewrite() const;
  bool confirm_exclusive();  // see ExclusiveGate::confirm
  void end() noexcept;
  void become_reader() noexcept;  // of its snapshot, without its writes
  // For an exclusive one that another host has committed there. Its snapshot and its writes together are what that left.
  void become_reader_of_commit(LogPosition position, Point point) noexcept;
  // Lets go of the writes and the notes, but not of the snapshot.
  void forget() noexcept;

  // The observer is kept for later transactions, and hears of one only from `begin_observing` until it ends.
  std::unique_ptr<Observer>& kept_observer() { return kept_observer_; }
  void begin_observing() { observer_ = kept_observer_.get(); }
  bool is_observed() const { return observer_ != nullptr; }
  void before_commit();
  void restart();  // with no reads or writes, at the end of the log
  // For one that holds the gate, and whose reads hold at the end of the log. It goes on noting reads until `stop_noting`.
  void become_exclusive();
  void stop_noting() { notes_though_exclusive_ = false; }
  std::optional<std::string> get_committed(Table table, Bytes key);
  bool keep_highest(Table table, Bytes key, size_t number_bytes);
  const std::vector<HighMark>& high_marks() const { return high_marks_; }
  // Writes each as it is to be stored on top of that view. False if one cannot be.
  bool settle_high_marks(const View& on);
  bool read_high_marks();  // the same at its snapshot, after which they are plain reads and writes

  // For a batch (batch.h), after `begin`. Reads then see the lane's draft, which must have no edits yet. False if a
  // checkpoint has passed it.
  [[nodiscard]] bool begin_on_draft();
  // Each member has writes of its own, which last until it begins again. Its notes last until any member does.
  void begin_member(size_t member);
  [[nodiscard]] bool end_member() noexcept;  // false if it must be run again by itself
  // A member reads commits that are not ordered yet, so they have no position and cannot be awaited. This ends its run.
  void leave_batch();
  const WriteSet& writes_of(size_t member) const { return *members_writes_[member]; }

  std::optional<std::string> get(Table table, Bytes key);
  std::vector<std::optional<std::string>> get_many(Table table, std::span<const Bytes> keys);
  std::optional<Bytes> peek(Table table, Bytes key);
  bool get_into(Table table, Bytes key, ValueSink& sink);
  // Whether the committed row is known to be the same at `earlier` as at the snapshot.
  bool is_row_as_at(LogPosition earlier, Table table, Bytes key);
  std::optional<Table> find_table(Bytes name);
  std::vector<std::string> table_names();

  void put(Table table, Bytes key, Bytes value);
  void erase(Table table, Bytes key);
  void erase(Table table, const Range& range);
  void add(Table table, Bytes key, uint64_t amount);
  void put_loaded(Table table, Hidden rows) { writes_->put_loaded(table.id, rows); }  // a load's only write
  void note_replaced(Table table, KeyRange range) { writes_->note_replaced(table.id, range); }
  void set_sender(WriteSet::Sender sender) { writes_->set_sender(std::move(sender)); }
  void watch_claims_by(WriteSet::ClaimWatch watch) { writes_->watch_claims_by(std::move(watch)); }
  Table create_table(Bytes name, Table as = {});  // by default with a new id
  void drop_table(Table table);
  Savepoint savepoint();
  void rollback_to(Savepoint savepoint);
  bool is_latest(Savepoint savepoint) const { return savepoint.id == last_savepoint_; }

  // The table's committed shape, which does not exist if this transaction created it. Errc::not_found if
  // this transaction does not see the table.
  const Shape& open(Table table);
  void copy_into(const tree::Value& value, ValueSink& sink);
  // What an add makes of the value at the snapshot. `noted_as` is how to note that read, if at all.
  Sum sum(uint64_t table, Bytes key, uint64_t amount, std::optional<Read::Kind> noted_as);

  // Moves the snapshot to the end of the log. False if a read does not hold there: then it may have
  // stayed, and the transaction must not commit. Counters that changed are added to `changed_counters`.
  bool advance(std::vector<size_t>& changed_counters, CatchUp& catch_up, bool stays_if_refused = false);
  // The catalogue to go with the pages that a commit is being built on, before any edit.
  Catalog& catalog_for(PageEditor& pages);

  Handle& handle() const { return handle_; }
  Lane& lane() const { return *lane_; }  // a different one after `advance`
  Handle::LanePtr second_lane() const;   // for the same transaction, and so of the same tenure
  diag::Stopwatch& stopwatch() const { return lane_->committer().stopwatch(); }
  View view() const { return {*lane_, *catalog_}; }
  Mode mode() const { return mode_; }
  bool sees_writes() const { return mode_ != Mode::reading || forwarding_.committed_as; }
  LogPosition position() const {
    return forwarding_.committed_as ? forwarding_.committed_as->first : position_;
  }
  Point point() const {
    return forwarding_.committed_as ? forwarding_.committed_as->second : lane_->point_with_nonce();
  }
  platform::Nanos began_at() const { return began_at_; }  // of the last transaction that could write
  const WriteSet& writes() const { return *writes_; }
  WriteSet::Loans& loans() { return writes_->loans(); }
  ReadSet& reads() { return reads_; }
  Forwarding& forwarding() { return forwarding_; }
  bool notes_reads() const { return mode_ == Mode::writing || notes_though_exclusive_; }
  bool notes_reads_of(uint64_t table) const {
    return notes_reads() && (observer_ == nullptr || observer_->notes_reads_of(table));
  }

 private:
  void stop_writing() noexcept;
  std::optional<tree::Value> find(Table table, Bytes key);
  tree::Found find_noted(uint64_t table, const Shape& shape, Bytes key, Read::Kind kind);
  void move_to_end_of_log();
  void check_key(Bytes key) const;
  void check_room(uint64_t more_bytes) const;
  std::optional<Bytes> storable_bound(Bytes bound, std::optional<std::string>& buffer) const;

  Handle& handle_;
  Handle::LanePtr lane_;
  uint32_t key_bytes_max_;
  Mode mode_ = Mode::reading;
  bool is_latest_ = false;
  Forwarding forwarding_;
  bool notes_though_exclusive_ = false;
  enum class Member { none, running, has_left } member_ = Member::none;
  LogPosition position_{};
  platform::Nanos began_at_ = 0;
  std::unique_ptr<Catalog> catalog_ = std::make_unique<Catalog>();
  std::unique_ptr<Catalog> later_catalog_ = std::make_unique<Catalog>();
  WriteSet own_writes_;
  std::vector<std::unique_ptr<WriteSet>> members_writes_;
  size_t members_used_ = 0;
  WriteSet* writes_ = &own_writes_;
  ReadSet reads_;
  std::vector<HighMark> high_marks_;
  uint64_t last_savepoint_;
  // What the last lookup's bytes lie in.
  PageRef found_leaf_;
  std::string found_bytes_;
  std::unique_ptr<Observer> kept_observer_;
  Observer* observer_ = nullptr;
};

[[noreturn]] void fail_no_such_table(std::string_view path, Table table);
void check_table_count(std::string_view path, uint64_t count);

}  // namespace wharf::txn
