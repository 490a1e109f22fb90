#include "txn/validation.h"

#include "base/hooks.h"
#include "txn/compare.h"

namespace wharf::txn {
namespace {

constexpr uint32_t lookups_per_report = 1024;
constexpr uint32_t reads_per_report = 16;

}  // namespace

bool same_catalog(const ReadSet& reads, const View& after) {
  for (const auto& [table, existed] : reads.tables) {
    if (after.shape(table).exists() != existed) return false;
  }
  for (const auto& [name, table] : reads.names) {
    if (after.catalog.table_named(after.pages, name) != table) return false;
  }
  return !reads.listing || *reads.listing == after.catalog.names(after.pages);
}

bool untouched(const ReadSet& reads, const Lane& lane, LogPosition snapshot) {
  const auto unchanged = [&](PageId page) { return lane.unchanged_since(page, snapshot); };
  return unchanged(tree::root_page) && std::ranges::all_of(reads.keys, [&](const Read& read) {
           return std::ranges::all_of(read.leaves, unchanged);
         });
}

bool Validation::spend(uint64_t leaves) {
  if (leaves > budget) return false;
  budget -= leaves;
  return true;
}

// A base that is replaced with its leaves unchanged comes with a note of leaks (large/drain.cpp), and a later one may have its root.
bool Validation::reshaped(uint64_t table) const {
  if (before.catalog.leaks_version() != after.catalog.leaks_version()) return true;
  return before.catalog.stamp() != after.catalog.stamp() && before.shape(table) != after.shape(table);
}

// With no budget left to look, the answer is no, and then there is none to compare with either.
bool Validation::has_same_stamp(PageId leaf) {
  const auto [known, is_new] = same_stamps.try_emplace(leaf, false);
  if (is_new && spend(1)) known->second = before.pages.read(leaf).stamp() == after.pages.read(leaf).stamp();
  return known->second;
}

Verdict Validation::check(ReadSet& reads, uint32_t index) {
  Read& read = reads.keys[index];
  const auto unchanged = [&](PageId leaf) {
    return lane.unchanged_since(leaf, snapshot) || (reads.by_leaf && has_same_stamp(leaf));
  };
  if (!reshaped(read.table) && std::ranges::all_of(read.leaves, unchanged)) return Verdict::holds;
  if (!spend(read.leaves.size())) return Verdict::over_budget;

  reached("txn.validate_by_value");
  Read again(read.table, read.kind, {}, std::pmr::new_delete_resource());
  again.for_feed = read.for_feed;
  Read* const notes = adopt ? &again : nullptr;
  if (read.is_point() ? !same_row(before, after, read.table, read.begin, notes)
                      : !same_rows(before, after, read.table, read.range(), notes)) {
    if (!read.is_made_up_for()) {
      reads.lost_on = index;
      return Verdict::conflict;
    }
    changed_counters.push_back(index);
  }
  if (adopt && again.leaves != read.leaves) {
    read.leaves = again.leaves;
    if (reads.by_leaf) {
      for (const PageId leaf : read.leaves) reads.by_leaf->add(leaf, index);
    }
  }
  return Verdict::holds;
}

Verdict Validation::run(ReadSet& reads) {
  bool any_reshaped = false;
  if (before.catalog.stamp() != after.catalog.stamp()) {
    reached("txn.validate_catalog");
    if (!spend(reads.tables.size() + reads.names.size() + (reads.listing ? reads.listing->size() : 0))) {
      return Verdict::over_budget;
    }
    if (!same_catalog(reads, after)) return Verdict::conflict;
    any_reshaped =
        reads.by_leaf && !reads.keys.empty() &&
        std::ranges::any_of(reads.tables, [&](const auto& table) { return reshaped(table.first); });
  }

  std::optional<std::vector<uint32_t>> suspects;
  if (reads.by_leaf) {
    uint64_t lookups = 0;
    suspects = reads.by_leaf->reads_of_leaves(reads.keys.size(), [&](PageId leaf) {
      if (++lookups % lookups_per_report == 0) on_progress();
      return any_reshaped || !lane.unchanged_since(leaf, snapshot);
    });
  }
  for (uint32_t i = 0; i < (suspects ? suspects->size() : reads.keys.size()); ++i) {
    if ((i + 1) % reads_per_report == 0) on_progress();
    const Verdict verdict = check(reads, suspects ? (*suspects)[i] : i);
    if (verdict != Verdict::holds) return verdict;
  }
  return Verdict::holds;
}

}  // namespace wharf::txn
