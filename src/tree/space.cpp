#include "tree/space.h"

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
  explicit Space(PageEditor& pages) : pages_(&pages), page_(open(pages)) { check_page_count(page_); }

  uint32_t page_count() const { return page_.header().page_count; }

  Run allocate(uint32_t wanted) {
    if (page_.count() == 0 && page_.header().next != 0) take_in_next();
    if (page_.count() == 0) return extend(wanted);
    const uint32_t index = best_fit(wanted);
    const Run found = page_.run(index, page_count());
    if (found.count <= wanted) {
      page_.remove(index);
      return found;
    }
    page_.replace(index, {found.first + wanted, found.count - wanted});
    return {found.first, wanted};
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
    run = join_neighbours(run);
    if (page_.is_full()) spill_into(run.first + --run.count);
    if (run.count > 0) page_.push(run);
  }

  void link(PageId first, PageId last) {
    RunPageEditor tail = RunPageEditor::edit(*pages_, last);
    if (tail.header().next != 0) tail.damaged("it should end a chain and does not");
    tail.set_next(page_.header().next);
    page_.set_next(first);
  }

  void check_allocated(Run run) const {
    if (!is_within(run, page_count())) fail_damaged(*pages_, run.first, "it lies outside the file");
  }

 private:
  static RunPageEditor open(PageEditor& pages) {
    RootRecord root = read_root_record(pages);
    if (root.has_space_page != 0) return RunPageEditor::edit(pages, space_page);
    root.has_space_page = 1;
    store(pages.edit(root_page), root);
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
    const PageRef held = pages_->read(id);
    const RunPage next(*pages_, id, held.body());
    for (uint32_t index = 0; index < next.count(); ++index) page_.push(next.run(index, page_count()));
    page_.set_next(next.header().next);
    page_.push(join_neighbours({id, 1}));
  }

  PageEditor* pages_;
  RunPageEditor page_;
};

}  // namespace

RootRecord read_root_record(PageReader& pages) {
  const auto root = load<RootRecord>(pages.read(root_page).body());
  for (const PageId id : {root.names_root, root.tables_root, root.hidden_root}) {
    if (id != 0 && (root.has_space_page == 0 || !is_within({id, 1}, limits::pages_max))) {
      fail_damaged(pages, root_page, "the catalogue's pages are out of range");
    }
  }
  return root;
}

uint32_t page_count(PageReader& pages) {
  if (read_root_record(pages).has_space_page == 0) return space_page;
  const PageRef held = pages.read(space_page);
  const RunPage space(pages, space_page, held.body());
  check_page_count(space);
  return space.header().page_count;
}

Run allocate_run(PageEditor& pages, uint32_t wanted) {
  return Space(pages).allocate(wanted);
}

PageId allocate_page(PageEditor& pages) {
  return allocate_run(pages, 1).first;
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

}  // namespace wharf::tree
