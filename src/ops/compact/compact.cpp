// Compaction first makes the database's pages fewer, by ordinary commits, and then its blocks
// (checkpoint/packer.h). Along the way it clears what erased rows have left in either.
//
//  1. Free the leaks (tree/leaks.h), and clear the nodes (scrubber.h).
//  2. Set a ceiling, so that nobody allocates in the *tail* above it, and move what is in use there (mover.h).
//  3. Reserve the tail for a hidden tree of ours. Nobody else uses it while we live, however long we pause,
//     and if we die it is freed like any other. Clear the pages that are still free.
//     Those that others hold aside are waited for after step 5, since two with a tail would wait for each other.
//  4. Checkpoint, and wait for older snapshots. Now no reader needs the tail, or any version from before this.
//  5. Drop the tail's groups from the map, and take it off the page count.
//  6. Rewrite each group that has more than an image, and move blocks down.
//  7. Wait for writers that are late with old bytes. Then punch out the end of the file, and fill the other
//     free blocks with zeros.
//  8. Shorten the file. Nobody can go around the end of a file, so beside other handles that is left to the last close.
#include "api/running_body.h"
#include "api/state.h"
#include "base/hooks.h"
#include "base/scope_exit.h"
#include "diag/conflicts.h"
#include "files/archive_status.h"
#include "files/pending_file.h"
#include "ops/compact/brief_snapshot.h"
#include "ops/compact/mover.h"
#include "ops/compact/scrubber.h"
#include "ops/fork_guard.h"
#include "ops/page_runs.h"
#include "shared/confirmed.h"
#include "shared/node.h"
#include "tree/catalog.h"
#include "tree/leaks.h"
#include "tree/writer.h"
#include "wharf/files.h"

namespace wharf {
namespace ops {
namespace {

using tree::Run;

constexpr int rounds_max = 3;
constexpr int tails_max = 3;
constexpr int plans_max = 3;
constexpr int passes_max = 3;
constexpr int shorter_tails_max = 4;
constexpr uint32_t slack_share = 64;  // of the pages in use, left free for writers to grow into meanwhile
constexpr uint32_t slack_pages_min = 16;
constexpr platform::Nanos quiet_poll = 10 * platform::millisecond;

struct HorizonMoved {};

class Compaction {
 public:
  Compaction(txn::Engine& engine, const CompactOptions& options)
      : engine_(engine),
        handle_(engine.handle()),
        options_(options),
        lane_(handle_.cold_lane()),
        meter_(handle_.path(), options.pace, handle_.options().interrupted),
        packer_(handle_.packer(
            {.deadline = [this] { return handle_.deadline(); },
             .on_step = [this](uint64_t bytes) { meter_.add(bytes); },
             .page_count = [this] { return in_snapshot(*lane_, tree::page_count, Start::settled); },
             .await_late_writers = [this] { await_late_writers(); },
             .before_drop = [this] { before_drop(); }})) {}
  Compaction(const Compaction&) = delete;
  Compaction& operator=(const Compaction&) = delete;

  ~Compaction() {
    try_lift_ceiling(engine_.cleanup().moment_to_abandon());
    if (hidden_.id != 0) engine_.cleanup().abandon(*lane_, hidden_.id);
  }

  CompactReport run() {
    const CommitNumber erased_by = confirmed(region()).commit;
    report_.file_bytes_before = handle_.files().main_reader().status().size;
    spare_open_snapshots();
    is_standby_ ? clear_unused_pages() : clear_all_pages();
    diag::forget_keys(handle_.diag());

    meter_.begin("packing", 0);
    packer_.lower_room();
    packer_.rewrite_groups();
    if (is_node(region())) region()->node.was_compacted.store(1);  // which the next root makes durable
    packer_.move_down();
    await_late_writers();
    meter_.begin("clearing free blocks", 0);
    packer_.lower_room();
    report_.released_bytes = packer_.clear_free_blocks();
    if (options_.shorten_file) packer_.shorten();
    report_.file_bytes_after = handle_.files().main_reader().status().size;
    omissions_.spare([&] { packer_.check_nothing_was_skipped(); });
    omissions_.report();
    if (is_held_up_) {
      fail(Errc::busy, handle_.path(),
           "was compacted but for the pages held by a bulk load, a large transaction or another compaction, ",
           "which may contain erased rows; compact again once that has ended, or allow a longer wait");
    }
    await_archives(erased_by);
    try_lift_ceiling(handle_.deadline());
    return report_;
  }

