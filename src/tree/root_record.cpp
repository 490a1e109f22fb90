#include "tree/root_record.h"

#include "tree/damage.h"
#include "wharf/limits.h"

namespace wharf::tree {

RootRecord read_root_record(PageReader& pages) {
  auto root = load<RootRecord>(pages.read(root_page).body());
  // Such a release is normally refused. If it got these pages all the same, it may have reused those of the tree.
  if (root.nonces_root != 0 && root.nonces_tag != root.epoch_tag) {
    root.nonces_root = 0;
    root.leaks_version += 1 + root.leaks_version % 2;
  }
  for (const PageId id :
       {root.names_root, root.tables_root, root.hidden_root, root.epochs_root, root.ceiling, root.unsorted,
        root.parked, root.volumes_root, root.fed_tables_root, root.nonces_root}) {
    if (id != 0 && (root.has_space_page == 0 || !is_within({id, 1}, limits::pages_max))) {
      fail_damaged(pages, root_page, "the catalogue's pages are out of range");
    }
  }
  return root;
}

}  // namespace wharf::tree
