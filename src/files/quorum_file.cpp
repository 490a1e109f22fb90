#include "files/quorum_file.h"

#include <filesystem>

namespace wharf {

using platform::Access;
using platform::File;
using platform::Path;

namespace {

// A place for a copy outside the database's folder.
struct OuterPlace {
  Path path;
  bool is_last_resort =
      false;  // since programs may each see another such directory, and old files are cleared from it
};

// The first goes by the folder's own name, so that it holds however the directory around that is mounted or moved.
std::vector<OuterPlace> outer_places(const Path& main) {
  const std::filesystem::path whole = main.text();
  if (!whole.is_absolute()) return {};
  const std::filesystem::path folder = whole.parent_path();
  const auto name_for = [](const std::string& way) { return concat(".wharf-quorum-", checksum(way)); };
  return {{(folder.parent_path() / name_for(folder.filename() / whole.filename())).string()},
          {"/var/lib/wharf/" + name_for(whole)},
          {"/var/tmp/" + name_for(whole), true}};
}

uint32_t owner_of(const File* file) {
  return file != nullptr ? file->status().owner : platform::own_user();
}

std::optional<uint64_t> read_id(const Path& path, const File* file) {
  if (!platform::size_of(path)) return std::nullopt;
  const std::optional<File> found = File::open_found(path, Access::read);
  if (!found)
    return platform::owner_if_unreadable(path) == owner_of(file) ? std::optional(unreadable_id)
                                                                 : std::nullopt;
  // In a directory such as /tmp, a stranger could otherwise shut a database's users out.
  if (found->is_in_sticky_directory() && found->status().owner != owner_of(file)) return std::nullopt;
  uint64_t database_id = 0;
  found->read(0, mutable_bytes_of(database_id));
  return database_id;
}

void write_id(const Path& path, const Path& partial, const File* file, uint64_t database_id) {
  if (read_id(path, file) == database_id) return;
  platform::remove_file(partial);  // or else the creation fails
  const std::optional<File> made =
      file != nullptr ? File::create_like(partial, *file) : File::open(partial, Access::create);
  if (!made) fail(Errc::io, partial, "cannot be created; move away whatever has that name");
  made->write(0, bytes_of(database_id));
  made->sync();
  platform::rename_file(partial, path);
  made->sync_directory(path);
}

void remove_durably(const Path& path) {
  const std::optional<File> file = File::open_found(path, Access::read);
  if (!platform::remove_if_permitted(path)) fail(Errc::read_only, path, "cannot be removed");
  if (file) file->sync_directory(path);
}

}  // namespace

Path quorum_file_path(const Path& main) {
  return main.with_name(concat(".", main.name(), "-quorum"));
}

Path relay_directory_of(const Path& main) {
  return main.with_name(concat(".", main.name(), "-relay"));
}

void check_may_create(const Path& main) {
  if (platform::size_of(main).value_or(0) != 0) return;
  if (read_quorum_file(main, nullptr))
    fail_in_quorums_place(Errc::not_found, main, "has no database until its relay has copied that");
  const Path directory = relay_directory_of(main);
  if (platform::size_of(concat(directory, "/", host_file_name)) && !platform::may_be_a_strangers(directory)) {
    fail(Errc::not_found, main, "belongs to a cluster, and has no database until its relay has copied that. ",
         "If this host has left that cluster, delete ", directory);
  }
}

std::optional<uint64_t> read_quorum_file(const Path& main, const File* file) {
  if (const std::optional<uint64_t> id = read_id(quorum_file_path(main), file)) return id;
  if (file != nullptr && platform::owner_if_unreadable(quorum_file_path(main)) &&
      !file->is_in_sticky_directory())
    return unreadable_id;
  for (const OuterPlace& place : outer_places(main)) {
    if (const std::optional<uint64_t> id = read_id(place.path, file)) return id;
  }
  return std::nullopt;
}

bool write_quorum_file(const Path& main, const File* file, uint64_t database_id) {
  write_id(quorum_file_path(main), main.with_name(concat(".", main.name(), "-joins")), file, database_id);
  bool has_outer = false;
  if (file == nullptr) return has_outer;
  for (const OuterPlace& place : outer_places(main)) {
    if (place.is_last_resort && has_outer) break;
    has_outer |= !caught([&] { write_id(place.path, place.path + "-new", file, database_id); },
                         Errc::read_only, Errc::not_found, Errc::no_space, Errc::io);
  }
  return has_outer;
}

void remove_outer_quorum_files(const Path& main, const File* file) {
  for (const OuterPlace& place : outer_places(main)) {
    if (read_id(place.path, file)) remove_durably(place.path);
  }
}

void remove_quorum_file(const File& main) {
  remove_outer_quorum_files(main.path(), &main);
  if (read_quorum_file(main.path(), &main)) remove_durably(quorum_file_path(main.path()));
}

void fail_in_quorums_place(Errc code, const Path& main, std::string_view what) {
  std::string files = platform::size_of(quorum_file_path(main)) ? " " + quorum_file_path(main).text() : "";
  for (const OuterPlace& place : outer_places(main)) {
    if (platform::size_of(place.path)) files += " " + place.path.text();
  }
  fail(code, main, "is the place of a quorum's member, and ", what,
       ". If this host has left that cluster, delete", files);
}

}  // namespace wharf
