#include "checker/history.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <functional>

namespace torture {
namespace {

namespace fs = std::filesystem;

constexpr Nanos never = INT64_MAX;

// The fields of one line.
class Fields {
 public:
  explicit Fields(std::string_view line) : rest_(line) {}

  bool empty() const { return rest_.empty(); }
  std::string rest() const { return std::string(rest_); }

  std::string_view word() {
    const std::string_view first = rest_.substr(0, rest_.find(' '));
    rest_.remove_prefix(std::min(first.size() + 1, rest_.size()));
    return first;
  }
  uint64_t number() {
    const std::string_view digits = word();
    uint64_t value = 0;
    if (std::from_chars(digits.begin(), digits.end(), value).ec != std::errc{}) {
      throw std::runtime_error("the record has a malformed number: " + std::string(digits));
    }
    return value;
  }
  Nanos time() { return static_cast<Nanos>(number()); }
  std::pair<Key, Value> row() { return {number(), number()}; }

 private:
  std::string_view rest_;
};

void for_each_event(const fs::path& path, const std::function<void(std::string_view, Fields&)>& handle) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line) && !file.eof();) {
    Fields fields(line);
    handle(fields.word(), fields);
  }
}

Dump read_dump(const fs::path& path) {
  if (!fs::exists(path)) throw std::runtime_error(path.string() + " does not exist");
  Dump dump;
  for_each_event(path, [&](std::string_view event, Fields& fields) {
    if (event == "row") dump.rows.push_back(fields.row());
    if (event == "receipt") dump.receipts.insert(fields.number());
    if (event == "position") dump.position = fields.number();
    if (event == "reopen") dump.reopen = fields.time();
    if (event == "file_bytes") dump.file_bytes = fields.number();
    if (event == "unreadable") dump.unreadable = fields.rest();
  });
  return dump;
}

void read_faults(const fs::path& path, History& history) {
  for_each_event(path, [&](std::string_view event, Fields& fields) {
    if (event == "setup") {
      history.name = fields.word();
      history.geometry = fields.word();
      history.processes = fields.number();
      return;
    }
    const Nanos time = fields.time();
    history.last_event = std::max(history.last_event, time);
    if (event == "lag") history.lags.push_back({time, fields.time()});
    if (event == "kill_all") ++history.kills_of_all;
    if (event == "end") history.power_cut = false;
    if (event == "crash") history.crashes.push_back(fields.rest());
    if (event != "stop" && event != "resume" && event != "kill") return;

    const uint32_t process = fields.number();
    for (Fault& stop : history.stops) {
      if (stop.process == process && stop.time.end == never) stop.time.end = time;
    }
    if (event == "stop") history.stops.push_back({process, fields.rest(), {time, never}});
    if (event == "kill") history.kills.push_back({process, fields.rest(), {time, time}});
  });
}

class ClientReader {
 public:
  ClientReader(History& history, uint32_t client) : history_(history) { blank_.client = client; }

  void operator()(std::string_view event, Fields& fields) {
    if (event == "handle") {
      blank_.handle_opened = fields.time();
      blank_.timeout = fields.time();
    } else if (event == "call") {
      Call& call = history_.calls.emplace_back(blank_);
      call.time = {seen(fields.time()), never};
      call.kind = fields.word();
      attempt_ = nullptr;
    } else if (event == "return" || event == "fail") {
      Call& call = history_.calls.back();
      call.came_back = true;
      call.time.end = seen(fields.time());
      call.error = fields.word();
      call.message = fields.rest();
    } else if (event == "holds") {
      if (Nanos& from = history_.calls.back().holds_from; from == 0) from = fields.time();
    } else if (event == "keeps") {
      history_.calls.back().keeps_pages = true;
    } else if (event == "awaits") {
      history_.calls.back().awaits_from = fields.time();
    } else if (event == "attempt") {
      if (attempt_ != nullptr) attempt_->rerun = true;
      const uint64_t id = fields.number();
      attempt_ = &(history_.attempts[id] = {id, history_.calls.size() - 1, fields.number()});
    } else if (event == "durable") {
      Attempt& attempt = history_.attempts.at(fields.number());
      attempt.acknowledged = seen(fields.time());
      Position& durable = history_.durable_by_handle[{blank_.client, blank_.handle_opened}];
      durable = std::max(durable, attempt.position);
    } else if (event == "log") {
      history_.log_samples.push_back({fields.number(), fields.number(), fields.number(), fields.number()});
    } else if (attempt_ != nullptr) {
      add_to_attempt(event, fields);
    }
  }

