#include "machine/stored_file.h"

#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/fail.h"

namespace wharf::sim {
namespace {

// Address ranges are used again, all zeros, because fresh memory is most of the cost of a short run.
std::vector<char*> spare_ranges;

char* take_range() {
  if (!spare_ranges.empty()) {
    char* range = spare_ranges.back();
    spare_ranges.pop_back();
    return range;
  }
  void* range = mmap(nullptr, StoredFile::bytes_max, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  INVARIANT(range != MAP_FAILED);
  return static_cast<char*>(range);
}

void zero(char* range, uint64_t begin, uint64_t end) {
  constexpr uint64_t by_hand_bytes_max = 2 << 20;
  constexpr uint64_t system_page_bytes_max = 64 << 10;
  const uint64_t middle = std::min(end, round_up(begin + by_hand_bytes_max, system_page_bytes_max));
  std::memset(range + begin, 0, middle - begin);
  if (middle < end) INVARIANT(madvise(range + middle, end - middle, MADV_DONTNEED) == 0);
}

}  // namespace

StoredFile::StoredFile(std::string name, bool in_memory)
    : name_(std::move(name)), in_memory_(in_memory), data_(take_range()) {}

StoredFile::~StoredFile() {
  resize(0);
  spare_ranges.push_back(data_);
}

StoredFile::Ranges::interval_type StoredFile::blocks(uint64_t offset, uint64_t size) {
  return Ranges::interval_type::right_open(offset / block_bytes * block_bytes,
                                           round_up(offset + size, block_bytes));
}

bool StoredFile::has_space(uint64_t offset, uint64_t size) const {
  return in_memory_ || boost::icl::contains(allocated_, blocks(offset, size));
}

bool StoredFile::has_place(uint64_t offset, uint64_t size) const {
  return in_memory_ || boost::icl::contains(placed_, blocks(offset, size));
}

void StoredFile::before_change(uint64_t offset, uint64_t size) {
  if (in_memory_) return;
  auto next = unsynced_.lower_bound(offset / sector_bytes);
  for (uint64_t sector = offset / sector_bytes; sector * sector_bytes < offset + size; ++sector, ++next) {
    next = unsynced_.try_emplace(next, sector);
    next->second.dirty = true;
    next->second.earlier.push_back(load<Version>(data_ + sector * sector_bytes));
  }
}

void StoredFile::restore(uint64_t sector, const Version& version) {
  has_lost_bytes_ = true;
  std::memcpy(data_ + sector * sector_bytes, version.data(), sector_bytes);
}

void StoredFile::resize(uint64_t size) {
  INVARIANT(size <= bytes_max);
  if (size < size_) {
    zero(data_, size, size_);
    allocated_ -= blocks(round_up(size, block_bytes), bytes_max);
    placed_ &= allocated_;
  }
  size_ = size;
}

void StoredFile::write(uint64_t offset, ByteSpan bytes) {
  has_unfinished_write_ = true;
  allocate(offset, bytes.size());
  before_change(offset, bytes.size());
  std::memcpy(data_ + offset, bytes.data(), bytes.size());
}

void StoredFile::truncate(uint64_t size) {
  if (size < size_ && !in_memory_) discard(size, size_ - size);
  resize(size);
}

void StoredFile::allocate(uint64_t offset, uint64_t size) {
  if (!has_space(offset, size)) allocated_ += blocks(offset, size);
  resize(std::max(size_, offset + size));
}

void StoredFile::discard(uint64_t offset, uint64_t size) {
  const uint64_t end = std::min(size_, offset + size);
  if (offset >= end) return;
  if (in_memory_) return void(std::memset(data_ + offset, 0, end - offset));
  for (const auto& range : allocated_& Ranges::interval_type::right_open(offset, end)) {
    before_change(range.lower(), range.upper() - range.lower());
    std::memset(data_ + range.lower(), 0, range.upper() - range.lower());
  }
  allocated_ -=
      Ranges::interval_type::right_open(round_up(offset, block_bytes), end / block_bytes * block_bytes);
  placed_ &= allocated_;
}

uint64_t StoredFile::take_unsent_writes(uint64_t offset, uint64_t size) {
  return std::erase_if(unsent_writes_, [&](uint64_t start) { return start - offset < size; });
}

// What lies past a durable size is gone for good, even if its write-back once failed.
void StoredFile::sync() {
  uint64_t last_block = UINT64_MAX;
  for (const auto& [sector, unsynced] : unsynced_) {
    const uint64_t offset = sector * sector_bytes;
    if (!unsynced.dirty || std::exchange(last_block, offset / block_bytes) == offset / block_bytes) continue;
    if (!has_place(offset, 1) && has_space(offset, 1)) placed_ += blocks(offset, 1);
  }
  std::erase_if(unsynced_,
                [&](const auto& entry) { return entry.second.dirty || entry.first * sector_bytes >= size_; });
  durable_size_ = size_;
}

bool StoredFile::dirty() const {
  return std::ranges::any_of(unsynced_, [](const auto& entry) { return entry.second.dirty; });
}

void StoredFile::fail_write_back(Random& random) {
  const uint64_t written_one_in = random.pick({0, 2, 8});
  std::erase_if(unsynced_,
                [&](const auto& entry) { return entry.second.dirty && random.one_in(written_one_in); });
  for (auto& [sector, unsynced] : unsynced_) unsynced.dirty = false;
}

bool StoredFile::failed_to_store(uint64_t offset, uint64_t size) const {
  for (uint64_t at = offset; at < offset + size; ++at) {
    const auto found = unsynced_.find(at / sector_bytes);
    if (found != unsynced_.end() && !found->second.dirty &&
        found->second.earlier.front()[at % sector_bytes] != data_[at])
      return true;
  }
  return false;
}

bool StoredFile::has_unstored_sectors() const {
  return std::ranges::any_of(unsynced_, [](const auto& entry) { return !entry.second.dirty; });
}

bool StoredFile::evict(Random& random) {
  const uint64_t kept_one_in = random.pick({0, 2});
  return 0 != std::erase_if(unsynced_, [&](const auto& entry) {
           const auto& [sector, unsynced] = entry;
           if (unsynced.dirty || (sector + 1) * sector_bytes > size_ || random.one_in(kept_one_in))
             return false;
           restore(sector, unsynced.earlier.front());
           return true;
         });
}

void StoredFile::garble(uint64_t sector, Random& random) {
  if ((sector + 1) * sector_bytes > size_ || !has_space(sector * sector_bytes, sector_bytes)) return;
  Version garbage;
  for (size_t at = 0; at < sector_bytes; at += sizeof(uint64_t)) store(&garbage[at], random.next());
  restore(sector, garbage);
  if (const auto unsynced = unsynced_.find(sector); unsynced != unsynced_.end())
    std::ranges::fill(unsynced->second.earlier, garbage);
}

void StoredFile::flip(uint64_t offset) {
  if (offset >= size_ || !has_space(offset, 1)) return;
  has_lost_bytes_ = true;
  data_[offset] ^= 1;
  if (const auto unsynced = unsynced_.find(offset / sector_bytes); unsynced != unsynced_.end()) {
    for (Version& version : unsynced->second.earlier) version[offset % sector_bytes] ^= 1;
  }
}

bool StoredFile::is_changing(uint64_t sector) const {
  return unsynced_.at(sector).earlier.front() != load<Version>(data_ + sector * sector_bytes);
}

void StoredFile::lose_change(uint64_t sector) {
  if ((sector + 1) * sector_bytes > size_) return;
  restore(sector, unsynced_.at(sector).earlier.front());
  unsynced_.erase(sector);
}

std::vector<uint64_t> StoredFile::dirty_sectors() const {
  std::vector<uint64_t> sectors;
  for (const auto& [sector, unsynced] : unsynced_) {
    if (unsynced.dirty) sectors.push_back(sector);
  }
  return sectors;
}

void StoredFile::cut_power(Random& random) {
  // From all sectors lost, through a few holes in what was written, to none.
  const uint64_t lost_one_in = random.pick({1, 1, 2, 4, 16, 0});
  const bool only_oldest = random.one_in(2);
  const uint64_t low = std::min(size_, durable_size_);
  const uint64_t high = std::max(size_, durable_size_);
  const uint64_t between = std::max(low, random.between(low, high) / sector_bytes * sector_bytes);
  const uint64_t surviving_size = random.pick({size_, size_, durable_size_, between});
  size_ = high;
  for (const auto& [sector, unsynced] : unsynced_) {
    if (!random.one_in(lost_one_in) && (unsynced.dirty || random.one_in(4))) continue;
    const uint64_t chosen = only_oldest ? 0 : random.below(unsynced.earlier.size());
    allocate(sector * sector_bytes, sector_bytes);
    restore(sector, unsynced.earlier[chosen]);
  }
  unsynced_.clear();
  has_lost_bytes_ |= surviving_size < size_;
  resize(surviving_size);
  durable_size_ = size_;
}

}  // namespace wharf::sim
