// An engine whose database is just the list of its commits, with a disk that its owner syncs and cuts the power of.
#pragma once

#include <functional>
#include <map>

#include "protocol/engine.h"

namespace wharf::cluster::test {

// A promise was broken, or the engine was called against its contract.
using Violation = BrokenInvariant;

class StandIn final : public Engine {
 public:
  Point last() const override { return point_at(log_.size()); }
  uint64_t durable() const override { return durable_; }
  Point confirmed() const override { return point_at(confirmed_); }
  Point kept() const override { return point_at(kept_); }
  Point lost_end() const override { return log_.empty() ? lost_end_ : Point(); }
  Holds holds(const Point& point) const override;
  std::vector<Commit> read_commits(uint64_t after, size_t bytes_max) const override;
  void append(std::span<const Commit> commits) override;
  void undo_to(uint64_t number) override;
  void confirm(uint64_t number) override;
  Point begin_term(uint64_t term) override;
  void allow_writes(bool allowed) override { writes_allowed_ = allowed; }
  bool allows_writes() const override { return writes_allowed_; }
  bool takes_writes() const override { return writes_allowed_; }
  uint64_t signs_of_restore() override { return signs_of_restore_; }
  void show_restore() { ++signs_of_restore_; }
  void end_fallback() override { ++fallbacks_ended_; }
  uint64_t fallbacks_ended() const { return fallbacks_ended_; }
  std::optional<CopyPart> read_copy(const Name& standby, const CopyWish& wish, size_t bytes_max) override;
  std::optional<CopyPart> read_copy_ahead(const Name& standby) override;
  CopyWish copy_wish() const override { return {{incoming_.point, incoming_.bytes.size()}}; }
  void write_copy(const CopyPart& part) override;
  bool is_installing() const override { return installing_.has_value(); }
  bool end_installation() override;
  std::optional<uint64_t> installation_steps;  // by default the copy's digest decides
  void hurry_installation() { steps_left_ = 0; }
  uint64_t read_index() const override { return read_index_; }
  void release_reads(uint64_t read_index) override;
  void note_drained(uint64_t read_index) override { drained_read_index = read_index; }
  uint64_t drained_read_index = 0;
  Forwarding* forwarding() override { return forwarding_end; }
  Forwarding* forwarding_end = nullptr;

  // For workers. A value is one word, and the first commit of term 7 has the value "epoch7".
  Point write(const std::string& value);
  uint64_t take_read_index() { return ++read_index_; }
  uint64_t released_read_index() const { return released_read_index_; }
  const std::string& value_of(uint64_t number) const { return log_.at(number - 1).bytes; }

  // For the disk.
  bool is_full = false;
  std::function<void()> on_sync = [] {};
  void sync_to(uint64_t number);
  void keep_only(uint64_t commits);
  // Recovers from a power cut that spared this many of the commits that were not synced.
  void lose_power(uint64_t spared);
  void lose_history();  // as when a copy fails half-way
  // What is durable, as the text of a file.
  std::string save() const;
  static StandIn load(const std::string& text);

 private:
  Point point_at(uint64_t number) const { return number == 0 ? Point() : log_.at(number - 1).point; }
  Point order(uint64_t term, const std::string& value);
  std::string text_of(uint64_t commits) const;

  std::vector<Commit> log_;  // from commit 1; those up to kept_ stand for the main file
  Point lost_end_;
  uint64_t kept_ = 0;
  uint64_t confirmed_ = 0;
  uint64_t durable_ = 0;
  uint64_t durably_confirmed_ = 0;
  std::vector<Commit> undone_;  // still on the disk after durable_, until the next sync
  bool writes_allowed_ = false;
  Commit outgoing_;  // a copy's point and bytes
  Commit incoming_;
  std::optional<std::vector<Commit>> installing_;
  uint64_t steps_left_ = 0;
  std::map<Name, CopyPart> last_parts_;
  uint64_t fallbacks_ended_ = 0;
  uint64_t signs_of_restore_ = 0;
  uint64_t read_index_ = 0;
  uint64_t released_read_index_ = 0;
};

}  // namespace wharf::cluster::test
