#include "tree/space.h"

#include <vector>

#include "base/hooks.h"
#include "tree/run_page.h"

namespace wharf::tree {
namespace {

void check_page_count(const RunPage& space) {
  const uint32_t count = space.header().page_count;
  if (count < first_allocated_page || count > limits::pages_max)
    space.damaged("the page count is impossible");
}

// The runs at hand are in no order, so that taking or adding one changes two or three words.
class Space {
 public:
  explicit Space(PageEditor& pages)
      : pages_(&pages), root_(read_root_record(pages)), page_(open(pages, root_)) {
    check_page_count(page_);
  }

  uint32_t page_count() const { return page_.header().page_count; }

  std::optional<Run> take_free(uint32_t wanted) {
    if (page_.count() == 0) refill();
    if (page_.count() == 0) return std::nullopt;
    const uint32_t index = best_fit(wanted);
    const Run found = page_.run(index, page_count());
    if (found.count <= wanted) {
      page_.remove(index);
      return found;
    }
    page_.replace(index, {found.first + wanted, found.count - wanted});
    return Run{found.first, wanted};
  }

  Run extend(uint32_t count) {
    const Run run{page_count(), count};
    if (run.end() > limits::pages_max) {
      fail(Errc::limit_exceeded, pages_->path(), "the database would grow past its limit of ",
           limits::pages_max, " pages; erase some data, or divide it among several files");
    }
    page_.set_page_count(run.end());
    return run;
  }

  void cut_back(PageId end) { page_.set_page_count(end); }

  void free(Run run) {
    if (root_.ceiling != 0 && run.end() > root_.ceiling) {
      check_allocated(run);
      const uint32_t below = std::max(root_.ceiling, run.first) - run.first;
      park({run.first + below, run.count - below});
      if (below == 0) return;
      run.count = below;
    }
    run = join_neighbours(run);
    if (page_.is_full()) spill_into(run.first + --run.count);
    if (run.count > 0) page_.push(run);
  }

  void link(PageId first, PageId last) {
    RunPageEditor tail = RunPageEditor::edit(*pages_, last);
    if (tail.header().next != 0) tail.damaged("it should end a chain and does not");
    if (root_.ceiling != 0) {
      tail.set_next(root_.unsorted);
      return set(root_.unsorted, first);
    }
    tail.set_next(page_.header().next);
    page_.set_next(first);
  }

  bool sort_one_page() {
    const PageId id = root_.unsorted;
    if (id == 0) return false;
    const HeldRunPage list(*pages_, id);
    set(root_.unsorted, list.header().next);
    for (uint32_t index = 0; index < list.count(); ++index) free(list.run(index));
    free({id, 1});
    return true;
  }

  bool set_ceiling(PageId ceiling) {
    if (root_.unsorted != 0) return false;
    set(root_.ceiling, ceiling);
    set(root_.unsorted, page_.header().next);
    page_.set_next(0);
    std::vector<Run> at_hand;
    for (; page_.count() > 0; page_.remove(page_.count() - 1))
      at_hand.push_back(page_.run(page_.count() - 1));
    for (const Run& run : at_hand) free(run);
    return true;
  }

  void check_allocated(Run run) const {
    if (!is_within(run, page_count())) fail_damaged(*pages_, run.first, "it lies outside the file");
  }

 private:
  static RunPageEditor open(PageEditor& pages, RootRecord& root) {
    if (root.has_space_page != 0) return RunPageEditor::edit(pages, space_page);
    root.has_space_page = 1;
    write_root_record(pages, root);
    RunPageEditor page = RunPageEditor::create(pages, space_page);
    page.set_page_count(first_allocated_page);
    return page;
  }

  // The shortest run that is long enough, or else the longest. Long runs are thus kept for large values.
  uint32_t best_fit(uint32_t wanted) const {
    uint32_t best = page_.count() - 1;
    uint32_t best_count = page_.unchecked_run(best).count;
    for (uint32_t index = best; index-- > 0 && best_count != wanted;) {
      const uint32_t count = page_.unchecked_run(index).count;
      if (best_count < wanted ? count > best_count : count >= wanted && count < best_count) {
        best = index;
        best_count = count;
      }
    }
    return best;
  }

  // Removes the runs at hand that touch this one, and returns the whole.
  Run join_neighbours(Run run) {
    check_allocated(run);
    for (uint32_t index = page_.count(); index-- > 0;) {
      const Run other = page_.unchecked_run(index);
      if (other.end() < run.first || other.first > run.end()) continue;
      if (other.end() != run.first && other.first != run.end())
        page_.damaged("it lists a page that is in use");
      run = {std::min(run.first, other.first), run.count + page_.run(index, page_count()).count};
      page_.remove(index);
    }
    return run;
  }

  void set(PageId& root_field, PageId value) {
    root_field = value;
    write_root_record(*pages_, root_);
  }

  // It sorts at most one page, which bounds the commit. If that yields nothing, the file grows a little.
  void refill() {
    if (page_.header().next == 0 && !sort_one_page() && (root_.parked != 0 || root_.ceiling != 0)) {
      reached("tree.ceiling_lifted");
      page_.set_next(root_.parked);
      set(root_.parked, 0);
      set(root_.ceiling, 0);
    }
    if (page_.count() == 0 && page_.header().next != 0) take_in_next();
  }

