// Replays the commits in order of position on an ordered map, and compares every read with the map: at its
// snapshot's position, and again at its transaction's. The dump after the round is the last read.
//
// A commit whose client died before learning its position is "unplaced": its receipt proves that it happened,
// some time after its snapshot. It is applied when a read first shows its effect, or its client commits
// again. From then on every read must show all of it. The clients' habits (record_format.h) make sure that a
// read which differs from the map points to one unplaced commit at most, so there is no search.
#include <fmt/format.h>

#include <optional>

#include "checker/verdict.h"

namespace torture {
namespace {

struct Difference {
  Key key = 0;
  Value seen = absent;
  Value expected = absent;
};

class Model {
 public:
  explicit Model(const Rows& rows) : rows_(rows.begin(), rows.end()) {}

  void apply(const Write& write) {
    if (write.kind == Write::Kind::add) {
      rows_[write.first] += write.value;
    } else if (write.value != absent) {
      rows_[write.first] = write.value;
    } else {
      rows_.erase(rows_.lower_bound(write.first), rows_.upper_bound(write.last));
    }
  }

  std::optional<Difference> compare(const Read& read) const {
    auto row = rows_.lower_bound(read.first);
    const auto end = rows_.upper_bound(read.last);
    for (const auto& [key, value] : read.rows) {
      if (row == end || key < row->first) return Difference{key, value, absent};
      if (key > row->first) break;
      if (value != row->second) return Difference{key, value, row->second};
      ++row;
    }
    if (row != end) return Difference{row->first, absent, row->second};
    return std::nullopt;
  }

 private:
  std::map<Key, Value> rows_;
};

bool accounts_for(const Attempt& attempt, const Difference& difference) {
  for (auto write = attempt.writes.rbegin(); write != attempt.writes.rend(); ++write) {
    if (difference.key < write->first || difference.key > write->last) continue;
    if (write->kind != Write::Kind::add) return write->value == difference.seen;
    return ((difference.seen - difference.expected) & (write->value * 0xFF)) != 0;
  }
  return false;
}

// What it overwrote cannot have changed since it committed: whoever changed it would have seen this commit.
std::vector<Read> overwritten_rows(const Attempt& attempt) {
  std::vector<Read> reads;
  for (const Write& write : attempt.writes) {
    if (write.before == unread) continue;
    reads.push_back(
        {write.first, write.last, write.before == absent ? Rows{} : Rows{{write.first, write.before}}});
  }
  return reads;
}

class Replay {
 public:
  Replay(const History& history, Verdict& verdict)
      : history_(history), verdict_(verdict), model_(history.before.rows) {}

  // It stops at the first wrong read, after which the map means nothing.
  void run() {
    for (const Event& event : list_events()) {
      const Attempt& attempt = *event.attempt;
      if (event.kind == Event::commit) commit(attempt, attempt.reads);
      if (event.kind == Event::may_commit) unplaced_[attempt.id] = &attempt;
      if (event.kind == Event::read) {
        const bool is_long = history_.call_of(attempt).kind == "reread";
        require(is_long ? promise::long_reader : promise::prefix, attempt.reads, &attempt);
      }
      if (broken_) return;
    }
    place_all(0, UINT64_MAX);
    require(promise::recovery, {{0, UINT64_MAX, history_.after.rows}}, nullptr);
  }

 private:
  struct Event {
    enum Kind { commit, read, may_commit };
    Position position;
    Kind kind;
    const Attempt* attempt;
  };

  bool is_bulk_load(const Attempt& attempt) const { return history_.call_of(attempt).kind == "bulk_load"; }

  std::vector<Event> list_events() const {
    std::vector<Event> events;
    for (const auto& [id, attempt] : history_.attempts) {
      if (history_.reads_count(attempt)) events.push_back({attempt.snapshot, Event::read, &attempt});
      if (history_.committed(attempt) && attempt.position != 0) {
        events.push_back({attempt.position, Event::commit, &attempt});
      } else if (history_.committed(attempt) || (is_bulk_load(attempt) && !history_.refused(attempt))) {
        events.push_back({attempt.snapshot, Event::may_commit, &attempt});
      }
    }
    std::ranges::stable_sort(events, {},
                             [](const Event& event) { return std::pair(event.position, event.kind); });
    return events;
  }

  void commit(const Attempt& attempt, const std::vector<Read>& still_true) {
    const uint64_t first_of_client = first_attempt_id(client_of(attempt.id), 0);
    place_all(first_of_client, attempt.id);
    require(promise::serializable, still_true, &attempt);
    for (const Write& write : attempt.writes) model_.apply(write);
    // A load that nobody saw before its table was dropped never happened.
    if (table_of(attempt.writes.at(0).first) >= first_bulk_table) {
      unplaced_.erase(unplaced_.lower_bound(first_of_client), unplaced_.lower_bound(attempt.id));
    }
  }

  void place(const Attempt& attempt) {
    unplaced_.erase(attempt.id);
    commit(attempt, overwritten_rows(attempt));
  }

  // Bulk loads have no receipts, so only a read can show that one happened.
  void place_all(uint64_t first_id, uint64_t end_id) {
    for (auto next = unplaced_.lower_bound(first_id); next != unplaced_.end() && next->first < end_id;) {
      const Attempt& attempt = *next->second;
      if (!is_bulk_load(attempt)) place(attempt);
      next = unplaced_.upper_bound(attempt.id);
    }
  }

  std::optional<Difference> reconcile(const std::vector<Read>& reads) {
    for (size_t index = 0; index < reads.size();) {
      const std::optional<Difference> difference = model_.compare(reads[index++]);
      if (!difference) continue;
      const auto cause = std::ranges::find_if(
          unplaced_, [&](const auto& entry) { return accounts_for(*entry.second, *difference); });
      if (cause == unplaced_.end()) return difference;
      place(*cause->second);
      index = 0;
    }
    return std::nullopt;
  }

  void require(const char* promise, const std::vector<Read>& reads, const Attempt* reader) {
    const std::optional<Difference> difference = reconcile(reads);
    if (broken_) return;
    broken_ = !verdict_.expect(promise, !difference, [&] {
      const Difference wrong = difference.value_or(Difference{});
      return fmt::format("{} has {} for key {}, where the order has {}",
                         reader != nullptr ? history_.describe(*reader) : "the reopened database",
                         describe_value(wrong.key, wrong.seen), describe_key(wrong.key),
                         describe_value(wrong.key, wrong.expected));
    });
  }

  std::string describe_value(Key key, Value value) const {
    if (value == absent) return "nothing";
    for (const auto& [id, attempt] : history_.attempts) {
      if (table_of(key) != counter_table && accounts_for(attempt, {key, value})) {
        return "the value of " + history_.describe(attempt);
      }
    }
    return fmt::format("the value {:#x}", value);
  }

  const History& history_;
  Verdict& verdict_;
  Model model_;
  std::map<uint64_t, const Attempt*> unplaced_;
  bool broken_ = false;
};

}  // namespace

void check_reads(const History& history, Verdict& verdict) {
  if (history.before.unreadable.empty() && history.after.unreadable.empty()) Replay(history, verdict).run();
}

}  // namespace torture
