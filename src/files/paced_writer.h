// Writes much of a file, and sends it to the disk as it goes, so that no burst at the end stalls commits.
//
// It goes in small pieces. A cache keeps a write in one unit of that size, and counts all of it as dirty
// when a checkpoint later changes one page. That holds for the page cache here, and for that of a virtual
// machine's host, which then pauses the whole disk.
//
// Sending the pieces takes as long as making them, so a thread does it. That thread only gives the kernel
// hints: it changes no byte, and nothing is durable before `sync`.
//
// Even so, a sync of another file waits for all that the disk has been sent. So a writer that has no pace of its
// own can *give way*: it looks now and then whether others write to the disk, and goes slowly while they do.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "platform/file.h"
#include "platform/process.h"

namespace wharf {

class PacedWriter {
 public:
  static constexpr uint64_t piece_bytes = 32 << 10;

  // `waiter` is a second description of the file, so that waiting uses up no failure that a sync of `file`
  // would report. Without one, no burst waits for the last.
  // All that the thread uses is on the heap, since a library of fibers may swap the caller's stack out.
  static std::unique_ptr<PacedWriter> create(platform::File file, std::optional<platform::File> waiter) {
    return std::unique_ptr<PacedWriter>(new PacedWriter(std::move(file), std::move(waiter)));
  }

  const platform::File& file() const { return file_; }
  void write(uint64_t offset, ByteSpan bytes);
  void sync();
  void give_way() { gives_way_ = true; }  // call it first

 private:
  struct Piece {
    uint64_t offset;
    uint64_t size;
  };

  PacedWriter(platform::File file, std::optional<platform::File> waiter)
      : file_(std::move(file)), waiter_(std::move(waiter)) {}

  void take_burst();
  bool disk_is_shared();
  void send_burst();
  void send_in_background();

  const platform::File file_;
  const std::optional<platform::File> waiter_;
  std::vector<Piece> unsent_;
  bool gives_way_ = false;
  // These are the sender's, while there is one.
  std::vector<Piece> burst_;
  platform::Nanos next_look_ = 0;
  platform::Nanos shared_until_ = 0;
  std::optional<platform::Thread> sender_;
};

}  // namespace wharf
