// Where a transaction that is larger than memory keeps its rows: blocks that are written once, in a file with no name.
//
// A block's checksum stays in memory, and each read is verified against it. So no fault of the disk can pass for a row.
#pragma once

#include <initializer_list>
#include <memory>
#include <string>
#include <vector>

#include "platform/file.h"
#include "wharf/wharf.h"

namespace wharf::txn {

class ScratchFile {
 public:
  static constexpr size_t usual_block_bytes = 8 << 10;

  struct Place {
    uint64_t offset;
    uint64_t checksum;
    uint32_t size;
  };
  using Block = std::shared_ptr<const char[]>;
  struct Unreadable : Error {  // Errc::io
    using Error::Error;
  };

  ScratchFile(const platform::Path& beside, uint64_t cache_bytes);

  // Blocks are written in batches, and may be read once theirs is synced. The system drops a page that it has failed to
  // store, so until then the caller keeps the rows.
  Place append(std::initializer_list<Bytes> parts);
  void sync_batch();
  void drop_batch() noexcept;

  Block read(const Place& place);
  void discard(platform::ByteRange range) noexcept;  // gives its disk space back, where the system can

  uint64_t disk_room() const { return file_.disk_room(); }
  uint64_t read_bytes() const { return read_bytes_; }  // that the cache did not have

 private:
  template <class Pointer>
  struct Cached {
    uint64_t offset = UINT64_MAX;
    Pointer block;
  };

  void write(Bytes bytes);
  void write_out();
  Block read_and_verify(const Place& place);

  platform::File file_;
  uint64_t batch_start_ = 0;
  uint64_t written_ = 0;
  std::string unwritten_;
  uint64_t read_bytes_ = 0;
  std::vector<Cached<Block>> cache_;  // by a hash of the offset, which no other synced block has
  Cached<std::weak_ptr<const char[]>> last_large_;  // for as long as someone else holds it
};

}  // namespace wharf::txn
