#include "txn/conflict_notes.h"

#include "diag/conflicts.h"

namespace wharf::txn {
namespace {

constexpr size_t sampled_keys_max = 16;

// Null if it lost over the list of tables.
const Read* lost_read(Workspace& workspace) {
  const ReadSet& reads = workspace.reads();
  return reads.lost_on ? &reads.keys[*reads.lost_on] : nullptr;
}

std::string table_name_of(Workspace& workspace, const Read* read) {
  std::string name;
  if (read == nullptr) return name;
  unrecorded("the next attempt meets it too",
             [&] { name = workspace.view().catalog.name_of(workspace.lane(), read->table); });
  return name;
}

}  // namespace

void note_conflict(Workspace& workspace) noexcept {
  using Kind = diag::ConflictNote::Kind;
  workspace.stopwatch().lose_attempt();
  if (!workspace.notes_reads()) return;  // a tentative exclusive transaction that ran out of time
  const Read* const read = lost_read(workspace);
  diag::Site site;
  if (read != nullptr) site = {read->is_point() ? Kind::key : Kind::range, read->table, read->begin};
  diag::count_conflict(workspace.handle().diag(), site, [&] { return table_name_of(workspace, read); });
}

// A large transaction has given up its snapshot by now, so this takes another.
std::string where_it_lost(Workspace& workspace) {
  const Read* const read = lost_read(workspace);
  std::string where;
  if (read == nullptr) return where;
  unrecorded("the table may have been dropped since", [&, table = read->table] {
    workspace.begin(Mode::reading, Start::ordered);
    const std::string name = workspace.view().catalog.name_of(workspace.lane(), table);
    where = concat(" in table \"", diag::as_plain_text(name), "\"");
  });
  return where;
}

void note_writes(Workspace& workspace) noexcept {
  if (!workspace.stopwatch().is_sample_due()) return;
  size_t keys = 0;
  unrecorded("it is only a sample, and a walk through spilled rows can fail", [&] {
    for (const auto& [table, writes] : workspace.writes().tables()) {
      for (const auto& row : writes.rows) {
        if (++keys > sampled_keys_max) return;
        diag::note_writer(workspace.handle().diag(), table, row.first);
      }
    }
  });
}

}  // namespace wharf::txn
