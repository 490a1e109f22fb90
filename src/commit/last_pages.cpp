#include "commit/last_pages.h"

#include "base/fail.h"
#include "store/root.h"
#include "tree/space.h"

namespace wharf {
namespace {

constexpr uint32_t pages_for_erases = 8;  // a layer set's four trees, and their hidden entries

class BeforeEdits final : public PageReader {
 public:
  explicit BeforeEdits(Draft& draft) : PageReader(draft.body_bytes(), draft.path()), draft_(draft) {}

  PageRef read(PageId id) override { return draft_.read_unedited(id); }
  void read_into(PageId id, MutableBytes body) override {
    std::memcpy(body.data(), read(id).body(), body.size());
  }
  void prefetch(PageId /*first*/, uint32_t /*count*/) override {}

 private:
  Draft& draft_;
};

}  // namespace

// A database of less than a group has no long range, and gets its room page by page.
bool takes_last_pages(const Region& region, Draft& draft, const HasGroupOf& has_group_of) {
  if (draft.edited(tree::space_page) == nullptr || has_room_for_another_group(region)) return false;
  const Grid grid = grid_of(region);
  if (tree::page_count(draft) < grid.group_pages) return false;
  const auto has_room = [&](PageId id) { return is_covered(region, id) || has_group_of(id); };
  const auto count_left = [&](PageReader& pages) {
    const PageId end = tree::page_count(pages);
    const uint32_t in_last_group = grid.index_of(end);
    const uint32_t unused = in_last_group != 0 && has_room(end - 1) ? grid.group_pages - in_last_group : 0;
    return unused >= pages_for_erases ? unused
                                      : unused + tree::count_free_pages(pages, pages_for_erases, has_room);
  };
  bool takes_them = false;
  const auto compare = [&] {
    const uint32_t left = count_left(draft);
    BeforeEdits before(draft);
    takes_them = left < pages_for_erases && left < count_left(before);
  };
  unrecorded("no commit fails for damage that only this count has met", compare, Errc::corrupt, Errc::io);
  return takes_them;
}

}  // namespace wharf
