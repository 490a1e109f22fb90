#include "tree/space.h"

#include <vector>

#include "base/hooks.h"
#include "tree/leaks.h"
#include "tree/run_page.h"

namespace wharf::tree {
namespace {

void check_page_count(const RunPage& space) {
  const uint32_t count = space.header().page_count;
  if (count < first_allocated_page || count > limits::pages_max)
    space.damaged("the page count is impossible");
}

// What is left of `run` on either side of `part`.
std::array<Run, 2> around(Run run, Run part) {
  return {Run{run.first, part.first - run.first},
          Run{static_cast<PageId>(part.end()), static_cast<uint32_t>(run.end() - part.end())}};
}

void push_all_but(RunPageEditor& list, Run run, PageId id) {
  for (const Run& rest : around(run, {id, 1})) {
    if (rest.count != 0) list.push(rest);
  }
}

// The page of a chain whose link leads to one that cannot be read, or 0.
PageId last_before_unreadable(PageReader& pages, PageId id) {
  for (uint32_t left = page_count(pages); id != 0 && left > 0; --left) {
    const PageId next = HeldRunPage(pages, id).header().next;
    if (next != 0 && !is_readable(pages, next)) return id;
    id = next;
  }
  return 0;
}

// The runs at hand are in no order, so that taking or adding one changes two or three words.
class Space {
 public:
  explicit Space(PageEditor& pages)
      : pages_(&pages), root_(read_root_record(pages)), page_(open(pages, root_)) {
    check_page_count(page_);
  }

  uint32_t page_count() const { return page_.header().page_count; }

  // Free pages that cannot be stored become leaks, or they would be in the way of every later search.
  std::optional<Run> take_storable(uint32_t wanted) {
    for (;; leak()) {
      const std::optional<Run> run = take_free(wanted);
      if (!run || pages_->can_store(run->first, run->count)) return run;
    }
  }

  // So do any that lie where the file would grow.
  Run extend_storable(uint32_t count) {
    while (const uint32_t gap = pages_->storable_from(page_count(), count) - page_count()) {
      extend(gap);
      leak();
    }
    return extend(count);
  }

  // Pages that lack room are taken only if no others are free.
  std::optional<Run> take_free(uint32_t wanted) {
    std::vector<Run> passed;
    std::optional<Run> taken;
    while (!taken) {
      if (page_.count() == 0) refill();
      if (page_.count() == 0) break;
      const uint32_t index = best_fit(wanted);
      const Run found = page_.run(index, page_count());
      if (const Run usable = with_room(found, wanted); usable.count != 0) {
        taken = take_part(index, usable);
      } else {
        passed.push_back(take_part(index, found));
      }
    }
    for (const Run& run : passed) keep_at_hand(run);
    if (taken || passed.empty()) return taken;
    const uint32_t index = best_fit(wanted);
    const Run found = page_.run(index, page_count());
    return take_part(index, {found.first, std::min(found.count, wanted)});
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
      if (park({run.first + below, run.count - below})) run.count = below;
      if (run.count == 0) return;
    }
    keep_at_hand(run);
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
    if (cut_if_unreadable(root_.unsorted)) return true;
    const HeldRunPage list(*pages_, id);
    set(root_.unsorted, list.header().next);
    std::vector<Run> runs{
        {id, 1}};  // first, since it has room, and so can list the others if they are parked
    for (uint32_t index = 0; index < list.count(); ++index) runs.push_back(list.run(index));
    for (const Run& run : runs) free(run);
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

  bool cut_if_unreadable(PageId& head) {
    if (head == 0 || is_readable(*pages_, head)) return false;
    set(head, 0);
    leak();
    return true;
  }

