#include "replica/copy_receiver.h"

#include "base/hooks.h"
#include "checkpoint/headroom.h"
#include "files/file_header.h"
#include "platform/output.h"
#include "replica/private_file.h"
#include "tree/leaks.h"
#include "tree/page_use.h"

namespace wharf::replica {
namespace {

using platform::Access;
using platform::File;

constexpr platform::Nanos save_every = platform::second;
constexpr uint32_t spool_pages_per_read = 256;
constexpr uint64_t progress_seed = 1;  // raised when the file changes, so that another release's is discarded

[[noreturn]] void fail_damaged_part(const char* how) {
  fail(Errc::corrupt, "a part of the copy is damaged", how);
}

std::unique_ptr<PacedWriter> open_paced(const std::string& path) {
  File file = open_private_file(path);
  return PacedWriter::create(std::move(file), File::open(path, Access::read));
}

CopyHeader checked_header(PageId first, ByteSpan part) {
  if (part.size() < sizeof(CopyHeader)) fail_damaged_part("it is cut short");
  const auto header = load<CopyHeader>(part.data());
  const CopySource& source = header.source;
  check_geometry({source.page_bytes, source.segment_bytes}, "the copy");
  if ((source.root_features & ~known_features) != 0)
    fail(Errc::incompatible, "the copy", "uses a feature that this release lacks; upgrade it");
  if ((part.size() - sizeof header) % source.page_bytes != 0) fail_damaged_part("it ends inside a page");
  const bool ends_a_group = Grid(source.page_bytes, source.segment_bytes).index_of(header.end) == 0;
  if (source.page_count <= first_user_page || header.end <= first || header.end > source.page_count ||
      (header.end != source.page_count && !ends_a_group))
    fail_damaged_part("its range of pages is impossible");
  return header;
}

// It has none if to list them would take a walk of everything, or fails. The copy then replaces every page.
std::vector<tree::Run> runs_surely_in_use(PageReader& pages) {
  std::vector<tree::Run> runs;
  const auto list = [&] {
    if (!tree::may_have_leaks(tree::read_root_record(pages))) runs = tree::runs_in_use(pages);
  };
  unrecorded("the copy then replaces every page", list, Errc::corrupt, Errc::io);
  return runs;
}

bool is_same_database(const CopySource& a, const CopySource& b) {
  return a.database_id == b.database_id && a.page_bytes == b.page_bytes && a.segment_bytes == b.segment_bytes;
}

}  // namespace

CopyReceiver::CopyReceiver(std::string directory, Handle* handle, const CopyPoint& own)
    : directory_(std::move(directory)), handle_(handle) {
  progress_.basis.own = own;
  if (!resume()) discard();
}

// A whole spool is kept if the database cannot be read, since it is then being installed.
bool CopyReceiver::resume() {
  const std::optional<File> file = File::open(path_of("progress"), Access::read);
  if (!file) return false;
  std::vector<char> bytes(file->status().size);
  if (file->read(0, bytes) != bytes.size() || bytes.size() < sizeof(Progress) ||
      !is_sealed(bytes, progress_seed))
    return false;
  const auto saved = load<Progress>(bytes.data());
  std::vector<Part> images((bytes.size() - sizeof saved) / sizeof(Part));
  for (size_t group = 0; group < images.size(); ++group)
    images[group] = load<Part>(&bytes[sizeof saved + group * sizeof(Part)]);

  const bool is_first_copy = !images.empty();
  if (is_first_copy != (handle_ == nullptr)) return false;
  if (handle_ != nullptr && handle_->log().region().header().database_id != saved.source.database_id)
    return false;
  const bool is_being_installed = basis().own == CopyPoint() && saved.next == saved.source.page_count;
  if (saved.basis.own != basis().own && !is_being_installed) return false;
  if (!platform::size_of(path_of("spool")) || (is_first_copy && !platform::size_of(path_of("main"))))
    return false;

  const CopyPoint own = basis().own;
  progress_ = saved;
  progress_.basis.own = own;
  open_files(images);
  return spool_->file().status().size >= saved.spool_bytes &&
         (!is_first_copy ||
          main_->file().status().size >= images.back().place.offset() + images.back().place.bytes());
}

void CopyReceiver::open_files(std::span<const Part> images) {
  spool_ = open_paced(path_of("spool"));
  saved_at_ = platform::now();
  if (handle_ != nullptr) return;
  const Grid grid(source().page_bytes, source().segment_bytes);
  main_ = open_paced(path_of("main"));
  whole_.emplace(main_->file(), std::bind_front(&PacedWriter::write, main_.get()), grid, images);
  stored_end_ = grid.first_page(images.size());
}

// The note goes first and for good, or a power cut could leave it with other files.
void CopyReceiver::discard() {
  whole_.reset();
  main_.reset();
  spool_.reset();
  progress_ = {.basis = {.own = basis().own}};
  if (const std::optional<File> note = File::open(path_of("progress"), Access::write)) {
    note->truncate(0);
    note->sync();
  }
  for (const char* name : {"progress", "spool", "main"}) {
    if (File::open(path_of(name), Access::read) && !platform::remove_if_permitted(path_of(name)))
      fail(Errc::read_only, path_of(name), "cannot be removed");
  }
}

void CopyReceiver::begin_pass(const CopyHeader& header) {
  if (header.keeps_staged == 0 || !is_same_database(header.source, source())) {
    if (header.keeps_staged != 0) fail_damaged_part("it builds on pages that are not here");
    discard();
    progress_.source = header.source;
    open_files({});
  } else if (whole_) {
    reached("copy.second_pass");
    stored_end_ = Grid(source().page_bytes, source().segment_bytes).first_page(whole_->images().size());
  }
}

bool CopyReceiver::take(PageId first, ByteSpan part) {
  const CopyHeader header = checked_header(first, part);
  if (handle_ != nullptr) {
    const SessionHeader& session = handle_->log().region().header();
    const CopySource ours{.database_id = session.database_id,
                          .page_bytes = session.page_bytes,
                          .segment_bytes = session.segment_bytes};
    if (!is_same_database(header.source, ours)) fail_damaged_part("it is of another database");
  }
  if (header.keeps_staged > basis().staged_end ||
      (header.keeps_staged != 0 && header.source.point.place.number < basis().newest.place.number)) {
    reached("copy.part_is_late");
    return false;
  }
  if (first == 0) begin_pass(header);
  if (first != 0 && (first != next() || header.source.point != source().point ||
                     !is_same_database(header.source, source())))
    fail_damaged_part("it does not follow the one before");
  progress_.source = header.source;
  progress_.position_max = std::max(progress_.position_max, header.source.position);

  Handle::LanePtr own;
  if (handle_ != nullptr && basis().own != CopyPoint()) (own = handle_->lane())->pin(Start::durable);
  if (own && !own_runs_) own_runs_ = runs_surely_in_use(*own);
  PageId lowest = std::max(first, first_user_page);
  for (ByteSpan rest = part.subspan(sizeof header); !rest.empty(); rest = rest.subspan(source().page_bytes)) {
    const ByteSpan page = rest.first(source().page_bytes);
    const PageHeader found = header_of(page);
    if (found.id < lowest || found.id >= header.end || found.stamp >= source().position)
      fail_damaged_part("a page is out of place");
    if (!is_intact(page, found.id)) fail_damaged_part("a page fails its checksum");
    lowest = found.id + 1;
    put(page, own.get());
  }
  spool_->write(progress_.spool_bytes, unspooled_.span());
  progress_.spool_bytes += unspooled_.size();
  unspooled_.clear();

  progress_.next = header.end;
  CopyBasis& basis = progress_.basis;
  basis.newest = source().point;
  if (header.end >= basis.staged_end) {
    basis.staged = source().point;
    basis.staged_end = header.end;
  }
  if (first == 0 || is_whole() || platform::now() - saved_at_ >= save_every || sometimes("copy.saves_early"))
    save();
  return true;
}

// A page that is in the spool must be put there again, even if it has changed back. One that comes into use needs a new
// stamp whatever it holds, or the next increment would look for it in a backup that lacks it.
void CopyReceiver::put(ByteSpan page, PageReader* own) {
  const PageId id = header_of(page).id;
  if (whole_ && id >= stored_end_) return whole_->put(page);
  if (own != nullptr && id >= progress_.spooled_end) {
    own_body_.clear();
    const MutableBytes body = own_body_.extend(own->body_bytes());
    const bool is_here = tree::is_among(own_runs_.value(), id) &&
                         !caught([&] { own->read_into(id, body); }, Errc::corrupt, Errc::io);
    if (is_here && std::memcmp(body.data(), body_of(page).data(), body.size()) == 0) return;
  }
  unspooled_.append(page);
  progress_.spooled_end = std::max(progress_.spooled_end, id + 1);
}

void CopyReceiver::save() {
  Buffer bytes;
  bytes.append(bytes_of(progress_));
  if (whole_) {
    for (const Part& image : whole_->images()) bytes.append(bytes_of(image));
    main_->sync();
  }
  spool_->sync();
  seal(bytes.span(), progress_seed);
  const File file = open_private_file(path_of("progress.new"));
  file.truncate(0);
  file.write(0, bytes.span());
  file.sync();
  reached("copy.before_note");
  platform::rename_file(file.path(), path_of("progress"));
  file.sync_directory(path_of("progress"));
  saved_at_ = platform::now();
}

void CopyReceiver::read_spool(const std::function<void(std::span<const ByteSpan> pages)>& visit) const {
  INVARIANT(is_whole());
  const uint32_t page_bytes = source().page_bytes;
  Buffer pages;
  for (uint64_t offset = 0; offset < progress_.spool_bytes; offset += pages.size()) {
    pages.clear();
    pages.extend(std::min(uint64_t{spool_pages_per_read} * page_bytes, progress_.spool_bytes - offset));
    const bool is_cut = spool_->file().read(offset, pages.span()) != pages.size();
    std::vector<ByteSpan> run;
    for (ByteSpan rest = pages.span(); !rest.empty(); rest = rest.subspan(page_bytes)) {
      const ByteSpan page = rest.first(page_bytes);
      const PageId id = header_of(page).id;
      if (is_cut || !is_intact(page, id))
        fail(Errc::corrupt, spool_->file().path(), "does not hold what was written; check the disk");
      if (id < source().page_count) run.push_back(page);
    }
    visit(run);
  }
}

void CopyReceiver::install_into(Replica& replica) {
  read_spool([](std::span<const ByteSpan> /*pages*/) {});  // so that damage shows while the database is whole
  replica.begin_copy();
  read_spool([&](std::span<const ByteSpan> pages) {
    std::vector<PageBody> bodies;
    for (const ByteSpan page : pages) bodies.push_back({header_of(page).id, body_of(page)});
    replica.put_pages(bodies);
    reached("copy.installs");
  });
  replica.end_copy(source().point.place);
  discard();
}

// It changes images that the note lists, so the note goes first. A crash from here on costs the copy.
void CopyReceiver::install_as(const platform::Path& path, Confirming confirming,
                              const GiveRights& give_rights) {
  const File note = open_private_file(path_of("progress"));
  note.truncate(0);
  note.sync();
  WholeFile& whole = whole_.value();
  read_spool([&](std::span<const ByteSpan> pages) {
    for (const ByteSpan page : pages) whole.put(page);
  });

  const CopySource& from = source();
  const File& file = main_->file();
  const LogPosition horizon = progress_.position_max;
  finish_database(file, {from.page_bytes, from.segment_bytes}, from.database_id,
                  start_of(generation_of(horizon) + 1), horizon,
                  whole.finish(from.page_count, from.database_id, horizon, from.root_features),
                  {.history_end = from.history_end,
                   .first_epoch = from.first_epoch,
                   .node = standby_record(from.point.place.term, from.point.place.digest,
                                          confirming == Confirming::by_quorum)});
  allocate_first_reserve(file);
  if (give_rights) give_rights(file.path());
  main_->sync();
  reached("copy.before_rename");
  if (platform::size_of(path) == 0)  // which nobody may fill, since the relay has claimed the name
    platform::rename_file(file.path(), path);
  else if (!platform::rename_to_free_name(file.path(), path))
    fail(Errc::invalid_argument, path, "was created while it was being copied, and was left untouched; ",
         "move it away, and start no program that creates it before the first copy is there");
  file.sync_directory(path);
  discard();
}

}  // namespace wharf::replica
