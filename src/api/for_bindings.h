// What the bindings need beyond the public headers. The shared library does not export it, so it is no part of the ABI.
#pragma once

#include <array>
#include <functional>

#include "wharf/wharf.h"

namespace wharf {

// For long work that is made of short calls, none of which need wait. Errc::interrupted if Options::interrupted says so.
void check_interrupted(Database& database);

// For a binding that has found no file, and would make the empty one itself. Errc::not_found if that name has no database, and
// belongs to a cluster. False if this has made it, with the rights of one that was set aside (files/sqlite_neighbours.h).
[[nodiscard]] bool should_create_database(const std::filesystem::path& path);

// For a binding that reads a file by its own means: whether that is a database or may be becoming one. Take its size, and
// then its first bytes, with zeros past the end.
bool may_be_database(uint64_t file_bytes, const std::array<char, 16>& start);
// For one that is not, whether it may be a database that has lost its header. `start` is its first bytes, and a few pages will do.
bool may_have_lost_header(const std::filesystem::path& path, Bytes start);

// False while a copy of the main file alone would be refused. A last close makes it whole, until the next commit.
bool is_whole_without_log(Database& database);

// For an open, which shows no row. The first needs no other host, and the second is that if the handle has local reads.
Snapshot snapshot_needing_no_host(Database& database);
Snapshot snapshot_for_open(Database& database);

// Database::role as far as this host knows. It never waits, but a quorum's primary may have been replaced.
Role presumed_role(Database& database);

// Whether any process has an exclusive transaction now, for which a commit would wait.
bool has_exclusive_transaction(Database& database);
uint32_t exclusive_transactions_begun(Database& database);  // by all processes. It wraps, and is only a hint
// Lets others in at once, if one of this handle's is tentative. Any thread may call it.
void give_up_tentative_transaction(Database& database);
// For an exclusive transaction: what Transaction::confirm would answer, but it stays tentative.
bool keeps_others_out(const Transaction& transaction);

// Shows every process that a snapshot is open, with no system call. Take the flag off before the snapshot ends. False, with no
// flag set, for an onlooker's snapshot, and for one that has ended or was inherited.
bool set_flag(const Snapshot& snapshot, bool is_flagged);
bool has_flagged_snapshot(Database& database);  // in any live process

// Whether commits are waiting for a quorum. The relay syncs and sends those, whether or not their handle stays.
bool awaits_quorum(Database& database);

// Whether the cluster lets this host's programs write while it is a standby.
bool forwards_writes(Database& database);
bool is_quorum_member(Database& database);  // so other hosts may be let write at any moment
bool has_local_reads(Database& database);   // see Options::local_reads

// True while a snapshot would wait for this standby's copy, which can take minutes. An event loop waits through a Notifier instead.
bool is_taking_copy(Database& database);

// For an exclusive transaction that sees only confirmed commits: every commit that could matter to it gives this row a new value. So if a failover takes the gate from it, it
// may still commit while the row is as it was.
void guard_by_row(Transaction& transaction, Table table, Bytes key);

// For a binding that runs an update's body on another thread than the update. While the result lives, the caller's thread is in
// that body.
std::shared_ptr<void> enter_lent_body(Database& database, bool is_rerun);
// True if a commit from this thread would be refused, as one from inside a body.
bool is_in_body(Database& database);

// Tells the states that one handle sees apart. Unlike Snapshot::point it has no nonce, and so seldom reads a page.
struct DataVersion {
  Point point;
  Position rewritten_at = 0;  // when this node last took commits back
  bool operator==(const DataVersion&) const = default;
};
DataVersion data_version_of(const Snapshot& snapshot);
// Goes on from that commit's number, past the engine's own commits, which change no row. It knows only this handle's recent ones.
uint64_t skip_upkeep(Database& database, uint64_t commit);

// How many notes a transaction keeps of what it has read. Each takes about 200 bytes.
size_t count_read_notes(const Snapshot& snapshot);

// How many rows the cursor's range has. It goes leaf by leaf where it can, and calls `go_on` now and then, which may throw.
uint64_t count_rows(Cursor& cursor, const std::function<void()>& go_on);

// Steps on, more cheaply than row by row, until `visit` returns false or the rows end. That must not use the transaction.
// Returns whether it ended on a row. If it throws, use none of the rows that it gave, since those reads are not validated.
bool step_while(Cursor& cursor, bool is_backward, const std::function<bool(Bytes key, Bytes value)>& visit);

// False under a filter, which may kill for a system call that it does not expect.
bool may_make_unusual_calls();

// The memory of the machine, or of the container that this process is in. It reads several files.
uint64_t usable_memory_bytes();

}  // namespace wharf
