// Three trees, with ids in keys big-endian:
//
//   names:   name -> id
//   tables:  id   -> root, the name's size, name, blob
//   hidden:  id   -> owner, root, whether its loans are spent, reserved runs
//            id, number -> a loan's runs;  the empty key -> the last id given out
#include "tree/catalog.h"

#include "base/hooks.h"
#include "tree/cursor.h"
#include "tree/run_page.h"
#include "tree/writer.h"

namespace wharf::tree {
namespace {

constexpr size_t loan_runs_max = 24;  // which stay in the leaf at any page size
constexpr uint32_t loans_per_chunk_max = 16;

using RootField = PageId RootRecord::*;

template <class... Parts>
std::string pack(const Parts&... parts) {
  std::string bytes;
  (bytes.append(bytes_of(parts).data(), sizeof parts), ...);
  return bytes;
}

std::string key_of(uint64_t id) {
  return pack(__builtin_bswap64(id));
}

// Takes a catalogue row apart.
class Fields {
 public:
  Fields(PageReader& pages, const PageRef& leaf, const Value& value)
      : pages_(&pages), leaf_(leaf.id()), rest_(read_value(pages, value, buffer_)) {}
  Fields(const Fields&) = delete;
  Fields& operator=(const Fields&) = delete;

  std::string_view take_bytes(size_t size) {
    require(size <= rest_.size());
    const std::string_view taken = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return taken;
  }
  template <class T>
  T take() {
    return load<T>(take_bytes(sizeof(T)).data());
  }
  PageId take_root() {
    const auto root = take<PageId>();
    require(root == 0 || is_within({root, 1}, limits::pages_max));
    return root;
  }
  uint64_t id_in(std::string_view key) const {
    require(key.size() == sizeof(uint64_t));
    return __builtin_bswap64(load<uint64_t>(key.data()));
  }
  size_t bytes_left() const { return rest_.size(); }

 private:
  void require(bool condition) const {
    if (!condition) fail_damaged(*pages_, leaf_, "a row of the catalogue is malformed");
  }

