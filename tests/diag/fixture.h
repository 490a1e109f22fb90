#pragma once

#include "api/fixture.h"
#include "api/state.h"
#include "wharf/diagnostics.h"

namespace wharf::test {

using namespace std::chrono_literals;

inline const diag::Recorder& recorder_of(const Database& database) {
  return Database::State::engine_behind(database).handle().diag();
}

inline std::chrono::nanoseconds time_in(const CommitWaits& waits, const std::string& phase) {
  return std::ranges::find(waits.phases, phase, &CommitWaits::Share::phase)->time;
}

class Diagnostics : public Api {
 protected:
  Diagnostics() : Api({.label = "test"}) {}

  Database open_as(const std::string& label, std::chrono::nanoseconds timeout = patience) const {
    return Database::open(path(), {.timeout = timeout, .label = label});
  }
  void put_through(Database& database, Bytes key, Bytes value) const {
    database.update([&](Transaction& transaction) { transaction.put(table_, key, value); });
  }
  // This test's own handle loses to `winner`.
  void conflict_over(const std::string& key, Database& winner) {
    Transaction loser = db().begin();
    loser.put(table_, "elsewhere", loser.get(table_, key).value_or(""));
    put_through(winner, key, std::to_string(++changes_));
    EXPECT_THAT([&] { loser.commit(); }, FailsWith(Errc::conflict));
  }
  // The first of that cause that names a handle with that label, once there is one.
  Trouble await_trouble(const std::string& cause, const std::string& label) {
    Trouble found;
    EXPECT_TRUE(eventually([&] {
      for (const Trouble& trouble : diagnose(db()).troubles) {
        if (trouble.cause == cause && trouble.handle && trouble.handle->label == label)
          return found = trouble, true;
      }
      return false;
    })) << cause;
    return found;
  }
  std::optional<OpenTransaction> transaction_of(const std::string& label) {
    for (const OpenTransaction& one : diagnose(db()).transactions) {
      if (one.handle.label == label) return one;
    }
    return std::nullopt;
  }
  bool comes_to_wait(const std::string& waiter, const std::string& phase, const std::string& holder) {
    return eventually([&] {
      const std::optional<OpenTransaction> one = transaction_of(waiter);
      return one && one->phase == phase && one->waits_for && one->waits_for->label == holder;
    });
  }
  RecordedError error_named(const std::string& name) {
    for (const RecordedError& error : diagnose(db()).errors) {
      if (error.name == name) return error;
    }
    return {};
  }
  std::string table_name() { return db().snapshot().table_names().at(0); }

 private:
  int changes_ = 0;
};

}  // namespace wharf::test
