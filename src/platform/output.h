// The paths that commands, backups and restores are given.
//
// Root often runs those on a user's files, and that user must not steer them elsewhere. So they follow a symbolic link
// only if its owner is root, the caller, or the owner of its target. The target is what the link leads to, or else the
// file at the end of the whole path. A file that does not exist yet counts as its directory's owner's.
#pragma once

#include "platform/file.h"

namespace wharf::platform {

// These are resolve_path, but Errc::invalid_argument if a link breaks that rule.
Path resolve_output(const std::string& path);  // Errc::not_found unless its directory exists
Path resolve_input(const std::string& path);   // Errc::not_found unless the backup exists
Path resolve_source(const std::string& path);  // for a database, which may be missing
// The same, for one that is to be written. For root, this and resolve_output also refuse a link that others can rename, unless
// they could change that file.
Path resolve_to_change(const std::string& path);
// The same check, for a path that has been resolved to `found`.
void check_links(const std::string& path, const Path& found);

// A descriptor for reading a backup or for appending one, by the same rule. Output goes only to a descriptor that
// `path` names, to a device, or to a pipe of root's, this user's or the owner's of `database`.
int open_input_stream(const std::string& path);
int open_output_stream(const std::string& path, const File& database);

// How `path` may have come to lead to a file.
enum class Placed {
  by_its_owner,  // or by root or the caller: nobody else can write its directory
  by_anyone,     // others can, but the file is root's, the caller's or the directory's owner's
  by_a_stranger  // others can, and the file or a link to it is one of theirs
};
Placed how_placed(const std::string& path, const File& file);
// Whoever chose which file has the name would also choose who reads the rows.
inline bool may_get_rows(Placed placed, bool is_more_open_than_source) {
  return placed == Placed::by_its_owner || (placed == Placed::by_anyone && !is_more_open_than_source);
}

// Like rename_file, but false if a file has that name.
[[nodiscard]] bool rename_to_free_name(const Path& from, const Path& to);
// Gives each of two files the other's name, in one step. False if either is missing, or the file system cannot do that.
[[nodiscard]] bool exchange_names(const Path& one, const Path& other);
std::optional<FileIdentity> identity_at(const Path& path);  // of whatever has that name
// None if nothing has that name.
inline std::optional<bool> is_name_of(const Path& path, const File& file) {
  const std::optional<FileIdentity> named = identity_at(path);
  return named ? std::optional(named == file.status().identity) : std::nullopt;
}

// For a file or folder that has lost its last name, before its descriptor is closed. It does something only
// on ext4 with no journal. There the inode would stay live on the disk, and after a power cut claim blocks that other files have been given.
// A failure is not reported, since the close frees those blocks in any case.
void sync_removal(int descriptor);

}  // namespace wharf::platform
