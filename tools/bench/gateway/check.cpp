// The checks after a run. The containers go first, and give each move that they count one bit. Each event
// then claims its bit, so equal totals and no bit claimed twice prove that the events carry 1..moves.
#include "gateway/check.h"

#include <unordered_map>

#include "harness/crew.h"

namespace bench::gateway {
namespace {

constexpr size_t part_count = 512;
// Far above any real count; keeps a damaged one from exhausting memory.
constexpr uint64_t moves_max = uint64_t{1} << 36;

class AtomicBits {
 public:
  explicit AtomicBits(uint64_t count = 0) : words_(count / 64 + 1) {}
  // Returns whether the bit was clear.
  bool claim(uint64_t index) {
    return (words_[index / 64].fetch_or(bit(index), std::memory_order_relaxed) & bit(index)) == 0;
  }

 private:
  static uint64_t bit(uint64_t index) { return uint64_t{1} << index % 64; }
  std::vector<std::atomic<uint64_t>> words_;
};

uint64_t part_begin(uint64_t total, size_t part) {
  return static_cast<uint64_t>(__uint128_t{total} * part / part_count);
}

class Checker {
 public:
  Checker(const Store& store, const Board& board)
      : store_(store),
        board_(board),
        counts_(std::make_unique_for_overwrite<uint64_t[]>(board.container_count + 1)),
        moves_before_(counts_.get(), board.container_count + 1) {
    moves_before_[0] = 0;
    for (const Slot& slot : board.slots) rows_of_worker_.emplace_back(slot.sequences.begun_end.get());
  }

  void check_containers() {
    std::atomic<uint64_t> holds_counted = 0;
    for_each_part([&](Reader& reader, size_t part) {
      std::vector<Container> held;
      uint64_t moves = 0;
      scan_containers(reader, part_begin(board_.container_count, part),
                      part_begin(board_.container_count, part + 1), [&](const Container& container) {
                        expect(container.moves < moves_max, "container {} has {} moves", container.number,
                               container.moves);
                        moves_before_[container.number + 1] = moves += container.moves;
                        if (container.holds > 0) held.push_back(container);
                      });
      for (const Container& container : held) check_holds(reader, container);
      for (const Container& container : held) holds_counted += container.holds;
    });
    add_moves_of_earlier_parts();
    store_.connect(Access::shared)->read([&](Reader& reader) {
      uint64_t rows = 0;
      reader.scan(holds, {}, [&](Bytes /*key*/, Bytes /*value*/) { ++rows; });
      expect(rows == holds_counted, "the containers count {} holds but there are {}", holds_counted.load(),
             rows);
      reader.scan(containers, {Container::key_of(board_.container_count)},
                  [](Bytes key, Bytes /*value*/) { expect(false, "{} was never loaded", key); });
    });
  }

  uint64_t check_events(uint64_t earlier_rows) {
    gather_samples();
    AtomicBits moves_seen(moves_before_.back());
    const uint64_t rows = scan_stamped(events, earlier_rows, [&](const Stamp& stamp, Bytes value) {
      const Event event = Event::from(stamp, value);
      expect(event.container < board_.container_count && event.moves >= 1 &&
                 event.moves <= moves_of(event.container),
             "an event carries move {} of container {}, which that does not count", event.moves,
             event.container);
      expect(moves_seen.claim(moves_before_[event.container] + event.moves - 1),
             "two events carry move {} of container {}", event.moves, event.container);
      check_against_samples(stamp, event);
    });
    expect(rows == moves_before_.back(), "the containers count {} moves but there are {} events",
           moves_before_.back(), rows);
    return rows;
  }

  uint64_t check_ledger(uint64_t earlier_rows) {
    std::vector<std::atomic<int64_t>> balances(account_count);
    const uint64_t rows = scan_stamped(ledger, earlier_rows, [&](const Stamp& stamp, Bytes value) {
      const Transfer transfer = Transfer::from(stamp, value);
      expect(std::max(transfer.payer, transfer.payee) < account_count, "a ledger row names no account");
      balances[transfer.payer] -= transfer.amount;
      balances[transfer.payee] += transfer.amount;
    });
    store_.connect(Access::shared)->read([&](Reader& reader) {
      scan_accounts(reader, [&](const Account& account) {
        expect(account.balance == balances[account.number], "account {} holds {} but its ledger gives {}",
               account.number, account.balance, balances[account.number].load());
      });
    });
    return rows;
  }

