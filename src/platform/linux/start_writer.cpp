#include "platform/start_writer.h"

#include "base/fail.h"
#include "platform/atomic.h"
#include "platform/faults.h"
#include "platform/linux/bus_guard.h"

namespace wharf::platform {

// Even a full disk can fail a store, so a program that has taken SIGBUS for itself gets none.
void StartWriter::prepare(const StartWriter* before) noexcept {
  if (++calls_ == calls_before_mapping) {
    file_.errors().attempt("memory.map", [&] {
      Mapping mapping = file_.map(offset_ + start_bytes, Access::write);
      guard_range(mapping.data(), offset_ + start_bytes, Access::write);
      mapping_ = std::move(mapping);
    });
  }
  const bool is_guarded = before != nullptr && before->is_prepared_;
  is_prepared_ = mapping_.data() != nullptr && (is_guarded || is_guard_in_place());
  if (!is_prepared_ || is_guarded) return;
  expect_faults();
  before_mapped_read();
}

// It is one instruction, so a kill leaves all of it or none.
void StartWriter::write(std::span<const char, start_bytes> bytes) {
  if (std::exchange(is_prepared_, false)) {
    auto& start = *reinterpret_cast<AtomicPair<>*>(mapping_.data() + offset_);
    while (!start.compare_exchange(start.load(), load<Pair<>>(bytes.data()))) {
    }
    if (!has_failed(mapping_.data())) return;
    mapping_ = {};
    calls_ = 0;
  }
  file_.write(offset_, bytes);
}

}  // namespace wharf::platform
