#include "ops/compact/scrubber.h"

#include "base/hooks.h"
#include "ops/compact/brief_snapshot.h"
#include "ops/page_runs.h"
#include "store/audit.h"
#include "tree/hidden.h"
#include "tree/remains.h"
#include "tree/reshape.h"

namespace wharf::ops {
namespace {

constexpr int sweeps_max = 16;
constexpr uint32_t nodes_scrubbed_per_snapshot = 64;
constexpr size_t paths_per_commit = 8;  // other committers wait while a commit is built

// Adds the path's nodes to `cleared`.
void scrub_path(PageEditor& pages, PageId root, const std::string& key, std::vector<PageId>& cleared) {
  tree::Path path(pages, root);
  path.seek(key);
  for (uint32_t depth = 0; depth < path.depth(); ++depth) {
    tree::clear_remains(pages, path[depth].node);
    cleared.push_back(path[depth].node.id());
  }
  path.clear();  // it holds the versions from before the edits
  path.seek(key);
  tree::renew_separator(pages, path);
}

// The pages that hidden trees have borrowed or reserved, in file order.
std::vector<tree::Run> unpublished_runs(PageReader& pages, uint64_t but_hidden) {
  std::vector<tree::Run> runs;
  for (const tree::HiddenTree& hidden : tree::list_hidden(pages)) {
    if (hidden.id != but_hidden) std::ranges::copy(hidden.reserved, std::back_inserter(runs));
  }
  std::ranges::sort(runs, {}, &tree::Run::first);
  return runs;
}

// Both are in file order.
std::vector<tree::Run> overlap(const std::vector<tree::Run>& some, const std::vector<tree::Run>& others) {
  std::vector<tree::Run> both;
  for (auto one = some.begin(), other = others.begin(); one != some.end() && other != others.end();) {
    const PageId first = std::max(one->first, other->first);
    const uint64_t end = std::min(one->end(), other->end());
    if (first < end) both.push_back({first, static_cast<uint32_t>(end - first)});
    ++(one->end() == end ? one : other);
  }
  return both;
}

}  // namespace

// A separator that is replaced leaves remains of its own, so the branches are gone over again.
void Scrubber::scrub_trees() {
  pending_ = current_nodes(0);
  sweep(Leaves::all);
  finish_pending();
  pending_ = current_nodes(1);
  finish_pending();
  note_lost_blocks();
}

// The blocks that a lost metadata block led to are kept for salvage, with whatever rows they hold.
void Scrubber::note_lost_blocks() {
  const Region& region = handle_.log().region();
  omissions_.spare([&] {
    audit_owners(handle_.files().main_reader(), grid_of(region), [&] { return newest_root(region); });
  });
}

std::vector<bool> Scrubber::current_nodes(uint32_t level_min) {
  return in_snapshot(lane_, [&](PageReader& pages) {
    return find_nodes(pages, listed_roots(pages), level_min, meter_, &omissions_);
  });
}

// A sweep goes by keys, and writers can shift a node's keys to behind it. So the work is done only when a
// snapshot shows no node that is still pending.
void Scrubber::finish_pending() {
  for (int sweeps = 0; sweeps < sweeps_max; ++sweeps) {
    const std::vector<bool> nodes = current_nodes(0);
    for (PageId id = 0; id < pending_.size(); ++id) {
      if (id >= nodes.size() || !nodes[id]) cross_off(id);
    }
    if (std::find(pending_.begin(), pending_.end(), true) == pending_.end()) return;
    sweep(Leaves::pending);
  }
  fail(Errc::busy, lane_.path(),
       "some pages could not be reached to clear them; check the database, and compact again");
}

void Scrubber::sweep(Leaves leaves) {
  for (const tree::ListedTree& listed : in_snapshot(lane_, tree::list_trees)) {
    for (std::optional<std::string> next = ""; next;) {
      Stretch stretch = in_snapshot(lane_, [&](PageReader& pages) {
        Stretch found{.leaves = leaves, .begin = *next};
        if (const PageId root = listed.root(pages))
          omissions_.spare([&] { survey(tree::read_node(pages, root).node, "", found); });
        return found;
      });
      meter_.check_interrupted();
      scrub_paths(listed, stretch.keys);
      next = std::move(stretch.end);
    }
  }
}

void Scrubber::survey(const tree::Node& node, const std::string& lower_bound, Stretch& stretch) {
  ++stretch.nodes_read;
  const bool needs_work =
      (is_pending(node.id()) && tree::has_remains(node)) ||
      (stretch.leaves == Leaves::all && node.is_leaf() && tree::has_stale_separator(node, lower_bound));
  if (!needs_work) {
    cross_off(node.id());
  } else if (stretch.keys.empty() || stretch.keys.back() != lower_bound) {
    stretch.keys.push_back(lower_bound);
  }
  if (node.is_leaf()) return;

  const uint32_t first = node.child_index(stretch.begin);
  for (uint32_t index = first; index <= node.count() && !stretch.end; ++index) {
    if (node.level() == 1 && stretch.leaves == Leaves::pending && !is_pending(node.child(index))) continue;
    const std::string bound = index == 0 ? lower_bound : node.key(index - 1);
    if (stretch.nodes_read >= nodes_scrubbed_per_snapshot && bound > stretch.begin) {
      stretch.end = bound;
    } else if (!omissions_.spare(
                   [&] { survey(tree::read_child(lane_, node, index).node, bound, stretch); })) {
      cross_off(node.child(index));
    }
  }
}

void Scrubber::scrub_paths(const tree::ListedTree& listed, std::span<const std::string> keys) {
  while (!keys.empty()) {
    size_t done = 0;
    std::vector<PageId> cleared;
    chunker_.commit(lane_, [&](txn::Chunk& pages) {
      done = 0;
      cleared.clear();
      const PageId root = listed.root(pages);
      do {
        if (root != 0) scrub_path(pages, root, keys[done], cleared);
      } while (++done < std::min(keys.size(), paths_per_commit) && pages.pages_left() > 0);
    });
    reached("compact.scrubbed_nodes");
    for (const PageId id : cleared) cross_off(id);
    keys = keys.subspan(done);
    meter_.add(done * lane_.page_bytes());
  }
}

void Scrubber::scrub_free_pages(uint64_t own_hidden) {
  pending_pages_ = in_snapshot(lane_, [&](PageReader& pages) {
    std::vector<tree::Run> runs = tree::free_runs(pages);
    std::ranges::copy(unpublished_runs(pages, own_hidden), std::back_inserter(runs));
    return runs;
  });
  std::ranges::sort(pending_pages_, {}, &tree::Run::first);
  scrub_pending_pages();
}

// Only another look tells whether a page that was taken meanwhile is held aside. The caller may have no time for one.
void Scrubber::scrub_pending_pages() {
  for (int sweeps = 1; !sweep_pending_pages() && sweeps < sweeps_max; ++sweeps) {
  }
}

// A page that is neither free nor aside needs nothing: whoever put it to use started it from zeros, and one that
// came off the page count was never written, or has been dropped.
bool Scrubber::sweep_pending_pages() {
  const auto [free, unpublished] = in_snapshot(lane_, [&](PageReader& pages) {
    return std::pair(tree::free_runs(pages), unpublished_runs(pages, 0));
  });
  const std::vector<tree::Run> to_zero = overlap(pending_pages_, free);
  pending_pages_ = overlap(pending_pages_, unpublished);
  const uint64_t held = tree::pages_in(pending_pages_);
  reached("compact.listed_free_pages");
  std::vector<PageId> ids;
  for (const tree::Run& run : to_zero) {
    for (PageId id = run.first; id < run.end(); ++id) {
      ids.push_back(id);
      if (ids.size() == chunker_.budget_pages()) zero_if_free(std::exchange(ids, {}));
    }
  }
  if (!ids.empty()) zero_if_free(ids);
  std::ranges::sort(pending_pages_, {}, &tree::Run::first);
  return tree::pages_in(pending_pages_) == held;
}

// A page that has been taken meanwhile may only have been lent, so it is pending again.
void Scrubber::zero_if_free(const std::vector<PageId>& sorted_ids) {
  std::vector<bool> cleared;
  chunker_.commit(lane_, [&](txn::Chunk& pages) {
    cleared.assign(sorted_ids.size(), false);
    const auto clear = [&](tree::Run run, bool zero) {
      for (auto id = std::ranges::lower_bound(sorted_ids, run.first);
           id != sorted_ids.end() && *id < run.end(); ++id) {
        if (zero && pages.lacking_room(*id) == 0) pages.create(*id);  // one in a gap holds nothing
        cleared[id - sorted_ids.begin()] = true;
      }
    };
    tree::walk_free_pages(
        pages, [&](tree::Run run) { clear(run, true); },
        [&](PageId run_page) {
          clear({run_page, 1}, false);
        });
  });
  for (size_t index = 0; index < sorted_ids.size(); ++index) {
    if (!cleared[index]) tree::append_run(pending_pages_, {sorted_ids[index], 1});
  }
  reached("compact.scrubbed_free_pages");
  meter_.add(sorted_ids.size() * lane_.page_bytes());
}

void Scrubber::cross_off(PageId id) {
  if (id < pending_.size()) pending_[id] = false;
}

}  // namespace wharf::ops
