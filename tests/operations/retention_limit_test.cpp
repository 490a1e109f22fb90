// Whose Options::retained_bytes_max a snapshot has.
#include "operations/fixture.h"

namespace wharf::test {
namespace {

class RetentionLimit : public testing::Test {
 protected:
  static constexpr uint64_t small = 16 << 10;

  RetentionLimit() { put_rows(Database::open(dir_.file(), tiny_options()), "t", rows(0)); }

  static Rows rows(uint64_t seed) { return numbered_rows(500, 500, seed); }

  // Whether a snapshot of the reader's outlasts the writer's changes to every row.
  static bool keeps_snapshot(Database reader, Database writer) {
    Snapshot snapshot = reader.snapshot();
    for (uint64_t seed = 1; seed <= 3; ++seed) {
      put_rows(writer, "t", rows(seed));
      writer.checkpoint();
    }
    try {
      EXPECT_TRUE(contents_of(std::move(snapshot)).at("t") == rows(0));
      return true;
    } catch (const Error& error) {
      EXPECT_EQ(error.code(), Errc::snapshot_expired);
      return false;
    }
  }

  Database open(const Options& options = {}) const { return Database::open(dir_.file(), options); }

  TempDir dir_;
};

TEST_F(RetentionLimit, IsNotLoweredByAVisitorThatHasLeft) {
  const Database service = open();
  contents_of(open({.read_only = true, .retained_bytes_max = small}).snapshot());
  EXPECT_TRUE(keeps_snapshot(service, service));
}

TEST_F(RetentionLimit, IsNotLoweredByAnotherWriter) {
  const Database service = open();
  EXPECT_TRUE(keeps_snapshot(service, open({.retained_bytes_max = small})));
}

TEST_F(RetentionLimit, OfAVisitorEndsItsOwnSnapshot) {
  const Database service = open();
  EXPECT_FALSE(keeps_snapshot(open({.read_only = true, .retained_bytes_max = small}), service));
}

TEST_F(RetentionLimit, OfAServiceAppliesToAReaderThatSetsNone) {
  const Database service = open({.retained_bytes_max = small});
  EXPECT_FALSE(keeps_snapshot(open({.read_only = true}), service));
}

}  // namespace
}  // namespace wharf::test
