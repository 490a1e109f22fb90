#include "tree/hidden.h"

#include "base/hooks.h"
#include "tree/catalog_rows.h"
#include "tree/destroy.h"
#include "tree/leaks.h"
#include "tree/space.h"

namespace wharf::tree {
namespace {

using namespace catalog_rows;

constexpr size_t loan_runs_max = 24;  // which stay in the leaf at any page size
constexpr uint32_t loans_per_chunk_max = 16;
constexpr uint32_t entry_pages_max = 4;  // for the first entry, or for one that splits a leaf

void take_runs(Fields& fields, std::vector<Run>& runs) {
  while (fields.bytes_left() > 0) runs.push_back(fields.take<Run>());
}

std::string pack_runs(const std::vector<Run>& runs) {
  std::string bytes;
  for (const Run& run : runs) bytes += pack(run);
  return bytes;
}

HiddenTree decode_hidden(std::string_view key, Fields& fields) {
  HiddenTree hidden{.id = fields.id_in(key), .owner = fields.take<uint64_t>()};
  hidden.root = fields.take_root();
  hidden.loans_spent = fields.take<uint8_t>() != 0;
  take_runs(fields, hidden.reserved);
  return hidden;
}

HiddenTree existing_load(PageReader& pages, uint64_t id) {
  std::optional<HiddenTree> hidden = find_hidden(pages, id);
  if (!hidden) fail(Errc::not_found, pages.path(), "the bulk load has been abandoned; start it again");
  return *std::move(hidden);
}

struct Loan {
  std::string key;
  std::vector<Run> runs;
};

std::optional<Loan> first_loan(PageReader& pages, uint64_t id) {
  Cursor cursor(pages, read_root_record(pages).hidden_root);
  cursor.seek(key_of(id) + '\0');
  if (!cursor.valid() || !cursor.key().starts_with(key_of(id))) return std::nullopt;
  Loan loan{std::string(cursor.key())};
  Fields fields(pages, cursor.leaf(), cursor.value());
  take_runs(fields, loan.runs);
  return loan;
}

// Returns false if the entry had no loans.
bool free_some_loans(PageEditor& pages, const HiddenTree& hidden) {
  uint32_t done = 0;
  for (; done < loans_per_chunk_max; ++done) {
    Writer rows = writer_of(pages, &RootRecord::hidden_root);
    if (done > 0 && pages.pages_left() < rows.erase_pages_max()) break;
    const std::optional<Loan> loan = first_loan(pages, hidden.id);
    if (!loan) break;
    rows.erase(loan->key);
    if (hidden.loans_spent) continue;
    reached("tree.loan_given_back");
    for (const Run& run : loan->runs) free_run(pages, run);
  }
  return done > 0;
}

}  // namespace

std::optional<HiddenTree> find_hidden(PageReader& pages, uint64_t id) {
  return find_row(pages, &RootRecord::hidden_root, key_of(id), decode_hidden);
}

std::vector<HiddenTree> list_hidden(PageReader& pages, Loans loans) {
  std::vector<HiddenTree> trees;
  const PageId root = read_root_record(pages).hidden_root;
  if (root == 0) return trees;
  Cursor cursor(pages, root);
  for (cursor.seek(key_of(0)); cursor.valid();) {
    Fields fields(pages, cursor.leaf(), cursor.value());
    if (trees.empty() || !cursor.key().starts_with(key_of(trees.back().id))) {
      trees.push_back(decode_hidden(cursor.key(), fields));
    } else if (loans == Loans::among_reserved && !trees.back().loans_spent) {
      take_runs(fields, trees.back().reserved);
    } else if (trees.back().id != UINT64_MAX) {
      cursor.seek(key_of(trees.back().id + 1));
      continue;
    }
    cursor.next();
  }
  return trees;
}

// The start is kept as the id, and is even. But ids only rise, and those that came with a copy or a restore may be above any
// position that these files have reached. An odd id then says that it is no position.
HiddenTree add_hidden(PageEditor& pages, PageId root, uint64_t owner, LogPosition start) {
  if (owner != HiddenTree::garbage) reached("tree.hides_pages");
  const uint64_t last = find_row(pages, &RootRecord::hidden_root, "", decode_id).value_or(0);
  HiddenTree hidden{last + 1, root, owner};
  if (const uint64_t even = number_of(start) / 2 * 2; start != no_position)
    hidden.id = even > last ? even : hidden.id | 1;
  writer_of(pages, &RootRecord::hidden_root).put("", pack(hidden.id));
  update_hidden(pages, hidden);
  return hidden;
}

LogPosition noted_start(const HiddenTree& hidden) {
  return hidden.id % 2 == 0 ? LogPosition{hidden.id} : no_position;
}

void update_hidden(PageEditor& pages, const HiddenTree& hidden) {
  const std::string row = pack(hidden.owner, hidden.root, hidden.loans_spent) + pack_runs(hidden.reserved);
  writer_of(pages, &RootRecord::hidden_root).put(key_of(hidden.id), row);
}

void remove_hidden(PageEditor& pages, uint64_t id) {
  writer_of(pages, &RootRecord::hidden_root).erase(key_of(id));
}

Run reserve_for_hidden(PageEditor& pages, uint64_t id, uint32_t count) {
  HiddenTree hidden = existing_load(pages, id);
  const Run run = reserve_storable_run(pages, count);
  append_run(hidden.reserved, run);
  update_hidden(pages, hidden);
  return run;
}

std::vector<Run> lend_to_hidden(PageEditor& pages, uint64_t id, uint32_t number, uint32_t count) {
  existing_load(pages, id);
  std::vector<Run> runs;
  while (count > 0 && runs.size() < loan_runs_max) {
    const std::optional<Run> run = take_free_run(pages, count);
    if (!run) break;
    runs.push_back(*run);
    count -= run->count;
  }
  if (runs.empty()) return runs;
  writer_of(pages, &RootRecord::hidden_root)
      .put(key_of(id) + pack(__builtin_bswap32(number)), pack_runs(runs));
  return runs;
}

void spend_hidden(PageEditor& pages, uint64_t id, const std::vector<Run>& unused) {
  // Only reserved pages may come off the page count: those above it pass for never used, and lent ones were.
  const std::vector<Run> reserved = existing_load(pages, id).reserved;
  for (const Run& run : unused) (contains(reserved, run.first) ? unreserve_run : free_run)(pages, run);

  const HiddenTree spent{.id = id, .loans_spent = true};
  free_some_loans(pages, spent);
  if (first_loan(pages, id)) return update_hidden(pages, spent);
  remove_hidden(pages, id);
}

std::optional<uint64_t> discard_tree(PageEditor& pages, PageId root) {
  // Its entry may need a page, and on a full disk the tree's own may be all that there are.
  if (pages.lacking_room(page_count(pages)) != 0 && destroy_chunk(pages, root, entry_pages_max))
    return std::nullopt;
  const auto is_plain_leaf = [&] {
    const NodeHeader header = read_node(pages, root).node.header();
    return header.level == 0 && header.root_flags == 0;
  };
  if (!is_readable(pages, root) || !is_plain_leaf()) return add_hidden(pages, root, HiddenTree::garbage).id;
  free_run(pages, {root, 1});
  return std::nullopt;
}

bool free_hidden_chunk(PageEditor& pages, uint64_t id) {
  const std::optional<HiddenTree> hidden = find_hidden(pages, id);
  if (!hidden) return true;
  if (free_some_loans(pages, *hidden)) {
    update_hidden(pages, {id, hidden->root, HiddenTree::garbage, hidden->reserved, hidden->loans_spent});
    return false;
  }
  HiddenTree rest{id, hidden->root};
  bool has_room_to_remove = true;
  if (!hidden->reserved.empty()) {
    for (const Run& run : hidden->reserved) free_run(pages, run);
  } else if (rest.root != 0) {
    if (destroy_chunk(pages, rest.root)) rest.root = 0;
    has_room_to_remove = pages.pages_left() >= writer_of(pages, &RootRecord::hidden_root).erase_pages_max();
  }
  if (rest.root == 0 && has_room_to_remove) {
    remove_hidden(pages, id);
    return true;
  }
  update_hidden(pages, rest);
  return false;
}

}  // namespace wharf::tree
