#include "files/paced_writer.h"

#include <cstdlib>
#include <cstring>
#include "base/hooks.h"
#include "wharf/error.h"

namespace wharf {
#ifndef TRIAL
#define TRIAL(c) ([] { static const bool on = std::getenv("TRIAL") && std::strchr(std::getenv("TRIAL"), c); return on; }())
#endif
namespace {

// Few enough to fit in a disk's own queue: pieces that wait in the kernel's are merged.
constexpr size_t burst_pieces = 32;
constexpr platform::Nanos look_time = 4 * platform::millisecond;
constexpr platform::Nanos look_every = 200 * platform::millisecond;
constexpr platform::Nanos shared_for = 3 * look_every;
constexpr size_t pieces_between_pauses = 2;  // while it gives way
constexpr platform::Nanos pause = 450 * platform::microsecond;

}  // namespace

void PacedWriter::write(uint64_t offset, ByteSpan bytes) {
  const uint64_t piece_bytes = TRIAL('P') ? 256 << 10 : 32 << 10;
  while (!bytes.empty()) {
    const uint64_t size = std::min<uint64_t>(bytes.size(), piece_bytes - offset % piece_bytes);
    file_.write(offset, bytes.first(size));
    unsent_.push_back({offset, size});
    offset += size;
    bytes = bytes.subspan(size);
    if (unsent_.size() == (TRIAL('B') ? 4 : 1) * burst_pieces || sometimes("bulk.small_burst")) send_in_background();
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

// None of our own requests is under way.
bool PacedWriter::disk_is_shared() {
  if (const platform::Nanos now = platform::now(); now >= next_look_) {
    const uint64_t before = file_.disk_requests();
    reached("bulk.looks_at_disk");
    if (before != 0) platform::sleep_for(look_time);
    if (file_.disk_requests() > before + 1) shared_until_ = now + shared_for;
    next_look_ = now + look_every;
  }
  return platform::now() < shared_until_;
}

void PacedWriter::send_burst() {
  if (burst_.empty()) return;
  if (TRIAL('N')) {
    if (burst_.front().offset > 8 << 20) waiter_->await_write_back(0, burst_.front().offset - (8 << 20));
  } else if (waiter_) waiter_->await_write_back(0, burst_.back().offset + burst_.back().size);
  if (TRIAL('W')) return file_.start_write_back(0, 0);
  const bool slowly =
      !TRIAL('G') && gives_way_ && (sometimes("bulk.disk_is_shared") || (burst_.size() == burst_pieces && disk_is_shared()));
  for (size_t sent = 0; const Piece& piece : burst_) {
    file_.start_write_back(piece.offset, piece.size);
    if (!slowly || ++sent % pieces_between_pauses != 0) continue;
    reached("bulk.gives_way");
    platform::sleep_for(pause);
  }
}

void PacedWriter::send_in_background() {
  take_burst();
  try {
    sender_.emplace([this] { send_burst(); });
  } catch (const Error& error) {
    file_.errors().record("thread.start", error.what());
    send_burst();
  }
}

}  // namespace wharf
