// The catalogue's pages, which are also stored in mirrors.
#include <filesystem>

#include "api/fixture.h"
#include "platform/file.h"
#include "wharf/operations.h"

namespace wharf::test {
namespace {

using testing::HasSubstr;

// The catalogue has several levels, and lies among the tables' rows. Every block is damaged in turn.
TEST(Mirrors, OneDamagedBlockCostsAtMostOneTableAndTheCatalogueIsMended) {
  constexpr int table_count = 24;
  const Pace full_speed{.bytes_per_second = 0};
  const TempDir dir;
  const auto name_of = [](int table) { return key_of(table) + std::string(150, 'x'); };
  const auto put = [&](Database& database, int table) {
    std::ignore = database.update_deferred(
        [&](Transaction& writes) { writes.add(writes.create_table(name_of(table)), "count", 1); });
  };
  {
    Database database = Database::open(dir.file(), tiny_options());
    for (int table = 0; table < table_count; ++table) put(database, table);
    compact(database, {.pace = full_speed});  // so that no block has parts of two pages
  }

  const uint32_t page_bytes = tiny_options().geometry.page_bytes;
  const platform::File sound = platform::File::open(dir.file(), platform::Access::read).value();
  std::string block(page_bytes, '\0');
  int mended = 0;
  for (uint64_t offset = page_bytes; sound.read(offset, block) == page_bytes; offset += page_bytes) {
    if (block == std::string(page_bytes, '\0')) continue;
    SCOPED_TRACE(offset / page_bytes);
    const TempDir copy;
    std::filesystem::copy_file(dir.file(), copy.file());
    platform::File::open(copy.file(), platform::Access::write)
        .value()
        .write(offset, std::string(page_bytes, 'X'));
    Database database = Database::open(copy.file(), tiny_options());
    const CheckReport report = check(database, full_speed);
    int refused = 0;
    for (int table = 0; table <= table_count; ++table)
      refused += works([&] { put(database, table); }) ? 0 : 1;
    EXPECT_LE(refused, 1);
    if (report.damage.empty() || report.damage[0].owner != "the catalogue") continue;
    EXPECT_EQ(refused, 0);
    EXPECT_THAT(report.damage[0].cause, HasSubstr("nothing is lost"));
    compact(database, {.pace = full_speed});
    EXPECT_THAT(check(database, full_speed).damage, testing::IsEmpty());
    ++mended;
  }
  EXPECT_GT(mended, 10);
}

}  // namespace
}  // namespace wharf::test
