// Guests that read.
#include "gateway/workers.h"
#include "measures/measures.h"
#include "situations/situations.h"

namespace bench::gateway {
namespace {

// One report holds its snapshot throughout. Two more keep starting afresh, and show what reads cost in a
// young snapshot at the same moments.
class HeldSnapshot final : public WithGuests {
 public:
  HeldSnapshot() : WithGuests(1 + short_ns.size(), Role::report) {}

  Json figures(const Board& board) const override {
    return {{"held", reader_figures(board.slots[first_guest()])},
            {"fresh", reader_figures(board.slots[first_guest() + 1])}};
  }

 private:
  static constexpr std::array<uint64_t, 2> short_ns = {second_ns, 7 * second_ns};

  static Json reader_figures(const Slot& slot) {
    return {{"finished", slot.reports_finished.get()},
            {"scan_ns_per_row", ratio(slot.scan_ns.get(), slot.scanned_rows.get())},
            {"gets", slot.waits.figures()}};
  }

  void run_guest(Run& run, size_t member) override {
    Board& board = run.board();
    const auto connection = arrive(run);
    if (member == first_guest()) {
      return run_report(board, member, *connection, from_seconds(board.settings.situation_seconds));
    }
    while (now_ns() < situation_end_ns(board)) {
      run_report(board, member, *connection, short_ns[member - first_guest() - 1]);
    }
  }
};

class PointReads final : public WithGuests {
 public:
  explicit PointReads(const Settings& settings) : WithGuests(settings.reads.readers) {}

  Json figures(const Board& board) const override {
    return point_read_figures(board.settings.reads, guest_waits(board),
                              situation_end_ns(board) - situation_begin_ns(board));
  }

 private:
  void run_guest(Run& run, size_t member) override {
    Board& board = run.board();
    const auto connection = arrive(run);
    read_points(*connection, board.settings.reads, board.container_count, mix(board.settings.seed, member),
                situation_end_ns(board), board.slots[member].waits);
  }
};

}  // namespace

SituationPointer held_snapshot() {
  return std::make_unique<HeldSnapshot>();
}

SituationPointer point_reads(const Settings& settings) {
  return std::make_unique<PointReads>(settings);
}

}  // namespace bench::gateway
