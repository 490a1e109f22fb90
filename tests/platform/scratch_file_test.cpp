// The scratch file of a large transaction, on a disk that fails, damages or misreads it.
#include <fcntl.h>
#include <unistd.h>

#include "operations/fixture.h"
#include "platform/calls.h"

namespace wharf::test {
namespace {

class ScratchFiles : public testing::Test {
 protected:
  void in_child(
      const std::function<void(Database&, Table)>& work, const std::function<void()>& before_open = [] {}) {
    Child child([&] {
      before_open();
      Database database = Database::open(dir_.file());
      const Table table = database.table("t");
      instrumented::always_choose("txn.spill");
      work(database, table);
    });
    EXPECT_TRUE(child.succeeds());
  }

  bool is_scratch(const std::string& text) const {
    return text.find(folder_) != std::string::npos && text.ends_with("(deleted)");
  }

  bool is_scratch(int descriptor) const {
    std::error_code gone;
    return is_scratch(fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), gone).string());
  }

  // Changes those files, as a disk might. It gives their number.
  size_t change_scratch_files(const std::function<void(std::string&)>& change) const {
    size_t count = 0;
    for (const fs::directory_entry& entry : fs::directory_iterator("/proc/self/fd")) {
      if (std::error_code gone; !is_scratch(fs::read_symlink(entry, gone).string())) continue;
      std::string bytes(fs::file_size(entry), '\0');
      const int descriptor = std::stoi(entry.path().filename());
      EXPECT_EQ(pread(descriptor, bytes.data(), bytes.size(), 0), std::ssize(bytes));
      change(bytes);
      EXPECT_EQ(pwrite(descriptor, bytes.data(), bytes.size(), 0), std::ssize(bytes));
      EXPECT_EQ(ftruncate(descriptor, std::ssize(bytes)), 0);
      ++count;
    }
    return count;
  }

  void replace_in_scratch_files(const std::string& from, const std::string& to) const {
    size_t places = 0;
    change_scratch_files([&](std::string& bytes) {
      for (size_t at = 0; (at = bytes.find(from, at)) != std::string::npos; ++places)
        bytes.replace(at, from.size(), to);
    });
    EXPECT_GT(places, 0);
  }

