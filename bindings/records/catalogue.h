// Where schemas are stored. Every call on records reads its schema's row in the caller's transaction, so a change of
// schema conflicts with each writer that went by the old one, and no index can miss a write.
#pragma once

#include <atomic>
#include <set>

#include "base/record_tables.h"
#include "records/copies.h"
#include "records/schema.h"

namespace wharf::records {

std::string index_table_name(const Schema& schema, const Index& index);
// A bulk load's commit cannot read a schema. It includes this empty table instead, which any change of that schema drops.
std::string load_guard_name(const Schema& schema);

// What the feed has shown of the commits in which a table of records existed. Any value that was once stored stays true.
struct Lifetime {
  std::atomic<uint64_t> known_from = UINT64_MAX;
  std::atomic<uint64_t> unknown_before = 0;
};

// A schema with the tables that hold its rows and indexes.
struct Layout : StoredSchema {
  Table rows;
  std::vector<Table> index_tables;
  std::set<size_t> salvaged;             // the indexes that were ready until a salvage doubted them
  std::vector<size_t> unknown_columns;   // those that the program does not know, which its `put` keeps
  std::vector<size_t> doubtful_columns;  // those that it may know or not, which its `put` refuses to reset
  // As the program is shown it, with no dropped column, and the same with only the key's columns.
  std::shared_ptr<const Schema> shown, shown_key;
  std::optional<StoredSchema>
      to_store;  // before the first write, if the program defined its columns on a standby
  std::shared_ptr<Lifetime> lifetime;

  Record record_of(std::vector<Value> values) const;
};

StoredSchema decode_schema(std::string_view name, Bytes row);
std::optional<Layout> read_layout(Snapshot& snapshot, std::string_view name);
void store_schema(Transaction& transaction, const StoredSchema& schema);  // creates the tables that it lacks

class [[gnu::visibility("hidden")]] Records::State {
 public:
  // A definition that is `pending` could not be stored, since this is a standby. It changes only columns.
  State(Snapshot & snapshot, std::string_view name, Knowledge knowledge, std::string pending = {});
  State(Snapshot & snapshot, std::string_view name, ProgramsView view = {});
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State();

  bool is_defined(Snapshot & snapshot) const;
  // Its columns have the names by which the program knows them.
  const std::shared_ptr<const Layout>& layout(Snapshot & snapshot);
  const std::shared_ptr<const Layout>& layout_for_writing(Transaction & transaction);
  Table catalogue() const {
    return catalogue_;
  }
  ProgramsView view() const;

 private:
  // Each schema that was seen, decoded once. The list takes no lock, so a fork cannot leave one held.
  struct Seen {
    std::string stored;
    std::shared_ptr<const Layout> layout;
    const Seen* earlier;
  };

  void adapt_to_program(Layout & layout);

  Table catalogue_;
  std::string name_;
  std::string rows_table_name_;
  Knowledge knowledge_;
  std::string pending_;
  std::vector<std::string> names_at_start_;
  std::atomic<const Seen*> latest_ = nullptr;
};

[[noreturn]] void fail_undefined(std::string_view name);

}  // namespace wharf::records