  void cut_unreadable_lists() {
    for (PageId* head : {&root_.unsorted, &root_.parked}) cut_if_unreadable(*head);
    for (const PageId head : {space_page, root_.unsorted, root_.parked}) {
      const PageId last = last_before_unreadable(*pages_, head);
      if (last == 0) continue;
      // The parked chain may change only at its head; see take_parked_tail.
      head == root_.parked ? set(root_.parked, 0) : RunPageEditor::edit(*pages_, last).set_next(0);
      leak();
    }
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

  // The run's first pages that have room, up to so many. It may have none.
  Run with_room(Run run, uint32_t wanted) const {
    uint64_t first = run.first;
    for (uint32_t gap; first < run.end() && (gap = pages_->lacking_room(first)) != 0;) first += gap;
    if (first >= run.end()) return {};
    Run part{static_cast<PageId>(first), 1};
    while (part.count < wanted && part.end() < run.end() && pages_->lacking_room(part.end()) == 0)
      ++part.count;
    return part;
  }

  // One of the run's pages that has room, or 0.
  PageId list_page_in(Run run) const {
    const PageId last = run.end() - 1;
    return pages_->lacking_room(last) == 0 ? last : with_room(run, 1).first;
  }

  Run take_part(uint32_t index, Run part) {
    const auto [below, above] = around(page_.run(index), part);
    above.count == 0 ? page_.remove(index) : page_.replace(index, above);
    if (below.count != 0) keep_at_hand(below);
    return part;
  }

  void keep_at_hand(Run run) {
    run = join_neighbours(run);
    if (!page_.is_full()) return page_.push(run);
    PageId id = list_page_in(run);
    for (uint32_t index = 0; id == 0 && index < page_.count(); ++index) {
      const Run other = page_.run(index, page_count());
      id = list_page_in(other);
      if (id != 0) page_.replace(index, std::exchange(run, other));
    }
    if (id == 0) id = run.first;
    if (!pages_->can_store(id)) return leak();
    spill_into(id);
    push_all_but(page_, run, id);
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

  void leak() {
    note_leaks(*pages_);
    root_.leaks_version = read_root_record(*pages_).leaks_version;
  }

  // It sorts at most one page, which bounds the commit. If that yields nothing, the file grows a little, if it can.
  void refill() {
    const auto must_lift = [&] {
      if (!sort_one_page()) return true;
      return page_.count() == 0 && page_.header().next == 0 && pages_->lacking_room(page_count()) != 0;
    };
    if (page_.header().next == 0 && must_lift() && (root_.parked != 0 || root_.ceiling != 0)) {
      reached("tree.ceiling_lifted");
      page_.set_next(root_.parked);
      set(root_.parked, 0);
      set(root_.ceiling, 0);
    }
    if (page_.count() == 0 && page_.header().next != 0) take_in_next();
  }

  // False if that takes a new list page, and none of the run's has room.
  bool park(Run run) {
    cut_if_unreadable(root_.parked);
    if (root_.parked != 0) {
      RunPageEditor head = RunPageEditor::edit(*pages_, root_.parked);
      const Run last = head.count() == 0 ? Run{} : head.run(head.count() - 1);
      if (last.end() == run.first) {
        head.replace(head.count() - 1, {last.first, last.count + run.count});
        return true;
      }
      if (!head.is_full()) {
        head.push(run);
        return true;
      }
    }
    const PageId id = list_page_in(run);
    if (id == 0 || !pages_->can_store(id)) return false;
    RunPageEditor head = RunPageEditor::create(*pages_, id);
    head.set_next(root_.parked);
    set(root_.parked, id);
    push_all_but(head, run, id);
    return true;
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
    if (!is_readable(*pages_, id)) {
      page_.set_next(0);
      return leak();
    }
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
  const std::optional<Run> run = space.take_storable(wanted);
  return run ? *run : space.extend_storable(wanted);
}

PageId allocate_page(PageEditor& pages) {
  return allocate_run(pages, 1).first;
}

std::optional<Run> take_free_run(PageEditor& pages, uint32_t wanted) {
  return Space(pages).take_storable(wanted);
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

Run reserve_storable_run(PageEditor& pages, uint32_t count) {
  return Space(pages).extend_storable(count);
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

uint32_t count_free_pages(PageReader& pages, uint32_t enough, const std::function<bool(PageId)>& has_room) {
  const RootRecord root = read_root_record(pages);
  if (root.has_space_page == 0) return 0;
  uint32_t count = 0;
  for (PageId id : {space_page, root.unsorted, root.parked}) {
    while (id != 0 && count < enough && is_readable(pages, id)) {
      const HeldRunPage list(pages, id);
      if (id != space_page) ++count;
      for (uint32_t index = 0; index < list.count() && count < enough; ++index) {
        const Run run = list.run(index);
        for (uint32_t at = 0; at < run.count && count < enough; ++at) {
          if (at == enough) at = std::max(at, run.count - enough);
          if (has_room(run.first + at)) ++count;
        }
      }
      id = list.header().next;
    }
  }
  return std::min(count, enough);
}

bool has_unreadable_list(PageReader& pages) {
  const RootRecord root = read_root_record(pages);
  return root.has_space_page != 0 &&
         std::ranges::any_of(std::array{space_page, root.unsorted, root.parked}, [&](PageId head) {
           return head != 0 && (!is_readable(pages, head) || last_before_unreadable(pages, head) != 0);
         });
}

void cut_unreadable_lists(PageEditor& pages) {
  Space(pages).cut_unreadable_lists();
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
