#include "log/old_sectors.h"

#include <array>

#include "log/record.h"

namespace wharf {

// With this seed the checksum of any number of zeros is all ones.
SectorSum sum_of_sector(ByteSpan sector) {
  return static_cast<SectorSum>(~checksum(sector.first(disk_sector_bytes), UINT64_MAX));
}

SectorSums::SectorSums(const Region& region, uint32_t segment)
    : region_(region),
      block_(region->segments.blocks[segment % segments_max]),
      sectors_(region.header().segment_bytes / disk_sector_bytes) {}

char* SectorSums::table() const {
  const uint64_t word = block_.sums.load();
  return word == 0 ? nullptr : region_.staging(word / 8, sectors_ * sizeof(SectorSum));
}

// New memory is zeros, and costs nothing until it is touched.
void SectorSums::clear() const {
  const size_t bytes = sectors_ * sizeof(SectorSum);
  if (char* const sums = table()) {
    platform::copy_shared(sums, std::vector<char>(bytes).data(), bytes);
  } else {
    block_.sums.store(region_.allocate_staging(bytes) | 1);
  }
}

void SectorSums::note(uint32_t offset, ByteSpan sectors) const {
  char* const stored = table();
  PROTOCOL(region_, stored != nullptr && offset + sectors.size() <= sectors_ * disk_sector_bytes);
  std::array<SectorSum, 64> sums;
  for (size_t first = offset / disk_sector_bytes, count; !sectors.empty(); first += count) {
    for (count = 0; count < sums.size() && !sectors.empty(); sectors = sectors.subspan(disk_sector_bytes))
      sums[count++] = sum_of_sector(sectors);
    platform::copy_shared(stored + first * sizeof(SectorSum), sums.data(), count * sizeof(SectorSum));
  }
}

std::vector<SectorSum> SectorSums::used() const {
  const char* const stored = table();
  if (stored == nullptr) return {};
  std::vector<SectorSum> sums(std::min<size_t>(block_.zeroed.load() / disk_sector_bytes, sectors_));
  if (!sums.empty()) platform::copy_shared(sums.data(), stored, sums.size() * sizeof(SectorSum));
  while (!sums.empty() && sums.back() == 0) sums.pop_back();
  sums.resize(round_up(sums.size(), 2));
  return sums;
}

uint32_t SectorSums::count_unchanged(uint32_t offset, ByteSpan record) const {
  const char* const stored = table();
  const size_t end = std::min<size_t>((offset + record.size()) / disk_sector_bytes, sectors_);
  uint32_t count = 0;
  for (size_t sector = round_up(offset + sizeof(RecordHeader), disk_sector_bytes) / disk_sector_bytes;
       stored != nullptr && sector < end; ++sector) {
    SectorSum old = 0;
    platform::copy_shared(&old, stored + sector * sizeof old, sizeof old);
    if (old == sum_of_sector(record.subspan(sector * disk_sector_bytes - offset))) ++count;
  }
  return count;
}

}  // namespace wharf
