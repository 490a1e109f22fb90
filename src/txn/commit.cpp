#include "txn/commit.h"

#include "base/hooks.h"
#include "txn/apply.h"
#include "txn/batch_writer.h"

namespace wharf::txn {
namespace {

// Leaves to compare inside the serial section. It doubles each time that it is too few, so a commit ends.
constexpr uint64_t first_budget_leaves = 64;
constexpr size_t few_leaves = 16;
// A snapshot this far behind the log is a poor guide to the pages that the commit will need.
constexpr Position stale_log_bytes = 64 << 10;
// A caller who retries at once would not see a winner that is not durable yet, and would lose again.
constexpr platform::Nanos winner_wait = 10 * platform::millisecond;

enum class Outcome { ordered, conflict, again, too_large };

class Commit {
 public:
  Commit(Engine& engine, Workspace& workspace, Claims::Rank rank)
      : engine_(engine), workspace_(workspace), rank_(rank) {}

  std::optional<Ordered> run() {
    Outcome outcome = Outcome::again;
    while (outcome == Outcome::again) outcome = try_small();
    if (outcome == Outcome::too_large) outcome = run_large();
    if (outcome == Outcome::ordered) return ordered_;
    workspace_.lane().count_conflict();
    return std::nullopt;
  }

 private:
  bool exclusive() const { return workspace_.mode() == Mode::exclusive; }

  void give_way(const Deadline& deadline) {
    long_claims_seen_ = engine_.claims().long_claims_made();
    if (!exclusive()) engine_.claims().await_elders(&workspace_.writes(), rank_, deadline);
  }

  // The commit's rehearsal does well enough for these, without a second snapshot.
  bool reads_few_leaves() {
    size_t leaves = 0;
    return std::ranges::all_of(workspace_.reads().keys, [&](const Read& read) {
      return (leaves += std::max<size_t>(read.leaves.size(), 1)) <= few_leaves;
    });
  }

  bool worth_advancing() {
    if (sometimes("txn.validate_inside")) return false;
    if (reads_few_leaves() && !sometimes("txn.validate_ahead")) return false;
    return workspace_.reads().keys.size() > Workspace::unindexed_reads_max ||
           engine_.pager().ordered() - workspace_.position() > stale_log_bytes ||
           !untouched(workspace_.reads(), workspace_.lane(), workspace_.position());
  }

  Outcome try_small() {
    const Deadline deadline = engine_.pager().deadline();
    give_way(deadline);
    if (worth_advancing() && !workspace_.advance(changed_counters_)) return Outcome::conflict;
    if (!looks_small(workspace_.view(), workspace_.writes(), engine_.pager().commit_pages_max()) ||
        sometimes("txn.force_layers")) {
      return Outcome::too_large;
    }
    return enter(deadline);
  }

  Outcome run_large() {
    reached("txn.large");
    BatchWriter batch(engine_, workspace_);
    batch_ = &batch;
    Outcome outcome = Outcome::conflict;
    std::exception_ptr failure;
    try {
      if (batch.build()) outcome = Outcome::again;
      while (outcome == Outcome::again || outcome == Outcome::too_large) outcome = try_publish();
    } catch (...) {
      failure = std::current_exception();
    }
    batch_ = nullptr;
    if (outcome == Outcome::ordered) return outcome;

    engine_.janitor().abandon(batch.hidden_ids());
    reached("txn.abandoned_batch");
    // A failure would most likely recur, and keep the caller waiting twice. Later commits see to those.
    if (failure) std::rethrow_exception(failure);
    engine_.janitor().try_to_finish(workspace_.lane());
    return outcome;
  }

  Outcome try_publish() {
    if (std::exchange(needs_drain_, false)) {
      reached("txn.too_many_batches");
      // The workspace's own lane must keep its snapshot, and an exclusive one is alone in being able to
      // commit.
      if (exclusive()) {
        engine_.janitor().finish(workspace_.lane());
      } else {
        engine_.janitor().finish(*engine_.pager().lane());
      }
    }
    give_way(engine_.pager().deadline());
    if (!batch_->catch_up()) return Outcome::conflict;
    reached("txn.before_publish");
    const Outcome outcome = enter(engine_.pager().deadline());
    if (outcome == Outcome::ordered) reached("txn.published");
    return outcome;
  }

