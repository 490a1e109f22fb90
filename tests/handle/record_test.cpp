// Records whose checksums hold, but that no commit writes, and the checksums of pages in them.
#include "log/record.h"

#include <string>
#include <vector>

#include "api/fixture.h"
#include "base/page_image.h"
#include "log/delta.h"
#include "support/random.h"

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

TEST(PageChecksums, FollowFromTheWordsThatChange) {
  Random random(7);
  for (const size_t page_bytes : {page_bytes_min, 4096U, page_bytes_max}) {
    std::vector<char> page(page_bytes);
    const MutableBytes body = body_of(MutableBytes(page));
    stamp_page(page, 9, LogPosition{random.next()});
    for (int round = 0; round < 200; ++round) {
      const PageHeader old = header_of(page);
      PageChange change(page_bytes);
      for (const size_t word : {size_t{0}, random.next() % (body.size() / 8), body.size() / 8 - 1}) {
        std::string words(8 * std::min(1 + random.next() % 9, body.size() / 8 - word), '\0');
        for (char& byte : words) byte = static_cast<char>(random.next());
        change.add(8 * word, &body[8 * word], words);
        std::ranges::copy(words, &body[8 * word]);
      }
      const LogPosition stamp{random.next()};
      ASSERT_EQ(change.checksum_after(old.checksum, old.stamp, stamp), stamp_page(page, 9, stamp));
    }
  }
}

}  // namespace
}  // namespace wharf::test
