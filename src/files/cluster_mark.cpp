#include "files/cluster_mark.h"

#include <algorithm>
#include <climits>
#include <iomanip>

#include "platform/process.h"

namespace wharf {
namespace {

using platform::Access;
using platform::File;
using platform::Path;
using platform::Trust;

constexpr int suffix_digits = 8;

// A mark has another name only in such a directory.
std::vector<Path> list_if_sticky(const Path& place) {
  std::vector<Path> paths;
  if (!platform::is_in_sticky_directory(place)) return paths;
  unrecorded(
      "a mark gets no other name where it could not be found",
      [&] { paths = platform::neighbours_of(place); }, Errc::io);
  return paths;
}

void remove_durably(const Path& path) {
  const std::optional<File> file = File::open_found(path, Access::read);
  if (!platform::remove_if_permitted(path)) fail(Errc::read_only, path, "cannot be removed");
  if (file) file->sync_directory(path);
}

}  // namespace

// Another file of a believed user's may have been linked or moved there, but would not hold the path.
std::optional<ClusterMark::Found> ClusterMark::look_at(const Path& path, platform::Whose whose) const {
  const Trust trust = platform::trust_in(path, main_, whose);
  if (trust <= Trust::none) return std::nullopt;
  Found found{.path = path, .is_doubtful = trust == Trust::doubtful || whose != platform::Whose::writers};
  const std::optional<File> file = File::open_found(path, Access::read);
  if (!file) return platform::owner_if_unreadable(path) ? std::optional(found) : std::nullopt;
  std::string bytes(sizeof found.number + PATH_MAX, '\0');
  const size_t size = file->read(0, bytes);
  found.number = load<uint64_t>(bytes.data());
  bytes.resize(size);
  const bool is_of_0_8 =
      size == sizeof found.number && path == place_ && path.text() != concat(shared_directory, path.name());
  if (!is_of_0_8 && !bytes.ends_with(way_) && platform::is_in_sticky_directory(path)) return std::nullopt;
  return found;
}

std::vector<Path> ClusterMark::other_names() const {
  std::vector<Path> paths = list_if_sticky(place_);
  const std::string prefix = concat(place_.name(), ".");
  std::erase_if(paths, [&](const Path& path) {
    return !path.name().starts_with(prefix) || path.name().size() != prefix.size() + suffix_digits;
  });
  return paths;
}

bool ClusterMark::has_displaced_kin() const {
  const std::string ending = concat(place_.name().substr(place_.name().rfind('-')), ".");
  return std::ranges::any_of(list_if_sticky(place_), [&](const Path& path) {
    return path.name().find(ending) != std::string_view::npos;
  });
}

// A writer that died may have left two.
std::optional<ClusterMark::Found> ClusterMark::find() const {
  if (search_ != Search::always && !is_name_taken()) return std::nullopt;
  std::optional<Found> found = look_at(place_);
  if (found) return found;
  for (const Path& path : other_names()) {
    const std::optional<Found> other = look_at(path);
    if (other && !other->is_doubtful && (!found || found->number < other->number)) found = other;
  }
  return found;
}

std::optional<ClusterMark::Found> ClusterMark::find_any() const {
  if (search_ != Search::always && !is_name_taken()) return std::nullopt;
  const std::optional<Found> found = find();
  return found ? found : look_at(place_, platform::Whose::neighbours);
}

std::optional<uint64_t> ClusterMark::read() const {
  const std::optional<Found> found = find();
  return found ? std::optional(found->number) : std::nullopt;
}

File ClusterMark::create_aside() const {
  const Path path = platform::is_in_sticky_directory(place_)
                        ? place_ + concat(".", std::hex, std::setfill('0'), std::setw(suffix_digits),
                                          static_cast<uint32_t>(platform::random_u64()))
                        : place_ + "-new";
  platform::remove_file(path);  // or else the creation fails
  std::optional<File> file = File::create_for(place_, path, {});
  if (!file) fail(Errc::io, path, "cannot be created; move away whatever has that name");
  return std::move(*file);
}

void ClusterMark::follow_rights(const File& main) const {
  const std::optional<Found> found = find();
  if (const std::optional<File> file = found ? File::open_found(found->path, Access::read) : std::nullopt)
    platform::give_trusted_rights(*file, main, Access::read);
}

void ClusterMark::write(const File* main, uint64_t number) const {
  if (read() == number) {
    if (main != nullptr) follow_rights(*main);
    return;
  }
  const File made = create_aside();
  bool is_whole = false;
  try {
    if (main != nullptr) platform::give_trusted_rights(made, *main, Access::read);
    made.write(0, std::string(bytes_of(number).begin(), bytes_of(number).end()) + main_.text());
    made.sync();
    is_whole = true;
    platform::rename_file(made.path(), place_);
  } catch (const Error&) {
    const bool is_found_aside = is_whole && platform::owner_at(place_) && !look_at(place_) &&
                                std::ranges::count(other_names(), made.path()) == 1;
    if (!is_found_aside) {
      platform::remove_file(made.path());
      throw;
    }
  }
  for (const Path& path : other_names()) {
    if (path != made.path() && platform::trust_in(path, main_) > Trust::none) platform::remove_file(path);
  }
  made.sync_directory(place_);
}

void ClusterMark::remove() const {
  for (const Path& path : other_names()) {
    if (look_at(path)) remove_durably(path);
  }
  if (look_at(place_)) remove_durably(place_);
}

}  // namespace wharf
