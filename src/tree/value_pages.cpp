#include "tree/value_pages.h"

#include "base/hooks.h"
#include "tree/leaks.h"
#include "tree/root_record.h"
#include "tree/run_page.h"

namespace wharf::tree {
namespace {

// The pages of a value that has no run page.
Run only_run(const PageReader& pages, const Value& value) {
  const Run run{value.page, pages_for(value.paged_bytes, pages.body_bytes())};
  if (!is_within(run, limits::pages_max)) fail_damaged(pages, value.page, "a value's pages are out of range");
  return run;
}

bool takes_one_page(const PageReader& pages, const Value& value) {
  return value.is_large() && !value.indexed && value.paged_bytes <= pages.body_bytes();
}

PageId last_run_page(PageReader& pages, const Value& value) {
  const HeldRunPage first(pages, value.page);
  if (first.header().last == 0) first.damaged("it should start a value and does not");
  return first.header().last;
}

void copy_run(PageReader& pages, Run run, MutableBytes out) {
  constexpr uint32_t prefetch_pages = 512;
  constexpr uint32_t many_pages_min = 4;  // fewer are read more quickly through the mapping
  for (PageId id = run.first, asked_to = id; !out.empty();) {
    size_t size = run.count >= many_pages_min ? pages.try_read_many_into(id, out) : 0;
    if (id >= asked_to && size < out.size() && id + 1 < run.end()) {
      asked_to = std::min<uint64_t>(run.end(), uint64_t{id} + prefetch_pages);
      pages.prefetch(id, asked_to - id);
    }
    if (size == 0) pages.read_into(id, out.first(size = std::min<size_t>(pages.body_bytes(), out.size())));
    out = out.subspan(size);
    id += size / pages.body_bytes();
  }
}

// Returns the first of them.
PageId write_run_pages(PageSink& sink, uint32_t body_bytes, std::span<const Run> runs) {
  reached("tree.value_indexed");
  const uint32_t runs_each = runs_max(body_bytes);
  std::vector<PageId> ids(pages_for(runs.size(), runs_each));
  for (PageId& id : ids) id = sink.take(1).first;
  for (size_t i = 0; i < ids.size(); ++i) {
    const auto listed = runs.first(std::min<size_t>(runs.size(), runs_each));
    runs = runs.subspan(listed.size());
    std::vector<char> body(sizeof(RunPageHeader) + listed.size_bytes());
    store(body.data(), RunPageHeader{.kind = PageKind::runs,
                                     .count = static_cast<uint16_t>(listed.size()),
                                     .next = runs.empty() ? 0 : ids[i + 1],
                                     .last = i == 0 ? ids.back() : 0});
    std::memcpy(body.data() + sizeof(RunPageHeader), listed.data(), listed.size_bytes());
    sink.write(ids[i], body);
  }
  return ids[0];
}

}  // namespace

void write_pages(PageSink& sink, uint32_t body_bytes, std::string_view bytes, Value& value) {
  std::vector<Run> runs;
  for (std::string_view rest = bytes; !rest.empty();) {
    const Run run = sink.take(pages_for(rest.size(), body_bytes));
    for (PageId id = run.first; id < run.end(); ++id) {
      const std::string_view piece = rest.substr(0, body_bytes);
      sink.write(id, piece);
      rest.remove_prefix(piece.size());
    }
    append_run(runs, run);
  }
  value.indexed = runs.size() > 1;
  value.page = value.indexed ? write_run_pages(sink, body_bytes, runs) : runs[0].first;
}

// A blind write should neither wait for the old bytes nor fail for them. Under a ceiling, a value must move.
std::optional<Value> try_rewrite_value(PageEditor& pages, const Value& old, std::string_view bytes,
                                       bool flag) {
  if (!takes_one_page(pages, old) || old.size() != bytes.size() || !pages.is_at_hand(old.page) ||
      read_root_record(pages).ceiling != 0 || !is_readable(pages, only_run(pages, old).first))
    return std::nullopt;
  reached("tree.value_rewritten");
  copy_bytes(pages.edit(old.page), bytes.substr(0, old.paged_bytes));
  Value value = old;
  value.local = bytes.substr(old.paged_bytes);
  value.flag = flag;
  return value;
}

// Runs that are freed one by one join their free neighbours. Those of a linked chain do not, so only a
// long list, which would take too long or too many edits, is linked.
void free_value(PageEditor& pages, const Value& value) {
  if (!value.indexed) return free_run(pages, only_run(pages, value));
  if (!is_readable(pages, value.page)) return free_unreadable(pages, value.page);
  const PageId last = last_run_page(pages, value);
  if (!is_readable(pages, last)) return free_unreadable(pages, last);
  const HeldRunPage list(pages, value.page);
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
    const HeldRunPage list(pages, id);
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
  if (takes_one_page(pages,
                     value)) {  // it is cached as a leaf is, since it may change as often and as little
    copy_bytes(out.data(),
               std::string_view(pages.read(only_run(pages, value).first).body(), value.paged_bytes));
    return;
  }
  MutableBytes unread = out.first(value.paged_bytes);
  walk_value(pages, value, [&pages, &unread](Run run) {
    const size_t size = std::min(size_t{run.count} * pages.body_bytes(), unread.size());
    copy_run(pages, run, unread.first(size));
    unread = unread.subspan(size);
  });
}

}  // namespace wharf::tree
