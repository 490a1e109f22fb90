// Makes allocation number n fail, for every n.
#include <cstdlib>
#include <new>

#include "api/fixture.h"
#include "txn/sorted_map.h"

namespace {

thread_local int64_t allocations_until_failure = -1;  // never, once it is negative
thread_local bool failure_lasts = false;

void* allocate(size_t bytes, size_t alignment) {
  void* memory = nullptr;
  if (allocations_until_failure == 0 && failure_lasts) throw std::bad_alloc();
  if (allocations_until_failure-- == 0 ||
      posix_memalign(&memory, std::max(alignment, sizeof memory), std::max<size_t>(bytes, 1)) != 0) {
    throw std::bad_alloc();
  }
  return memory;
}

}  // namespace

void* operator new(size_t bytes) {
  return allocate(bytes, alignof(std::max_align_t));
}
void* operator new(size_t bytes, std::align_val_t alignment) {
  return allocate(bytes, static_cast<size_t>(alignment));
}
void* operator new[](size_t bytes) {
  return operator new(bytes);
}
// The library's own calls the first, but ASan's does not, and its memory would then be freed here.
void* operator new(size_t bytes, const std::nothrow_t& /*tag*/) noexcept try {
  return operator new(bytes);
} catch (const std::bad_alloc&) {
  return nullptr;
}
// Inlined, these two would look to the compiler like a free of what came from new.
[[gnu::noinline]] void operator delete(void* memory) noexcept {
  std::free(memory);
}
[[gnu::noinline]] void operator delete(void* memory, size_t /*bytes*/) noexcept {
  std::free(memory);
}
void operator delete(void* memory, std::align_val_t /*alignment*/) noexcept {
  std::free(memory);
}
void operator delete(void* memory, size_t /*bytes*/, std::align_val_t /*alignment*/) noexcept {
  std::free(memory);
}
void operator delete[](void* memory) noexcept {
  std::free(memory);
}
void operator delete[](void* memory, size_t /*bytes*/) noexcept {
  std::free(memory);
}

namespace wharf::test {
namespace {

enum class Told { committed, not_committed, unknown };

class Allocation : public TinyApi {
 protected:
  using Write = std::function<void(Database&, const Rows&)>;

  // Each run has a new handle, whose buffers have yet to grow.
  void sweep(uint64_t row_count, const Write& write) {
    write(db(), numbered_rows(row_count, 99));
    for (int64_t failing = 0;; ++failing) {
      const Rows before = rows();
      const Rows after = numbered_rows(row_count, 100, failing * row_count);
      Database victim = Database::open(path(), options_);
      allocations_until_failure = failing;
      const Told told = attempt([&] { write(victim, after); });
      const bool failed = std::exchange(allocations_until_failure, -1) < 0;

      // The handle still works, and holds nothing that another needs.
      victim.update([&](Transaction& transaction) { transaction.put(other_, "victim", "x"); });
      db().update([&](Transaction& transaction) { transaction.put(other_, "bystander", "x"); });
      const Rows found = rows();
      ASSERT_TRUE((told != Told::committed && found == before) ||
                  (told != Told::not_committed && found == after))
          << "allocation " << failing << " failed, and the outcome was " << static_cast<int>(told);
      ASSERT_TRUE(failed || told == Told::committed);
      if (!failed) return;
    }
  }

  Write by_update() {
    return [this](Database& database, const Rows& rows) {
      database.update([&](Transaction& transaction) { put_all(transaction, table_, rows); });
    };
  }

  static Told attempt(const auto& call) {
    try {
      call();
      return Told::committed;
    } catch (const std::bad_alloc&) {
      return Told::not_committed;
    } catch (const Error& error) {
      allocations_until_failure = -1;
      EXPECT_EQ(error.code(), Errc::outcome_unknown) << error.what();
      return Told::unknown;
    }
  }

