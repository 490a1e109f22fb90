// BackupOptions::allow_damage.
#include <set>

#include "base/fail.h"
#include "operations/fixture.h"

namespace wharf::test {
namespace {

class BackupOfDamage : public testing::Test {
 protected:
  static constexpr uint32_t page_bytes = Geometry::tiny().page_bytes;

  BackupOfDamage() {
    rows_["large"] = std::string(3000, 'v') + "needle";
    Database database = open(path_);
    put_rows(database, "t", rows_);
    compact(database, {.pace = full_speed});
  }

  static Database open(const std::string& path) { return Database::open(path, tiny_options()); }
  // Every other row must be right.
  std::vector<std::string> unreadable_keys(Database database) const {
    Snapshot snapshot = database.snapshot();
    const Table table = snapshot.find_table("t").value();
    std::vector<std::string> keys;
    for (const auto& row : rows_) {
      if (caught([&] { EXPECT_EQ(snapshot.get(table, row.first), row.second); }, Errc::corrupt))
        keys.push_back(row.first);
    }
    return keys;
  }

  TempDir dir_;
  std::string path_ = dir_.file(), saved_ = dir_.file("saved"), restored_ = dir_.file("restored");
  Rows rows_ = numbered_rows(30, 100);
  BackupOptions allowing_{.pace = full_speed, .allow_damage = true};
};

TEST_F(BackupOfDamage, RestoresExactlyTheRowsThatCouldBeReadWhicheverBlockIsDamaged) {
  const std::string sound = read_file(path_);
  std::set<size_t> losses;
  for (size_t at = 4096; at < sound.size(); at += page_bytes) {
    if (sound.substr(at, page_bytes) == std::string(page_bytes, '\0')) continue;
    const TempDir round;
    write_file(round.file(), std::string(sound).replace(at, page_bytes, page_bytes, 'X'));
    Database database = open(round.file());
    const BackupInfo info = backup(database, round.file("saved"), allowing_);
    EXPECT_EQ(restore({round.file("saved")}, round.file("restored")).lost_pages, info.lost_pages);
    const std::vector<std::string> lost = unreadable_keys(database);
    EXPECT_EQ(unreadable_keys(open(round.file("restored"))), lost) << at;
    EXPECT_EQ(info.lost_pages != 0, !lost.empty()) << at;
    losses.insert(lost.size());
  }
  EXPECT_THAT(losses, testing::IsSupersetOf({size_t{0}, size_t{1}, rows_.size()}))
      << "nothing, a value, and the root";
}

TEST_F(BackupOfDamage, ReplacesNoBackupAndTakesIncrementsOnceTheTableIsDropped) {
  Database database = open(path_);
  const BackupInfo sound = backup(database, dir_.file("sound"));
  database.close();
  spoil_every(path_, "needle");
  database = open(path_);
  EXPECT_THAT([&] { backup(database, saved_); }, FailsWith(Errc::corrupt));
  EXPECT_THAT([&] { backup(database, dir_.file("sound"), allowing_); },
              FailsWith(Errc::corrupt, "untouched"));
  EXPECT_EQ(verify_backup(dir_.file("sound")).lost_pages, 0);
  const BackupInfo damaged = backup(database, saved_, allowing_);
  allowing_.since = sound.next_since;
  EXPECT_THAT([&] { backup(database, dir_.file("next"), allowing_); },
              FailsWith(Errc::invalid_argument, "full"));

  restore({saved_}, restored_);
  for (Database copy : {database, open(restored_)}) {
    EXPECT_EQ(check(copy, full_speed).damage.size(), 1);
    copy.update([](Transaction& txn) { txn.drop_table(txn.find_table("t").value()); });
    put_rows(copy, "t", rows_);
    compact(copy, {.pace = full_speed});
    expect_sound(copy);
  }
  backup(database, dir_.file("next"), {.since = damaged.next_since});
  EXPECT_EQ(restore({saved_, dir_.file("next")}, dir_.file("mended")).lost_pages, 0);
  EXPECT_THAT(unreadable_keys(open(dir_.file("mended"))), testing::IsEmpty());
  expect_sound(open(dir_.file("mended")));
}

}  // namespace
}  // namespace wharf::test
