#include "pager/bulk_writer.h"

namespace wharf {
namespace {

// Few enough pieces to fit in a disk's own queue: those that wait in the kernel's are merged.
constexpr uint64_t in_flight_bytes_max = 1 << 20;

}  // namespace

void BulkWriter::write(uint64_t offset, ByteSpan bytes) {
  while (!bytes.empty()) {
    const uint64_t size = std::min<uint64_t>(bytes.size(), piece_bytes - offset % piece_bytes);
    file_.write(offset, bytes.first(size));
    file_.start_write_back(offset, size);
    offset += size;
    bytes = bytes.subspan(size);
    // Only the older half is waited for, so a disk that keeps up never holds us back.
    if ((newer_bytes_ += size) >= in_flight_bytes_max / 2) {
      if (older_end_ != 0) waiter_.await_write_back(0, older_end_);
      older_end_ = offset;
      newer_bytes_ = 0;
    }
  }
}

}  // namespace wharf
