#include "tree/value_pages.h"

#include "base/hooks.h"
#include "tree/run_page.h"

namespace wharf::tree {
namespace {

// The pages of a value that has no run page.
Run only_run(const PageReader& pages, const Value& value) {
  const Run run{value.page, pages_for(value.paged_bytes, pages.body_bytes())};
  if (!is_within(run, limits::pages_max)) fail_damaged(pages, value.page, "a value's pages are out of range");
  return run;
}

PageId last_run_page(PageReader& pages, const Value& value) {
  const PageRef held = pages.read(value.page);
  const RunPage first(pages, value.page, held.body());
  if (first.header().last == 0) first.damaged("it should start a value and does not");
  return first.header().last;
}

Run last_run(PageReader& pages, const Value& value) {
  if (!value.indexed) return only_run(pages, value);
  const PageRef held = pages.read(last_run_page(pages, value));
  const RunPage last(pages, held.id(), held.body());
  if (last.count() == 0) last.damaged("it lists no pages");
  return last.run(last.count() - 1);
}

void start_index(PageEditor& pages, Value& value) {
  reached("tree.value_indexed");
  const PageId id = allocate_page(pages);
  RunPageEditor index = RunPageEditor::create(pages, id);
  index.push(only_run(pages, value));
  index.set_last(id);
  value.page = id;
  value.indexed = true;
}

// Makes `run` follow the value's pages. The caller then raises paged_bytes.
void add_run(PageEditor& pages, Value& value, Run run) {
  if (!value.is_large()) {
    value.page = run.first;
    return;
  }
  const Run previous = last_run(pages, value);
  const bool adjacent = previous.end() == run.first;
  if (!value.indexed) {
    if (adjacent) return;
    start_index(pages, value);
  }
  RunPageEditor last = RunPageEditor::edit(pages, last_run_page(pages, value));
  if (adjacent) {
    last.replace(last.count() - 1, {previous.first, previous.count + run.count});
  } else if (!last.is_full()) {
    last.push(run);
  } else {
    const PageId id = allocate_page(pages);
    last.set_next(id);
    RunPageEditor::create(pages, id).push(run);
    RunPageEditor::edit(pages, value.page).set_last(id);
  }
}

}  // namespace

uint32_t paged_bytes_for(uint32_t body_bytes, uint64_t key_bytes, uint64_t value_bytes) {
  const uint32_t room = row_bytes_max(body_bytes);
  if (key_bytes + value_bytes <= room) return 0;
  const uint32_t part_page = value_bytes % body_bytes;
  return value_bytes - (key_bytes + sizeof(PagedPart) + part_page <= room ? part_page : 0);
}

Value extend_value(PageEditor& pages, uint64_t key_bytes, Value value, std::string_view bytes) {
  const uint32_t body_bytes = pages.body_bytes();
  const uint64_t total = value.paged_bytes + bytes.size();
  uint32_t paged_bytes = paged_bytes_for(body_bytes, key_bytes, total);
  if (paged_bytes < value.paged_bytes) paged_bytes = total;  // bytes never move back into the leaf

  const auto fill = [&](char* body) {
    const uint32_t start = value.paged_bytes % body_bytes;
    const uint32_t size = std::min(body_bytes - start, paged_bytes - value.paged_bytes);
    copy_bytes(body + start, bytes.substr(0, size));
    bytes.remove_prefix(size);
    value.paged_bytes += size;
  };
  if (value.paged_bytes < paged_bytes && value.paged_bytes % body_bytes != 0) {
    fill(pages.edit(last_run(pages, value).end() - 1));
  }
  while (value.paged_bytes < paged_bytes) {
    const Run run = allocate_run(pages, pages_for(paged_bytes - value.paged_bytes, body_bytes));
    add_run(pages, value, run);
    for (uint32_t i = 0; i < run.count; ++i) fill(pages.create(run.first + i));
  }
  value.local = bytes;
  return value;
}

// Runs that are freed one by one join their free neighbours. Those of a linked chain do not, so only a
// long list, which would take too long or too many edits, is linked.
void free_value(PageEditor& pages, const Value& value) {
  if (!value.indexed) return free_run(pages, only_run(pages, value));
  const PageId last = last_run_page(pages, value);
  const PageRef held = pages.read(value.page);
  const RunPage list(pages, value.page, held.body());
  if (last != value.page || list.count() > runs_max(pages.body_bytes()) / 8) {
    reached("tree.value_chain_freed");
    return free_chain(pages, value.page, last);
  }
  for (uint32_t index = 0; index < list.count(); ++index) free_run(pages, list.run(index));
  free_run(pages, {value.page, 1});
}

void walk_value(PageReader& pages, const Value& value, const std::function<void(Run)>& on_data,
                const std::function<void(PageId)>& on_run_page) {
  if (!value.indexed) return on_data(only_run(pages, value));
  const PageId last = last_run_page(pages, value);
  uint32_t pages_left = pages_for(value.paged_bytes, pages.body_bytes());
  for (PageId id = value.page; pages_left > 0;) {
    const PageRef held = pages.read(id);
    const RunPage list(pages, id, held.body());
    if (on_run_page) on_run_page(id);
    for (uint32_t index = 0; index < list.count(); ++index) {
      const Run run = list.run(index);
      if (run.count > pages_left) list.damaged("it lists more pages than its value has");
      pages_left -= run.count;
      on_data(run);
    }
    const bool done = pages_left == 0;
    if (list.count() == 0 || done != (id == last) || done != (list.header().next == 0)) {
      list.damaged("its chain does not match its value's size");
    }
    id = list.header().next;
  }
}

void copy_value(PageReader& pages, const Value& value, MutableBytes out) {
  INVARIANT(out.size() == value.size());
  copy_bytes(out.data() + value.paged_bytes, value.local);
  if (!value.is_large()) return;
  MutableBytes unread = out.first(value.paged_bytes);
  walk_value(pages, value, [&pages, &unread](Run run) {
    constexpr uint32_t prefetch_pages = 512;
    for (uint32_t i = 0; i < run.count; ++i) {
      const uint32_t pages_ahead = std::min(prefetch_pages, run.count - i);
      if (i % prefetch_pages == 0 && pages_ahead > 1) pages.prefetch(run.first + i, pages_ahead);
      const size_t size = std::min<size_t>(pages.body_bytes(), unread.size());
      pages.read_into(run.first + i, unread.first(size));
      unread = unread.subspan(size);
    }
  });
}

}  // namespace wharf::tree
