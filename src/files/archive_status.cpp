#include "files/archive_status.h"

#include <functional>
#include <iomanip>

#include "platform/trust.h"

namespace wharf::archive {
namespace {

using platform::Access;
using platform::File;
using platform::Trust;

constexpr size_t file_bytes = 4096;
constexpr size_t text_bytes_max = (file_bytes - sizeof(Status::Figures)) / 2;
constexpr size_t digest_offset = file_bytes - sizeof(uint64_t);
constexpr size_t id_offset = digest_offset - sizeof(uint64_t);
constexpr size_t error_bytes_max = text_bytes_max - (file_bytes - id_offset);
constexpr size_t place_digits = 8;
constexpr uint64_t lock_bytes = uint64_t{1} << 40;  // each archiver locks one of them
constexpr size_t name_bytes_max = 200;
constexpr int reads_max = 3;  // one may overlap a write

std::string prefix_for(const platform::Path& database) {
  return concat('.', database.name().substr(0, name_bytes_max), "-archive-");
}

// A database's name may begin like another's, but then it has another seed.
std::optional<Status> read_status(const platform::Path& path, uint64_t seed) {
  if (platform::owner_if_unreadable(path)) return std::nullopt;
  const std::optional<File> file = File::open(path, Access::read);
  std::string bytes(file_bytes, '\0');
  for (int read = 0; file && read < reads_max; ++read) {
    if (file->read(0, bytes) != bytes.size() || !is_sealed(bytes, seed)) continue;
    const auto figures = load<Status::Figures>(bytes.data());
    return Status{figures, bytes.substr(sizeof figures, figures.place_bytes),
                  bytes.substr(sizeof figures + text_bytes_max, figures.error_bytes),
                  load<uint64_t>(&bytes[digest_offset]),
                  figures.error_bytes <= error_bytes_max ? load<uint64_t>(&bytes[id_offset]) : 0};
  }
  return std::nullopt;
}

void for_each_status(const platform::Path& main,
                     const std::function<void(const platform::Path&, const Status&)>& visit) {
  for (const platform::Path& path : platform::neighbours_of(main)) {
    const std::string prefix = prefix_for(main);
    if (!path.name().starts_with(prefix) || path.name().size() != prefix.size() + place_digits ||
        path.name().find_first_not_of("0123456789abcdef", prefix.size()) != std::string_view::npos)
      continue;
    const Trust trust = platform::trust_in(path, main);
    if (trust <= Trust::none) continue;
    if (const std::optional<Status> status = read_status(path, checksum(main.name()))) {
      visit(path, *status);
    } else if (main.name().size() < name_bytes_max && trust == Trust::full) {
      visit(path,
            {.figures = {}, .place = std::string(path.name()), .last_error = "", .is_unreadable = true});
    }
  }
}

bool is_held(const platform::Path& status) {
  const std::optional<File> file = File::open_found(status, Access::read);
  return file && file->find_lock(file_bytes, lock_bytes, platform::LockKind::shared);
}

// The file that has that place's status already, or else the first name that no stranger has taken.
platform::Path path_for(const platform::Path& main, const std::string& place) {
  std::optional<platform::Path> found;
  if (platform::is_in_sticky_directory(main)) {
    for_each_status(main, [&](const platform::Path& path, const Status& status) {
      if (status.place == place) found = path;
    });
  }
  for (auto number = static_cast<uint32_t>(checksum(place)); !found; ++number) {
    const platform::Path path = main.with_name(
        concat(prefix_for(main), std::hex, std::setfill('0'), std::setw(place_digits), number));
    const Trust trust = platform::trust_in(path, main);
    if (trust == Trust::absent || trust == Trust::full) found = path;
  }
  return *found;
}

bool has_all(const Status& status, const LogEnd& end) {
  return !status.is_unreadable && status.figures.last.number == end.last && status.last_digest == end.digest;
}

}  // namespace

void StatusFile::write(Status status) {
  std::string bytes(file_bytes, '\0');
  Status::Figures& figures = status.figures;
  figures.place_bytes = status.place.copy(&bytes[sizeof figures], text_bytes_max);
  figures.error_bytes = status.last_error.copy(&bytes[sizeof figures + text_bytes_max], error_bytes_max);
  store(&bytes[id_offset], status.database_id);
  store(&bytes[digest_offset], status.last_digest);
  store(bytes.data(), figures);
  const platform::Path& main = database_.path();
  seal(bytes, checksum(main.name()));
  const uint64_t rights = platform::digest_of_rights(database_);
  if (file_ && file_->has_its_name()) {
    if (std::exchange(rights_, rights) != rights)
      platform::give_trusted_rights(*file_, database_, Access::write);
    return file_->write(0, bytes);
  }
  const platform::Path path = path_for(main, status.place);
  std::optional<File> file = File::open_found(path, Access::write);
  if (!file) file = File::create_like(path, database_);
  if (!file) file = File::open_found(path, Access::write);  // which another archiver has just made
  if (!file || file->status().links != 1) fail(Errc::read_only, path, "cannot be written; remove it");
  platform::give_trusted_rights(*file, database_, Access::write);
  rights_ = rights;
  if (platform::trust_in(path, main) == Trust::none)
    fail(Errc::busy, path, "was taken by a stranger just now");
  // A reader's lock could keep this one out, and must not stop an archive.
  file->try_lock(file_bytes + platform::random_u64() % lock_bytes, 1, platform::LockKind::exclusive);
  file->write(0, bytes);
  file->sync();
  file->sync_directory(path);
  file_ = std::move(file);
}

std::vector<Status> read_statuses(const platform::Path& database) {
  std::vector<Status> statuses;
  for_each_status(database,
                  [&](const platform::Path& /*path*/, const Status& status) { statuses.push_back(status); });
  std::ranges::sort(statuses, {}, &Status::place);
  return statuses;
}

void renew_rights_of_statuses(const File& database) {
  for_each_status(database.path(), [&](const platform::Path& path, const Status& /*status*/) {
    const std::optional<File> file = File::open_found(path, Access::read);
    if (file && file->status().links == 1) platform::give_trusted_rights(*file, database, Access::write);
  });
}

std::optional<Lag> find_lag(const platform::Path& database, const LogEnd& end,
                            std::optional<CommitNumber> enough_at_work) {
  std::optional<Lag> lag;
  bool has_status = false;
  for_each_status(database, [&](const platform::Path& path, const Status& status) {
    has_status = true;
    if (has_all(status, end) || (lag && !lag->has_archiver)) return;
    const bool has_archiver = enough_at_work && is_held(path);
    if (!has_archiver || status.figures.last.number < *enough_at_work) lag = {status.place, has_archiver};
  });
  return has_status || end.is_members ? lag : Lag{};
}

size_t remove_statuses(const platform::Path& database, const std::optional<std::string>& place) {
  std::vector<platform::Path> paths;
  for_each_status(database, [&](const platform::Path& path, const Status& status) {
    if (place.value_or(status.place) != status.place) return;
    if (is_held(path))
      fail(Errc::busy, database, "still has an archiver for ", status.place,
           "; stop that, and wait until it has exited");
    paths.push_back(path);
  });
  for (const platform::Path& path : paths) {
    if (!platform::remove_if_permitted(path)) fail(Errc::read_only, path, "cannot be removed");
  }
  return paths.size();
}

}  // namespace wharf::archive