 private:
  const Region& region() const { return handle_.log().region(); }

  // The last close keeps the log for an archive that is behind. A status can outlast its database, as after a restore over that.
  void await_archives(CommitNumber commit) {
    if (node_settings(region()).keep_kib == 0) return;
    const platform::File& main = handle_.files().main();
    archive::renew_rights_of_statuses(main);  // since any writer may be the last to close
    std::optional<archive::Lag> lag;
    comes_true("an archive", [&] {
      const archive::LogEnd end{region()->log.indexed.point().commit, region()->node.digest.load().value,
                                node_settings(region()).is_member()};
      lag = archive::find_lag(main.path(), end, commit);
      return !lag || !lag->has_archiver;
    });
    if (!lag) return;
    if (lag->place.empty()) {
      fail(Errc::busy, handle_.path(),
           "was compacted, but its log keeps erased rows for an archive whose status is missing, as after a "
           "move or ",
           "a copy; start its archiver, or run `wharf archive forget`, and compact again");
    }
    fail(Errc::busy, handle_.path(), "was compacted, but its log keeps erased rows for the archive at ",
         lag->place,
         ", which is behind; let an archiver catch up, or forget that archive, and compact again");
  }

  void clear_all_pages() {
    finish_cleanup();
    omissions_.spare([&] { await_hidden_rows(); });
    for (int rounds = 1; !clear_pages(); ++rounds) {
      if (rounds < rounds_max) continue;
      omissions_.note(Error(Errc::io, handle_.path() + ": pages keep being lost to errors in reading it"));
      break;
    }
  }

  // A standby gets its primary's cleared pages as commits. But it hears nothing of the groups that were dropped there, and
  // a copy brings no free page. Pages that were unused at the horizon are logged whole if they come back, so the main file
  // can forget them.
  void clear_unused_pages() {
    const auto holds_none_aside = [](PageReader& pages) {
      return std::ranges::all_of(tree::list_hidden(pages),
                                 [](const tree::HiddenTree& each) { return each.reserved.empty(); });
    };
    meter_.begin("waiting for large transactions", 0);
    is_held_up_ = !comes_true("a large transaction to end",
                              [&] { return in_snapshot(*lane_, holds_none_aside, Start::durable); });
    meter_.begin("clearing free pages", 0);
    PageId cleared_below = 0;
    for (Deadline deadline(options_.snapshot_wait.count(), &handle_.options().interrupted);;
         deadline.check(handle_.path(), "a pause between checkpoints")) {
      handle_.checkpoint(handle_.deadline());
      counted_at_ = handle_.log().reset().horizon_position();
      if (!lane_->pin_at(counted_at_)) continue;
      const PageId count = std::max(tree::page_count(*lane_), first_user_page + 1);
      std::vector<Run> free;
      tree::walk_free_pages(
          *lane_, [&](Run run) { free.push_back(run); }, [](PageId /*of the list*/) {});
      lane_->unpin();
      const PageId first = whole_groups(count);
      free.push_back({count, first - count});
      await_snapshots_before(counted_at_);
      const PageId end = whole_groups(region()->checkpoint.room.pages_wanted.load());
      const PageId cleared_before = cleared_below;
      try {
        packer_.blank_pages(free, cleared_below);
        if (first < end) packer_.drop_pages(first, end);
        return;
      } catch (const HorizonMoved&) {
        reached("compact.standby_counts_again");
        if (cleared_below != cleared_before) deadline.restart();
      }
    }
  }

  void before_drop() const {
    if (!is_standby_) return lane_->committer().check_tenure();
    if (handle_.log().reset().horizon_position() != counted_at_) throw HorizonMoved{};
  }

  void commit(const std::function<void(PageEditor&)>& edit) {
    txn::Chunker(handle_).commit(*lane_, [&](txn::Chunk& pages) { edit(pages.whole_commit()); });
  }

  // One that stays does no harm (tree/space.h).
  void try_lift_ceiling(const Deadline& deadline) {
    if (!std::exchange(has_ceiling_, false)) return;
    handle_.errors().attempt("cleanup.compact", [&] {
      txn::Chunker(handle_, deadline).commit(*lane_, [](txn::Chunk& pages) {
        tree::lift_ceiling(pages.whole_commit());
      });
    });
  }

