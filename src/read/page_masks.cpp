#include "read/page_masks.h"

#include "base/hooks.h"

namespace wharf {

char* PageMasks::row_of(uint32_t group) {
  area_.follow_widening();
  const MutableBytes rows = area_.for_masks();
  return rows.empty() ? nullptr : rows.data() + group % (rows.size() / sizeof(Row)) * sizeof(Row);
}

uint64_t PageMasks::seal_of(const DeltaRunRef& delta_run, uint32_t group, uint64_t pages) const {
  return scramble(scramble((delta_run.digest ^ region_.header().salt) + group) ^ pages);
}

void PageMasks::leave(const DeltaRunRef& delta_run, size_t rank, const PageVersions& versions) {
  const size_t offset = std::min(rank, Row().size() - 1) * sizeof(Mask);
  for (auto one = versions.begin(); one != versions.end();) {
    const uint32_t group = grid_.group_of(one->page);
    char* const row = row_of(group);
    if (row == nullptr) return;
    Mask mask{};
    for (; one != versions.end() && grid_.group_of(one->page) == group; ++one)
      mask.pages |= page_bit(grid_.index_of(one->page));
    mask.seal = seal_of(delta_run, group, mask.pages);
    reached("page_masks.before_leaving");
    platform::copy_shared(row + offset, &mask, sizeof mask);
  }
}

bool PageMasks::rule_out(const DeltaRunRef& delta_run, PageId id) {
  const uint32_t group = grid_.group_of(id);
  const char* const shared = row_of(group);
  if (shared == nullptr) return false;
  Row row;
  platform::copy_shared(&row, shared, sizeof row);
  return std::ranges::any_of(row, [&](const Mask& mask) {
    return (mask.pages & page_bit(grid_.index_of(id))) == 0 &&
           mask.seal == seal_of(delta_run, group, mask.pages);
  });
}

}  // namespace wharf
