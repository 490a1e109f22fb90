// Where schemas are stored. Every call on records reads its schema's row in the caller's transaction, so a change of
// schema conflicts with each writer that went by the old one, and no index can miss a write.
#pragma once

#include <atomic>
#include <set>

#include "base/record_tables.h"
#include "records/schema.h"

namespace wharf::records {

std::string index_table_name(const Schema& schema, const Index& index);
// A bulk load's commit cannot read a schema. It includes this empty table instead, which any change of that schema drops.
std::string load_guard_name(const Schema& schema);

// A schema with the tables that hold its rows and indexes.
struct Layout : Schema {
  Table rows;
  std::vector<Table> index_tables;
  std::set<size_t> salvaged;  // the indexes that were ready until a salvage doubted them
  std::vector<size_t>
      unknown_columns;  // the places of those that the program does not know, which its `put` keeps
};

Schema decode_schema(std::string_view name, Bytes row);
std::optional<Layout> read_layout(Snapshot& snapshot, std::string_view name);
void store_schema(Transaction& transaction, const Schema& schema);  // creates the tables that it lacks

class [[gnu::visibility("hidden")]] Records::State {
 public:
  // With no `known_columns`, the program is taken to know those that the table has in `snapshot`.
  State(Snapshot & snapshot, std::string_view name, std::vector<std::string> known_columns = {});
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State();

  const std::shared_ptr<const Layout>& layout(Snapshot & snapshot);
  Table catalogue() const {
    return catalogue_;
  }

 private:
  // Each schema that was seen, decoded once. The list takes no lock, so a fork cannot leave one held.
  struct Seen {
    std::string stored;
    std::shared_ptr<const Layout> layout;
    const Seen* earlier;
  };

  Table catalogue_;
  std::string name_;
  std::string rows_table_name_;
  std::vector<std::string> known_columns_;
  std::atomic<const Seen*> latest_ = nullptr;
};

[[noreturn]] void fail_undefined(std::string_view name);

}  // namespace wharf::records
