#include "tree/leaks.h"

#include "base/hooks.h"
#include "tree/damage.h"
#include "tree/space.h"

namespace wharf::tree {
namespace {

constexpr size_t runs_per_commit_max = 256;

}  // namespace

bool is_readable(PageReader& pages, PageId id) {
  return !caught([&] { pages.read(id); }, Errc::corrupt, Errc::io);
}

void note_leaks(PageEditor& pages) {
  reached("tree.left_leaks");
  change_root_record(pages, [](RootRecord& root) { root.leaks_version += may_have_leaks(root) ? 2 : 1; });
}

// Once it has been written whole, checkpoints no longer carry the bad bytes along.
void free_unreadable(PageEditor& pages, PageId id) {
  if (!is_within({id, 1}, page_count(pages))) fail_damaged(pages, id, "it lies outside the file");
  if (pages.can_store(id)) {
    pages.create(id);
    free_run(pages, {id, 1});
  }
  note_leaks(pages);
}

Leaks free_leaks(PageEditor& pages, Leaks leaks) {
  if (read_root_record(pages).leaks_version != leaks.version) return {};
  size_t done = 0;
  while (done < std::min(leaks.runs.size(), runs_per_commit_max) && (done == 0 || pages.pages_left() > 0)) {
    const Run run = leaks.runs[done++];
    if (const PageId from = pages.storable_from(run.first, run.count); from != run.first)
      fail_unreadable_map(pages.path(), from - 1);
    free_run(pages, run);
  }
  if (read_root_record(pages).leaks_version != leaks.version) return {};  // freeing them has leaked others
  const Leaks rest{leaks.runs.subspan(done), leaks.version + (done == leaks.runs.size() ? 1 : 2)};
  change_root_record(pages, [&](RootRecord& root) { root.leaks_version = rest.version; });
  return rest;
}

}  // namespace wharf::tree
