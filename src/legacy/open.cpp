#include "legacy/open.h"

#include "base/hooks.h"
#include "legacy/format1/upgrade.h"
#include "legacy/format2/upgrade.h"
#include "legacy/leftovers.h"
#include "legacy/locks.h"
#include "legacy/view.h"

namespace wharf::legacy {

bool view_or_upgrade(FileSet& files, const Options& options) {
  const platform::File& main = files.main();
  for (; old_format_of(main) != 0; files.follow_name(options)) {
    const OldFileLock lock(main,
                           options.read_only ? OldFileLock::Purpose::read : OldFileLock::Purpose::upgrade,
                           Deadline(options.timeout.count(), &options.interrupted));
    if (!lock.is_held()) continue;
    const Header header = read_header(main);
    if (!header.finished && !may_create(options)) fail_missing(main.path());
    if (options.read_only) {
      reached("upgrade.viewing");
      const auto view = std::make_shared<const View>(main, header);
      files.use_view(view, view->make_stand_in());
      return true;
    }
    reached("upgrade.locked");
    header.format == 1 ? format1::upgrade(main, header, options) : format2::upgrade(main, header, options);
  }
  if (read_leftovers(main).format == 1) {
    // Whoever renamed the copy may not have synced that yet, and a power cut would take back the file that we serve.
    main.sync_directory(main.path());
    finish_upgrade(files);  // before the new log needs their room
  }
  return false;
}

void finish_upgrade(const FileSet& files) {
  if (files.main_is_writable()) remove_leftovers(files.main());
}

}  // namespace wharf::legacy
