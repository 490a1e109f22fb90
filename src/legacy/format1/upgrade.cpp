#include "legacy/format1/upgrade.h"

#include "base/hooks.h"
#include "checkpoint/room.h"
#include "files/file_header.h"
#include "files/file_set.h"
#include "files/pending_file.h"
#include "legacy/format1/older_release.h"
#include "legacy/format1/source.h"
#include "store/whole_file.h"
#include "tree/page_use.h"

namespace wharf::format1 {
namespace {

using platform::Access;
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
  finish_database(file, {header.page_bytes, header.segment_bytes}, header.database_id, source.floor(),
                  source.horizon(), whole.finish(page_limit, header.database_id, source.horizon()));
  if (!header.ever_used) {  // a standby stays one
    std::array<char, origin_bytes> origin{};
    main.read(origin_offset, origin);
    file.write(wharf::origin_offset, origin);
  }
  allocate_first_reserve(file);
  file.sync();
}

// Afterwards a file under the log's name that has this database's segments is spent.
void clear_side_files(const File& main, const Header& header, const std::optional<Log>& log) {
  end_last_session(main);
  if (log && !header.needs_log && log->has_own_segments() && log->may_hold_more_than(header)) {
    reached("upgrade.sets_log_aside");
    const platform::Path& path = log->file().path();
    platform::rename_file(path,
                          platform::sibling_path(path, concat("-aside-", std::hex, platform::random_u64())));
  }
  main.sync_directory(main.path());
}

// `file` has the name `path`, durably.
void remove_log(const File& file, const platform::Path& path) {
  if (std::optional<File> found = File::open(path + "-log", Access::read)) {
    const Identity identity = read_file_header(file).value().identity;
    const Header header{identity.page_bytes, identity.segment_bytes, identity.database_id};
    const Log log(std::move(*found), header.page_bytes, header);
    // A flag alone proves little: `chmod -R +t` puts it on the main file, and on a user's file of that name.
    std::array<char, disk_sector_bytes> start{};
    const bool empty = log.file().read(0, start) == 0;
    const bool ours = log.has_own_segments() || empty || (log.file().is_flagged() && all_zeros(start));
    if (ours && !log.has_foreign_segments()) {
      if (log.file().locked_by_another(0, INT64_MAX)) return;  // by an older opener, which will be refused
      reached("upgrade.removes_log");
      platform::remove_file(log.file().path());
      if (log.file().has_its_name()) return;  // it is left to an opener who may
    }
  }
  file.sync_directory(path);  // also if another has just removed it, or a power cut could bring it back
  file.set_flag(false);
}

}  // namespace

void upgrade(const File& main, const Options& options) {
  if (!lock_out_older_releases(main, Purpose::upgrade,
                               Deadline(options.timeout.count(), &options.interrupted)))
    return;
  reached("upgrade.locked");
  const Header header = read_header(main);
  if (!header.finished && !may_create(options)) fail_missing(main.path());
  refuse_other_names(main);
  const Source source(main, header);
  source.refuse_doubts();

  std::optional<PendingFile> pending;
  const auto replace = [&] {
    write_copy(main, header, source, pending.emplace(main.path(), &main), options);
    reached("upgrade.synced");
    refuse_if_open_in_older_release(main);
    refuse_other_names(main);
    if (!main.has_its_name()) return;
    clear_side_files(main, header, source.log());
    pending->take_name();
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
    succeeds([&] { mark_replaced(main); });  // nothing that has a name rests on it
  remove_log(pending->file(), main.path());
}

void finish_upgrade(const File& main) {
  if (!main.is_flagged() || main.status().size == 0) return;
  main.sync_directory(main.path());  // or a power cut could take back the file that we serve
  if (PendingFile::is_held(main) || !main.has_its_name() || !read_file_header(main)) return;
  reached("upgrade.finished_by_another");
  remove_log(main, main.path());
}

}  // namespace wharf::format1
