#include "files/archive_status.h"

#include <functional>
#include <iomanip>

namespace wharf::archive {
namespace {

using platform::Access;
using platform::File;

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
    if (const std::optional<Status> status = read_status(path, checksum(main.name()))) {
      visit(path, *status);
    } else if (main.name().size() < name_bytes_max) {
      visit(path,
            {.figures = {}, .place = std::string(path.name()), .last_error = "", .is_unreadable = true});
    }
  }
}

bool is_held(const platform::Path& status) {
  const std::optional<File> file = File::open_found(status, Access::read);
  return file && file->find_lock(file_bytes, lock_bytes, platform::LockKind::shared);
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
  if (file_ && file_->has_its_name()) return file_->write(0, bytes);
  const platform::Path path =
      main.with_name(concat(prefix_for(main), std::hex, std::setfill('0'), std::setw(place_digits),
                            static_cast<uint32_t>(checksum(status.place))));
  std::optional<File> file = File::open_found(path, Access::write);
  if (!file) file = File::create_like(path, database_);
  if (!file) file = File::open_found(path, Access::write);  // which another archiver has just made
  if (!file || file->status().links != 1) fail(Errc::read_only, path, "cannot be written; remove it");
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

Need need_for_log(const platform::Path& database, CommitNumber last, uint64_t digest) {
  const std::vector<Status> statuses = read_statuses(database);
  if (statuses.empty()) return Need::no_archive;
  const auto has_all = [&](const Status& status) {
    return !status.is_unreadable && status.figures.last.number == last && status.last_digest == digest;
  };
  return std::ranges::all_of(statuses, has_all) ? Need::later_commits : Need::present_commits;
}

std::optional<Lag> find_lag(const platform::Path& database, CommitNumber commit) {
  std::optional<Lag> lag;
  for_each_status(database, [&](const platform::Path& path, const Status& status) {
    if (status.figures.last.number < commit && (!lag || lag->has_archiver))
      lag = {status.place, is_held(path)};
  });
  return lag;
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
