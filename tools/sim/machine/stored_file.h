// One file: its bytes in the page cache, and what the disk may hold instead.
//
// The cache is one flat range of memory, which every mapping points into. For each sector that is not
// known to be on disk, the versions it has had since its last good sync are kept; a power cut picks any
// one of them. A failed write-back leaves sectors clean and yet not on disk: no later sync writes them,
// and an eviction brings their old bytes back.
//
// A block has a *place* on the disk once a write to it has been synced, until it is discarded. One that was only allocated
// has space and no place. Its first write changes the file's metadata, which ext4 can lose even after a sync.
#pragma once

#include <array>
#include <boost/icl/interval_set.hpp>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "machine/random.h"

namespace wharf::sim {

inline constexpr uint64_t sector_bytes = 512;
inline constexpr uint64_t block_bytes = 4096;  // the unit of disk space

class StoredFile {
 public:
  static constexpr uint64_t bytes_max = uint64_t{1} << 38;

  // A file `in_memory` needs no disk space, and changes with no calls to write(), so its sectors are not followed.
  StoredFile(std::string name, bool in_memory);
  StoredFile(const StoredFile&) = delete;
  StoredFile& operator=(const StoredFile&) = delete;
  ~StoredFile();

  const std::string& name() const { return name_; }
  void rename(std::string name) { name_ = std::move(name); }
  bool in_memory() const { return in_memory_; }
  char* data() const { return data_; }
  uint64_t size() const { return size_; }
  bool has_space(uint64_t offset, uint64_t size) const;
  bool has_place(uint64_t offset, uint64_t size) const;

  void write(uint64_t offset, ByteSpan bytes);
  void truncate(uint64_t size);
  void allocate(uint64_t offset, uint64_t size);
  void discard(uint64_t offset, uint64_t size);
  uint64_t allocated_bytes() const { return boost::icl::length(allocated_); }

  // For Disk. Each call that writes makes one request, unless one for that offset is yet to be sent.
  void note_unsent_write(uint64_t offset) {
    unsent_writes_.insert(offset);
    has_unfinished_write_ = false;
  }
  uint64_t take_unsent_writes(uint64_t offset, uint64_t size);
  int64_t written_back_at = 0;  // when the last request that was sent is done

  void sync();
  bool dirty() const;
  void fail_write_back(Random& random);
  bool failed_to_store(uint64_t offset, uint64_t size) const;  // so that an eviction would change those bytes
  bool has_unstored_sectors() const;
  bool evict(Random& random);  // whether anything was evicted

  // Damage: the sector turns to garbage, in the cache and in every version that the disk may hold.
  void garble(uint64_t sector, Random& random);
  void flip(uint64_t offset);  // likewise, one bit of that byte
  std::vector<uint64_t> dirty_sectors() const;
  // For one of those: whether the disk has other bytes, and making those its only version.
  bool is_changing(uint64_t sector) const;
  void lose_change(uint64_t sector);

  void cut_power(Random& random);
  // To damage, an eviction, a power cut or a write that was cut short.
  bool has_lost_bytes() const { return has_lost_bytes_ || has_unfinished_write_; }

 private:
  using Version = std::array<char, sector_bytes>;
  struct Unsynced {
    std::vector<Version> earlier;  // the first is the last one known to be on disk
    bool dirty = true;
  };
  using Ranges = boost::icl::interval_set<uint64_t>;

  static Ranges::interval_type blocks(uint64_t offset, uint64_t size);
  void before_change(uint64_t offset, uint64_t size);
  void restore(uint64_t sector, const Version& version);
  void resize(uint64_t size);

  std::string name_;
  bool in_memory_;
  bool has_lost_bytes_ = false;
  bool has_unfinished_write_ = false;
  char* data_;
  uint64_t size_ = 0;
  uint64_t durable_size_ = 0;
  Ranges allocated_;
  Ranges placed_;
  std::map<uint64_t, Unsynced> unsynced_;
  std::set<uint64_t> unsent_writes_;
};

}  // namespace wharf::sim
