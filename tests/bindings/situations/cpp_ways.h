// Every way to read and to commit in C++, for rows or for records.
#pragma once

#include "client.h"
#include "wharf/wharf.h"

namespace wharf::test {

using Get = std::string(Snapshot&);
using Put = std::function<void(Transaction&)>;

// `prepare` is given each value before its transaction begins.
inline int serve_cpp(const Settings& settings, Get* get, const std::function<Put(Database&, Text)>& prepare) {
  std::optional<Database> opened;
  Ways ways;
  std::string found;
  const auto add = [&](const char* name, const std::function<void(Database&, const Put&)>& way) {
    ways[name] = [&, way, writes = std::string_view(name).starts_with("write")](Text value) {
      try {
        const Options options{.read_only = settings.read_only,
                              .timeout = std::chrono::milliseconds(settings.timeout_ms)};
        if (!opened) opened = Database::open(settings.path, options);
        found = value;
        way(
            *opened, writes ? prepare(*opened, value) : [&](Transaction& reads) { found = get(reads); });
        return found;
      } catch (const Error& error) {
        throw Failure{error.code() == Errc::outcome_unknown, error.what()};
      }
    };
  };
  const auto read = [&](Snapshot&& snapshot) { found = get(snapshot); };
  const auto commit = [](Transaction transaction, const Put& body) {
    body(transaction), transaction.commit();
  };
  const auto update = [](Database& db, const Put& body) { db.update(body); };
  const auto defer = [](Database& db, const Put& body) { db.wait(db.update_deferred(body)); };
  const auto many = [](Database& db, const Put& body) {
    std::vector<Ticket> tickets;
    const auto each = [&](Transaction& transaction, size_t /*index*/) { body(transaction); };
    db.update_many(2, each, tickets);
    db.wait(tickets.back());
  };
  add("read-snapshot", [&](Database& db, const Put& /*body*/) { read(db.snapshot()); });
  add("transact-begin", [&](Database& db, const Put& /*body*/) { read(db.begin()); });
  add("transact-exclusive", [&](Database& db, const Put& /*body*/) { read(db.begin_exclusive()); });
  add("transact-update", update);
  add("transact-deferred", defer);
  add("transact-many", many);
  add("write-begin", [&](Database& db, const Put& body) { commit(db.begin(), body); });
  add("write-exclusive", [&](Database& db, const Put& body) { commit(db.begin_exclusive(), body); });
  add("write-update", update);
  add("write-deferred", defer);
  add("write-many", many);
  return serve(ways);
}

}  // namespace wharf::test