  // After the events and the ledger, which claim the rows that are present.
  void check_acknowledged() {
    for (size_t worker = 0; worker < board_.roles.size(); ++worker) {
      if (board_.roles[worker] == Role::customs) continue;
      for (const auto& [begin, end] : board_.slots[worker].sequences.in_flight_at_kills.items()) {
        for (uint32_t sequence = begin; sequence < end; ++sequence) rows_of_worker_[worker].claim(sequence);
      }
      const uint32_t end = board_.slots[worker].sequences.acknowledged_end.get();
      for (uint32_t sequence = 0; sequence < end; ++sequence) {
        expect(!rows_of_worker_[worker].claim(sequence), "row {} of worker {} was acknowledged and is lost",
               sequence, worker);
      }
    }
  }

  uint64_t sample_count() const {
    uint64_t count = 0;
    for (const Sightings& sightings : board_.sightings) count += sightings.samples.size();
    return count;
  }

 private:
  struct Sample {
    uint64_t moves;
    const uint32_t* frontier;
    bool operator==(const Sample&) const = default;
  };

  uint64_t moves_of(uint64_t container) const {
    return moves_before_[container + 1] - moves_before_[container];
  }

  // Each part has counted its moves from zero.
  void add_moves_of_earlier_parts() {
    const auto counts_of = [&](size_t part) {
      return std::span(&moves_before_[part_begin(board_.container_count, part)] + 1,
                       &moves_before_[part_begin(board_.container_count, part + 1)] + 1);
    };
    std::vector<uint64_t> earlier{0};
    for (size_t part = 0; part < part_count; ++part) {
      earlier.push_back(earlier.back() + (counts_of(part).empty() ? 0 : counts_of(part).back()));
    }
    run_in_parallel(part_count, [&] {
      return [&](size_t part) {
        for (uint64_t& count : counts_of(part)) count += earlier[part];
      };
    });
  }

  void for_each_part(const std::function<void(Reader&, size_t part)>& check) const {
    run_in_parallel(part_count, [&] {
      return [&, connection = std::shared_ptr(store_.connect(Access::shared))](size_t part) {
        connection->read([&](Reader& reader) { check(reader, part); });
      };
    });
  }

  // Visits `events` or `ledger` in parallel, and returns its number of rows.
  uint64_t scan_stamped(Table table, uint64_t earlier_rows, const auto& visit) {
    const uint64_t clock_end_ns = board_.first_clock_ns + board_.duration_ns();
    std::atomic<uint64_t> rows = 0;
    std::atomic<uint64_t> new_rows = 0;
    for_each_part([&](Reader& reader, size_t part) {
      const auto begin = Stamp{part_begin(clock_end_ns, part)}.key();
      const auto end = Stamp{part_begin(clock_end_ns, part + 1)}.key();
      uint64_t part_rows = 0;
      uint64_t part_new_rows = 0;
      reader.scan(table, {begin, part + 1 < part_count ? Bytes(end) : Bytes()}, [&](Bytes key, Bytes value) {
        const Stamp stamp = Stamp::from(key);
        ++part_rows;
        if (stamp.clock_ns >= board_.first_clock_ns) {
          ++part_new_rows;
          claim_new_row(stamp);
        }
        visit(stamp, value);
      });
      rows += part_rows;
      new_rows += part_new_rows;
    });
    expect(rows - new_rows >= earlier_rows, "{} has lost {} rows of earlier runs", store_.tables[table],
           earlier_rows - (rows - new_rows));
    return rows;
  }

  void claim_new_row(const Stamp& stamp) {
    const std::optional<size_t> member = board_.member_of(stamp.worker);
    if (!member) return;
    expect(*member < board_.slots.size() && stamp.sequence < board_.slots[*member].sequences.begun_end.get(),
           "worker {} never wrote its row {}", stamp.worker, stamp.sequence);
    expect(rows_of_worker_[*member].claim(stamp.sequence), "row {} of worker {} is there twice",
           stamp.sequence, stamp.worker);
  }

