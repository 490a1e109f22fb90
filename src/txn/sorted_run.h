// Writes to one table that have left memory: blocks in the scratch file, in order of key, and an index of them in memory.
//
// A key has a write for each depth at which it was written, the newest first. So a rollback only has to hide the deeper ones.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "txn/key_range.h"
#include "txn/scratch_file.h"
#include "txn/write.h"

namespace wharf::txn {

class SortedRun {
 public:
  class Writer;
  class Reader;

  explicit SortedRun(ScratchFile& file) : file_(&file) {}

  bool empty() const { return blocks_.empty(); }
  uint64_t writes() const { return writes_; }  // some may be hidden
  uint64_t bytes() const { return bytes_; }
  uint64_t sought_bytes() const { return sought_bytes_; }  // that searches have had to read from the file
  bool ends_before(Bytes key) const { return last_key_ < key; }
  bool may_overlap(KeyRange range) const {
    return !ends_before(range.begin) && range.ends_after(blocks_[0].first_key);
  }
  bool may_have(Bytes key, uint64_t hash) const;  // it reads nothing
  static uint64_t hash_of(Bytes key);

  void make_room_for(const SortedRun& later);
  void append(SortedRun&& later) noexcept;  // whose keys are all greater
  void hide_from(Depth depth) noexcept;
  void discard() noexcept { hide_from(0); }

 private:
  // At least one of its writes is not hidden.
  struct Block {
    ScratchFile::Place place;
    uint32_t writes;
    Depth shallowest;
    Depth deepest_shown;
    std::string first_key;
    std::vector<uint64_t> filter;
  };

  // How many blocks start below the key, or else not above it.
  size_t blocks_before(Bytes key, bool or_at) const;

  ScratchFile* file_;
  std::vector<Block> blocks_;
  std::string last_key_;  // no key is greater
  Depth deepest_shown_ = 0;
  uint64_t writes_ = 0;
  uint64_t bytes_ = 0;
  mutable uint64_t sought_bytes_ = 0;
};

class SortedRun::Writer {
 public:
  explicit Writer(ScratchFile& file) : run_(file) {}

  // In the run's order. A write is left out if it has the key and depth of the one before, which has replaced it.
  void add(const WrittenRow& row);
  SortedRun finish();
  static uint64_t bytes_for(const WrittenRow& row);

 private:
  void end_block(Bytes last_value = {});

  SortedRun run_;
  Block block_{};
  std::string bytes_;
  std::vector<uint32_t> ends_;
  std::vector<uint64_t> hashes_;
  std::optional<Depth> last_depth_;
};

// Walks the writes that are not hidden. It reads a block only once it has to, so a merge does not hold a large value for each run.
// Any change to the run makes it invalid.
class SortedRun::Reader {
 public:
  Reader(const SortedRun& run, Bytes key, bool may_equal);  // at the first write from that key on

  bool at_end() const { return block_ == run_->blocks_.size(); }
  bool is_loaded() const { return bytes_ != nullptr; }
  // Until it is loaded, this is only a bound: the key may turn out to be greater.
  Bytes key() const { return is_loaded() ? row_.first : Bytes(run_->blocks_[block_].first_key); }
  void load();

  // Only while it is loaded.
  const WrittenRow& row() const { return row_; }
  const ScratchFile::Block& bytes() const { return bytes_; }  // in which the row lies
  void next_write();
  void next_key();

  // The greatest key below that one, or of all.
  static std::optional<std::string> key_before(const SortedRun& run, std::optional<Bytes> key);

 private:
  explicit Reader(const SortedRun& run) : run_(&run) {}
  const Block& block() const { return run_->blocks_[block_]; }
  void fetch_for_search();
  WrittenRow row_at(uint32_t index) const;
  uint32_t writes_before(Bytes key, bool or_at) const;
  void move_to(uint32_t index);

  const SortedRun* run_;
  size_t block_ = 0;
  uint32_t index_ = 0;
  ScratchFile::Block bytes_;
  WrittenRow row_;
};

}  // namespace wharf::txn
