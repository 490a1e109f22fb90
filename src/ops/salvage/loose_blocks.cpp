#include "ops/salvage/loose_blocks.h"

#include "base/fail.h"
#include "base/page_image.h"
#include "log/bad_blocks.h"
#include "ops/meter.h"
#include "wharf/limits.h"

namespace wharf::ops {
namespace {

constexpr uint32_t read_ahead_blocks = 256;

// An image's seal leaves the high half of a page's checksum as it was.
bool is_sealed_page(ByteSpan block) {
  const PageHeader header = header_of(block);
  return header.id >= first_user_page && header.id < limits::pages_max &&
         (header.checksum ^ page_checksum(block, header.id)) >> 32 == 0;
}

bool read_block(const platform::File& file, uint64_t block, MutableBytes into) {
  size_t bytes = 0;
  unrecorded(
      "the caller passes over such a block", [&] { bytes = file.read(block * into.size(), into); }, Errc::io);
  return bytes == into.size();
}

}  // namespace

LooseBlocks::LooseBlocks(const platform::File& file, uint32_t page_bytes, std::optional<uint64_t> database_id)
    : file_(file) {
  std::vector<char> bytes(page_bytes);
  const uint64_t end = std::min<uint64_t>(file.status().size / page_bytes, UINT32_MAX);
  for (uint32_t block = 1; block < end; ++block) {
    if (block % read_ahead_blocks == 1)
      file.start_read(uint64_t{block} * page_bytes, uint64_t{2} * read_ahead_blocks * page_bytes);
    if (read_block(file, block, bytes)) note(block, bytes, database_id);
  }
  std::ranges::stable_sort(roots_, std::greater(), &RootRef::serial);
}

void LooseBlocks::note(uint32_t block, ByteSpan bytes, std::optional<uint64_t> database_id) {
  if (const auto root = load<RootHeader>(bytes.data());
      root.magic == RootHeader::magic_number && root.database_id == database_id.value_or(root.database_id)) {
    roots_.push_back({root.serial, {block, block}, checksum(bytes)});
    ++roots_of_[root.database_id];
  } else if (is_sealed_page(bytes)) {
    const PageHeader header = header_of(bytes);
    const Copy copy{header.stamp, block};
    Copy& newest = pages_.try_emplace(header.id, copy).first->second;
    if (copy.stamp > newest.stamp) newest = copy;
    page_limit_ = std::max(page_limit_, header.id + 1);
    newest_stamp_ = std::max(newest_stamp_, header.stamp);
  }
}

bool LooseBlocks::read_page(PageId id, MutableBytes page) const {
  const auto found = pages_.find(id);
  if (found == pages_.end() || !read_block(file_, found->second.block, page) || !is_sealed_page(page) ||
      header_of(page).id != id)
    return false;
  stamp_page(page, id, header_of(page).stamp);
  return true;
}

// A root has no checksum of its own, so its id may be what is damaged.
std::optional<uint64_t> LooseBlocks::database_id() const {
  if (roots_of_.empty()) return std::nullopt;
  return std::ranges::max_element(roots_of_, {}, [](const auto& entry) { return entry.second; })->first;
}

// A page passes its checksum only at its own size. Larger sizes come first, since a value may hold a smaller page.
std::optional<uint32_t> find_page_bytes(ByteSpan part_of_file) {
  for (uint32_t size = page_bytes_max; size >= page_bytes_min; size /= 2) {
    for (size_t at = 0; at + size <= part_of_file.size(); at += size) {
      if (is_sealed_page(part_of_file.subspan(at, size))) return size;
    }
  }
  return std::nullopt;
}

std::optional<uint32_t> find_page_bytes(const platform::File& file, const OnProgress& on_progress) {
  Meter meter(file.path(), {.bytes_per_second = 0, .on_progress = on_progress});
  meter.begin("searching", file.status().size);
  std::vector<char> bytes(read_ahead_blocks * page_bytes_min);
  for (uint64_t offset = 0, end = file.status().size; offset < end; offset += bytes.size()) {
    read_around_bad_blocks(file, offset, bytes);
    if (const std::optional<uint32_t> size = find_page_bytes(ByteSpan(bytes))) return size;
    meter.add(std::min<uint64_t>(bytes.size(), end - offset));
  }
  return std::nullopt;
}

}  // namespace wharf::ops
