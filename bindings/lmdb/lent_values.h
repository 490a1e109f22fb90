// The values that a write transaction's caller may change through a pointer.
//
// LMDB's pointers lead into the pages that it will commit. So a program can fill several reservations in any
// order, or edit a value that it got. Here such a copy stands for its row until the row is next put or
// deleted, and is stored at the commit.
//
// A nested transaction is lent copies of what its parents were lent, so that its abort undoes its edits.
#pragma once

#include <map>
#include <memory_resource>

#include "lmdb/returned_rows.h"

namespace wharf::lmdb {

class LentValues final : std::pmr::memory_resource {
 public:
  explicit LentValues(ReturnedRows& memory) : memory_(memory) {}

  std::optional<Bytes> find(Table table, Bytes stored_key) const;
  // The row for the innermost transaction's caller, if it has been lent before.
  std::optional<Row> lend_again(Table table, Bytes stored_key);
  void lend(Table table, Bytes stored_key, Row lasting_row);
  void forget(Table table, Bytes stored_key);
  void forget(Table table);
  // Puts those that differ from the transaction's rows, and returns whether any did.
  bool store(Transaction& transaction) const;

  // For a forked child. The entries may lie in a file that its parent goes on changing, so it never looks at them again.
  void disown() noexcept;

  // These pair up, around each nested transaction.
  void begin_nested() { marks_.push_back({undo_.size(), loans_made_}); }
  void commit_nested() noexcept;
  void abort_nested();

 private:
  using Key = std::pair<uint64_t, Bytes>;
  struct Loan {
    Row row;
    uint64_t number;  // in the order of lending
  };
  using Values = std::pmr::map<Key, Loan>;
  struct Mark {
    size_t undo;
    uint64_t first_loan;
  };
  // A nested transaction's copy of a parent's loan.
  struct Copy {
    Key key;
    uint64_t number;
    Loan source;
    Bytes first_bytes;
  };

  bool is_inherited(const Loan& loan) const {
    return !marks_.empty() && loan.number < marks_.back().first_loan;
  }
  void give_back(const Copy& copy) noexcept;
  Values::iterator erase(Values::iterator entry);

  // The map has an entry for each row read, so it must be as evictable as the copies are.
  void* do_allocate(size_t bytes, size_t /*alignment*/) override { return memory_.allocate_linked(bytes); }
  void do_deallocate(void* /*block*/, size_t /*bytes*/, size_t /*alignment*/) override {}
  bool do_is_equal(const memory_resource& other) const noexcept override { return this == &other; }

  ReturnedRows& memory_;
  Values values_{this};
  uint64_t loans_made_ = 0;
  std::vector<std::pair<Key, std::optional<Loan>>> undo_;  // what each key had before
  std::vector<Copy> copies_;
  std::vector<Mark> marks_;
};

}  // namespace wharf::lmdb