  void park(Run run) {
    if (root_.parked != 0) {
      RunPageEditor head = RunPageEditor::edit(*pages_, root_.parked);
      const Run last = head.count() == 0 ? Run{} : head.run(head.count() - 1);
      if (last.end() == run.first)
        return head.replace(head.count() - 1, {last.first, last.count + run.count});
      if (!head.is_full()) return head.push(run);
    }
    const PageId id = run.first + --run.count;
    RunPageEditor head = RunPageEditor::create(*pages_, id);
    head.set_next(root_.parked);
    set(root_.parked, id);
    if (run.count > 0) head.push(run);
  }

  // Moving half leaves the space page far from both full and empty.
  void spill_into(PageId id) {
    reached("tree.free_list_spilled");
    RunPageEditor spilled = RunPageEditor::create(*pages_, id);
    while (spilled.count() < page_.count()) {
      spilled.push(page_.unchecked_run(page_.count() - 1));
      page_.remove(page_.count() - 1);
    }
    spilled.set_next(page_.header().next);
    page_.set_next(id);
  }

  void take_in_next() {
    reached("tree.free_list_refilled");
    const PageId id = page_.header().next;
    const HeldRunPage next(*pages_, id);
    for (uint32_t index = 0; index < next.count(); ++index) page_.push(next.run(index, page_count()));
    page_.set_next(next.header().next);
    page_.push(join_neighbours({id, 1}));
  }

  PageEditor* pages_;
  RootRecord root_;
  RunPageEditor page_;
};

void walk_chain(PageReader& pages, PageId id, const std::function<void(Run)>& on_run,
                const std::function<void(PageId)>& on_run_page) {
  const uint32_t end = page_count(pages);
  for (uint32_t length = 0; id != 0; ++length) {
    const HeldRunPage list(pages, id);
    if (id >= end || length == end) list.damaged("its chain has no end");
    if (id != space_page) on_run_page(id);
    for (uint32_t index = 0; index < list.count(); ++index) on_run(list.run(index, end));
    id = list.header().next;
  }
}

}  // namespace

uint32_t page_count(PageReader& pages) {
  if (read_root_record(pages).has_space_page == 0) return space_page;
  const HeldRunPage space(pages, space_page);
  check_page_count(space);
  return space.header().page_count;
}

Run allocate_run(PageEditor& pages, uint32_t wanted) {
  Space space(pages);
  const std::optional<Run> run = space.take_free(wanted);
  return run ? *run : space.extend(wanted);
}

PageId allocate_page(PageEditor& pages) {
  return allocate_run(pages, 1).first;
}

std::optional<Run> take_free_run(PageEditor& pages, uint32_t wanted) {
  return Space(pages).take_free(wanted);
}

void free_run(PageEditor& pages, Run run) {
  Space(pages).free(run);
}

void free_chain(PageEditor& pages, PageId first, PageId last) {
  Space space(pages);
  space.check_allocated({first, 1});
  space.check_allocated({last, 1});
  space.link(first, last);
}

Run reserve_run(PageEditor& pages, uint32_t count) {
  return Space(pages).extend(count);
}

void unreserve_run(PageEditor& pages, Run run) {
  Space space(pages);
  space.check_allocated(run);
  if (run.end() == space.page_count()) {
    space.cut_back(run.first);
  } else {
    space.free(run);
  }
}

void walk_free_pages(PageReader& pages, const std::function<void(Run)>& on_run,
                     const std::function<void(PageId)>& on_run_page) {
  const RootRecord root = read_root_record(pages);
  if (root.has_space_page == 0) return;
  for (const PageId head : {space_page, root.unsorted, root.parked})
    walk_chain(pages, head, on_run, on_run_page);
}

bool sort_free_pages(PageEditor& pages) {
  return read_root_record(pages).unsorted != 0 && Space(pages).sort_one_page();
}

bool set_ceiling(PageEditor& pages, PageId ceiling) {
  return Space(pages).set_ceiling(ceiling);
}

bool unsort_parked_pages(PageEditor& pages) {
  RootRecord root = read_root_record(pages);
  if (root.unsorted != 0) return false;
  root.unsorted = std::exchange(root.parked, 0);
  write_root_record(pages, root);
  return true;
}

void lift_ceiling(PageEditor& pages) {
  RootRecord root = read_root_record(pages);
  if (std::exchange(root.ceiling, 0) != 0) write_root_record(pages, root);
}

std::optional<ParkedTail> find_parked_tail(PageReader& pages) {
  const RootRecord root = read_root_record(pages);
  const uint32_t end = page_count(pages);
  if (root.ceiling == 0 || root.parked == 0 || root.ceiling >= end) return std::nullopt;
  uint64_t count = 0;
  bool all_above = true;
  const auto note = [&](Run run) {
    count += run.count;
    all_above = all_above && run.first >= root.ceiling;
  };
  walk_chain(pages, root.parked, note, [&](PageId id) { note({id, 1}); });
  if (!all_above || count != end - root.ceiling) return std::nullopt;
  return ParkedTail{{root.ceiling, end - root.ceiling}, root.parked, pages.read(root.parked).stamp()};
}

// The chain changes only at its head, and a page that heads it a second time has been created afresh.
bool take_parked_tail(PageEditor& pages, const ParkedTail& tail) {
  RootRecord root = read_root_record(pages);
  if (root.parked != tail.head || pages.read(tail.head).stamp() != tail.head_stamp) return false;
  root.parked = root.ceiling = 0;
  write_root_record(pages, root);
  return true;
}

}  // namespace wharf::tree
