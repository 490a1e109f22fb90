#include "legacy/view.h"

#include "files/file_header.h"
#include "legacy/format1/source.h"
#include "legacy/format2/source.h"
#include "store/whole_file.h"

namespace wharf::legacy {

View::View(const platform::File& main, const Header& header) : main_(main) {
  if (header.format == 1) {
    source_ = std::make_unique<format1::Source>(main, header);
  } else {
    source_ = std::make_unique<format2::Source>(main, header);
  }
  source_->recovery().refuse_doubts();
  if (const Log* log = source_->recovery().followed_log())
    log->make_durable();  // a snapshot sees only what is durable
}

platform::File View::make_stand_in() const {
  const Recovery& recovery = source_->recovery();
  const Header& header = recovery.header();
  platform::File file = platform::File::anonymous(main_.path());
  WholeFile empty(file, std::bind_front(&platform::File::write, &file),
                  {header.page_bytes, header.segment_bytes});
  finish_database(file, {header.page_bytes, header.segment_bytes}, header.database_id, recovery.floor(),
                  recovery.horizon(),
                  empty.finish(first_user_page + 1, header.database_id, recovery.horizon()));
  return file;
}

void View::read(PageId id, MutableBytes page) const {
  if (const std::optional<Error> error = caught([&] { source_->read(id, page); }, Errc::corrupt)) {
    check_is_current();  // or a writer's work would pass for damage
    throw Error(*error);
  }
}

void View::check_is_current() const {
  // A file that is mounted alone keeps that name even when it is deleted.
  const std::optional<platform::FileStatus> status = main_.status_unless_replaced();
  std::array<char, disk_sector_bytes> sector{};
  main_.read(0, sector);
  if (status && status->links != 0 && sector == source_->recovery().header().sector) return;
  fail(Errc::incompatible, main_.path(), "was upgraded from format ", source_->recovery().header().format,
       ", or changed, deleted or replaced, while this read-only handle had it open; close it, and open the "
       "database "
       "again");
}

}  // namespace wharf::legacy
