// What a program may do with the pointers that it is given, and from which threads.
#include <linux/magic.h>
#include <pthread.h>
#include <sys/syscall.h>

#include <atomic>
#include <cstring>
#include <fstream>
#include <thread>

#include "bindings/lmdb_fixture.h"
#include "platform/calls.h"
#include "support/child.h"
#include "support/heap.h"

namespace {
long memory_bytes = 0;  // the machine's, or 0 for the truth
}

// A sanitizer calls it before it is ready.
extern "C" __attribute__((no_sanitize("thread", "address"))) long sysconf(int name) noexcept {
  return name == _SC_PHYS_PAGES && memory_bytes != 0 ? memory_bytes / getpagesize() : __sysconf(name);
}

static bool refuses_controls = false;

extern "C" [[gnu::visibility("default")]] int control(int file, uint64_t request,
                                                      void* argument) __asm__("ioctl");
int control(int file, uint64_t request, void* argument) {
  return refuses_controls ? (errno = EOPNOTSUPP, -1)
                          : static_cast<int>(syscall(SYS_ioctl, file, request, argument));
}

namespace wharf::test {
namespace {

struct DropInPointers : DropIn {
  static void edit(std::string_view value, std::string_view bytes) {
    ASSERT_EQ(value.size(), bytes.size());
    bytes.copy(const_cast<char*>(value.data()), bytes.size());
  }
  std::string_view reserve(MDB_txn* txn, std::string_view key_text, size_t bytes) const {
    MDB_val key = to_lmdb(key_text);
    MDB_val value{bytes, nullptr};
    EXPECT_EQ(mdb_put(txn, dbi, &key, &value, MDB_RESERVE), 0);
    return text_of(value);
  }
  static bool is_in_a_file(std::string_view value) {
    std::ifstream maps("/proc/self/maps");
    const auto address = reinterpret_cast<uintptr_t>(value.data());
    for (std::string line; std::getline(maps, line);) {
      const uintptr_t end = std::stoull(line.substr(line.find('-') + 1), nullptr, 16);
      if (address < end) return line.find('/') != std::string::npos;
    }
    return false;
  }
};

TEST_F(DropInPointers, AnEditInANestedTransactionIsStoredOnlyIfAllItsParentsCommit) {
  for (const bool inner_commits : {false, true}) {
    for (const bool middle_commits : {false, true}) {
      for (const bool middle_reads : {false, true}) {
        MDB_txn* outer = begin();
        put(outer, "k", "old");
        const std::string_view outers = get(outer, "k");
        MDB_txn* middle = begin_in(outer);
        if (middle_reads) get(middle, "k");
        MDB_txn* inner = begin_in(middle);
        edit(get(inner, "k"), "new");
        inner_commits ? void(mdb_txn_commit(inner)) : mdb_txn_abort(inner);
        middle_commits ? void(mdb_txn_commit(middle)) : mdb_txn_abort(middle);
        const std::string_view expected = inner_commits && middle_commits ? "new" : "old";
        EXPECT_EQ(outers, expected);
        ASSERT_EQ(mdb_txn_commit(outer), 0);
        EXPECT_EQ(look_up("k"), expected);
      }
    }
  }
}

TEST_F(DropInPointers, AnAbortFreesANestedTransactionsRowsThoughItsCursorIsOpen) {
  MDB_txn* outer = begin();
  const int64_t before = heap_bytes();
  for (int round = 0; round < 50; ++round) {
    MDB_txn* inner = begin_in(outer);
    put(inner, "k", std::string(1 << 20, 'x'));
    MDB_cursor* cursor = nullptr;
    ASSERT_EQ(mdb_cursor_open(inner, dbi, &cursor), 0);
    MDB_val key{};
    ASSERT_EQ(mdb_cursor_get(cursor, &key, nullptr, MDB_FIRST), 0);
    mdb_txn_abort(inner);
  }
  EXPECT_LT(heap_bytes() - before, 10 << 20);
  mdb_txn_abort(outer);
}

TEST_F(DropInPointers, AReservationCanBeFilledWhileOrAfterANestedTransactionReadsIt) {
  for (const bool commits : {false, true}) {
    MDB_txn* outer = begin();
    const std::string_view room = reserve(outer, commits ? "a" : "b", 4);
    MDB_txn* inner = begin_in(outer);
    get(inner, commits ? "a" : "b");
    edit(room.substr(0, 2), "fu");
    commits ? void(mdb_txn_commit(inner)) : mdb_txn_abort(inner);
    edit(room.substr(2), "ll");
    ASSERT_EQ(mdb_txn_commit(outer), 0);
    EXPECT_EQ(look_up(commits ? "a" : "b"), "full");
  }
}

// The worker counts in each reservation for as long as the next is being made.
TEST_F(DropInPointers, NoStoreOfAnotherThreadToAReservationIsLost) {
  constexpr size_t rows = 6;
  MDB_txn* txn = begin();
  std::array<uint64_t, rows> counts{};
  std::string_view room = reserve(txn, key_of(0), 16 << 20);
  for (size_t row = 0; row < rows; ++row) {
    auto* counter = reinterpret_cast<volatile uint64_t*>(const_cast<char*>(room.data()));
    std::atomic<bool> started = false;
    const std::jthread worker([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); ++counts.at(row), started = true) *counter = *counter + 1;
    });
    while (!started) std::this_thread::yield();
    room = reserve(txn, key_of(row + 1), 16 << 20);
  }
  ASSERT_EQ(mdb_txn_commit(txn), 0);
  for (size_t row = 0; row < rows; ++row) {
    uint64_t stored = 0;
    std::memcpy(&stored, look_up(key_of(row)).data(), sizeof stored);
    EXPECT_EQ(stored, counts.at(row)) << row;
  }
}