  // It has a marked row, which has left memory.
  static Transaction spilled(Database& database, Table table) {
    Transaction transaction = database.begin();
    for (const auto& [key, value] : numbered_rows(1000, 1000)) transaction.put(table, "a" + key, value);
    transaction.put(table, "marked", "---sound");
    for (const auto& [key, value] : numbered_rows(20'000, 200)) transaction.put(table, "z" + key, value);
    return transaction;
  }

  static auto FailsForTheFile() { return FailsWith(Errc::io, "scratch file"); }

  const TempDir dir_;
  const std::string folder_ = fs::canonical(dir_.path()).string() + "/";
};

TEST_F(ScratchFiles, WhatTheDiskFailedToStoreIsStillReadAndCommitted) {
  static std::atomic<int> failures = 0;  // the hook outlasts this function
  const auto before_open = [&] {
    calls.error_of_sync = [&](int descriptor) {
      if (!is_scratch(descriptor)) return 0;
      ++failures;
      return EIO;
    };
  };
  const auto work = [&](Database& database, Table table) {
    const Rows rows = numbered_rows(4000, 1000);
    Transaction transaction = database.begin();
    for (const auto& [key, value] : rows) transaction.put(table, key, value);
    EXPECT_GT(failures, 0);
    EXPECT_GT(change_scratch_files([](std::string& bytes) { std::ranges::fill(bytes, 0); }), 0);
    EXPECT_EQ(std::ranges::count_if(
                  rows, [&](auto& row) { return transaction.get(table, row.first) != row.second; }),
              0);
    transaction.commit();
    EXPECT_TRUE(contents_of(database.snapshot())["t"] == rows);
  };
  in_child(work, before_open);
}

TEST_F(ScratchFiles, WhatTheDiskHasDamagedIsNotCommitted) {
  in_child([&](Database& database, Table table) {
    Transaction transaction = spilled(database, table);
    replace_in_scratch_files("---sound", "!--sound");
    EXPECT_THAT([&] { transaction.commit(); }, FailsForTheFile());
    EXPECT_THAT(contents_of(database.snapshot())["t"], testing::IsEmpty());
  });
}

TEST_F(ScratchFiles, ADamagedValueIsNotRead) {
  in_child([&](Database& database, Table table) {
    Transaction transaction = spilled(database, table);
    replace_in_scratch_files("---sound", "!--sound");
    EXPECT_THAT([&] { return transaction.get(table, "marked"); }, FailsForTheFile());
    Cursor cursor = transaction.scan(table);
    EXPECT_THAT([&] { cursor.seek("marked"); }, FailsForTheFile());
    EXPECT_THAT([&] { cursor.seek_before("n"); }, FailsForTheFile());
    EXPECT_THAT(
        [&] {
          for (cursor.first(); cursor.valid();) cursor.next();
        },
        FailsForTheFile());
  });
}

TEST_F(ScratchFiles, ARowWithADamagedKeyDoesNotPassForAbsent) {
  in_child([&](Database& database, Table table) {
    Transaction transaction = spilled(database, table);
    replace_in_scratch_files("marked", "marred");
    EXPECT_THAT([&] { return transaction.get(table, "marked"); }, FailsForTheFile());
    EXPECT_THAT([&] { transaction.add(table, "marked", 1); }, FailsForTheFile());
  });
}

TEST_F(ScratchFiles, DamageThatPassesLeavesNoTraceInTheCommit) {
  in_child([&](Database& database, Table table) {
    Transaction transaction = spilled(database, table);
    const auto copy = [&] { transaction.put(table, "copy", transaction.get(table, "marked").value()); };
    replace_in_scratch_files("---sound", "!--sound");
    EXPECT_THAT(copy, FailsForTheFile());
    EXPECT_THAT([&] { transaction.erase(table, Range{}); }, FailsForTheFile());  // after its first rows
    replace_in_scratch_files("!--sound", "---sound");
    if (!transaction.get(table, "copy")) copy();
    transaction.commit();
    Rows rows = contents_of(database.snapshot())["t"];
    EXPECT_EQ(rows["copy"], "---sound");
    EXPECT_EQ(rows.size(), 21'002);
  });
}

TEST_F(ScratchFiles, AFileThatCannotBeReadGivesAnError) {
  in_child([&](Database& database, Table table) {
    Transaction transaction = spilled(database, table);
    change_scratch_files([](std::string& bytes) { bytes.clear(); });
    EXPECT_THAT([&] { return transaction.get(table, "marked"); }, FailsForTheFile());
    EXPECT_THAT([&] { transaction.commit(); }, FailsForTheFile());
    database.update([&](Transaction& next) { next.put(table, "next", "row"); });
    EXPECT_EQ(contents_of(database.snapshot())["t"], (Rows{{"next", "row"}}));
  });
}

TEST_F(ScratchFiles, AReadThatFailsIsAnErrorAndOneThatGoesWrongIsRepeated) {
  static std::atomic<int> reads = 0;
  const auto before_open = [&] {
    calls.after_read = [&](int descriptor, char* bytes, size_t size) {
      if (!is_scratch(descriptor)) return 0;
      if (++reads % 2 == 1) bytes[size / 2] ^= 1;
      return reads <= 2 ? EIO : 0;  // File::read tries twice
    };
  };
  const auto work = [&](Database& database, Table table) {
    const Rows rows = numbered_rows(4000, 100);
    Transaction transaction = database.begin();
    for (const auto& [key, value] : rows) transaction.put(table, key, value);
    EXPECT_THAT([&] { return transaction.get(table, key_of(0)); }, FailsForTheFile());
    EXPECT_EQ(transaction.get(table, key_of(0)), rows.at(key_of(0)));
    EXPECT_EQ(reads, 4);
    transaction.commit();
    EXPECT_TRUE(contents_of(database.snapshot())["t"] == rows);
  };
  in_child(work, before_open);
}

}  // namespace
}  // namespace wharf::test
