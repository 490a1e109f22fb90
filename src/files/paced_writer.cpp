#include "files/paced_writer.h"

#include "base/hooks.h"
#include "wharf/error.h"

namespace wharf {
namespace {

// Few enough to fit in a disk's own queue: pieces that wait in the kernel's are merged.
constexpr size_t burst_pieces = 32;

}  // namespace

void PacedWriter::write(uint64_t offset, ByteSpan bytes) {
  while (!bytes.empty()) {
    const uint64_t size = std::min<uint64_t>(bytes.size(), piece_bytes - offset % piece_bytes);
    file_.write(offset, bytes.first(size));
    unsent_.push_back({offset, size});
    offset += size;
    bytes = bytes.subspan(size);
    if (unsent_.size() == burst_pieces || sometimes("bulk.small_burst")) send_in_background();
  }
}

void PacedWriter::sync() {
  take_burst();
  send_burst();
  file_.sync();
}

void PacedWriter::take_burst() {
  sender_.reset();
  burst_.swap(unsent_);
  unsent_.clear();
}

void PacedWriter::send_burst() const {
  if (burst_.empty()) return;
  waiter_.await_write_back(0, burst_.back().offset + burst_.back().size);
  for (const Piece& piece : burst_) file_.start_write_back(piece.offset, piece.size);
}

void PacedWriter::send_in_background() {
  take_burst();
  try {
    sender_.emplace([this] { send_burst(); });
  } catch (const Error&) {  // at the limit on threads
    send_burst();
  }
}

}  // namespace wharf
