#include "txn/forward/request.h"

#include "base/hooks.h"
#include "txn/forward/wire.h"
#include "txn/forward_tables.h"

namespace wharf::txn::forward {
namespace {

using StepKind = Step::Kind;

enum Field : uint8_t { has_key = 1, has_value = 2, has_number = 4, has_digest = 8 };
constexpr std::array<uint8_t, static_cast<size_t>(StepKind::high_mark) + 1> fields_of = {
    0,                                 // end
    has_number,                        // table
    has_number,                        // has_table
    has_key | has_number,              // name
    has_digest,                        // listing
    has_key | has_digest,              // point
    has_key | has_value | has_digest,  // range
    has_key | has_digest,              // rest
    has_key | has_value,               // course
    has_key,                           // open_course
    0,                                 // drop
    has_key,                           // create
    has_key | has_value,               // erase_range
    has_key,                           // erase_rest
    has_key | has_value,               // put
    has_key,                           // erase
    has_key | has_number,              // add
    has_key | has_value | has_number,  // high_mark
};

Read::Kind read_kind_of(const Step& step) {
  if (step.kind == StepKind::point) return Read::Kind::point;
  return step.kind == StepKind::range ? Read::Kind::bounded : Read::Kind::unbounded;
}

Read& note(ReadSet& reads, const Step& step) {
  Read& read = reads.add(step.table, read_kind_of(step), step.key);
  read.end = step.value;
  return read;
}

Digest digest_of_names(const std::vector<std::string>& names, const DigestKey& key) {
  Hasher hasher(key);
  for (const std::string& name : names) hasher.add_field(name);
  return hasher.finish();
}

// Of the committed rows that a step reads. Their leaves are listed in `notes`, unless that is null.
Digest digest_of_rows(const View& view, const Step& step, const DigestKey& key, Read* notes) {
  Hasher hasher(key);
  std::string buffer;
  const Shape& shape = view.shape(step.table);
  if (step.kind == StepKind::point) {
    const tree::Found found = find_committed(view.pages, shape, step.key, notes);
    if (found.value) hasher.add_field(tree::read_value(view.pages, *found.value, buffer));
    return hasher.finish();
  }
  LeafNotes observer(notes);
  const auto rows = std::make_unique<MergeCursor>(view.pages, shape, step.keys(), &observer);
  for (bool on_row = rows->seek(step.key, Direction::forward); on_row; on_row = rows->step()) {
    hasher.add_field(rows->key());
    hasher.add_field(tree::read_value(view.pages, rows->stored(), buffer));
  }
  return hasher.finish();
}

bool has_table(Workspace& workspace, uint64_t table) {
  const bool exists = workspace.view().shape(table).exists();
  workspace.reads().tables.try_emplace(table, exists);
  return exists;
}

bool read_holds(Workspace& workspace, const Step& step, const DigestKey& key) {
  const View view = workspace.view();
  ReadSet& reads = workspace.reads();
  if (step.is_course()) return true;
  if (step.kind == StepKind::has_table) return has_table(workspace, step.table) == (step.number != 0);
  if (step.kind == StepKind::listing)
    return digest_of_names(reads.listing.emplace(view.catalog.names(view.pages)), key) == step.digest;
  if (step.kind == StepKind::name) {
    const uint64_t table = view.catalog.known_table_named(view.pages, step.key);
    reads.add_name(step.key, table);
    return table == step.number;
  }
  return has_table(workspace, step.table) &&
         digest_of_rows(view, step, key, &note(reads, step)) == step.digest;
}

bool settle_high_mark(Workspace& workspace, const Step& step) {
  const Table table{step.table};
  const HighMark mark{
      step.table, {}, workspace.get(table, step.key).value_or(""), std::string(step.value), step.number};
  const std::optional<std::string> committed = workspace.get_committed(table, step.key);
  const std::optional<Bytes> stored = mark.over(committed);
  if (stored) workspace.put(table, step.key, *stored);
  return stored.has_value();
}

void check_is_users_table(Workspace& workspace, const Step& step) {
  const auto is_named = [&](Bytes name) {
    return (step.kind == StepKind::create && step.key == name) ||
           workspace.view().catalog.known_table_named(workspace.lane(), name) == step.table;
  };
  if (step.table == 0 || is_named(channels_table) || is_named(receipts_table))
    fail_malformed("it writes to a table that is not the application's");
}

void write(Workspace& workspace, const Step& step) {
  const Table table{step.table};
  switch (step.kind) {
    case StepKind::drop:
      return workspace.drop_table(table);
    case StepKind::create:
      if (has_table(workspace, step.table) || workspace.writes().find(step.table) != nullptr ||
          workspace.create_table(step.key, table) != table)
        fail_malformed("it creates a table that exists");
      return;
    case StepKind::put:
      return workspace.put(table, step.key, step.value);
    case StepKind::erase:
      return workspace.erase(table, step.key);
    case StepKind::add:
      return workspace.add(table, step.key, step.number);
    default:
      return workspace.erase(table,
                             Range{std::string(step.key), std::optional<std::string>(step.keys().end)});
  }
}

}  // namespace

const Step* Steps::next() {
  const auto take_text = [&] { return take_bytes(rest_, take<uint32_t>(rest_)); };
  do {
    const auto kind = take<uint8_t>(rest_);
    if (kind >= fields_of.size()) fail_malformed("a step is of no known kind");
    step_ = {.kind = StepKind{kind}, .table = step_.table};
    if ((fields_of[kind] & has_key) != 0) step_.key = take_text();
    if ((fields_of[kind] & has_value) != 0) step_.value = take_text();
    if ((fields_of[kind] & has_number) != 0) step_.number = take<uint64_t>(rest_);
    if ((fields_of[kind] & has_digest) != 0) step_.digest = take<Digest>(rest_);
    if (step_.kind == StepKind::table) step_.table = step_.number;
  } while (step_.kind == StepKind::table);
  return step_.kind == StepKind::end ? nullptr : &step_;
}

Request Request::parse(Bytes bytes) {
  Request request;
  request.label = take_bytes(bytes, take<uint8_t>(bytes));
  if (request.label.size() > limits::label_bytes_max) fail_malformed("its label is too long");
  do {
    if (request.members.size() == members_max) fail_malformed("it has too many transactions");
    Steps steps(bytes);
    while (const Step* step = steps.next()) {
      if (step->keys().end && step->value < step->key) fail_malformed("a range ends before it begins");
    }
    request.members.push_back(take_bytes(bytes, bytes.size() - steps.rest().size()));
  } while (!bytes.empty());
  return request;
}

RequestWriter::RequestWriter(const DigestKey& key, Bytes label) : key_(key) {
  constexpr size_t usual_bytes = 1000;
  bytes_.reserve(usual_bytes);
  bytes_.append(pack(static_cast<uint8_t>(label.size()))).append(label);
}

void RequestWriter::add(const Step& step, std::string_view path) {
  if (bytes_.size() + step.key.size() + step.value.size() + 2 * sizeof(Step) > limits::forwarded_bytes_max) {
    fail(Errc::limit_exceeded, path, "a transaction on a standby sends at most ", limits::forwarded_bytes_max,
         " bytes to the primary (limits::forwarded_bytes_max); split it, or run it on the primary");
  }
  const auto add_plain = [&](const auto& value) { bytes_.append(bytes_of(value).data(), sizeof value); };
  const auto add_text = [&](Bytes text) { add_plain(static_cast<uint32_t>(text.size())), bytes_ += text; };
  if (std::exchange(table_, step.table) != step.table && step.kind != StepKind::end)
    add_plain(StepKind::table), add_plain(step.table);
  const uint8_t fields = fields_of[static_cast<size_t>(step.kind)];
  add_plain(step.kind);
  if ((fields & has_key) != 0) add_text(step.key);
  if ((fields & has_value) != 0) add_text(step.value);
  if ((fields & has_number) != 0) add_plain(step.number);
  if ((fields & has_digest) != 0) add_plain(step.digest);
}

void RequestWriter::add_reads(Workspace& workspace) {
  const ReadSet& reads = workspace.reads();
  const std::string& path = workspace.handle().path();
  for (const auto& [table, existed] : reads.tables)
    add({.kind = StepKind::has_table, .table = table, .number = existed ? 1U : 0U}, path);
  for (const auto& [name, table] : reads.names)
    add({.kind = StepKind::name, .table = table_, .key = name, .number = table}, path);
  if (reads.listing)
    add({.kind = StepKind::listing, .table = table_, .digest = digest_of_names(*reads.listing, key_)}, path);
  for (const Read& read : reads.keys) {
    if (!workspace.view().shape(read.table).exists()) continue;  // the transaction has created it
    Step step{
        .kind = read.is_point() ? StepKind::point : StepKind::rest, .table = read.table, .key = read.begin};
    if (read.kind == Read::Kind::bounded) {
      step.kind = StepKind::range;
      step.value = std::max<Bytes>(read.end, read.begin);
    }
    step.digest = digest_of_rows(workspace.view(), step, key_, nullptr);
    add(step, path);
  }
}

void RequestWriter::add_courses(Workspace& workspace) {
  for (const auto& [table, keys] : workspace.reads().courses) {
    if (keys.empty()) continue;
    const StepKind kind = keys.end ? StepKind::course : StepKind::open_course;
    add({.kind = kind, .table = table, .key = keys.begin, .value = keys.end.value_or("")},
        workspace.handle().path());
  }
}

// Drops come first, since their names may be given out again.
void RequestWriter::add_writes(const Workspace& workspace) {
  const std::string& path = workspace.handle().path();
  for (const auto& [id, table] : workspace.writes().tables()) {
    if (table.drops_committed_table()) add({.kind = StepKind::drop, .table = id}, path);
  }
  for (const auto& [id, table] : workspace.writes().tables()) {
    if (!table.has_rows_to_commit()) continue;
    if (table.created) add({.kind = StepKind::create, .table = id, .key = table.name}, path);
    for (const auto& [begin, end] : table.erased) {
      const StepKind kind = end ? StepKind::erase_range : StepKind::erase_rest;
      add({.kind = kind, .table = id, .key = begin, .value = end.value_or("")}, path);
    }
    for (const auto& [key, row] : table.rows) {
      const StepKind kind = row.kind == Write::Kind::put     ? StepKind::put
                            : row.kind == Write::Kind::erase ? StepKind::erase
                                                             : StepKind::add;
      add({.kind = kind, .table = id, .key = key, .value = row.value, .number = row.amount}, path);
    }
  }
  for (const HighMark& mark : workspace.high_marks()) {
    add({.kind = StepKind::high_mark,
         .table = mark.table,
         .key = mark.key,
         .value = mark.least,
         .number = mark.number_bytes},
        path);
  }
  add({}, path);
  ended_at_ = bytes_.size();
}

Replayed replay(Workspace& workspace, Bytes member, const DigestKey& key) {
  uint32_t reads_of_keys = 0;
  std::optional<uint64_t> checked_table;
  for (Steps steps(member); const Step* step = steps.next();) {
    if (!step->reads()) {
      if (std::exchange(checked_table, step->table) != step->table || step->kind == StepKind::create)
        check_is_users_table(workspace, *step);
      if (step->kind != StepKind::high_mark) {
        write(workspace, *step);
      } else if (!settle_high_mark(workspace, *step)) {
        return {false};
      }
    } else if (!read_holds(workspace, *step, key)) {
      return {false, step->reads_keys() ? std::optional(reads_of_keys) : std::nullopt};
    } else if (step->reads_keys()) {
      ++reads_of_keys;
    }
  }
  if (workspace.writes().row_count() == 0) fail_malformed("a transaction writes nothing");
  return {};
}

void list_reads(Bytes member, ReadSet& reads) {
  for (Steps steps(member); const Step* step = steps.next();) {
    if (step->reads_keys()) note(reads, *step);
    if (step->is_course()) reads.add_course(step->table, step->keys());
    if (step->kind == StepKind::name) reads.add_name(step->key, step->number);
    if (step->kind == StepKind::listing) reads.listing.emplace();
  }
}

void list_writes(Bytes member, WriteSet& writes) {
  for (Steps steps(member); const Step* step = steps.next();) {
    if (step->writes_row()) {
      writes.erase(step->table, step->key);
    } else if (step->kind == StepKind::drop || step->kind == StepKind::create) {
      writes.drop_table(step->table, step->key);
    } else if (!step->reads() && !step->keys().empty()) {
      writes.erase(step->table, step->keys());
    }
  }
}

}  // namespace wharf::txn::forward
