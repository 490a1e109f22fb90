#include "replica/wire.h"

#include "log/delta.h"

namespace wharf::replica {
namespace {

struct WireHeader {
  static constexpr uint64_t by_quorum = 1, is_confirmed = 2;

  uint64_t checksum = 0;
  uint64_t flags = 0;
  ClockReading clock;
};

// Any stamp will do, with the checksum that the page would have under it.
struct WireEntry {
  PageId page;
  uint16_t delta_bytes;
  uint16_t is_whole;
  LogPosition stamp;
  uint64_t page_checksum;
};
static_assert(delta_bytes_max(page_bytes_max) <= UINT16_MAX);

uint64_t seed_of(const Place& parent, const Place& place) {
  return checksum(bytes_of(place), checksum(bytes_of(parent)));
}

// A checksum shows only that these are the bytes that were sent.
bool read_entries(const Region& region, ByteSpan rest, std::vector<ForeignEntry>& entries) {
  const size_t body_bytes = region.page_bytes() - sizeof(PageHeader);
  std::vector<PageId> pages;
  while (rest.size() >= sizeof(WireEntry)) {
    const auto entry = load<WireEntry>(rest.data());
    rest = rest.subspan(sizeof entry);
    if (entry.page < first_user_page || entry.page >= limits::pages_max || entry.is_whole > 1 ||
        entry.delta_bytes > std::min(rest.size(), delta_bytes_max(body_bytes)))
      return false;
    const ByteSpan delta = rest.first(entry.delta_bytes);
    if (!for_each_run(delta, body_bytes, [](size_t /*offset*/, ByteSpan /*words*/) {})) return false;
    entries.push_back({entry.page, entry.is_whole != 0, entry.stamp, entry.page_checksum, delta});
    pages.push_back(entry.page);
    rest = rest.subspan(delta.size());
  }
  std::ranges::sort(pages);
  return rest.empty() && std::ranges::adjacent_find(pages) == pages.end();
}

}  // namespace

Shipped ship(ByteSpan record, const Place& parent, bool is_confirmed) {
  const auto header = load<RecordHeader>(record.data());
  const NodeRecord node = trailer_of(record).value().node;
  Shipped commit{{node.term, header.commit, node.digest}, {}};
  std::string& bytes = commit.bytes;
  const auto add = [&](ByteSpan part) { bytes.append(part.data(), part.size()); };
  bytes.reserve(record.size());
  add(bytes_of(WireHeader{.flags = (node.settings.has(NodeSettings::by_quorum) ? WireHeader::by_quorum : 0) |
                                   (is_confirmed ? WireHeader::is_confirmed : 0),
                          .clock = clock_of(record)}));
  for_each_entry(record, [&](uint32_t offset, const EntryHeader& entry) {
    add(bytes_of(WireEntry{entry.page(), static_cast<uint16_t>(entry.delta_bytes), entry.whole(),
                           header.position + offset, entry.page_checksum}));
    add(record.subspan(offset + entry.delta_offset(), entry.delta_bytes));
  });
  seal(bytes, seed_of(parent, commit.place));
  return commit;
}

Arrival unpack(const Region& region, const Shipped& commit, const Place& parent,
               std::vector<ForeignEntry>& entries) {
  const ByteSpan bytes = commit.bytes;
  const size_t first = entries.size();
  if (bytes.size() >= sizeof(WireHeader) && is_sealed(bytes, seed_of(parent, commit.place)) &&
      commit.place.number > parent.number && commit.place.term >= parent.term) {
    const auto [sum, flags, clock] = load<WireHeader>(bytes.data());
    if ((flags & ~(WireHeader::by_quorum | WireHeader::is_confirmed)) == 0 && clock.time <= record_time_max &&
        read_entries(region, bytes.subspan(sizeof(WireHeader)), entries)) {
      return {commit.place,
              (flags & WireHeader::by_quorum) != 0,
              (flags & WireHeader::is_confirmed) != 0,
              first,
              entries.size() - first,
              clock};
    }
  }
  fail(Errc::corrupt, region.path(), "was sent commit ", commit.place.number, " of epoch ", commit.place.term,
       ", which is damaged or does not follow commit ", parent.number,
       " of this history; nothing was appended");
}

}  // namespace wharf::replica