  // Each report's snapshots follow one another, so neither their events nor their moves may go back.
  void gather_samples() {
    for (size_t report = 0; report < board_.sightings.size(); ++report) {
      const Sightings& sightings = board_.sightings[report];
      const uint32_t* previous = nullptr;
      for (const auto& [container, moves, frontier] : sightings.samples.items()) {
        expect(moves <= moves_of(container), "a snapshot saw move {} of container {}, which is lost", moves,
               container);
        const Sample sample{moves, &sightings.frontiers.items()[frontier]};
        expect(previous == nullptr || previous == sample.frontier ||
                   std::equal(previous, previous + board_.slots.size(), sample.frontier, std::less_equal()),
               "a snapshot lacks an event that an earlier one held");
        previous = sample.frontier;
        std::vector<Sample>& samples =
            samples_.try_emplace(container, board_.sightings.size()).first->second[report];
        expect(samples.empty() || samples.back().moves <= moves, "the moves of container {} went back to {}",
               container, moves);
        if (samples.empty() || samples.back() != sample) samples.push_back(sample);
      }
    }
  }

  // Given that order, an event that is right for the samples on either side of it is right for all.
  void check_against_samples(const Stamp& stamp, const Event& event) const {
    const auto found = samples_.find(event.container);
    const std::optional<size_t> member = board_.member_of(stamp.worker);
    if (found == samples_.end() || !member) return;
    const auto check = [&](const Sample& sample) {
      const bool visible =
          stamp.clock_ns < board_.first_clock_ns || stamp.sequence < sample.frontier[*member];
      expect(visible == (event.moves <= sample.moves),
             "a snapshot saw {} moves of container {} but {} event {}", sample.moves, event.container,
             visible ? "held" : "lacked", event.moves);
    };
    for (const std::vector<Sample>& samples : found->second) {
      const auto later = std::ranges::lower_bound(samples, event.moves, {}, &Sample::moves);
      if (later != samples.begin()) check(*std::prev(later));
      if (later != samples.end()) check(*later);
    }
  }

  const Store& store_;
  const Board& board_;
  std::unique_ptr<uint64_t[]> counts_;  // left untouched, so that all cores share the page faults
  std::span<uint64_t> moves_before_;    // for each container, the moves of all those before it
  std::vector<AtomicBits> rows_of_worker_;
  std::unordered_map<uint64_t, std::vector<std::vector<Sample>>> samples_;  // by container, then report
};

}  // namespace

uint64_t next_free_clock_ns(Connection& connection) {
  uint64_t clock_ns = 0;
  connection.read([&](Reader& reader) {
    for (const Table table : {events, ledger}) {
      reader.scan_backward(table, 1, [&](Bytes key, Bytes /*value*/) {
        clock_ns = std::max(clock_ns, Stamp::from(key).clock_ns + 1);
      });
    }
  });
  return clock_ns;
}

Json reopen_and_check(Dataset& dataset, const Board& board, CheckedRows earlier) {
  Json figures = run_in_child([&]() -> Json {
    const uint64_t begin_ns = now_ns();
    const auto connection = dataset.store().connect(Access::alone);
    connection->update([&](Writer& writer) { writer.put(extras, "reopened", encode<8>({begin_ns})); });
    const uint64_t reopened_ns = now_ns();
    Checker checker(dataset.store(), board);
    checker.check_containers();
    const uint64_t event_rows = checker.check_events(earlier.events);
    const uint64_t ledger_rows = checker.check_ledger(earlier.ledger);
    checker.check_acknowledged();
    return {
        {"reopen_ms", to_ms(reopened_ns - begin_ns)},  {"samples_checked", checker.sample_count()},
        {"containers_checked", board.container_count}, {"events_checked", event_rows},
        {"ledger_rows_checked", ledger_rows},          {"check_seconds", to_seconds(now_ns() - reopened_ns)}};
  });
  dataset.set_checked_rows({figures["events_checked"], figures["ledger_rows_checked"]});
  return figures;
}

}  // namespace bench::gateway
