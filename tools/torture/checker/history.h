// One round of the record, read into memory. See record_format.h.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <unordered_set>
#include <vector>

#include "record_format.h"

namespace torture {

using Position = uint64_t;
using Rows = std::vector<std::pair<Key, Value>>;

struct Interval {
  Nanos begin = 0;
  Nanos end = 0;
};

struct Call {
  uint32_t client = 0;
  std::string kind;
  Interval time;  // up to its process's death if it never came back
  bool came_back = false;
  std::string error;  // the code, if it failed
  std::string message;
  Nanos handle_opened = 0;
  Nanos timeout = 0;
  Nanos holds_from = 0, awaits_from = 0;  // pages set aside; 0 if it never does
  bool keeps_pages = false;               // after its end
  bool beside_deferred = false;           // its handle may have had a deferred commit pending

  uint32_t process() const { return client / clients_per_process; }
  bool succeeded() const { return came_back && error.empty(); }
  // The body of update, and one begun beside a deferred commit, may see commits that a crash undoes.
  bool reads_durable() const {
    if (kind == "begin") return !beside_deferred;
    return kind == "snapshot" || kind == "reread" || kind == "backup" || kind == "exclusive" ||
           (kind == "update" && succeeded());
  }
  bool compacts() const { return kind.starts_with("compact"); }
  bool may_be_exclusive() const { return kind == "exclusive" || kind == "compact_and_shorten"; }
  bool commits() const {
    return kind.starts_with("update") || kind == "begin" || kind == "exclusive" || kind == "bulk_load";
  }
};

struct Read {
  Key first = 0;
  Key last = 0;
  Rows rows;
};

struct Write {
  enum class Kind { put, clear, add };
  Kind kind = Kind::put;
  Key first = 0;
  Key last = 0;
  Value value = absent;  // the amount, for an add
  Value before = unread;
};

struct Echo {
  Key key = 0;
  Value value = absent;
  size_t writes_before = 0;
};

struct Attempt {
  uint64_t id = 0;
  size_t call = 0;
  Position snapshot = 0;
  std::vector<Read> reads;
  std::vector<Write> writes;
  std::vector<Echo> echoes;
  bool sent = false;
  bool rerun = false;     // its call went on to another attempt
  Position position = 0;  // 0 if the client never learnt one
  Nanos acknowledged = 0;
};

struct Fault {
  uint32_t process = 0;
  std::string step;
  Interval time;
};

struct LogSample {
  uint64_t backlog_bytes = 0;
  uint64_t cap_bytes = 0;
  uint64_t resets = 0;
  uint64_t takeovers = 0;
};

struct Dump {
  Position position = 0;
  Nanos reopen = 0;
  uint64_t file_bytes = 0;
  Rows rows;
  std::unordered_set<uint64_t> receipts;
  std::string unreadable;
};

struct History {
  std::string name = "unknown";
  std::string geometry = "unknown";
  uint32_t processes = 0;
  Dump before;
  Dump after;
  std::vector<Call> calls;
  std::map<uint64_t, Attempt> attempts;
  // The highest position acknowledged to each client through each handle, by the time it was opened.
  std::map<std::pair<uint32_t, Nanos>, Position> durable_by_handle;
  std::vector<Fault> stops;
  std::vector<Fault> kills;  // in order of time, for each process
  std::vector<Interval> lags;
  std::vector<std::string> crashes;
  std::vector<LogSample> log_samples;
  uint32_t kills_of_all = 0;
  uint32_t audits = 0;
  bool power_cut = true;
  Nanos last_event = 0;

  const Call& call_of(const Attempt& attempt) const { return calls[attempt.call]; }
  // A bulk load cannot write a receipt.
  bool has_receipt(const Attempt& attempt) const { return after.receipts.contains(attempt.id); }
  bool committed(const Attempt& attempt) const { return attempt.acknowledged != 0 || has_receipt(attempt); }
  // Whether its client was told, or may conclude, that it did not commit.
  bool refused(const Attempt& attempt) const;
  // Whether its reads are promised to be of commits that last.
  bool reads_count(const Attempt& attempt) const;
  std::string describe(const Attempt& attempt) const;
};

History read_history(const std::filesystem::path& record, uint32_t round);

// "table/number"
std::string describe_key(Key key);

}  // namespace torture
