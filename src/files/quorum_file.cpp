#include "files/quorum_file.h"

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "platform/environment.h"

namespace wharf {

using platform::Access;
using platform::File;
using platform::Path;

namespace {

constexpr const char* quorum_variable = "WHARF_REQUIRE_QUORUM";
constexpr const char* of_quorum = "quorum";
constexpr const char* of_any_host = "host";
constexpr const char* of_epoch = "epoch";
constexpr const char* of_version = "version";
constexpr const char* last_resort =
    "/var/tmp/";  // where a mark also holds its database's path, for whoever tidies up

// The places for a mark outside the database's folder. The first goes by the folder's own name, so that it holds however the
// directory around that is mounted or moved. The others are the machine's, and so outlast the database's whole volume.
std::vector<Path> outer_places(const Path& main, const char* kind = of_quorum) {
  const std::filesystem::path whole = main.text();
  if (!whole.is_absolute()) return {};
  const std::filesystem::path folder = whole.parent_path();
  const auto name_for = [&](const std::string& way) { return concat(".wharf-", kind, "-", checksum(way)); };
  return {(folder.parent_path() / name_for(folder.filename() / whole.filename())).string(),
          "/var/lib/wharf/" + name_for(whole), last_resort + name_for(whole)};
}

// In a directory such as /tmp, a stranger could otherwise shut a database's users out.
bool may_mark(uint32_t user, const Path& main, const File* file) {
  if (file != nullptr) return user == file->status().owner;
  return user == 0 || user == platform::own_user() || user == platform::owner_at(main.with_name("."));
}

std::optional<uint64_t> read_id(const Path& path, const Path& main, const File* file) {
  if (!platform::size_of(path)) return std::nullopt;
  const std::optional<File> found = File::open_found(path, Access::read);
  if (!found) {
    const std::optional<uint32_t> owner = platform::owner_if_unreadable(path);
    return owner && may_mark(*owner, main, file) ? std::optional(unreadable_id) : std::nullopt;
  }
  if (found->is_in_sticky_directory() && !may_mark(found->status().owner, main, file)) return std::nullopt;
  uint64_t database_id = 0;
  found->read(0, mutable_bytes_of(database_id));
  return database_id;
}

void write_id(const Path& path, const Path& partial, const Path& main, const File* file,
              uint64_t database_id) {
  if (read_id(path, main, file) == database_id) return;
  platform::remove_file(partial);  // or else the creation fails
  const std::optional<File> made =
      file != nullptr ? File::create_like(partial, *file) : File::open(partial, Access::create);
  if (!made) fail(Errc::io, partial, "cannot be created; move away whatever has that name");
  made->write(0, bytes_of(database_id));
  if (path.text().starts_with(last_resort)) made->write(sizeof database_id, main.text());
  made->sync();
  platform::rename_file(partial, path);
  made->sync_directory(path);
}

void remove_durably(const Path& path) {
  const std::optional<File> file = File::open_found(path, Access::read);
  if (!platform::remove_if_permitted(path)) fail(Errc::read_only, path, "cannot be removed");
  if (file) file->sync_directory(path);
}

bool write_marks(const File& main, const char* kind, uint64_t id) {
  const auto write = [&](const Path& place) {
    return !caught([&] { write_id(place, place + "-new", main.path(), &main, id); }, Errc::read_only,
                   Errc::not_found, Errc::no_space, Errc::io);
  };
  const std::vector<Path> places = outer_places(main.path(), kind);
  if (places.empty()) return false;
  write(places.front());
  // A passing error can have put a quorum's mark there.
  if (kind == std::string_view(of_epoch) && read_id(outer_places(main.path()).back(), main.path(), &main))
    write(places.back());
  return std::any_of(places.begin() + 1, places.end(), write);
}

void remove_marks(const Path& main, const File* file, const char* kind) {
  for (const Path& place : outer_places(main, kind)) {
    if (read_id(place, main, file)) remove_durably(place);
  }
}

bool is_claimed_by_relay(const Path& main) {
  const Path directory = relay_directory_of(main);
  if (!platform::size_of(concat(directory, "/", host_file_name))) return false;
  const std::optional<uint32_t> owner = platform::owner_at(directory);
  return !platform::may_be_a_strangers(directory) || owner == 0U || owner == platform::owner_at(main) ||
         owner == platform::owner_at(main.with_name("."));
}

bool has_marks(const Path& main, const char* kind) {
  return std::ranges::any_of(outer_places(main, kind),
                             [&](const Path& place) { return read_id(place, main, nullptr).has_value(); });
}

std::string way_out(const Path& main) {
  std::string text = "If this host has left that cluster, delete";
  if (platform::size_of(quorum_file_path(main))) text += " " + quorum_file_path(main).text();
  if (is_claimed_by_relay(main)) text += " " + relay_directory_of(main).text();
  for (const char* kind : {of_quorum, of_any_host}) {
    for (const Path& place : outer_places(main, kind)) {
      if (platform::size_of(place)) text += " " + place.text();
    }
  }
  return text;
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
  if (is_claimed_by_relay(main) || has_marks(main, of_any_host)) {
    fail(Errc::not_found, main, "belongs to a cluster, and has no database until its relay has copied that. ",
         way_out(main));
  }
  if (is_quorum_required(main)) fail_for_lack_of_quorum(Errc::not_found, main, "there is no database yet");
}

bool is_quorum_required(const Path& main) {
  std::istringstream list(platform::environment_variable(quorum_variable));
  for (std::string entry; std::getline(list, entry, ':');) {
    if (entry == "1" || std::filesystem::path(entry).filename() == main.name()) return true;
  }
  return false;
}

void fail_for_lack_of_quorum(Errc code, const Path& main, std::string_view what) {
  fail(code, main, quorum_variable, " says that this is a quorum's member, but ", what,
       "; start wharf-relay, which brings it up to date");
}

std::optional<uint64_t> read_quorum_file(const Path& main, const File* file) {
  if (const std::optional<uint64_t> id = read_id(quorum_file_path(main), main, file)) return id;
  if (file != nullptr && platform::owner_if_unreadable(quorum_file_path(main)) &&
      !file->is_in_sticky_directory())
    return unreadable_id;
  for (const Path& place : outer_places(main)) {
    if (const std::optional<uint64_t> id = read_id(place, main, file)) return id;
  }
  return std::nullopt;
}

void write_quorum_file(const Path& main, const File* file, uint64_t database_id) {
  write_id(quorum_file_path(main), main.with_name(concat(".", main.name(), "-joins")), main, file,
           database_id);
  if (file != nullptr) write_outer_marks(*file, database_id, true);
}

bool write_outer_marks(const File& main, uint64_t database_id, bool by_quorum) {
  return write_marks(main, by_quorum ? of_quorum : of_any_host, database_id);
}

// The epoch marks go last, so that they still prove the others stale after a crash.
void remove_outer_marks(const Path& main, const File* file) {
  for (const char* kind : {of_quorum, of_any_host, of_version, of_epoch}) remove_marks(main, file, kind);
}

void write_epoch_marks(const File& main, uint64_t tag) {
  write_marks(main, of_epoch, tag);
}

std::optional<uint64_t> read_epoch_mark(const File& main) {
  std::optional<uint64_t> tag;
  const std::vector<Path> marks = outer_places(main.path()), epochs = outer_places(main.path(), of_epoch);
  for (size_t place = 0; place < marks.size(); ++place) {
    if (!read_id(marks[place], main.path(), &main)) continue;
    const std::optional<uint64_t> beside = read_id(epochs[place], main.path(), &main);
    if (beside.value_or(unreadable_id) == unreadable_id || (tag && tag != beside)) return std::nullopt;
    tag = beside;
  }
  return tag;
}

void remove_epoch_marks(const Path& main, const File* file) {
  remove_marks(main, file, of_epoch);
}

void remove_marks_of_no_epoch(const Path& main) {
  if (platform::size_of(quorum_file_path(main))) return;
  const std::vector<Path> marks = outer_places(main), epochs = outer_places(main, of_epoch);
  for (size_t place = 0; place < marks.size(); ++place) {
    if (read_id(marks[place], main, nullptr) && !read_id(epochs[place], main, nullptr))
      remove_durably(marks[place]);
  }
}

void write_version_marks(const File& main, uint64_t version) {
  write_marks(main, of_version, version);
  for (const Path& place : outer_places(main.path(), of_version)) {
    if (read_version_marks(main).value_or(version) == version) return;
    if (read_id(place, main.path(), &main)) write_id(place, place + "-new", main.path(), &main, version);
  }
}

std::optional<uint64_t> read_version_marks(const File& main) {
  uint64_t highest = unreadable_id;
  for (const Path& place : outer_places(main.path(), of_version))
    highest = std::max(highest, read_id(place, main.path(), &main).value_or(unreadable_id));
  return highest == unreadable_id ? std::nullopt : std::optional(highest);
}

void remove_quorum_file(const File& main) {
  remove_outer_marks(main.path(), &main);
  if (read_quorum_file(main.path(), &main)) remove_durably(quorum_file_path(main.path()));
}

void fail_in_quorums_place(Errc code, const Path& main, std::string_view what) {
  fail(code, main, "is the place of a quorum's member, and ", what, ". ", way_out(main));
}

}  // namespace wharf