// There a store to a mapped file needs new room, and raises SIGBUS on a full disk.
TEST_F(DropInPointers, AWritersCopiesStayOffAFileSystemThatCopiesOnWrite) {
  for (const uint32_t type : {uint32_t{EXT4_SUPER_MAGIC}, uint32_t{BTRFS_SUPER_MAGIC}}) {
    EXPECT_TRUE(Child([&] {
                  MDB_txn* txn = begin();
                  calls.file_system_type = type;
                  EXPECT_EQ(is_in_a_file(reserve(txn, "k", 40 << 20)), type == EXT4_SUPER_MAGIC);
                  mdb_txn_abort(txn);
                }).succeeds());
  }
}

// ZFS takes neither of the controls that tell ext4 from btrfs there.
TEST_F(DropInPointers, AWritersCopiesStayOffAnOverlayOnZfs) {
  EXPECT_TRUE(Child([&] {
                MDB_txn* txn = begin();
                calls.file_system_type = OVERLAYFS_SUPER_MAGIC;
                refuses_controls = true;
                EXPECT_FALSE(is_in_a_file(reserve(txn, "k", 40 << 20)));
                mdb_txn_abort(txn);
              }).succeeds());
}

TEST_F(DropInPointers, AWriterThatOutgrowsMemoryThereIsRefused) {
  EXPECT_TRUE(Child([&] {
                MDB_txn* txn = begin();
                calls.file_system_type = BTRFS_SUPER_MAGIC;
                memory_bytes = 100 << 20;
                MDB_val key = to_lmdb("k"), value{40 << 20, nullptr};
                EXPECT_EQ(mdb_put(txn, dbi, &key, &value, MDB_RESERVE), ENOMEM);
                mdb_txn_abort(txn);
                store("k", "v");
              }).succeeds());
}

TEST_F(DropInPointers, ThreadsThatShareAReadTransactionEachGetTheirOwnRows) {
  constexpr size_t rows = 300;
  load(rows);
  MDB_txn* reader = begin(MDB_RDONLY);
  std::atomic<size_t> wrong = 0;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t step = 0; step < 20 * rows; ++step) {
        if (get(reader, key_of(step % rows)) != value_of(step % rows)) ++wrong;
        if (step % rows == 0 && scan(reader).size() != rows) ++wrong;
      }
    });
  }
  threads.clear();
  EXPECT_EQ(wrong, 0);
  mdb_txn_abort(reader);
}

TEST_F(DropInPointers, ALongTransactionDoesNotCopyTheSameKeysForever) {
  load(3000);
  store("z", "value");
  MDB_txn* reader = begin(MDB_RDONLY);
  for (size_t row = 0; row < 3000; ++row) get(reader, key_of(row));
  MDB_cursor* cursor = nullptr;
  ASSERT_EQ(mdb_cursor_open(reader, dbi, &cursor), 0);
  std::array<MDB_val, 2> keys{};
  for (MDB_val& key : keys) EXPECT_EQ(mdb_cursor_get(cursor, &key, nullptr, MDB_LAST), 0);
  EXPECT_EQ(keys[0].mv_data, keys[1].mv_data);
  EXPECT_EQ(get(reader, "z"), "value");
  mdb_cursor_close(cursor);
  mdb_txn_abort(reader);
}

// So many that the table of copies is in a file.
TEST_F(DropInPointers, ALongTransactionReusesItsCopiesOfMillionsOfRows) {
  constexpr size_t rows = 2'200'000;
  MDB_txn* writer = begin();
  put(writer, "!", std::string(40 << 20, 'v'));
  for (size_t row = 0; row < rows; ++row) put(writer, key_of(row), "");
  ASSERT_EQ(mdb_txn_commit(writer), 0);
  MDB_txn* reader = begin(MDB_RDONLY);
  const void* const last = scan(reader).back().second.mv_data;
  EXPECT_EQ(get(reader, key_of(rows - 1)).data(), last);
  mdb_txn_abort(reader);
}

TEST_F(DropInPointers, TheFirst32MiBCanBeCopiedJustAfterTheirTransactionEnds) {
  load(4000);
  MDB_txn* reader = begin(MDB_RDONLY);
  get(reader, key_of(0));
  const auto rows = scan(reader);
  mdb_txn_abort(reader);
  for (size_t row = 0; row < (32 << 20) / (row_bytes + 24) - 1; ++row) {
    ASSERT_TRUE(text_of(rows[row].second) == value_of(row)) << row;
  }
}

TEST_F(DropInPointers, TheLastRowsReturnedCanBeCopiedJustAfterTheirTransactionEnds) {
  load(5000);
  for (const unsigned flags : {MDB_RDONLY, 0}) {
    MDB_txn* txn = begin(flags);
    if (flags == 0) put(txn, "z", "");
    scan(txn);
    const std::string_view earlier = get(txn, key_of(2500));
    const std::string_view last = get(txn, key_of(3500));
    mdb_txn_abort(txn);
    EXPECT_TRUE(earlier == value_of(2500));
    EXPECT_TRUE(last == value_of(3500));
  }
}

TEST_F(DropInPointers, NoCallIsACancellationPoint) {
  const TempDir other;
  const TempDir copy;
  EXPECT_TRUE(Child([&] {
                std::thread([&] {
                  pthread_cancel(pthread_self());
                  MDB_env* own = nullptr;
                  mdb_env_create(&own);
                  const int code = mdb_env_open(own, other.path().c_str(), MDB_NOLOCK, 0600) |
                                   mdb_env_copy(own, copy.path().c_str());
                  mdb_env_close(own);
                  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
                  EXPECT_EQ(code, 0);
                }).join();
              }).succeeds());
}

}  // namespace
}  // namespace wharf::test