  Outcome enter(const Deadline& deadline) {
    try {
      const auto position = workspace_.lane().commit(
          [this](PageEditor& pages) { return (outcome_ = build(pages)) == Outcome::ordered; }, deadline);
      if (position) ordered_.position = *position;
      return outcome_;
    } catch (const EditorFull&) {
      return Outcome::too_large;
    }
  }

  // The serial section.
  Outcome build(PageEditor& pages) {
    if (!exclusive() && engine_.claims().long_claims_made() != long_claims_seen_) return Outcome::again;
    const View now{pages, workspace_.catalog_for(pages)};
    changed_counters_.clear();
    Validation validation{.lane = workspace_.lane(),
                          .snapshot = workspace_.position(),
                          .before = workspace_.view(),
                          .after = now,
                          .budget = budget_leaves_,
                          .changed_counters = changed_counters_};
    const Verdict verdict = validation.run(workspace_.reads());
    if (verdict == Verdict::conflict) return Outcome::conflict;
    if (verdict == Verdict::over_budget) {
      reached("txn.validation_over_budget");
      budget_leaves_ *= 2;
      return Outcome::again;
    }
    return batch_ == nullptr ? write_small(pages, now) : write_large(pages, now);
  }

  Outcome write_small(PageEditor& pages, const View& now) {
    // The tree's catalogue lies under the batches, so changes to it must queue behind them.
    if (now.catalog.has_batches() && !workspace_.writes().names().empty()) return Outcome::too_large;
    ordered_.leaves_work = apply(pages, now.catalog, workspace_.writes());
    return Outcome::ordered;
  }

  Outcome write_large(PageEditor& pages, const View& now) {
    needs_drain_ = PublishedBatches::read(pages).count >= batches_max;
    if (needs_drain_) return Outcome::again;
    batch_->publish(pages, now, changed_counters_);
    ordered_.leaves_work = true;
    return Outcome::ordered;
  }

  Engine& engine_;
  Workspace& workspace_;
  Claims::Rank rank_;
  BatchWriter* batch_ = nullptr;
  uint64_t budget_leaves_ = first_budget_leaves;
  uint64_t long_claims_seen_ = 0;
  bool needs_drain_ = false;
  std::vector<size_t> changed_counters_;
  Outcome outcome_ = Outcome::again;
  Ordered ordered_{.wrote = true};
};

}  // namespace

std::optional<Ordered> order(Engine& engine, Workspace& workspace, Claims::Rank rank) {
  if (workspace.writes().row_count() == 0) return Ordered{.position = workspace.position()};
  return Commit(engine, workspace, rank).run();
}

Position complete(Engine& engine, Workspace& workspace, const Ordered& ordered, Wait wait) {
  workspace.end();
  if (ordered.leaves_work) {
    engine.janitor().try_to_finish(workspace.lane());
  } else if (ordered.wrote) {
    engine.janitor().help(workspace.lane());
  }

  if (wait == Wait::deferred) {
    engine.defer(ordered.position);
  } else if (ordered.wrote) {
    workspace.lane().await_durable(ordered.position, engine.pager().deadline());
  } else {
    engine.await_read_durable(workspace.lane(), ordered.position);
  }
  return ordered.position;
}

Position commit(Engine& engine, Workspace& workspace, Wait wait) {
  if (const auto ordered = order(engine, workspace, {.began_at = workspace.position()})) {
    return complete(engine, workspace, *ordered, wait);
  }
  workspace.end();
  succeeds([&] { workspace.lane().await_durable(engine.pager().ordered(), Deadline(winner_wait)); });
  fail(Errc::conflict, engine.pager().path(),
       "another commit changed what this transaction read; nothing was committed, so run it again");
}

}  // namespace wharf::txn
