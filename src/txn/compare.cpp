#include "txn/compare.h"

#include "tree/value_pages.h"
#include "txn/merge.h"

namespace wharf::txn {
namespace {

// A large value never changes without its first page, so it is the same if it starts at the same version of the
// same page. Otherwise compaction may have moved it, and its bytes decide: as a rule its first page's.
bool same_value(PageReader& before, const tree::Value& old, PageReader& after, const tree::Value& now) {
  if (old.local != now.local || old.paged_bytes != now.paged_bytes) return false;
  if (!old.is_large()) return true;
  if (old.page == now.page && before.read(old.page).stamp() == after.read(now.page).stamp()) return true;

  const auto list_pages = [](PageReader& pages, const tree::Value& value) {
    std::vector<PageId> ids;
    tree::walk_value(pages, value, [&](tree::Run run) {
      for (PageId id = run.first; id < run.end(); ++id) ids.push_back(id);
    });
    return ids;
  };
  return std::ranges::equal(
      list_pages(before, old), list_pages(after, now), [&](PageId first, PageId second) {
        const PageRef held = before.read(first);
        return std::memcmp(held.body(), after.read(second).body(), before.body_bytes()) == 0;
      });
}

}  // namespace

bool same_row(const View& before, const View& after, uint64_t table, Bytes key, Read* notes) {
  const tree::Found old = find_committed(before.pages, before.shape(table), key);
  const tree::Found now = find_committed(after.pages, after.shape(table), key, notes);
  if (!old.value || !now.value) return old.value.has_value() == now.value.has_value();
  return same_value(before.pages, *old.value, after.pages, *now.value);
}

bool same_rows(const View& before, const View& after, uint64_t table, KeyRange keys, Read* notes) {
  LeafNotes observer(notes);
  // The stack has room for only one.
  const auto on_heap = std::make_unique<MergeCursor>(before.pages, before.shape(table), keys, nullptr);
  MergeCursor& old = *on_heap;
  MergeCursor now(after.pages, after.shape(table), keys, &observer);
  bool had_row = old.seek(keys.begin, Direction::forward);
  bool has_row = now.seek(keys.begin, Direction::forward);
  for (; had_row && has_row; had_row = old.step(), has_row = now.step()) {
    if (old.key() != now.key() || !same_value(before.pages, old.stored(), after.pages, now.stored())) break;
  }
  const bool are_same = !had_row && !has_row;
  // Such a read outlasts a difference, so it needs all its leaves.
  while (has_row && notes != nullptr && notes->for_feed) has_row = now.step();
  return are_same;
}

}  // namespace wharf::txn
