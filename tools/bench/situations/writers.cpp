// Unusual write transactions.
#include "gateway/workers.h"
#include "measures/measures.h"
#include "situations/situations.h"

namespace bench::gateway {
namespace {

class HotKey final : public Situation {
 public:
  void adjust_roles(std::vector<Role>& roles) override {
    std::ranges::replace_if(
        roles, [](Role role) { return role < Role::report; }, Role::scanner);
  }
  bool run_member(Run& run, size_t member) override {
    if (!run.board().is_writer(member)) return false;
    const auto connection = run.store().connect(Access::shared);
    run.await_start();
    run_writer(run.board(), member, *connection, 0);
  }
};

// One guest, whose transactions are timed in its own slot.
class WritingGuest : public WithGuests {
 public:
  WritingGuest() : WithGuests(1) {}

  Json figures(const Run& run) const override {
    const Board& board = run.board();
    const Slot& slot = board.slots[first_guest()];
    Json figures = {{"commits", slot.waits.count()}, {"retries", slot.retries.get()}};
    figures.update(slot.waits.figures());
    // A transaction that starves must not drop out of the figures.
    const uint64_t due_ns = slot.due_ns.get();
    figures["unfinished_after_ms"] =
        due_ns == 0 || due_ns > board.end_ns() ? 0 : to_ms(board.end_ns() - due_ns);
    return figures;
  }

 protected:
  static void timed_update(Connection& connection, Slot& slot, const WriteBody& body) {
    slot.due_ns.set(now_ns());
    bool is_retry = false;
    connection.update([&](Writer& writer) {
      if (std::exchange(is_retry, true)) slot.retries.add(1);
      body(writer);
    });
    slot.waits.record(now_ns() - slot.due_ns.get());
    slot.due_ns.set(0);
  }
};

class SlowCode final : public WritingGuest {
  void run_guest(Run& run, size_t member) override {
    constexpr std::array<uint64_t, 4> delays_ms = {1, 10, 100, 1000};
    const auto connection = arrive(run);
    Counter counter("slow-code");
    for (size_t turn = 0; now_ns() < end_ns(run.board()); ++turn) {
      timed_update(*connection, run.board().slots[member], [&](Writer& writer) {
        counter.increment(writer);
        sleep_for(delays_ms[turn % delays_ms.size()] * millisecond_ns);
      });
      counter.committed();
    }
  }
};

// Real moves, with their events, so the gateway's checks cover them. Scanners and customs overlap this
// transaction on the hottest containers; billing never does.
class LargeTransaction final : public WritingGuest {
 public:
  LargeTransaction(uint32_t moves, uint64_t blobs) : moves_(moves), blobs_(blobs) {}

  bool is_bystander(const Board& board, size_t worker) const override {
    return board.roles[worker] == Role::billing;
  }

 private:
  static constexpr uint64_t hottest_moved = 10;
  static constexpr size_t blob_bytes = 1'000'000;

  void run_guest(Run& run, size_t member) override {
    Board& board = run.board();
    Slot& slot = board.slots[member];
    const auto connection = arrive(run);
    for (; now_ns() < end_ns(board); sleep_for(second_ns)) {
      const Stamp first{board.clock_at(now_ns()), board.worker_of(member), slot.sequences.begun_end.get()};
      slot.sequences.begun_end.add(moves_);
      timed_update(*connection, slot, [&](Writer& writer) { write(writer, board.container_count, first); });
      slot.sequences.acknowledge({first.clock_ns, first.worker, first.sequence + moves_ - 1});
      connection->read([&](Reader& reader) { check_blobs(reader, first); });
    }
  }

  void write(Writer& writer, uint64_t container_count, const Stamp& first) const {
    const Zipf rows(container_count);
    Random random = stream_for(first.filler_seed());
    for (uint32_t move = 0; move < moves_; ++move) {
      const uint64_t number =
          move < hottest_moved ? rows.row_of_rank(move) : draw_below(random, container_count);
      move_container(writer, number, {first.clock_ns, first.worker, first.sequence + move});
    }
    std::string blob(blob_bytes, 0);
    for (uint64_t index = 0; index < blobs_; ++index) {
      write_filler(first.filler_seed() + index, blob);
      writer.put(extras, fmt::format("blob-{}", index), blob);
    }
  }

  void check_blobs(Reader& reader, const Stamp& first) const {
    for (uint64_t index = 0; index < blobs_; ++index) {
      decode<blob_bytes, 0>("blob", index, reader.get(extras, fmt::format("blob-{}", index)),
                            first.filler_seed() + index);
    }
  }

  uint32_t moves_;
  uint64_t blobs_;
};

class OpenCommitClose final : public WritingGuest {
  void run_guest(Run& run, size_t member) override {
    Board& board = run.board();
    await_begin(run);
    visit_briefly(run.store(), Access::shared, end_ns(board), board.slots[member].waits);
  }
};

}  // namespace

Catalogue writer_situations() {
  return {
      {"hot-key", entry<HotKey>("every writer moves the same container, for the whole run")},
      {"slow-code", entry<SlowCode>("a guest spends 1 ms to 1 s inside each write transaction")},
      {"many-keys",
       entry<LargeTransaction, 10'000, 0>("a guest moves 10,000 containers at once, the hottest included")},
      {"many-bytes",
       entry<LargeTransaction, 10, 100>("a guest moves the hottest containers and writes 100 MB at once")},
      {"open-commit-close", entry<OpenCommitClose>("a guest opens, commits once and closes, over and over")}};
}

}  // namespace bench::gateway
