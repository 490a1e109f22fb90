// What SQLite takes for its WAL file and that file's index (https://sqlite.org/walformat.html). Both are one connection's
// own, and in memory. They only carry a transaction's pages to its commit, and then count as checkpointed.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "wharf/wharf.h"

namespace wharf::sqlite {

class WalFrames {
 public:
  // The database, as of the last commit.
  class Pages {
   public:
    virtual int read(std::span<char> out, uint64_t offset) = 0;
    virtual int write(Bytes bytes, uint64_t offset) = 0;
    virtual int truncate(uint64_t size) = 0;
    virtual int commit() = 0;
    virtual void abandon_transaction() = 0;  // reads and writes then fail until SQLite ends it

   protected:
    ~Pages() = default;
  };

  explicit WalFrames(Pages& pages) : pages_(pages) { index_region(0); }

  int read(std::span<char> out, uint64_t offset);
  int write(Bytes bytes, uint64_t offset);  // that of a transaction's last page commits it
  void* index_region(size_t number);

  // The frames that SQLite counted after the last commit, or zero if this has been called since.
  size_t take_count_of_commit() { return std::exchange(count_of_commit_, 0); }
  void end_writing();  // drops what was not committed
  // SQLite then finds an empty log, and drops its cached pages.
  void spoil_index();

 private:
  struct Frame {
    uint32_t page = 0;
    uint32_t pages_after_commit = 0;  // zero unless it is its transaction's last
    std::string bytes;
  };
  struct Place {
    size_t frame;
    size_t start;
  };
  using Region = std::array<uint32_t, 8192>;

  Place place_of(uint64_t offset) const;
  uint64_t offset_of(uint32_t page) const { return uint64_t{page - 1} * page_bytes_; }
  int commit();
  int try_commit();

  Pages& pages_;
  size_t page_bytes_ = 0;
  size_t count_of_commit_ = 0;
  std::vector<uint32_t>
      committed_;  // the page of each frame. A query that outlives its commits still asks for them
  std::vector<Frame> written_;  // those that follow
  std::vector<std::unique_ptr<Region>> index_;
};

}  // namespace wharf::sqlite