  bool commit_and_ask(const std::function<bool(PageEditor&)>& edit) {
    bool answer = false;
    commit([&](PageEditor& pages) { answer = edit(pages); });
    return answer;
  }

  void finish_cleanup() {
    const txn::Drain drain = again_if_expired([&] { return engine_.cleanup().finish(*lane_); });
    if (drain.stuck().empty()) return;
    omissions_.note(drain.stuck().begin()->second);
    is_held_up_ = true;  // to wait for those would be in vain
  }

  // False if pages have been leaked meanwhile, since those are neither free nor in use, and so were passed over.
  bool clear_pages() {
    std::optional<uint64_t> version;
    omissions_.spare([&] { version = free_leaks(); });
    Scrubber scrubber(handle_, *lane_, meter_, omissions_);
    meter_.begin("clearing erased rows", 0);
    scrubber.scrub_trees();
    shed_pages(scrubber);
    clear_pending_pages(scrubber);
    return !version || in_snapshot(*lane_, tree::read_root_record).leaks_version == *version;
  }

  // It starts again if they change meanwhile. Returns the version at which there were none.
  uint64_t free_leaks() {
    for (;;) {
      tree::Leaks left;
      const std::optional<std::vector<Run>> runs = in_snapshot(*lane_, [&](PageReader& pages) {
        left.version = tree::read_root_record(pages).leaks_version;
        return tree::leaked_runs(pages);
      });
      if (!runs) return left.version;
      await_older_snapshots();  // one may take a leaked page for its table's root (txn/large/drain.cpp)
      left.runs = *runs;
      do {
        tree::Leaks rest;
        txn::Chunker(handle_).commit(*lane_,
                                     [&](txn::Chunk& pages) { rest = tree::free_leaks(pages, left); });
        left = rest;
      } while (!left.runs.empty());
    }
  }

  uint64_t offset_of_page(uint64_t id) const { return id * handle_.log().region().page_bytes(); }

  PageId whole_groups(PageId pages) const { return round_up(pages, packer_.grid().group_pages); }

  // If writers add pages past a tail, it cannot come off the page count. It is then freed, and their pages move.
  void shed_pages(Scrubber& scrubber) {
    for (int tails = 0;; ++tails) {
      std::optional<Run> tail;
      // On a full disk there may be no page for the tail's owner. Erased rows are cleared all the same.
      if (tails < tails_max && caught([&] { tail = empty_tail(); }, Errc::no_space) &&
          std::exchange(has_ceiling_, false))
        commit(tree::lift_ceiling);
      meter_.begin("clearing free pages", 0);
      finish_cleanup();
      scrubber.scrub_free_pages(hidden_.id);
      await_older_snapshots();
      if (!tail) return;
      const bool is_last = in_snapshot(*lane_, tree::page_count) == tail->end();
      if (is_last) packer_.drop_pages(tail->first, tail->end());
      give_up(*tail, is_last);
      if (is_last) return;
      reached("compact.tail_outgrown");
    }
  }

  // Finished trees that are neither published nor garbage may belong to work that has failed, and whose owner has
  // yet to say so.
  void await_hidden_rows() {
    std::vector<uint64_t> earlier = in_snapshot(*lane_, hidden_trees_with_rows);
    await_others([&] {
      const std::vector<uint64_t> now = in_snapshot(*lane_, hidden_trees_with_rows);
      std::erase_if(earlier, [&](uint64_t id) { return !std::ranges::binary_search(now, id); });
      return earlier.empty();
    });
  }

  void clear_pending_pages(Scrubber& scrubber) {
    if (!scrubber.has_pending_pages()) return;
    await_others([&] {
      scrubber.scrub_pending_pages();
      return !scrubber.has_pending_pages();
    });
    await_older_snapshots();
  }

  // If they outlast the wait, all else is still done before it fails.
  void await_others(const std::function<bool()>& is_over) {
    if (is_over() || is_held_up_) return;
    meter_.begin("waiting for large transactions", 0);
    reached("compact.awaits_others");
    is_held_up_ = !comes_true("a large transaction to end", [&] {
      finish_cleanup();
      return is_over();
    });
  }

  void sort_free_pages() {
    while (commit_and_ask(tree::sort_free_pages)) meter_.add(handle_.log().region().page_bytes());
  }

