// Compaction empties the end of the file, the tail, and gives it back. What erased rows have left in the rest
// of the file is cleared (scrubber.h): in the nodes beforehand, and afterwards in the pages that are still
// free.
//
//  1. Set a ceiling, so that nobody allocates in the tail, and move what is in use there (mover.h).
//  2. Reserve the tail for a hidden tree of ours. Nobody else uses it while we live, however long we pause,
//     and if we die it is freed like any other.
//  3. Wait until nothing from its past is left: no log entry or carried image that a checkpoint could
//     write there, no paused checkpointer about to, and no snapshot that could read it. A recovery that
//     adopts step 6 adopts this horizon too, since a reset is logged ahead of the next commit.
//  4. Punch it out. A late punch hits only pages that are still ours.
//  5. Shorten the file. A late truncate would hit any page that was allocated since, and nobody can go around
//     the end of a file. So this alone takes an exclusive transaction.
//  6. Take the tail off the page count. Its pages now count as never used, and a bulk load may write them
//     without the log; so private caches are first told not to trust what they knew of them.
#include "api/running_body.h"
#include "api/state.h"
#include "base/hooks.h"
#include "base/scope_exit.h"
#include "ops/mover.h"
#include "ops/page_runs.h"
#include "ops/scrubber.h"
#include "tree/catalog.h"
#include "tree/writer.h"

namespace wharf {
namespace ops {
namespace {

using tree::Run;

constexpr int plans_max = 3;
constexpr int passes_max = 3;
constexpr int shorter_tails_max = 4;
constexpr uint32_t slack_share = 64;  // of the pages in use, left free for writers to grow into meanwhile
constexpr uint32_t slack_pages_min = 16;
constexpr uint64_t punch_bytes = 8 << 20;
constexpr platform::Nanos punch_interval = 2 * platform::millisecond;  // writers of the file wait for a punch
constexpr platform::Nanos quiet_poll = 10 * platform::millisecond;

class Compaction {
 public:
  Compaction(txn::Engine& engine, const CompactOptions& options)
      : engine_(engine),
        pager_(engine.pager()),
        options_(options),
        lane_(pager_.lane()),
        meter_(pager_.path(), options.pace, pager_.options().interrupted) {}
  Compaction(const Compaction&) = delete;
  Compaction& operator=(const Compaction&) = delete;

  ~Compaction() {
    lane_->committer().end_exclusive();
    if (hidden_.id != 0) engine_.cleanup().abandon(hidden_.id);
    succeeds([&] {
      if (has_ceiling_) commit(tree::lift_ceiling);
      if (hidden_.id != 0) engine_.cleanup().finish(*lane_);
    });
  }

  CompactReport run() {
    report_.file_bytes_before = pager_.files().main_reader().status().size;
    engine_.cleanup().finish(*lane_);
    Scrubber scrubber(pager_, *lane_, meter_);
    meter_.begin("clearing erased rows", 0);
    scrubber.scrub_trees();
    const std::optional<Run> tail = empty_tail();
    if (tail) {
      await_quiet(*tail);
      punch(*tail);
      if (options_.shorten_file) shorten(*tail);
      give_up(*tail);
    } else if (options_.shorten_file && lies_past_page_count()) {
      shorten({in_snapshot(tree::page_count), 0});
    }
    meter_.begin("clearing free pages", 0);
    engine_.cleanup().finish(*lane_);
    scrubber.scrub_free_pages(tail.value_or(Run{}));  // writing to a hole would take its space back
    engine_.await_read_durable(*lane_, pager_.ordered());
    report_.file_bytes_after = pager_.files().main_reader().status().size;
    return report_;
  }

 private:
  LogPosition commit(const std::function<void(PageEditor&)>& edit) {
    return txn::Chunker(pager_).commit(*lane_, [&](txn::Chunk& pages) { edit(pages.whole_commit()); });
  }

  bool commit_and_ask(const std::function<bool(PageEditor&)>& edit) {
    bool answer = false;
    commit([&](PageEditor& pages) { answer = edit(pages); });
    return answer;
  }

  template <class Read>
  auto in_snapshot(Read read) -> decltype(read(std::declval<Lane&>())) {
    lane_->pin(Start::ordered);
    const ScopeExit unpin([&]() noexcept { lane_->unpin(); });
    return read(*lane_);
  }

  uint64_t offset_of_page(uint64_t id) const { return id * pager_.log().region().page_bytes(); }

  bool lies_past_page_count() {
    return report_.file_bytes_before > offset_of_page(in_snapshot(tree::page_count));
  }

  void sort_free_pages() {
    while (commit_and_ask(tree::sort_free_pages)) meter_.add(pager_.log().region().page_bytes());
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
      hidden = tree::add_hidden(pages, tree::create_tree(pages), pager_.incarnation());
    });
    hidden_ = hidden;
  }

  // Where the file could end, and how many pages in use lie past that. Nullopt if it is as short already.
  static std::optional<Run> plan(PageReader& pages) {
    const std::vector<Run> free = tree::free_runs(pages);
    const uint32_t end = tree::page_count(pages);
    const uint32_t used = end - tree::pages_in(free);
    const PageId ceiling = used + used / slack_share + slack_pages_min;
    if (ceiling >= end) return std::nullopt;
    uint32_t to_move = end - ceiling;
    for (const Run& run : free)
      to_move -= std::max<uint64_t>(run.end(), ceiling) - std::max(run.first, ceiling);
    return Run{ceiling, to_move};
  }