 private:
  void add_to_attempt(std::string_view event, Fields& fields) {
    if (event == "read") {
      Read& read = attempt_->reads.emplace_back(Read{fields.number(), fields.number()});
      while (!fields.empty()) read.rows.push_back(fields.row());
    } else if (event == "put") {
      const Key key = fields.number();
      attempt_->writes.push_back({Write::Kind::put, key, key, fields.number(), fields.number()});
    } else if (event == "add") {
      const Key key = fields.number();
      attempt_->writes.push_back({Write::Kind::add, key, key, fields.number()});
    } else if (event == "clear") {
      attempt_->writes.push_back({Write::Kind::clear, fields.number(), fields.number()});
    } else if (event == "echo") {
      attempt_->echoes.push_back({fields.number(), fields.number(), attempt_->writes.size()});
    } else if (event == "sent") {
      attempt_->sent = true;
    } else if (event == "ordered") {
      attempt_->position = fields.number();
    }
  }

  Nanos seen(Nanos time) {
    history_.last_event = std::max(history_.last_event, time);
    return time;
  }

  History& history_;
  Call blank_;
  Attempt* attempt_ = nullptr;
};

// A process's nth death ends its nth life.
void end_at_death(History& history, Call& call, uint32_t life) {
  for (const Fault& kill : history.kills) {
    if (kill.process == call.process() && --life == 0)
      call.time.end = std::max(kill.time.end, call.time.begin);
  }
}

bool may_be_deferred(const History& history, const Attempt& attempt) {
  const Call& call = history.call_of(attempt);
  const bool waited = attempt.acknowledged != 0 && attempt.acknowledged <= call.time.end;
  return call.kind != "update" && call.kind != "bulk_load" && !history.refused(attempt) && !waited;
}

// A deferred commit is pending from its call until it is acknowledged or its process opens another handle.
void mark_calls_beside_deferred(History& history) {
  std::map<uint32_t, std::multimap<Nanos, Call*>> calls_by_end;  // for each process
  for (Call& call : history.calls) {
    if (call.kind == "begin" || call.kind == "open")
      calls_by_end[call.process()].emplace(call.time.end, &call);
  }
  for (const auto& [id, attempt] : history.attempts) {
    if (!may_be_deferred(history, attempt)) continue;
    const Call& deferrer = history.call_of(attempt);
    const auto& calls = calls_by_end[deferrer.process()];
    for (auto next = calls.lower_bound(deferrer.time.begin); next != calls.end(); ++next) {
      Call& call = *next->second;
      if (call.kind == "open") break;
      const bool pending = attempt.acknowledged == 0 || call.time.begin <= attempt.acknowledged;
      call.beside_deferred |= pending && &call != &deferrer;
    }
  }
}

}  // namespace

bool History::refused(const Attempt& attempt) const {
  const std::string& error = call_of(attempt).error;
  return !attempt.sent || attempt.rerun || (!error.empty() && error != "outcome_unknown");
}

bool History::reads_count(const Attempt& attempt) const {
  const Call& call = call_of(attempt);
  if (call.kind == "bulk_load") return false;
  if (committed(attempt) || call.reads_durable()) return true;
  const auto handle = durable_by_handle.find({call.client, call.handle_opened});
  return handle != durable_by_handle.end() && attempt.snapshot <= handle->second;
}

std::string History::describe(const Attempt& attempt) const {
  return fmt::format("attempt {} (client {}, {}, snapshot {}, position {})", attempt.id,
                     client_of(attempt.id), call_of(attempt).kind, attempt.snapshot, attempt.position);
}

History read_history(const fs::path& record, uint32_t round) {
  const fs::path folder = record / fmt::format("round-{}", round);
  History history;
  history.before = read_dump(record / fmt::format("dump-{}", round));
  history.after = read_dump(record / fmt::format("dump-{}", round + 1));
  read_faults(folder / "faults", history);
  for_each_event(folder / "audits", [&](std::string_view, Fields&) { ++history.audits; });

  for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
    std::string name = entry.path().filename();
    std::ranges::replace(name, '-', ' ');
    Fields parts(name);
    if (parts.word() != "client") continue;
    const size_t calls_before = history.calls.size();
    for_each_event(entry.path(), ClientReader(history, parts.number()));
    if (history.calls.size() > calls_before && !history.calls.back().came_back) {
      end_at_death(history, history.calls.back(), parts.number());
    }
  }
  for (Call& call : history.calls) call.time.end = std::min(call.time.end, history.last_event);
  for (Fault& stop : history.stops) stop.time.end = std::min(stop.time.end, history.last_event);
  mark_calls_beside_deferred(history);
  return history;
}

std::string describe_key(Key key) {
  return fmt::format("{}/{}", table_of(key), number_of(key));
}

}  // namespace torture
