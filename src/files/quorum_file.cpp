#include "files/quorum_file.h"

namespace wharf {

using platform::Access;
using platform::File;
using platform::Path;

Path quorum_file_path(const Path& main) {
  return main.with_name(concat(".", main.name(), "-quorum"));
}

std::optional<uint64_t> read_quorum_file(const Path& main, const File* file) {
  const std::optional<File> found = File::open_found(quorum_file_path(main), Access::read);
  if (!found) {
    const std::optional<uint32_t> owner = platform::owner_if_unreadable(quorum_file_path(main));
    const bool counts =
        owner && file != nullptr && (owner == file->status().owner || !file->is_in_sticky_directory());
    return counts ? std::optional(unreadable_id) : std::nullopt;
  }
  // In a directory such as /tmp, a stranger could otherwise shut a database's users out.
  if (found->is_in_sticky_directory() &&
      found->status().owner != (file != nullptr ? file->status().owner : platform::own_user()))
    return std::nullopt;
  uint64_t database_id = 0;
  found->read(0, mutable_bytes_of(database_id));
  return database_id;
}

void write_quorum_file(const Path& main, const File* file, uint64_t database_id) {
  if (read_quorum_file(main, file) == database_id) return;
  const Path path = quorum_file_path(main);
  const Path partial = main.with_name(concat(".", main.name(), "-joins"));
  platform::remove_file(partial);  // or else the creation fails
  const std::optional<File> made =
      file != nullptr ? File::create_like(partial, *file) : File::open(partial, Access::create);
  if (!made) fail(Errc::io, partial, "cannot be created; move away whatever has that name");
  made->write(0, bytes_of(database_id));
  made->sync();
  platform::rename_file(partial, path);
  made->sync_directory(path);
}

void remove_quorum_file(const File& main) {
  const Path path = quorum_file_path(main.path());
  if (!read_quorum_file(main.path(), &main)) return;
  if (!platform::remove_if_permitted(path)) fail(Errc::read_only, path, "cannot be removed");
  main.sync_directory(main.path());
}

void fail_in_quorums_place(Errc code, const Path& main, std::string_view what) {
  fail(code, main, "is the place of a quorum's member, and ", what,
       ". If this host has left that cluster, delete ", quorum_file_path(main));
}

}  // namespace wharf
