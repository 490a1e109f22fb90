// The *quorum file*, ".NAME-quorum", says that whatever has the name NAME is a member of a quorum. It stays when the database's
// own files are replaced, and so tells files from before the quorum, which would answer by themselves, from a lone database.
//
// It has copies outside the database's folder, for when all of that is emptied or put back. These are the *outer marks*. A host
// of lagging standbys has such marks too. A name that has either kind takes only a member's files.
//
// A host that was down when its quorum ended still has them. So a member also notes one of the quorum's epochs there, in its
// *epoch marks*. Files that have that epoch and are in no quorum come from after its end.
#pragma once

#include "files/cluster_mark.h"

namespace wharf {

platform::Path quorum_file_path(const platform::Path& main);

// The relay of any cluster keeps its host's record under this name in its directory, even before it knows which database it is to copy.
inline constexpr const char* host_file_name = "host";
platform::Path relay_directory_of(const platform::Path& main);

// The one backup that may be restored to a member's name, since it gives a quorum a new id. It has this name in that directory.
inline constexpr const char* fork_backup_name = "fork-backup";
inline constexpr const char* fork_copy_name = "fork-copy";  // the folder of the files from which that is made

// What says that a name belongs to a cluster. Creating, opening and restoring all go by this. `file` is the main file, if there is one.
struct NameClaim {
  bool by_quorum = false;
  uint64_t database_id = unreadable_id;
};
std::optional<NameClaim> claim_on(const platform::Path& main, const platform::File* file);
// Errc::not_found if that name has no database, and belongs to a cluster. An empty one would answer in the cluster's place.
void check_may_create(const platform::Path& main);
// Errc::invalid_argument if it belongs to a cluster. For a restore or a salvage, whose result is a database of its own.
void check_may_restore_to(const platform::Path& main, std::span<const platform::File* const> sources);
// For files that are in no cluster, at the name of a host of lagging standbys.
[[noreturn]] void fail_in_hosts_place(const platform::Path& main);

// A machine that is put back to before its quorum has no mark left. So the environment, which comes from outside its image, can
// demand one: WHARF_REQUIRE_QUORUM lists the names of main files, with colons between them, or is 1 for all. It is off by default,
// since a lone database must open. Turn it on wherever machines are restored from images (journal/quorum-stops.md).
bool is_quorum_required(const platform::Path& main);
// `what` completes "this is a quorum's member, but".
[[noreturn]] void fail_for_lack_of_quorum(Errc code, const platform::Path& main, std::string_view what);

// The id of the quorum's database, if that name has a quorum's claim.
std::optional<uint64_t> read_quorum_file(const platform::Path& main, const platform::File* file);
// These are durable. The first writes the outer marks too, once there is a main file.
void write_quorum_file(const platform::Path& main, const platform::File* file, uint64_t database_id);
void remove_quorum_file(const platform::File& main);
// Says whether it could put one in a directory of the machine's.
bool write_outer_marks(const platform::File& main, uint64_t database_id, bool by_quorum);
void renew_rights_of_marks(const platform::File& main);  // of every kind that is there
// A stranger's file, if one keeps this host from having any mark in those directories, as it does where they cannot be listed.
std::optional<platform::Path> find_name_taken_from_marks(const platform::File& main, bool by_quorum);
void remove_outer_marks(const platform::Path& main, const platform::File* file);  // with the epoch marks

void write_epoch_marks(const platform::File& main, uint64_t tag);
// None unless each of the quorum's outer marks has the same beside it, since one place may have been put back.
std::optional<uint64_t> read_epoch_mark(const platform::File& main);
void remove_epoch_marks(const platform::Path& main, const platform::File* file);

// For a name that has neither a database nor a quorum file. Outer marks with no epoch mark could never be shown to be stale.
void remove_marks_of_no_epoch(const platform::Path& main);

// The *version marks* of a lagging host hold HostRecord::list_version, and so show that its folder was put back.
// A host that never could write any goes without, but it is an error if those that it has go on showing another version.
void write_version_marks(const platform::File& main, uint64_t version);
std::optional<uint64_t> read_version_marks(const platform::File& main);  // the highest

// `what` completes "NAME is the place of a quorum's member, and".
[[noreturn]] void fail_in_quorums_place(Errc code, const platform::Path& main, std::string_view what);

}  // namespace wharf
