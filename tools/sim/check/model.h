// The database as an array of digests, on which transactions run one at a time.
#pragma once

#include <compare>
#include <optional>
#include <vector>

#include "check/history.h"

namespace wharf::sim {

class Model {
 public:
  // An operation whose recorded result is not the model's.
  struct Mismatch {
    Operation recorded;
    Operation expected;
  };

  Model(int tables, Key keys) : keys_(keys), table_ids_(tables), rows_(tables * keys) {}
  auto operator<=>(const Model&) const = default;  // NOLINT(modernize-use-nullptr): a false alarm

  // Runs the record's operations as its commit, up to the first mismatch.
  std::optional<Mismatch> commit(const Record& record) { return run(record, true); }
  // Whether the record read what a transaction that starts here would.
  std::optional<Mismatch> observe(const Record& record) const { return Model(*this).run(record, false); }

 private:
  std::optional<Mismatch> run(const Record& record, bool committing);
  Operation apply(Operation operation);
  Digest* rows(int table) { return &rows_[table * keys_]; }

  Key keys_;
  std::vector<uint64_t> table_ids_;
  std::vector<Digest> rows_;
};

}  // namespace wharf::sim