  void set_ceiling(PageId ceiling) {
    has_ceiling_ = true;
    while (!commit_and_ask([&](PageEditor& pages) { return tree::set_ceiling(pages, ceiling); }))
      sort_free_pages();
    while (!commit_and_ask(tree::unsort_parked_pages)) sort_free_pages();
    sort_free_pages();
    if (hidden_.id != 0) return;
    // The tail's future owner. Its empty tree tells it from a bulk load, whose entry has no root.
    tree::HiddenTree hidden;
    commit([&](PageEditor& pages) {
      hidden = engine_.cleanup().add_hidden(*lane_, pages, tree::create_tree(pages));
    });
    hidden_ = hidden;
  }

  // Where the file could end, and how many pages in use lie past that. Nullopt if it is as short already.
  std::optional<Run> plan(PageReader& pages) const {
    const std::vector<Run> free = tree::free_runs(pages);
    const uint32_t end = tree::page_count(pages);
    const uint32_t used = end - tree::pages_in(free);
    const PageId ceiling = whole_groups(used + used / slack_share + slack_pages_min + straddling_pages_);
    if (ceiling >= end) return std::nullopt;
    uint32_t to_move = end - ceiling;
    for (const Run& run : free)
      to_move -= std::max<uint64_t>(run.end(), ceiling) - std::max(run.first, ceiling);
    return Run{ceiling, to_move};
  }

  // The start of the free pages at the end, which may be fewer than planned. 0 if there are none.
  PageId start_of_free_tail(PageReader& pages) const {
    const std::vector<Run> free = tree::free_runs(pages);
    const PageId end = tree::page_count(pages);
    const PageId start = !free.empty() && free.back().end() == end ? whole_groups(free.back().first) : end;
    return start < end ? start : 0;
  }

  std::optional<Run> empty_tail() {
    for (int plans = 0; plans < plans_max; ++plans) {
      const std::optional<Run> planned = in_snapshot(*lane_, [&](PageReader& pages) { return plan(pages); });
      if (!planned) break;
      reached("compact.planned");
      meter_.begin("moving", offset_of_page(planned->count));
      set_ceiling(planned->first);
      for (int pass = 0; pass < passes_max; ++pass) {
        Mover mover(engine_, *lane_, meter_, omissions_, planned->first);
        uint64_t moved = 0;  // on a full disk, the free pages below the ceiling may be a gap with no room
        if (caught([&] { moved = mover.run(); }, Errc::no_space)) reached("compact.no_room_to_move");
        straddling_pages_ = std::max(straddling_pages_, mover.straddling_pages());
        report_.moved_pages += moved;
        finish_cleanup();
        sort_free_pages();
        if (const std::optional<Run> tail = reserve_tail()) return tail;
        if (moved == 0) break;
      }
      reached("compact.plan_fell_short");
    }
    for (int tries = 0; has_ceiling_ && tries < shorter_tails_max; ++tries) {
      const PageId start = in_snapshot(*lane_, [&](PageReader& pages) { return start_of_free_tail(pages); });
      if (start == 0) break;
      set_ceiling(start);
      if (const std::optional<Run> tail = reserve_tail()) return tail;
    }
    return std::nullopt;
  }

  // It is made up to whole groups, so that nobody else has a page in any of them.
  std::optional<Run> reserve_tail() {
    const std::optional<tree::ParkedTail> parked = in_snapshot(*lane_, tree::find_parked_tail);
    if (!parked || whole_groups(parked->run.first) != parked->run.first) return std::nullopt;
    const Run tail{parked->run.first, whole_groups(parked->run.count)};
    const bool taken = commit_and_ask([&](PageEditor& pages) {
      if (tree::page_count(pages) != parked->run.end() || !tree::take_parked_tail(pages, *parked))
        return false;
      tree::reserve_run(pages, tail.count - parked->run.count);
      tree::update_hidden(pages, {hidden_.id, hidden_.root, hidden_.owner, {tail}});
      return true;
    });
    if (!taken) return std::nullopt;
    has_ceiling_ = false;
    meter_.report();
    reached("compact.reserved_tail");
    return tail;
  }

  bool comes_true(const char* what, const std::function<bool()>& is_over) {
    const Deadline deadline(options_.snapshot_wait.count(), &handle_.options().interrupted);
    while (!is_over()) {
      deadline.check_interrupted(handle_.path(), what);
      if (deadline.passed()) return false;
      platform::sleep_for(deadline.nap(quiet_poll));
    }
    return true;
  }

  void await(const char* what, const std::function<bool()>& is_over) {
    if (!comes_true(what, is_over)) give_up_on(what);
  }

