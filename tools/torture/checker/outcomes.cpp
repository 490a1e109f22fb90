// What each call returned, against the receipts that survived, the other calls' positions and real time.
#include <fmt/format.h>

#include "checker/verdict.h"

namespace torture {
namespace {

using Commits = std::map<Position, const Attempt*>;

void check_receipts(const History& history, Verdict& verdict) {
  for (const auto& entry : history.attempts) {
    const Attempt& attempt = entry.second;
    if (attempt.writes.empty() || history.call_of(attempt).kind == "bulk_load") continue;
    if (attempt.acknowledged != 0) {
      verdict.expect(promise::durable, history.has_receipt(attempt),
                     [&] { return history.describe(attempt) + " was acknowledged and is gone"; });
    } else if (history.refused(attempt)) {
      verdict.expect(promise::refusals, !history.has_receipt(attempt),
                     [&] { return history.describe(attempt) + " was refused or rolled back, and is there"; });
    } else {
      ++verdict.totals[history.has_receipt(attempt) ? "unacknowledged_kept" : "unacknowledged_lost"];
    }
  }
  for (const uint64_t id : history.after.receipts) {
    verdict.expect(promise::recovery, history.attempts.contains(id),
                   [&] { return fmt::format("there is a receipt for attempt {}, which nobody sent", id); });
  }
}

Commits check_positions(const History& history, Verdict& verdict) {
  Commits commits;
  std::map<uint32_t, Position> latest_of_client;
  for (const auto& entry : history.attempts) {
    const Attempt& attempt = entry.second;
    if (attempt.position == 0 || !history.committed(attempt)) continue;
    Position& latest = latest_of_client[client_of(attempt.id)];
    const bool in_order = commits.emplace(attempt.position, &attempt).second &&
                          attempt.position > std::max({latest, attempt.snapshot, history.before.position});
    verdict.expect(promise::order, in_order, [&] {
      return history.describe(attempt) +
             " shares its position, or is not after its snapshot or its client's last";
    });
    latest = attempt.position;
  }
  return commits;
}

// Only a recovery may drop an ordered commit, and no recovery happens while a handle is open.
void check_no_holes(const History& history, const Commits& commits, Verdict& verdict) {
  for (const auto& entry : history.attempts) {
    const Attempt& lost = entry.second;
    if (lost.position == 0 || history.committed(lost)) continue;
    const auto witness =
        std::find_if(commits.upper_bound(lost.position), commits.end(), [&](const auto& later) {
          return history.call_of(*later.second).handle_opened < history.call_of(lost).time.begin;
        });
    verdict.expect(promise::recovery, witness == commits.end(), [&] {
      return fmt::format("{} is gone, but the later {} is there", history.describe(lost),
                         history.describe(*witness->second));
    });
  }
}

void check_freshness(const History& history, Verdict& verdict) {
  // By each time, the highest position that some client had been told is durable.
  std::map<Nanos, Position> known{{0, history.before.position}};
  const auto learn = [&](Nanos time, Position position) { known[time] = std::max(known[time], position); };
  for (const auto& [id, attempt] : history.attempts) {
    const Call& call = history.call_of(attempt);
    if (attempt.acknowledged != 0) learn(attempt.acknowledged, attempt.position);
    if (call.succeeded() && call.reads_durable()) learn(call.time.end, attempt.snapshot);
  }
  Position highest = 0;
  for (auto& [time, position] : known) position = highest = std::max(highest, position);

  for (const auto& entry : history.attempts) {
    const Attempt& attempt = entry.second;
    const Call& call = history.call_of(attempt);
    if (call.kind == "reread" || call.kind == "bulk_load") continue;
    const Position due = std::prev(known.lower_bound(call.time.begin))->second;
    verdict.expect(promise::fresh, attempt.snapshot >= due, [&] {
      return fmt::format("{} began after position {} was returned", history.describe(attempt), due);
    });
  }
  verdict.expect(promise::durable, history.after.position >= highest, [&] {
    return fmt::format("reopened at position {}, after {} was returned", history.after.position, highest);
  });
}

void check_deferred_are_seen(const History& history, Verdict& verdict) {
  std::map<std::pair<uint32_t, Nanos>, Position> latest_by_handle;  // of each client
  for (const auto& entry : history.attempts) {
    const Attempt& attempt = entry.second;
    const Call& call = history.call_of(attempt);
    if (!call.commits() || call.kind == "bulk_load") continue;
    Position& latest = latest_by_handle[{call.client, call.handle_opened}];
    verdict.expect(promise::fresh, attempt.snapshot >= latest, [&] {
      return fmt::format("{} misses its handle's commit at {}", history.describe(attempt), latest);
    });
    latest = std::max(latest, attempt.position);
  }
}

void check_exclusives(const History& history, const Commits& commits, Verdict& verdict) {
  for (const auto& entry : history.attempts) {
    const Attempt& attempt = entry.second;
    const Call& call = history.call_of(attempt);
    if (call.kind != "exclusive") continue;
    const auto next = commits.upper_bound(attempt.snapshot);
    const bool overtaken =
        history.committed(attempt) && next != commits.end() && next->first < attempt.position;
    verdict.expect(promise::exclusive, !overtaken && call.error != "conflict",
                   [&] { return history.describe(attempt) + " met another commit"; });
  }
}

// A client's own block of keys shares pages, counters and receipts with everyone, and no keys.
void check_conflicts(const History& history, Verdict& verdict) {
  std::map<uint32_t, Position> latest_of_client;
  for (const auto& entry : history.attempts) {
    const Attempt& attempt = entry.second;
    const uint32_t client = client_of(attempt.id);
    const auto is_own = [&](const auto& access) {
      return access.first >= owned_key(client, 0) && access.last < owned_key(client + 1, 0);
    };
    const auto is_own_or_add = [&](const Write& write) {
      return is_own(write) || write.kind == Write::Kind::add;
    };
    const Call& call = history.call_of(attempt);
    Position& latest = latest_of_client[client];
    if (call.kind == "begin" && attempt.sent && latest <= attempt.snapshot &&
        std::ranges::all_of(attempt.reads, is_own) && std::ranges::all_of(attempt.writes, is_own_or_add)) {
      verdict.expect(promise::overlap, call.error != "conflict", [&] {
        return history.describe(attempt) + " was refused, though nobody wrote what it read";
      });
    }
    if (attempt.sent && !history.refused(attempt))
      latest = attempt.position != 0 ? attempt.position : UINT64_MAX;
  }
}

void check_echoes(const History& history, const Attempt& attempt, Verdict& verdict) {
  for (const Echo& echo : attempt.echoes) {
    const Write& write = attempt.writes.at(echo.writes_before - 1);
    verdict.expect(promise::own_writes, write.first == echo.key && write.value == echo.value, [&] {
      return fmt::format("{} did not read back {}", history.describe(attempt), describe_key(echo.key));
    });
  }
}

// Another call must have had pages aside while the compaction waited. A killed process's locks outlast it a little.
bool met_held_pages(const History& history, const Call& compaction) {
  return compaction.awaits_from != 0 && compaction.awaits_from + compaction_wait <= compaction.time.end &&
         std::ranges::any_of(history.calls, [&](const Call& other) {
           return &other != &compaction && other.holds_from != 0 && other.holds_from <= compaction.time.end &&
                  (other.keeps_pages ||
                   other.time.end >= compaction.awaits_from - (other.came_back ? 0 : second));
         });
}

bool has_cause(const History& history, const Call& call) {
  if (call.error == "busy" && call.message.find("but for the pages held") != std::string::npos)
    return met_held_pages(history, call);
  if (call.error == "conflict") return call.kind == "begin";
  const bool timed_out = call.time.end - call.time.begin >= call.timeout;
  if (call.error == "outcome_unknown") return timed_out && (call.commits() || call.kind == "wait");
  return call.error.empty() || (call.error == "busy" && timed_out);
}

void check_errors(const History& history, Verdict& verdict) {
  for (const Call& call : history.calls) {
    if (call.succeeded() && call.kind == "backup") ++verdict.totals["backups"];
    if (call.succeeded() && call.compacts()) ++verdict.totals["compactions"];
    if (!call.error.empty()) ++verdict.totals[call.error];
    verdict.expect(call.kind == "reread" ? promise::long_reader : promise::errors, has_cause(history, call),
                   [&] {
                     return fmt::format("client {}'s {} at {} failed after {} us with {}: {}", call.client,
                                        call.kind, call.time.begin, (call.time.end - call.time.begin) / 1000,
                                        call.error, call.message);
                   });
  }
  for (const std::string& crash : history.crashes) {
    verdict.expect(promise::errors, false,
                   [&] { return "a process died by itself (process, status): " + crash; });
  }
}

void check_log_size(const History& history, Verdict& verdict) {
  for (const LogSample& sample : history.log_samples) {
    verdict.expect(promise::log_cap, sample.backlog_bytes <= sample.cap_bytes, [&] {
      return fmt::format("{} bytes of log with a cap of {}", sample.backlog_bytes, sample.cap_bytes);
    });
  }
}

}  // namespace

void check_outcomes(const History& history, Verdict& verdict) {
  check_errors(history, verdict);
  check_log_size(history, verdict);
  for (const Dump* dump : {&history.before, &history.after}) {
    const auto explain = [&] { return "cannot read the database: " + dump->unreadable; };
    if (!verdict.expect(promise::recovery, dump->unreadable.empty(), explain)) return;
  }
  check_receipts(history, verdict);
  const Commits commits = check_positions(history, verdict);
  check_no_holes(history, commits, verdict);
  check_freshness(history, verdict);
  check_deferred_are_seen(history, verdict);
  check_exclusives(history, commits, verdict);
  check_conflicts(history, verdict);
  for (const auto& [id, attempt] : history.attempts) check_echoes(history, attempt, verdict);
}

}  // namespace torture
