// A page that lists runs of pages: a large value's, or free ones. The two have one layout, so that freeing
// a value of any size is a matter of linking its chain into the free list.
#pragma once

#include "tree/node.h"
#include "tree/run.h"

namespace wharf::tree {

struct RunPageHeader {
  PageKind kind;
  uint8_t unused;
  uint16_t count;
  PageId next;          // 0 ends the chain
  PageId last;          // of the chain, in the first run page of a value
  uint32_t page_count;  // of the file, in the space page
};
static_assert(sizeof(RunPageHeader) == 16 && sizeof(Run) == 8);

// One less than fits. The space page uses the last place when it takes in a run page and its runs.
constexpr uint32_t runs_max(uint32_t body_bytes) {
  return (body_bytes - sizeof(RunPageHeader)) / sizeof(Run) - 1;
}

// A view of a run page. Whoever makes it keeps the page in memory.
class RunPage {
 public:
  RunPage(const PageReader& pages, PageId id, const char* body)
      : pages_(&pages), id_(id), body_(body), header_(load<RunPageHeader>(body)) {
    if (header_.kind != PageKind::runs) damaged("it is not a list of pages");
    if (header_.count > runs_max(pages.body_bytes()) + (id == space_page ? 1 : 0)) {
      damaged("it lists more runs than fit in it");
    }
    for (const PageId link : {header_.next, header_.last}) {
      if (link != 0 && !is_within({link, 1}, limits::pages_max)) damaged("a link is out of range");
    }
  }

  const RunPageHeader& header() const { return header_; }
  uint32_t count() const { return header_.count; }
  bool is_full() const { return count() >= runs_max(pages_->body_bytes()); }
  Run unchecked_run(uint32_t index) const { return load<Run>(body_ + offset_of(index)); }
  Run run(uint32_t index, uint64_t page_count = limits::pages_max) const {
    const Run found = unchecked_run(index);
    if (!is_within(found, page_count)) damaged("it lists pages that are out of range");
    return found;
  }

  [[noreturn]] void damaged(const char* cause) const { fail_damaged(*pages_, id_, cause); }

 protected:
  static size_t offset_of(uint32_t index) { return sizeof(RunPageHeader) + index * sizeof(Run); }

  const PageReader* pages_;
  PageId id_;
  const char* body_;
  RunPageHeader header_;
};

// One that keeps its page in memory itself.
struct HeldRunPage : private PageRef, RunPage {
  HeldRunPage(PageReader& pages, PageId id) : PageRef(pages.read(id)), RunPage(pages, id, body()) {}
};

class RunPageEditor : public RunPage {
 public:
  static RunPageEditor edit(PageEditor& pages, PageId id) { return {pages, id, pages.edit(id)}; }
  static RunPageEditor create(PageEditor& pages, PageId id) {
    char* body = pages.create(id);
    store(body, RunPageHeader{.kind = PageKind::runs});
    return {pages, id, body};
  }

  void set_next(PageId next) { set(header_.next, next); }
  void set_page_count(uint32_t page_count) { set(header_.page_count, page_count); }

  void replace(uint32_t index, Run run) { store(bytes_ + offset_of(index), run); }
  void push(Run run) {
    INVARIANT(count() <= runs_max(pages_->body_bytes()));
    replace(count(), run);
    set(header_.count, static_cast<uint16_t>(count() + 1));
  }
  // The last run takes its place.
  void remove(uint32_t index) {
    set(header_.count, static_cast<uint16_t>(count() - 1));
    replace(index, unchecked_run(count()));
  }

 private:
  RunPageEditor(const PageReader& pages, PageId id, char* body) : RunPage(pages, id, body), bytes_(body) {}

  template <class Field>
  void set(Field& field, Field value) {
    field = value;
    store(bytes_, header_);
  }

  char* bytes_;
};

}  // namespace wharf::tree