  void await_snapshots_before(LogPosition position) {
    const char* const what = "an older snapshot to end";
    if (comes_true(what, [&] { return !handle_.has_snapshot_before(position); })) return;
    give_up_on(concat(what, ", in ", handle_.describe_oldest_reader()));
  }

  [[noreturn]] void give_up_on(std::string_view what) const {
    fail(Errc::busy, handle_.path(), "timed out waiting for ", what,
         ", so no space was given back; compact again later, or allow a longer wait");
  }

  // With no room for the old versions of the pages that we change, a checkpoint would end them.
  void spare_open_snapshots() {
    const platform::File& file = handle_.files().main_reader();
    if (file.disk_room() / 2 >= file.status().allocated || !handle_.has_snapshot_before(last_position))
      return;
    meter_.begin("waiting for older snapshots", 0);
    if (is_standby_) {
      const LogPosition now = handle_.confirmed();
      return await_snapshots_before(now + 1);
    }
    Committer& committer = lane_->committer();
    const LogPosition marked_at =
        txn::Chunker(handle_).commit(*lane_, [&](txn::Chunk&) { committer.draft().add_commit(); });
    engine_.await_read_durable(*lane_, marked_at);  // after which no snapshot starts before that
    await_snapshots_before(marked_at);
  }

  void await_late_writers() {
    await("a paused checkpointer", [&] { return !packer_.has_late_writer(); });
  }

  void await_older_snapshots() {
    meter_.begin("waiting for older snapshots", 0);
    const LogPosition cleared_at = lane_->pin(Start::settled);
    lane_->unpin();
    handle_.checkpoint(handle_.deadline());  // after which no snapshot starts before that
    await_snapshots_before(cleared_at);
  }

  // Pages above the page count are never looked at again, so only those that were dropped may go there.
  void give_up(Run tail, bool dropped) {
    commit([&](PageEditor& pages) {
      (dropped ? tree::unreserve_run : tree::free_run)(pages, tail);
      tree::remove_hidden(pages, hidden_.id);
      tree::discard_tree(pages, hidden_.root);
    });
    hidden_ = {};
    reached("compact.gave_up_tail");
  }

  txn::Engine& engine_;
  Handle& handle_;
  const CompactOptions& options_;
  std::unique_ptr<Lane> lane_;  // a page in the handle's cache would hide the damage that cleanup is to mend
  Meter meter_;
  Omissions omissions_;
  Packer packer_;
  CompactReport report_;
  tree::HiddenTree hidden_;
  uint32_t straddling_pages_ = 0;  // of the longest value across the ceiling
  // When it began. A primary whose writes are only banned, as in an election, waits or fails like any writer.
  const bool is_standby_ = WriteGate(handle_.log()).is_shut();
  LogPosition counted_at_{};
  bool has_ceiling_ = false;
  bool is_held_up_ = false;  // it has given up waiting for others' pages
};

// Another log may hold commits, so only the user can say that it may go.
void refuse_leftovers(Database& database, const platform::File& main) {
  std::vector<Leftover> found;
  try {
    found = find_leftovers(database);
  } catch (const Error& error) {
    fail(error.code(), main.path(),
         "was compacted, but files beside it may hold erased rows: ", error.what());
  }
  if (found.empty()) return;
  std::string files;
  for (const auto& [path, kind] : found) {
    files +=
        concat("; ", path.lexically_proximate(main.path().with_name("").text()).string(),
               kind == Leftover::Kind::unfinished_copy
                   ? " is an unfinished copy, so delete it unless it is being written"
                   : " was left by another database or session, so delete it unless its main file needs it");
  }
  fail(Errc::busy, main.path(), "was compacted, but files beside it may hold erased rows", files);
}

CompactReport compact_database(Database& database, const CompactOptions& options) {
  txn::Engine& engine = Database::State::engine_behind(database);
  engine.handle().check_has_write_access();
  check_outside_update(engine);
  // A restore that was killed has left rows that may have been erased since.
  const platform::File& main = engine.handle().files().main();
  if (PendingFile::remove_leftovers(main.path()).removed) main.sync_directory(main.path());
  const CompactReport report = Compaction(engine, options).run();
  refuse_leftovers(database, main);
  return report;
}

}  // namespace
}  // namespace ops

CompactReport compact(Database& database, const CompactOptions& options) {
  return ops::ForkGuard::run(ops::compact_database, database, options);
}

}  // namespace wharf