  // The start of the free pages at the end, which may be fewer than planned. 0 if there are none.
  static PageId start_of_free_tail(PageReader& pages) {
    const std::vector<Run> free = tree::free_runs(pages);
    return !free.empty() && free.back().end() == tree::page_count(pages) ? free.back().first : 0;
  }

  std::optional<Run> empty_tail() {
    for (int plans = 0; plans < plans_max; ++plans) {
      const std::optional<Run> planned = in_snapshot(plan);
      if (!planned) break;
      reached("compact.planned");
      meter_.begin("moving", offset_of_page(planned->count));
      set_ceiling(planned->first);
      for (int pass = 0; pass < passes_max; ++pass) {
        const uint64_t moved = Mover(engine_, *lane_, meter_, planned->first).run();
        report_.moved_pages += moved;
        engine_.cleanup().finish(*lane_);
        sort_free_pages();
        if (const std::optional<Run> tail = reserve_tail()) return tail;
        if (moved == 0) break;
      }
      reached("compact.plan_fell_short");
    }
    for (int tries = 0; has_ceiling_ && tries < shorter_tails_max; ++tries) {
      const PageId start = in_snapshot(start_of_free_tail);
      if (start == 0) break;
      set_ceiling(start);
      if (const std::optional<Run> tail = reserve_tail()) return tail;
    }
    return std::nullopt;
  }

  std::optional<Run> reserve_tail() {
    const std::optional<tree::ParkedTail> tail = in_snapshot(tree::find_parked_tail);
    if (!tail) return std::nullopt;
    bool taken = false;
    reserved_at_ = commit([&](PageEditor& pages) {
      taken = tree::take_parked_tail(pages, *tail);
      if (taken) tree::update_hidden(pages, {hidden_.id, hidden_.root, hidden_.owner, {tail->run}});
    });
    if (!taken) return std::nullopt;
    has_ceiling_ = false;
    meter_.report();
    reached("compact.reserved_tail");
    return tail->run;
  }

  void await_quiet(Run tail) {
    meter_.begin("waiting for older snapshots", 0);
    const Deadline deadline(options_.snapshot_wait.count(), &pager_.options().interrupted);
    const auto nap = [&](const char* awaited) {
      if (deadline.interrupted()) deadline.check(pager_.path(), awaited);
      if (deadline.passed()) {
        fail(Errc::busy, pager_.path(), "timed out waiting for ", awaited,
             ", so no space was given back; compact again later, or allow a longer wait");
      }
      platform::sleep_for(deadline.nap(quiet_poll));
    };

    pager_.checkpoint(pager_.deadline());  // after which no snapshot starts before the tail was reserved
    while (pager_.has_snapshot_before(reserved_at_)) nap("an older snapshot to end");
  }

  void punch(Run tail) {
    const platform::File file = pager_.files().open_main_writer();
    const uint64_t end = std::min(offset_of_page(tail.end()), file.status().size);
    reached("compact.before_punch");
    for (uint64_t offset = offset_of_page(tail.first); offset < end; offset += punch_bytes) {
      const uint64_t bytes = std::min(punch_bytes, end - offset);
      const platform::Nanos start = platform::now();
      file.discard(offset, bytes);
      report_.released_bytes += bytes;
      meter_.check_interrupted();
      platform::sleep_for(std::min(punch_interval, platform::now() - start));
    }
  }

  void shorten(Run tail) {
    const platform::File file = pager_.files().open_main_writer();
    lane_->committer().begin_exclusive(pager_.deadline());
    if (in_snapshot(tree::page_count) == tail.end() && file.status().size > offset_of_page(tail.first)) {
      reached("compact.before_truncate");
      file.truncate(offset_of_page(tail.first));
    }
    lane_->committer().end_exclusive();
  }

  // A bulk load stamps its direct pages with the position at which it began. If one that is under way got the
  // tail as never used, those pages would carry a stamp older than their own earlier versions. So while
  // there is one, the tail goes to the free list, whose pages are written through the log.
  void give_up(Run tail) {
    commit([&](PageEditor& pages) {
      if (has_bulk_load(pages)) {
        tree::free_run(pages, tail);
      } else {
        tree::unreserve_run(pages, tail);
      }
      tree::remove_hidden(pages, hidden_.id);
      tree::discard_tree(pages, hidden_.root);
    });
    hidden_ = {};
    reached("compact.gave_up_tail");
  }

  txn::Engine& engine_;
  Pager& pager_;
  const CompactOptions& options_;
  Pager::LanePtr lane_;
  Meter meter_;
  CompactReport report_;
  tree::HiddenTree hidden_;
  LogPosition reserved_at_{};
  bool has_ceiling_ = false;
};

}  // namespace
}  // namespace ops

CompactReport compact(Database& database, const CompactOptions& options) {
  txn::Engine& engine = Database::State::engine_behind(database);
  engine.pager().check_writable();
  check_outside_update(engine);
  fail_format_2(engine.pager().path(), "compaction");
  return ops::Compaction(engine, options).run();
}

}  // namespace wharf
