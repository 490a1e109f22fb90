// A backup is one more snapshot reader. A full one reads every page in use, and an increment those that may have changed.
#include <algorithm>

#include "api/state.h"
#include "base/hooks.h"
#include "feed/settings.h"
#include "files/file_header.h"
#include "files/pending_file.h"
#include "handle/restored.h"
#include "handle/standby.h"
#include "history/backup_tokens.h"
#include "history/tokens.h"
#include "ops/backup/backup_format.h"
#include "ops/backup/backup_target.h"
#include "ops/backup/page_copier.h"
#include "ops/backup/tidy_pages.h"
#include "ops/fork_guard.h"
#include "ops/metered_pages.h"
#include "ops/page_runs.h"
#include "platform/output.h"
#include "tree/hidden.h"
#include "tree/leaks.h"

namespace wharf {
namespace ops {
namespace {

// A backup does not wait long for a handle that only tidies up.
constexpr std::chrono::nanoseconds join_timeout_max = std::chrono::seconds(1);

// The next_since of a backup that no history holds. Like a number from before release 0.3, it asks for every page.
constexpr uint64_t no_token = 2;

// Pages are stamped with positions, which differ between the nodes of a cluster, and a node's history lists none. Its files
// may have been put back since an earlier session. So there a token names the session, and any other asks for every page.
// Sessions begin far apart, so if earlier positions counted too, another's token would pass for one of them far too often.
Epoch local_epoch(const Handle& handle, LogPosition end) {
  const SessionHeader& session = handle.log().region().header();
  return {.tag = session.salt, .begin = start_of(session.first_generation), .end = end};
}

// If the history cannot tell whether it holds the earlier backup, no page counts as unchanged.
BackupBase base_of(txn::Engine& engine, const BackupOptions& options) {
  Handle& handle = engine.handle();
  if (options.allow_damage && options.since != 0)
    fail(Errc::invalid_argument, handle.path(),
         "only a full backup can go on past damage; give no earlier backup");
  const Region& region = handle.log().region();
  const uint64_t database_id = region.header().database_id;
  const Handle::LanePtr lane = handle.lane();
  const LogPosition now = lane->pin(Start::durable);
  std::optional<BackupBase> base;
  if (is_token(options.since)) {
    const History history(region, *lane);
    const auto look = [&](bool lacks_feed) {
      const uint64_t seed = backup_token_seed(region.header().database_id, lacks_feed);
      if (!is_of_cluster(region)) {
        const Handle::LanePtr newest = handle.lane();  // an onlooker's backup may end past what is durable
        newest->pin(Start::ordered);
        return find_backup_base(history, *newest, seed, options.since);
      }
      return is_listed_backup_token(region, options.since)
                 ? find_backup_base(local_epoch(handle, now), seed, options.since)
                 : std::nullopt;
    };
    const auto has_earlier_commit = [&] {
      return options.point.number != 0 && history.find(options.point).fate == Fate::confirmed;
    };
    const auto find = [&] {
      base = look(false);
      if (base) return;
      base = look(true);
      if (base && options.with_feed) base->changes_from = no_position;
      if (!base && (is_of_cluster(region) || history.has_forgotten_any() || has_earlier_commit()))
        base = {now};
    };
    if (caught(find, Errc::corrupt, Errc::io))
      base = {now};  // the backup fails later, unless cleanup mends that
  } else if (const LogPosition taken_at{options.since / 8 * 8}; taken_at <= now) {
    base = {taken_at};
  }
  // An onlooker may have backed up a commit whose flusher has stopped. The increment must not end before it.
  if (base && base->taken_at > now) engine.await_read_durable(*lane, handle.ordered());
  if (base && (options.database_id == 0 || options.database_id == database_id)) return *base;
  fail(Errc::invalid_argument, handle.path(),
       "is not the database that the earlier backup was taken from, or is an older copy of it; take a full "
       "backup");
}

// The database may go on using two kinds of pages that are older than this backup, and that it lacks: what a bulk load
// has written so far, and what was tidied away.
LogPosition oldest_page_lacking(TidyPages& pages, Meter& meter) {
  LogPosition oldest = no_position;
  if (!pages.differs() || !tree::may_have_leaks(tree::read_root_record(pages)))
    unrecorded(
        "the next increment then stores every page", [&] { oldest = pages.oldest_left_out(meter); },
        Errc::corrupt, Errc::io);
  return std::min(oldest, start_of_bulk_loads(pages).value_or(last_position));
}

// The files of an older format get their first epoch only when they are upgraded.
uint64_t next_since(const Handle& handle, Lane& lane, TidyPages& pages, LogPosition position, bool lacks_feed,
                    bool may_lose_pages, Meter& meter) {
  if (handle.files().view()) return no_token;
  const Region& region = handle.log().region();
  const bool is_host = is_of_cluster(region);
  // A lost page may be readable again by the next increment, which must then store it though it has not changed. And a
  // bulk load notes where it began by its own host's positions.
  const bool asks_for_all = may_lose_pages || (is_host && start_of_bulk_loads(pages));
  const uint64_t token = backup_token(
      is_host ? local_epoch(handle, position) : History(region, lane).epoch_of(lane.point().number),
      backup_token_seed(region.header().database_id, lacks_feed), position,
      asks_for_all ? no_position : oldest_page_lacking(pages, meter),
      tree::nonce_of(lane, lane.point().number).value_or(0));
  if (is_host) list_backup_token(region, token);
  return token;
}

// A copy or an undo leaves a page alone if its bytes are right. So a page that the base left out, such as garbage or the feed's,
// can come into use with an old stamp. Ask once the snapshot is pinned, since a copy may be installed until then.
bool was_rewritten_since(const Region& region, const BackupBase& base) {
  return region->node.rewrite_ended.load() >= past_backups_up_to(base.taken_at);
}

BackupHeader describe(const Handle& handle, Lane& lane, LogPosition position, uint64_t since,
                      const BackupBase& base) {
  const Region& region = handle.log().region();
  const CommitNumber commit = lane.point().number;
  const Epoch epoch = History(region, lane).epoch_of(commit);
  const bool stores_all = handle.files().view() || was_rewritten_since(region, base);
  return {.magic = backup_magic,
          .version = backup_version,
          .database_version = page_format_version,
          .page_bytes = region.header().page_bytes,
          .segment_bytes = region.header().segment_bytes,
          .database_id = region.header().database_id,
          .position = number_of(position),
          .since = since,
          .epoch = handle.files().view() ? 0 : lane.point_with_nonce().epoch,
          .history_end = {is_of_cluster(region) ? position : std::min(position, epoch.end), commit},
          .changes_from = stores_all ? no_position : base.changes_from};
}

// Those in which a backup that this increment fits on can have been taken.
std::vector<BackupEpoch> epochs_since(const Handle& handle, Lane& lane, const BackupHeader& header) {
  if (is_of_cluster(handle.log().region())) {
    const Epoch own = local_epoch(handle, header.history_end.position);
    return {{own.tag, own.begin, own.end}};
  }
  std::vector<BackupEpoch> epochs;
  History(handle.log().region(), lane).search([&](const Epoch& epoch) {
    if (epoch.end < header.changes_from || epochs.size() == BackupFrame::epochs_max) return true;
    if (epoch.first <= header.history_end.commit)
      epochs.push_back({epoch.tag, epoch.begin, std::min(epoch.end, header.history_end.position)});
    return false;
  });
  return epochs;
}

// Only a walk of everything finds leaks, so beside damage they stay.
std::vector<tree::Run> find_runs_in_use(PageReader& pages, Meter& meter, Omissions* omissions) {
  if (!tree::may_have_leaks(tree::read_root_record(pages))) return tree::runs_in_use(pages);
  meter.begin("checking", 0);
  MeteredPages metered(pages, meter);
  if (omissions == nullptr) return tree::runs_in_use(metered);
  std::vector<tree::Run> runs;
  if (omissions->spare([&] { runs = tree::runs_in_use(metered); })) return runs;
  return tree::runs_in_use(pages, tree::LeakedPages::kept);
}

// Failures are passed over, since a backup is needed most when the database can no longer be written.
void try_to_write(txn::Engine& engine, const auto& work) {
  Handle& handle = engine.handle();
  const Deadline deadline = handle.deadline();
  const auto run = [&](txn::Engine& writer) {
    // A cached page would hide the damage that cleanup is to mend.
    const std::unique_ptr<Lane> own = writer.handle().cold_lane();
    handle.errors().attempt("cleanup.finish", [&] { work(writer, *own, deadline); });
  };
  if (!handle.options().read_only) return run(engine);
  if (!handle.files().main_is_writable()) return;
  handle.errors().attempt("cleanup.finish", [&] {
    reached("backup.writes_for_a_reader");
    Options options = handle.options();
    options.create = options.read_only = false;
    options.timeout = std::min(options.timeout, join_timeout_max);
    run(*std::make_unique<txn::Engine>(Location(handle.files().main()), options));
  });
}

// Rows that a large transaction has erased, or a dropped table's, are in use until cleanup is done with
// them. Their committer sees to that unless it is killed, but does not wait for that work to be durable.
// Returns the hidden trees that there were.
std::vector<tree::HiddenTree> finish_erasures(txn::Engine& engine) {
  Handle& handle = engine.handle();
  const std::unique_ptr<Lane> lane = handle.cold_lane();
  lane->pin(Start::durable);
  std::vector<tree::HiddenTree> earlier = tree::list_hidden(*lane, tree::Loans::left_out);
  const bool has_work =
      !earlier.empty() || tree::has_unreadable_list(*lane) || tree::has_unreadable_epochs(*lane);
  if (!has_work || is_unwritten_restore(handle) || !WriteGate(handle.log()).is_open() ||
      sometimes("backup.commits_no_cleanup"))
    return earlier;
  lane->unpin();
  try_to_write(engine, [](txn::Engine& writer, Lane& own, const Deadline& deadline) {
    writer.cleanup().finish(own, deadline);
  });
  handle.errors().attempt("cleanup.finish", [&] { engine.await_read_durable(*lane, handle.ordered()); });
  return earlier;
}

BackupInfo write_backup(txn::Engine& engine, const WriteBytes& output, const BackupOptions& options,
                        const BackupBase& base, Meter& meter,
                        std::optional<platform::Path> target = std::nullopt) {
  Handle& handle = engine.handle();
  const std::vector<tree::HiddenTree> earlier = finish_erasures(engine);
  const std::unique_ptr<Lane> lane = handle.cold_lane();
  LogPosition position{};
  pin_fresh(handle, Fresh::usual, [&]() -> Lane& { return position = lane->pin(Start::durable), *lane; });
  if (handle.log().is_followed() && !options.allow_damage &&
      lane->point().number > handle.log().region()->history.certain.point().commit) {
    fail(Errc::io, handle.path(),
         "ends with commits that its disk may not have stored; mend the file system, ",
         "or allow damage to back them up too");
  }
  TidyPages pages(*lane, position, SpilledPages(std::move(target)));
  pages.tidy(earlier, meter);
  BackupHeader header = describe(handle, *lane, position, options.since, base);
  const bool lacks_feed = feed::is_enabled(pages) && !options.with_feed;
  header.next_since = next_since(handle, *lane, pages, position, lacks_feed, options.allow_damage, meter);
  if (lacks_feed) pages.remove_feed(meter);
  if (feed::is_enabled(pages)) header.database_version += pages_with_feed;
  if (tree::read_root_record(pages).nonces_from != 0) header.database_version += pages_with_nonces;
  Omissions omissions;
  Omissions* const allowed = options.allow_damage ? &omissions : nullptr;
  const std::vector<tree::Run> runs = find_runs_in_use(pages, meter, allowed);
  header.page_count = tree::page_count(pages);
  header.pages_in_use = tree::pages_in(runs);
  if (header.changes_from != no_position) header.version = sparse_backup_version;

  BackupWriter writer(output, header,
                      header.is_sparse() ? epochs_since(handle, *lane, header) : std::vector<BackupEpoch>());
  if (header.is_sparse()) {
    meter.begin("searching", 0);
    ChangedPages changed(handle.log(), handle.files().main_reader(), header.changes_from,
                         [&] { meter.check_interrupted(); });
    pages.for_each_copy([&](PageId id) { changed.add(id); });
    copy_changed_pages(pages, runs, changed, header.changes_from, writer, meter);
  } else {
    copy_all_pages(pages, runs, writer, meter, allowed);
  }
  lane->unpin();
  meter.report();
  return writer.finish();
}

Meter meter_for(const Handle& handle, const BackupOptions& options) {
  return {handle.path(), options.pace, handle.options().interrupted};
}

BackupInfo back_up_to_stream(Database& database, const WriteBytes& output, const BackupOptions& options) {
  txn::Engine& engine = Database::State::engine_behind(database);
  Database::State::check_may_be_backed_up(database);
  Meter meter = meter_for(engine.handle(), options);
  return write_backup(engine, output, options, base_of(engine, options), meter);
}

BackupInfo back_up_to_file(Database& database, const std::filesystem::path& file,
                           const BackupOptions& options) {
  txn::Engine& engine = Database::State::engine_behind(database);
  Database::State::check_may_be_backed_up(database);
  const Handle& handle = engine.handle();
  Meter meter = meter_for(handle, options);
  const BackupBase base = base_of(engine, options);
  // Positions say which of two backups came first only if both are from these files' own history.
  const auto is_after_base = [&](uint64_t since) {
    BackupBase other;
    unrecorded(
        "that backup then counts as another history's", [&] { other = base_of(engine, {.since = since}); },
        Errc::invalid_argument);
    return base.is_placed && other.is_placed && other.taken_at >= base.taken_at;
  };
  const BackupTarget target(platform::resolve_output(file), handle.log().region().header().database_id,
                            options.since, is_after_base);
  target.check_early();
  PendingFile pending(target.path(), &handle.files().main());
  uint64_t size = 0;
  const WriteBytes append = [&](Bytes bytes) {
    pending.write(std::exchange(size, size + bytes.size()), bytes);
  };
  const BackupInfo info = write_backup(engine, append, options, base, meter, target.path());
  pending.publish([&] {
    std::optional<platform::File> replaced = target.claim(meter);
    if (replaced && replaced->status().size != 0 && info.lost_pages != 0) {
      fail(Errc::corrupt, target.path(), "was left untouched, since it may have the ", info.lost_pages,
           " pages that the database has lost; back up to a new name");
    }
    meter.check_interrupted();
    meter.report();
    return replaced;
  });
  return info;
}

}  // namespace
}  // namespace ops

BackupInfo backup(Database& database, const WriteBytes& output, const BackupOptions& options) {
  return ops::ForkGuard::run(ops::back_up_to_stream, database, output, options);
}

BackupInfo backup(Database& database, const std::filesystem::path& file, const BackupOptions& options) {
  return ops::ForkGuard::run(ops::back_up_to_file, database, file, options);
}

}  // namespace wharf
