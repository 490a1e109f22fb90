// What a workspace adds to be an InteractiveTransaction. The methods that are named like that class's do what they do.
#pragma once

#include "txn/engine.h"
#include "txn/locks/locker.h"
#include "wharf/interactive.h"

namespace wharf::txn {

class Interactive final : public Workspace::Observer, private ReadSet::Observer {
 public:
  using Reads = InteractiveTransaction::Reads;

  Interactive(Engine& engine, Workspace& workspace);

  // Of the transaction that the workspace has just begun. Its cursors must have ended before any call that ends them.
  static Interactive& begin(Engine& engine, Workspace& workspace, Locker::MoreTime more_time);

  void set_kind(uint64_t kind) { locker_.set_kind(kind); }
  void note_step(uint64_t code) { locker_.note_step(code); }
  void mean_to_write() { locker_.mean_to_write(); }
  void let_reader_move() { locker_.let_reader_move(); }
  void tell_of_ending(const std::function<void()>& listener) { listener_ = &listener; }
  void mark();
  bool secure(bool will_show);
  void lock(Table table, Bytes key);
  void lock_everything();
  void unlock() { locker_.end(); }
  void retract();
  bool advance();
  void restart();
  bool make_exclusive();
  void treat_reads(Table table, Reads treatment);
  bool keep_highest(Table table, Bytes key, size_t number_bytes);
  std::optional<uint64_t> draw_number(Table table, uint64_t floor);
  const Locker::MoreTime& more_time() const { return more_time_; }
  Habit* habit() const { return locker_.kind(); }

 private:
  struct Status {
    uint64_t saved_at = 0;  // a mark's number
    bool is_fresh = false;
  };
  struct Fresh {
    uint32_t read;
    Reads treatment;
  };

  bool notes_reads_of(uint64_t table) const override { return treatment_of(table) != Reads::unnoted; }
  void wrote(uint64_t table, Bytes key) override;
  void wrote(uint64_t table, KeyRange keys) override;
  void before_commit() override;
  void ended() noexcept override;
  void will_change(size_t read, uint64_t table) override;

  Reads treatment_of(uint64_t table) const;
  bool is_exclusive() const { return workspace_.mode() == Mode::exclusive; }
  bool is_durable() const;
  bool fresh_reads_hold(Start start);
  bool all_reads_hold();
  bool want_fresh_reads();
  void await_fresh_reads();
  void await_flush(LogPosition position);
  void clear_fresh() noexcept;
  void forget_reads() noexcept;

  Engine& engine_;
  Workspace& workspace_;
  Locker locker_;
  Numbers numbers_;
  Locker::MoreTime more_time_;
  const std::function<void()>* listener_ = nullptr;
  std::vector<std::pair<uint64_t, Reads>> treatments_;
  bool has_shown_ = false;
  bool must_retract_ = false;  // its latest step was not secured
  bool has_lost_ = false;      // it could not advance

  std::vector<Status> statuses_;  // by read
  std::vector<Fresh> fresh_;      // new or grown since they were last secured
  Catalog other_catalog_;

  uint64_t marks_ = 1;
  size_t reads_at_mark_ = 0;
  std::vector<std::pair<size_t, Read>>
      saved_;  // earlier reads that have changed since the mark, as they were
  std::optional<Savepoint> savepoint_;
  uint64_t writes_at_savepoint_ = 0;  // the write set's version
};

}  // namespace wharf::txn
