#include "legacy/format1/view.h"

#include "base/hooks.h"
#include "files/file_header.h"
#include "files/file_set.h"
#include "store/whole_file.h"

namespace wharf::format1 {

using platform::File;

// An upgrade may remove the log as we look, but only after its rename.
std::unique_ptr<const View> View::open(const File& main, const Deadline& deadline) {
  if (!lock_out_older_releases(main, Purpose::read, deadline)) return nullptr;
  reached("upgrade.viewing");
  try {
    auto view = std::make_unique<const View>(main, read_header(main));
    if (main.has_its_name()) return view;
  } catch (const Error&) {
    if (main.has_its_name()) throw;
  }
  return nullptr;
}

View::View(const File& main, const Header& header)
    : main_(main), lock_(main), header_(header), source_(main, header) {
  if (!header.finished) fail_missing(main.path());
  source_.refuse_doubts();
  if (const std::optional<Log>& log = source_.log())
    log->file().sync();  // a snapshot sees only what is durable
}

File View::make_stand_in() const {
  File file = File::anonymous(main_.path());
  WholeFile empty(file, std::bind_front(&File::write, &file), {header_.page_bytes, header_.segment_bytes});
  finish_database(file, {header_.page_bytes, header_.segment_bytes}, header_.database_id, source_.floor(),
                  source_.horizon(),
                  empty.finish(first_user_page + 1, header_.database_id, source_.horizon()));
  return file;
}

void View::check_is_current() const {
  // A file that is mounted alone keeps that name even when it is deleted.
  if (const auto status = main_.status_unless_replaced(); status && status->links != 0) return;
  fail(Errc::incompatible, main_.path(),
       "was upgraded from format 1, or deleted or replaced, while this read-only ",
       "handle had it open; close it, and open the database again");
}

}  // namespace wharf::format1