  PageReader* pages_;
  PageId leaf_;
  std::string buffer_;
  std::string_view rest_;
};

uint64_t decode_id(std::string_view /*key*/, Fields& fields) {
  return fields.take<uint64_t>();
}

TableRecord decode_table(std::string_view key, Fields& fields) {
  TableRecord table{.id = fields.id_in(key), .root = fields.take_root()};
  table.name = fields.take_bytes(fields.take<uint8_t>());
  table.blob = fields.take_bytes(fields.bytes_left());
  return table;
}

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

template <class Row>
std::optional<Row> find_row(PageReader& pages, RootField tree, std::string_view key,
                            Row (*decode)(std::string_view, Fields&)) {
  const PageId root = read_root_record(pages).*tree;
  if (root == 0) return std::nullopt;
  const Found found = find(pages, root, key);
  if (!found.value) return std::nullopt;
  Fields fields(pages, found.leaf, *found.value);
  return decode(key, fields);
}

template <class Row>
std::vector<Row> list_rows(PageReader& pages, RootField tree, Row (*decode)(std::string_view, Fields&)) {
  std::vector<Row> rows;
  const PageId root = read_root_record(pages).*tree;
  if (root == 0) return rows;
  Cursor cursor(pages, root);
  for (cursor.seek(key_of(0)); cursor.valid(); cursor.next()) {
    Fields fields(pages, cursor.leaf(), cursor.value());
    rows.push_back(decode(cursor.key(), fields));
  }
  return rows;
}

template <class Change>
void change_root_record(PageEditor& pages, const Change& change) {
  RootRecord root = read_root_record(pages);
  change(root);
  store(pages.edit(root_page), root);
}

Writer writer_of(PageEditor& pages, RootField tree) {
  PageId id = read_root_record(pages).*tree;
  if (id == 0) {
    id = create_tree(pages);
    change_root_record(pages, [&](RootRecord& root) { root.*tree = id; });
  }
  return {pages, id};
}

void put_table(PageEditor& pages, const TableRecord& table) {
  const std::string row = pack(table.root, static_cast<uint8_t>(table.name.size())) + table.name + table.blob;
  writer_of(pages, &RootRecord::tables_root).put(key_of(table.id), row);
  change_root_record(pages, [](RootRecord& root) { ++root.tables_version; });
}

TableRecord existing_table(PageReader& pages, uint64_t id) {
  std::optional<TableRecord> table = find_table(pages, id);
  if (!table)
    fail(Errc::not_found, pages.path(), "table ", id, " has been dropped; look it up again by name");
  return *std::move(table);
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

uint64_t take_table_id(PageEditor& pages) {
  uint64_t id = read_root_record(pages).last_table_id + 1;
  while (find_table(pages, id)) ++id;  // a caller may have chosen it
  change_root_record(pages, [&](RootRecord& root) { root.last_table_id = id; });
  return id;
}

}  // namespace

uint64_t tables_version(PageReader& pages) {
  return read_root_record(pages).tables_version;
}

std::optional<uint64_t> find_table_id(PageReader& pages, std::string_view name) {
  return find_row(pages, &RootRecord::names_root, name, decode_id);
}

std::optional<TableRecord> find_table(PageReader& pages, uint64_t id) {
  return find_row(pages, &RootRecord::tables_root, key_of(id), decode_table);
}

std::vector<TableRecord> list_tables(PageReader& pages) {
  std::vector<TableRecord> tables = list_rows(pages, &RootRecord::tables_root, decode_table);
  std::ranges::sort(tables, {}, &TableRecord::name);
  return tables;
}

TableRecord parse_table_row(PageReader& pages, const PageRef& leaf, std::string_view key,
                            const Value& value) {
  Fields fields(pages, leaf, value);
  return decode_table(key, fields);
}

void check_table_name(const PageReader& pages, std::string_view name) {
  const uint64_t limit = std::min<uint64_t>(limits::table_name_bytes_max, key_bytes_max(pages.body_bytes()));
  if (name.size() > limit) {
    fail(Errc::limit_exceeded, pages.path(), "a table name of ", name.size(), " bytes is over the limit of ",
         limit, "; use a shorter name");
  }
}

TableRecord create_table(PageEditor& pages, std::string_view name, uint64_t id) {
  check_table_name(pages, name);
  if (const std::optional<uint64_t> existing = find_table_id(pages, name))
    return existing_table(pages, *existing);
  if (read_root_record(pages).table_count >= limits::tables_max) {
    fail(Errc::limit_exceeded, pages.path(), "there are already ", limits::tables_max,
         " tables, which is the limit; drop one, or keep several kinds of row in one table");
  }
  if (id != 0 && find_table(pages, id)) {
    fail(Errc::invalid_argument, pages.path(), "table id ", id, " is taken; create the table again");
  }
  TableRecord table{
      .id = id != 0 ? id : take_table_id(pages), .root = create_tree(pages), .name = std::string(name)};
  writer_of(pages, &RootRecord::names_root).put(name, pack(table.id));
  put_table(pages, table);
  change_root_record(pages, [](RootRecord& root) { ++root.table_count; });
  return table;
}

void update_table(PageEditor& pages, const TableRecord& table) {
  put_table(pages, {table.id, table.root, existing_table(pages, table.id).name, table.blob});
}

TableRecord drop_table(PageEditor& pages, uint64_t id) {
  TableRecord table = existing_table(pages, id);
  writer_of(pages, &RootRecord::names_root).erase(table.name);
  writer_of(pages, &RootRecord::tables_root).erase(key_of(id));
  change_root_record(pages, [](RootRecord& root) {
    --root.table_count;
    ++root.tables_version;
  });
  return table;
}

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

HiddenTree add_hidden(PageEditor& pages, PageId root, uint64_t owner) {
  HiddenTree hidden{find_row(pages, &RootRecord::hidden_root, "", decode_id).value_or(0) + 1, root, owner};
  writer_of(pages, &RootRecord::hidden_root).put("", pack(hidden.id));
  update_hidden(pages, hidden);
  return hidden;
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
  const Run run = reserve_run(pages, count);
  if (!hidden.reserved.empty() && hidden.reserved.back().end() == run.first) {
    hidden.reserved.back().count += count;
  } else {
    hidden.reserved.push_back(run);
  }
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

bool spend_hidden(PageEditor& pages, uint64_t id) {
  if (!first_loan(pages, id)) {
    remove_hidden(pages, id);
    return false;
  }
  update_hidden(pages, {.id = id, .loans_spent = true});
  return true;
}

std::optional<uint64_t> discard_tree(PageEditor& pages, PageId root) {
  const NodeHeader header = read_node(pages, root).node.header();
  if (header.level > 0 || header.root_flags != 0) return add_hidden(pages, root, HiddenTree::garbage).id;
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
