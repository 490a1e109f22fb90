// The report. Besides checking its own snapshot, it records which events that snapshot holds. A worker
// commits its events in order, so those are a prefix of each worker's, and one number per worker (the
// frontier) names them all. Only the few that were in flight as the snapshot opened need looking up.
#include "gateway/workers.h"

namespace bench::gateway {
namespace {

constexpr uint64_t batch_rows = 1000;
constexpr uint64_t hottest_sampled = 32;

struct Acknowledged {
  uint64_t clock_ns;
  uint32_t end;
};

bool writes_events(Role role) {
  return role == Role::scanner || role == Role::guest;
}

std::vector<Acknowledged> acknowledged_so_far(const Board& board) {
  std::vector<Acknowledged> all;
  for (const Slot& slot : board.slots) {
    const uint64_t clock_ns = std::max(slot.sequences.acknowledged_clock_ns.get(), board.first_clock_ns);
    all.push_back({clock_ns, slot.sequences.acknowledged_end.get()});
  }
  return all;
}

// `before` was taken before the snapshot opened.
std::vector<uint32_t> find_frontier(const Board& board, Reader& reader,
                                    const std::vector<Acknowledged>& before) {
  std::vector<uint32_t> frontier(before.size());
  Stamp oldest{never_ns};
  reader.get(accounts, Account::key_of(0));  // some engines fix the snapshot at its first read
  for (size_t worker = 0; worker < before.size(); ++worker) {
    if (writes_events(board.roles[worker]) &&
        board.slots[worker].sequences.begun_end.get() > before[worker].end) {
      oldest.clock_ns = std::min(oldest.clock_ns, before[worker].clock_ns);
    } else {
      frontier[worker] = before[worker].end;
    }
  }
  reader.scan(events, {oldest.key()}, [&](Bytes key, Bytes /*value*/) {
    const Stamp stamp = Stamp::from(key);
    const std::optional<size_t> member = board.member_of(stamp.worker);
    if (!member) return;
    expect(*member < frontier.size(), "an event names worker {}", stamp.worker);
    frontier[*member] = std::max(frontier[*member], stamp.sequence + 1);
  });
  for (size_t worker = 0; worker < before.size(); ++worker) {
    expect(frontier[worker] >= before[worker].end,
           "a snapshot lacks event {} of worker {}, acknowledged before it opened", before[worker].end - 1,
           worker);
  }
  return frontier;
}

uint64_t checksum_of_balanced_accounts(Reader& reader) {
  int64_t sum = 0;
  uint64_t checksum = 0;
  scan_accounts(reader, [&](const Account& account) {
    sum += account.balance;
    checksum = mix(checksum, account.balance);
  });
  expect(sum == 0, "the accounts in a snapshot sum to {}", sum);
  return checksum;
}

class Report {
 public:
  Report(Board& board, size_t worker, Reader& reader, const std::vector<Acknowledged>& before)
      : board_(board),
        slot_(board.slots[worker]),
        sightings_(board.sightings_of(worker)),
        reader_(reader),
        frontier_(sightings_.frontiers.size()),
        rows_(board.container_count),
        random_(stream_for(mix(board.settings.seed, worker, frontier_))),
        next_container_(draw_below(random_, board.container_count)) {
    for (const uint32_t end : find_frontier(board, reader, before)) sightings_.frontiers.append(end);
  }

  // Returns how many rows it scanned. After a delay it hurries to catch up.
  uint64_t scan_for(uint64_t duration_ns) {
    const uint64_t begin_ns = now_ns();
    const uint64_t batch_ns = from_seconds(batch_rows / board_.settings.report_rate);
    uint64_t batches = 0;
    for (; now_ns() < begin_ns + duration_ns; sleep_until(begin_ns + ++batches * batch_ns)) {
      sample(next_container_);
      sample(rows_.row_of_rank(batches % hottest_sampled));
      sample(rows_.draw(random_));
      scan_batch();
    }
    return batches * batch_rows;
  }

 private:
  void scan_batch() {
    const uint64_t begin_ns = now_ns();
    for (uint64_t left = batch_rows; left > 0;) {
      const uint64_t end = std::min(next_container_ + left, board_.container_count);
      scan_containers(reader_, next_container_, end, [](const Container& /*container*/) {});
      left -= end - next_container_;
      next_container_ = end % board_.container_count;
    }
    slot_.scan_ns.add(now_ns() - begin_ns);
    slot_.scanned_rows.add(batch_rows);
  }

  void sample(uint64_t number) {
    const uint64_t begin_ns = now_ns();
    const Container container = Container::get(reader_, number);
    slot_.waits.record(now_ns() - begin_ns);
    check_holds(reader_, container);
    sightings_.samples.append({number, container.moves, frontier_});
  }

  Board& board_;
  Slot& slot_;
  Sightings& sightings_;
  Reader& reader_;
  uint64_t frontier_;
  Zipf rows_;
  Random random_;
  uint64_t next_container_;
};

}  // namespace

void run_report(Board& board, size_t worker, Connection& connection, uint64_t duration_ns, bool keep_open) {
  const std::vector<Acknowledged> before = acknowledged_so_far(board);
  connection.read([&](Reader& reader) {
    Report report(board, worker, reader, before);
    const uint64_t checksum = checksum_of_balanced_accounts(reader);
    const uint64_t rows = report.scan_for(duration_ns);
    expect(checksum_of_balanced_accounts(reader) == checksum, "the accounts changed inside one snapshot");
    board.slots[worker].best_report_rows.raise_to(rows);
    board.slots[worker].reports_finished.add(1);
    if (keep_open) sleep_until(never_ns);
  });
}

}  // namespace bench::gateway
