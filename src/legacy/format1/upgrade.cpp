#include "legacy/format1/upgrade.h"

#include "base/hooks.h"
#include "checkpoint/headroom.h"
#include "files/file_header.h"
#include "files/file_set.h"
#include "files/pending_file.h"
#include "legacy/format1/source.h"
#include "legacy/leftovers.h"
#include "shared/deadline.h"
#include "store/whole_file.h"
#include "tree/page_use.h"

namespace wharf::legacy::format1 {
namespace {

using platform::File;

constexpr uint32_t read_ahead_pages = 256;

void refuse_other_names(const File& main) {
  if (main.status().links <= 1) return;
  fail(Errc::incompatible, main.path(),
       "has format 1 and has other names (hard links), which an upgrade would ",
       "leave behind with the old rows; remove the others, or upgrade a copy");
}

// Free pages are not read, so what was erased stays behind, and a page that was never written is no damage.
void copy_pages(const Source& source, const std::vector<tree::Run>& runs, uint32_t page_bytes, WholeFile& to,
                const std::function<void()>& check_interrupted) {
  std::vector<char> page(page_bytes);
  PageId hinted = 0;
  for (const tree::Run& run : runs) {
    for (PageId id = run.first; id != run.end(); ++id) {
      if (hinted < id + read_ahead_pages) {
        check_interrupted();
        hinted = std::max(hinted, id);
        source.prefetch(std::exchange(hinted, hinted + read_ahead_pages), read_ahead_pages);
      }
      source.read(id, page);
      to.put(page);
    }
  }
}

void write_copy(const File& main, const Header& header, const Source& source, PendingFile& pending,
                const Options& options) {
  const File& file = pending.file();
  file.copy_attributes(main);
  PlainReader pages = source.reader();
  const std::vector<tree::Run> runs = header.finished ? tree::runs_in_use(pages) : std::vector<tree::Run>{};
  const PageId page_limit = runs.empty() ? first_user_page + 1 : runs.back().end();
  if (!runs.empty()) pages.read(page_limit - 1);  // a damaged count of pages must not fill the disk
  file.allocate(0, uint64_t{page_limit} * header.page_bytes);  // so that a lack of room shows at once

  WholeFile whole(file, std::bind_front(&PendingFile::write, &pending),
                  {header.page_bytes, header.segment_bytes});
  const Deadline call(Deadline::forever, &options.interrupted);
  copy_pages(source, runs, header.page_bytes, whole,
             [&] { call.check_interrupted(main.path(), "its upgrade, which has changed nothing"); });
  reached("upgrade.copied");
  const Recovery& recovery = source.recovery();
  finish_database(file, {header.page_bytes, header.segment_bytes}, header.database_id, recovery.floor(),
                  recovery.horizon(), whole.finish(page_limit, header.database_id, recovery.horizon()),
                  {.origin = header.standby_origin(), .leftovers = leftovers_of(recovery)});
  allocate_first_reserve(file);
  file.sync();
}

}  // namespace

void upgrade(const File& main, const Header& header, const Options& options) {
  refuse_other_names(main);
  const Source source(main, header);
  source.recovery().refuse_doubts();

  std::optional<PendingFile> pending;
  const auto replace = [&] {
    write_copy(main, header, source, pending.emplace(main.path(), &main), options);
    reached("upgrade.synced");
    refuse_other_names(main);
    if (main.has_its_name()) pending->take_name();
  };
  if (const std::optional<Error> error = caught(replace, Errc::no_space, Errc::read_only)) {
    fail(error->code(), main.path(), "has format 1, and was left as it is, because its upgrade failed (",
         error->what(), "). That takes room for a copy of ", (main.status().size >> 20) + 1,
         " MiB, write access to the directory, and the file's owner or root. Until then it opens read-only");
  }
  if (!pending->has_name()) return;

  reached("upgrade.renamed");
  pending->file().sync_directory(main.path());
  if (main.status().links == 0)
    main.errors().attempt("upgrade.tidy",
                          [&] { mark_replaced(main); });  // nothing that has a name rests on it
}

}  // namespace wharf::legacy::format1