 private:
  Table other_ = db().table("other");
};

TEST_F(Allocation, AFailureAnywhereInASmallCommitIsToldTruly) {
  sweep(20, by_update());
}

TEST_F(Allocation, AFailureAnywhereInALargeCommitIsToldTruly) {
  sweep(250, by_update());
  EXPECT_GT(times_reached("txn.published"), 0);
}

TEST_F(Allocation, AFailureAnywhereInAnExclusiveTransactionEndsIt) {
  sweep(20, [this](Database& database, const Rows& rows) {
    Transaction transaction = database.begin_exclusive();
    put_all(transaction, table_, rows);
    transaction.commit();
  });
}

// With no memory left, not even an error's message can be made.
TEST_F(Allocation, ACommitThatRunsOutOfMemoryForGoodIsToldTruly) {
  Told told = Told::not_committed;
  for (int64_t failing = 0; told != Told::committed; ++failing) {
    Transaction transaction = Database::open(path(), options_).begin();
    transaction.put(table_, key_of(failing), "v");
    failure_lasts = true;
    allocations_until_failure = failing;
    told = attempt([&] { transaction.commit(); });
    allocations_until_failure = -1;
    failure_lasts = false;
    const bool is_there = db().begin_exclusive().get(table_, key_of(failing)).has_value();
    ASSERT_EQ(is_there, told != Told::not_committed) << "allocation " << failing;
  }
}

// The caller of a C or Python function may well go on after it has run out of memory.
TEST_F(Allocation, AWriteThatFailsLeavesItsTransactionAsItWas) {
  const std::string long_name(200, 'n');
  const std::vector<std::function<void(Transaction&)>> writes = {
      [&](Transaction& transaction) {
        transaction.erase(table_, Range{key_of(5), key_of(25)});
      },
      [&](Transaction& transaction) { transaction.drop_table(table_); },
      [&](Transaction& transaction) { transaction.create_table(long_name); }};
  Rows expected = numbered_rows(30, 10);
  expected.erase(expected.find(key_of(10)), expected.find(key_of(20)));
  expected[key_of(7)] = "changed";

  for (const auto& write : writes) {
    for (int64_t failing = 0;; ++failing) {
      load(numbered_rows(30, 10));
      Transaction transaction = db().begin();
      transaction.erase(table_, Range{key_of(10), key_of(20)});
      transaction.put(table_, key_of(7), "changed");
      std::ignore = transaction.savepoint();  // so that each step of a write allocates
      allocations_until_failure = failing;
      const Told told = attempt([&] { write(transaction); });
      allocations_until_failure = -1;
      if (told == Told::committed) break;
      transaction.commit();
      ASSERT_EQ(rows(), expected) << "allocation " << failing;
      ASSERT_FALSE(db().snapshot().find_table(long_name)) << "allocation " << failing;
    }
  }
}

TEST_F(Allocation, AbandoningABulkLoadSurvivesAFailure) {
  std::optional<BulkLoader> loader = db().bulk_load(table_);
  allocations_until_failure = 0;
  loader.reset();
  EXPECT_LT(std::exchange(allocations_until_failure, -1), 0);
  reopen();  // its pages are freed once this handle has closed
}

// The queue of a lane's staged records allocates only now and then.
TEST_F(Allocation, AFailureInAWarmHandleIsToldTruly) {
  for (int64_t committed = 1; committed <= 500; ++committed) {
    Told told = Told::not_committed;
    for (int64_t failing = 0; told == Told::not_committed; ++failing) {
      allocations_until_failure = failing;
      told = attempt([&] {
        std::ignore =
            db().update_deferred([&](Transaction& transaction) { transaction.add(table_, "count", 1); });
      });
      allocations_until_failure = -1;
    }
    ASSERT_EQ(told, Told::committed) << "commit " << committed;
  }
  db().update([&](Transaction& transaction) { EXPECT_EQ(counter_in(transaction, table_, "count"), 500); });
}

// The trees of a load share one queue of pages.
TEST_F(Allocation, ASwitchOfTablesThatFailsLeavesItsLoadWhole) {
  const Rows expected = numbered_rows(1500, 100);
  const Table second = db().table("second");
  Told told = Told::not_committed;
  for (int64_t failing = 0; told != Told::committed; ++failing) {
    db().update([&](Transaction& transaction) { transaction.erase(table_, Range{}); });
    BulkLoader loader = db().bulk_load(table_);
    for (const auto& [key, value] : expected) loader.append(key, value);
    allocations_until_failure = failing;
    told = attempt([&] { loader.switch_to(second); });
    if (std::exchange(allocations_until_failure, -1) < 0) told = Told::not_committed;
    loader.commit();
    ASSERT_TRUE(rows() == expected) << "allocation " << failing;
  }
}

// With no savepoint there is no way back, so a range erase must not fail once it has begun to remove rows.
TEST_F(Allocation, RemovingATransactionsOwnRowsNeedsNoMemory) {
  struct Scarce : std::pmr::monotonic_buffer_resource {
    void* do_allocate(size_t bytes, size_t alignment) override {
      if (is_used_up) throw std::bad_alloc();
      return monotonic_buffer_resource::do_allocate(bytes, alignment);
    }
    bool is_used_up = false;
  } memory;
  const Rows own = numbered_rows(500, 1);
  const auto no_undo = [](const auto& /*step*/) {};
  txn::SortedMap<int> map(&memory);
  for (const auto& [key, value] : own) map.assign(key, 0, std::identity(), no_undo);
  memory.is_used_up = true;
  for (auto row = map.begin(); row != map.end();) row = map.erase(row, no_undo);
  EXPECT_TRUE(map.empty());
}

// A transaction remembers where its last seek ended, so that the next need not pass its erased rows again.
TEST_F(Allocation, ASeekThatFailsMakesNoLaterOneSkipARow) {
  const std::string first(40, 'a'), last(40, 'b'), erased(40, 'c');
  for (const std::string& key : {first, last, erased}) put(key, "v");
  Told told = Told::not_committed;
  for (int64_t failing = 0; told != Told::committed; ++failing) {
    Transaction transaction = Database::open(path(), options_).begin();
    transaction.erase(table_, erased);
    Cursor cursor = transaction.scan(table_);
    allocations_until_failure = failing;
    told = attempt([&] { cursor.last(); });
    allocations_until_failure = -1;
    ASSERT_TRUE(cursor.last());
    EXPECT_EQ(cursor.key(), last) << "allocation " << failing;
  }
}

}  // namespace
}  // namespace wharf::test
