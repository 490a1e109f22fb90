// The first opener's work, done while nobody else is attached: create the database if need be, recover the
// log, make sure that the files belong together, and only then publish the shared state.
#include "base/hooks.h"
#include "log/recovery.h"
#include "pager/session.h"
#include "pager/versions.h"
#include "pager/witness.h"

namespace wharf {
namespace {

constexpr uint32_t segments_cap_min = commit_segments_min + reserve_segments_min;
constexpr size_t scan_bytes = 1 << 20;

SessionHeader new_session_header(const FileHeader& file, const Options& options, uint32_t previous_session) {
  SessionHeader header{.magic = shared_magic, .layout_version = shared_layout_version};
  do {
    header.session = platform::random_u64() >> 35;
  } while (header.session == 0 || header.session == previous_session);
  header.database_id = file.identity.database_id;
  header.salt = platform::random_u64();
  header.floor = file.floor();
  header.page_bytes = file.identity.page_bytes;
  header.segment_bytes = file.identity.segment_bytes;
  header.index_buckets = options.geometry.index_buckets;
  header.segments_cap =
      std::clamp<uint64_t>(options.log_bytes_max / header.segment_bytes, segments_cap_min, segments_max / 2);
  header.checkpoint_bytes =
      std::min(options.geometry.checkpoint_bytes, uint64_t{header.segments_cap} * header.segment_bytes / 6);
  header.retained_bytes_max = options.retained_bytes_max;
  return header;
}

// Those who were still attached may have begun generations after the file was marked closed. Recovery leaves
// them out, but snapshots have seen their positions, so the next session must start beyond them.
void lift_floor_above_log(FileHeader& header, const platform::File& log) {
  const auto survey = [&](Position floor) {
    return LogSurvey(log, header.identity.segment_bytes, header.identity.database_id, floor);
  };
  const Position unused = start_of(survey(0).highest_generation + 1);
  if (unused <= header.closed.floor || !survey(header.closed.floor).headers.empty()) return;
  reached("open.floor_above_log");
  header.closed.floor = unused;
  header.closed_is_durable = false;
}

// A copy of a live database may hold pages that were written after its header and its log were read. They
// would be served once its own commits had passed their stamps. A page that is not intact never is, unless
// the log mends it. This changes nothing, so every first opener repeats it until a commit renews the mark.
void check_copy_has_no_later_page(const platform::File& file, uint32_t page_bytes, Position log_end) {
  std::vector<char> pages(scan_bytes);
  for (uint64_t offset = 0; const size_t size = file.read(offset, pages); offset += size) {
    file.start_read(offset + size, 2 * scan_bytes);
    for (size_t at = 0; at + page_bytes <= size; at += page_bytes) {
      const ByteSpan page = ByteSpan(pages).subspan(at, page_bytes);
      const auto id = static_cast<PageId>((offset + at) / page_bytes);
      if (header_of(page).stamp <= log_end || !is_intact(page, id)) continue;
      fail(Errc::incompatible, file.path(), "page ", id, " is newer than the log, which is a copy from ",
           "another time: the files were copied while in use. Copy a live database with `wharf backup`; ",
           "`wharf salvage` rescues what it can from this one");
    }
  }
}

}  // namespace

FileHeader Session::read_or_create_header() {
  if (std::optional<FileHeader> header = read_file_header(locks_)) {
    if (header->needs_log()) return *header;
    if (!planted("floor_ignores_late_generation")) lift_floor_above_log(*header, *log_file_);
    // Its creator or closer may have failed to sync the mark, on which this session is about to rest.
    if (header->closed_is_durable || planted("unsynced_closed_mark_trusted")) return *header;
    if (!main_is_writable_ || (frozen_ && planted("lone_reader_only_syncs_mark"))) {
      // It cannot write the mark, but can sync what it worked the floor out from.
      locks_.sync();
      log_file_->sync();
    } else {
      write_mark(locks_, MarkKind::closed, header->closed.number, header->closed.floor);
    }
    return *header;
  }
  if (!options_.create || options_.read_only) fail_missing();
  log_file_->truncate(0);  // left by a database that was deleted
  log_file_->sync();
  return create_database(locks_, options_.geometry);
}

void Session::start_session() {
  reached("open.first");
  const std::optional<SessionHeader> previous = read_session_header(*shared_file_);
  const Witness witness = Witness::read(path_);
  shared_file_->truncate(0);  // before anything else changes, so that no joiner trusts the old session
  shared_file_->write(offsetof(SharedState, durable), bytes_of(witness));  // in case we refuse, or die
  const FileHeader file = read_or_create_header();
  const LogSurvey survey(*log_file_, file.identity.segment_bytes, file.identity.database_id, file.floor());
  if (file.needs_log() && survey.headers.empty()) {
    fail(Errc::incompatible, path_, "was not closed cleanly, and ", log_file_->path(),
         " is missing or is not the log that it was using; put that log back, or salvage the database ",
         "without its latest commits");
  }

  SessionHeader header = new_session_header(file, options_, previous ? previous->session : 0);
  header.log_file_identity = log_file_->status().identity;
  header.shared_file_identity = shared_file_->status().identity;
  if (!survey.headers.empty()) header.index_buckets = survey.headers.rbegin()->second.opening.index_buckets;
  header.first_generation = survey.highest_generation + 1;
  shared_file_->allocate(0, Region::fixed_bytes(header));
  map_files(header);
  inherit_retained(*region_, *retained_file_, file.needs_log());
  reached("open.recovering");
  recover(*log_, survey, log_is_writable_);
  const bool log_is_short = witness.saw_more(file, (*region_)->durable.load());
  if (log_is_short) (*region_)->durable.store(witness.durable);  // for the next opener
  check_main_matches_log(file);
  if (log_is_short) {
    fail(Errc::corrupt, log_file_->path(), "lacks commits that were durable: it is damaged, cut short or an ",
         "older copy; put back the right log. To go on without those commits, salvage the database");
  }
  if (file.needs_log() && (file.home != home_of(locks_, *log_file_) || sometimes("open.as_a_copy"))) {
    reached("open.checking_copy");
    check_copy_has_no_later_page(locks_, page_bytes(), (*region_)->durable.load());
  }
  (*region_)->durable_in.store(Witness::log_run(header.database_id, header.floor));
  (*region_)->closing.store(std::max(file.closed.number, file.in_use.number));
  if (frozen_) return region_->incarnate();

  platform::copy_shared(&(*region_)->header, &header, sizeof header);
  region_->incarnate();  // the first to vouch for the session
  membership_.enter(header.session);
}

void Session::check_main_matches_log(const FileHeader& file) const {
  const Pair horizon = (*region_)->horizon.load();
  std::vector<char> page(page_bytes());
  Versions(*this).read_base(checkpoint_page, horizon, page);
  if (!is_intact(page, checkpoint_page)) {
    fail(Errc::corrupt, path_, "page 1 is damaged; salvage the database or restore a backup");
  }
  const bool older = horizon.key > region_->header().floor && horizon_served(page) < horizon.key;
  if (older || std::max(header_of(page).stamp, file.noted_target) > (*region_)->durable.load()) {
    fail(Errc::incompatible, path_, "is ", older ? "older" : "newer", " than its log ", log_file_->path(),
         ", so one of them is a copy from another time; put back the right one. If the main file was ",
         "closed cleanly and was restored on purpose, delete the log");
  }
}

}  // namespace wharf
