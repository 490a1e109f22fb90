#include "files/hidden_rights.h"

#include "base/hooks.h"

namespace wharf {

// A new link sets the same time, and so does an allocation on some file systems. Neither counts. A late store here can only
// make a change count twice, or pass for one of those.
void notice_hidden_rights(const Region& region, const FileSet& files) {
  auto& marks = region->marks;
  if (marks.has_guest.load() == 0) return;
  const platform::Provenance main = files.main().provenance();
  const bool has_same_footprint = marks.footprint_seen.load() == main.footprint;
  if (!main.changed_by_write && marks.change_seen_at.load() != static_cast<uint64_t>(main.changed)) {
    if (has_same_footprint) marks.rights_changes.fetch_add(1);
    marks.change_seen_at.store(main.changed);
  }
  if (!has_same_footprint) marks.footprint_seen.store(main.footprint);
}

void follow_hidden_rights(const Region& region, const FileSet& files) {
  notice_hidden_rights(region, files);
  const uint64_t changes = region->marks.rights_changes.load();
  files.side().require_private();
  if (changes > region->marks.rights_followed.load() && !files.side().log().is_open_to_unmapped())
    region->marks.rights_followed.raise(changes);
}

// It counts its naps and not the time, so that a caller who is paused does not give up early.
void await_hidden_rights(const Region& region, const FileSet& files, const Deadline& deadline) {
  constexpr int naps_max = 150;
  notice_hidden_rights(region, files);
  const uint64_t changes = region->marks.rights_changes.load();
  const auto is_followed = [&] { return region->marks.rights_followed.load() >= changes; };
  if (is_followed()) return;
  files.side().require_fit_for_rows();
  follow_hidden_rights(region, files);
  for (int naps = 0; !is_followed(); ++naps) {
    reached("commit.waits_for_rights");
    if (naps == naps_max) {
      fail(Errc::read_only, files.side().log().path(),
           "is another user's, and the main file's rights may have changed ",
           "in a way that this user namespace hides; close every handle, and open the database again");
    }
    deadline.check(files.path(), "the log's owner to follow a change of the main file's rights");
    platform::sleep_for(deadline.nap(20 * platform::millisecond));
  }
}

}  // namespace wharf
