#include "files/archive_status.h"

#include <functional>
#include <iomanip>

namespace wharf::archive {
namespace {

using platform::Access;
using platform::File;

constexpr size_t file_bytes = 4096;
constexpr size_t text_bytes_max = (file_bytes - sizeof(Status::Figures)) / 2;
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
                  bytes.substr(sizeof figures + text_bytes_max, figures.error_bytes)};
  }
  return std::nullopt;
}

void for_each_status(const platform::Path& main,
                     const std::function<void(const platform::Path&, const Status&)>& visit) {
  for (const platform::Path& path : platform::neighbours_of(main)) {
    if (!path.name().starts_with(prefix_for(main))) continue;
    if (const std::optional<Status> status = read_status(path, checksum(main.name()))) visit(path, *status);
  }
}

}  // namespace

void write_status(const File& database, Status status) {
  std::string bytes(file_bytes, '\0');
  Status::Figures& figures = status.figures;
  figures.place_bytes = status.place.copy(&bytes[sizeof figures], text_bytes_max);
  figures.error_bytes = status.last_error.copy(&bytes[sizeof figures + text_bytes_max], text_bytes_max);
  store(bytes.data(), figures);
  const platform::Path& main = database.path();
  seal(bytes, checksum(main.name()));
  const platform::Path path =
      main.with_name(concat(prefix_for(main), std::hex, std::setfill('0'), std::setw(8),
                            static_cast<uint32_t>(checksum(status.place))));
  std::optional<File> file = File::open_found(path, Access::write);
  if (!file) file = File::create_like(path, database);
  if (!file) file = File::open_found(path, Access::write);  // which another archiver has just made
  if (!file || file->status().links != 1) fail(Errc::read_only, path, "cannot be written; remove it");
  file->write(0, bytes);
}

std::vector<Status> read_statuses(const platform::Path& database) {
  std::vector<Status> statuses;
  for_each_status(database,
                  [&](const platform::Path& /*path*/, const Status& status) { statuses.push_back(status); });
  std::ranges::sort(statuses, {}, &Status::place);
  return statuses;
}

size_t remove_statuses(const platform::Path& database, const std::optional<std::string>& place) {
  size_t count = 0;
  for_each_status(database, [&](const platform::Path& path, const Status& status) {
    if (place.value_or(status.place) != status.place) return;
    if (!platform::remove_if_permitted(path)) fail(Errc::read_only, path, "cannot be removed");
    ++count;
  });
  return count;
}

}  // namespace wharf::archive
