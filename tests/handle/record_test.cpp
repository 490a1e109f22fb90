// Records whose checksums hold, but that no commit writes.
#include "log/record.h"

#include <string>

#include "api/fixture.h"
#include "base/page.h"
#include "log/delta.h"

namespace wharf::test {
namespace {

void check_commit_with_delta_of(uint32_t delta_bytes) {
  EntryHeader entry{};
  entry.delta_bytes = delta_bytes;
  RecordHeader header{};
  header.position = start_of(1) + opening_record_bytes;
  header.bytes = sizeof header + entry.bytes();
  header.kind = RecordKind::commit;
  std::string record(header.bytes, '\0');
  store(record.data(), header);
  store(&record[sizeof header], entry);
  check_record("log", record);
}

TEST(Record, ADeltaOfAnImpossibleSizeIsDamage) {
  for (const uint32_t bytes : {0U, 12U, page_bytes_max + 4})
    EXPECT_NO_THROW(check_commit_with_delta_of(bytes)) << bytes;
  for (const uint32_t bytes : {1U, 14U, 2 * page_bytes_max})
    EXPECT_THAT([&] { check_commit_with_delta_of(bytes); }, FailsWith(Errc::corrupt, "malformed")) << bytes;
}

}  // namespace
}  // namespace wharf::test
