// Guests that read.
#include <charconv>

#include "gateway/workers.h"
#include "measures/measures.h"
#include "situations/situations.h"

namespace bench::gateway {
namespace {

// One report holds its snapshot throughout. Two more keep starting afresh, and show what reads cost in a
// young snapshot at the same moments.
class HeldSnapshot final : public WithGuests {
 public:
  explicit HeldSnapshot(bool until_killed)
      : WithGuests(1 + short_ns.size(), Role::report), until_killed_(until_killed) {}

  void tick(Run& run) override {
    if (until_killed_ && has_finished(run.board())) run.board().end_by(now_ns() + millisecond_ns);
  }

  Json figures(const Run& run) const override {
    const Board& board = run.board();
    Json figures = {{"held", reader_figures(board.slots[first_guest()])},
                    {"fresh", reader_figures(board.slots[first_guest() + 1])}};
    if (!has_finished(board)) figures["failure"] = "the report did not finish; raise --seconds";
    return figures;
  }

 private:
  static constexpr std::array<uint64_t, 2> short_ns = {second_ns, 7 * second_ns};

  static Json reader_figures(const Slot& slot) {
    return {{"finished", slot.reports_finished.get()},
            {"scan_ns_per_row", ratio(slot.scan_ns.get(), slot.scanned_rows.get())},
            {"gets", slot.waits.figures()}};
  }

  bool has_finished(const Board& board) const {
    return board.slots[first_guest()].reports_finished.get() > 0;
  }

  void run_guest(Run& run, size_t member) override {
    Board& board = run.board();
    const auto connection = arrive(run);
    if (member == first_guest())
      return run_report(board, member, *connection, cue.duration_ns, until_killed_);
    for (uint64_t time_ns = 0; (time_ns = now_ns()) < end_ns(board);) {
      run_report(board, member, *connection,
                 std::min(short_ns[member - first_guest() - 1], begin_ns(board) + cue.duration_ns - time_ns));
    }
  }

  bool until_killed_;
};

PointReadSettings with_argument(PointReadSettings reads, const std::string& argument) {
  if (argument.empty()) return reads;
  const std::string_view rest(
      std::from_chars(argument.data(), argument.data() + argument.size(), reads.readers).ptr);
  reads.uniform = rest == ",uniform";
  if (reads.readers == 0 || (!reads.uniform && !rest.empty()))
    throw std::runtime_error("give the number of readers, as in reads:32 or reads:32,uniform");
  return reads;
}

class PointReads final : public WithGuests {
 public:
  PointReads(const Settings& settings, const std::string& argument)
      : PointReads(with_argument(settings.reads, argument)) {}
  explicit PointReads(const PointReadSettings& reads) : WithGuests(reads.readers), reads_(reads) {}

  Json figures(const Run& run) const override {
    const Board& board = run.board();
    return point_read_figures(reads_, guest_waits(board), end_ns(board) - begin_ns(board));
  }

 private:
  void run_guest(Run& run, size_t member) override {
    Board& board = run.board();
    const auto connection = arrive(run);
    read_points(*connection, reads_, board.container_count, mix(board.settings.seed, member), end_ns(board),
                board.slots[member].waits);
  }

  PointReadSettings reads_;
};

}  // namespace

Catalogue reader_situations() {
  return {{"held-snapshot",
           entry<HeldSnapshot, false>("one more report keeps its snapshot, beside overlapping short ones")},
          {"held-snapshot-killed",
           entry<HeldSnapshot, true>("the same, and the run ends with that snapshot open")},
          {"reads", entry<PointReads>("guests do point reads: see --readers, or give N or N,uniform")}};
}

}  // namespace bench::gateway
