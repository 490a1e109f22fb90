#include "archive/originals.h"

#include "files/archive_status.h"
#include "files/file_header.h"
#include "platform/output.h"

namespace wharf::archive {
namespace {

std::optional<FileHeader> header_at(const platform::Path& path) {
  std::optional<FileHeader> header;
  unrecorded("its status is then believed", [&] {
    if (const std::optional<platform::File> file = platform::File::open(path, platform::Access::read))
      header = read_file_header(*file);
  });
  return header;
}

}  // namespace

uint64_t id_of_database_at(const platform::Path& path) {
  const std::optional<FileHeader> header = header_at(path);
  return header ? header->identity.database_id : 0;
}

// Another file at a path that has been used before is a newcomer too. But it may be the original, restored in place, so the
// path also keeps its first home, and those who came in between go on looking at it.
void Originals::arrive(uint64_t serial) {
  const std::string& own_path = own_.path().text();
  std::vector<HomeName> homes = names_in<HomeName>(store_);
  std::ranges::sort(homes, {}, &HomeName::serial);
  const HomeName newest{
      homes.empty() ? serial : std::max(serial, homes.back().serial + 1), checksum(own_path),
      checksum(bytes_of(own_.status().identity.inode), handle_.log().region().header().database_id)};
  const auto own = std::ranges::find_if(
      homes, [&](const HomeName& home) { return home.path == newest.path && home.file == newest.file; });
  if (own == homes.end()) put_object(store_, spelled(newest), own_path);
  std::vector<std::string> paths;
  bool is_first_here = true;
  for (auto home = homes.begin(); home != own; ++home) {
    if (home->path == newest.path) {
      if (!std::exchange(is_first_here, false)) store_.remove({spelled(*home)});
    } else {
      unrecorded(
          "verify reports it", [&] { paths.push_back(get_object(store_, spelled(*home))); }, Errc::corrupt);
    }
  }
  noted_ = names_in<OriginalName>(store_);
  earlier_ = std::move(paths);
}

std::optional<OriginalName> Originals::look_at(const std::string& path, replica::Tap& tap) const {
  std::vector<Status> statuses;
  std::optional<FileHeader> header;
  unrecorded("what cannot be seen is taken to be gone", [&] {
    const platform::Path other = platform::resolve_path(path);
    const platform::FileIdentity own = own_.status().identity;
    if (platform::identity_at(other).value_or(own) == own) return;
    statuses = read_statuses(other);
    header = header_at(other);
  });
  const auto status = std::ranges::find(statuses, store_.full_name(), &Status::place);
  if (status == statuses.end() || status->last_digest == 0) return std::nullopt;
  if (header && header->identity.database_id != status->database_id)
    return std::nullopt;  // a deleted database has left it
  const Region& region = handle_.log().region();
  const bool are_members =
      node_settings(region).is_member() && (!header || (header->winner().features & member_feature) != 0);
  if (are_members && status->database_id == region.header().database_id &&
      !(has_another_key_ && has_another_key_(path)))
    return std::nullopt;  // the hosts of a cluster succeed each other by its own rules
  const Point last = status->figures.last;
  const bool is_held = tap.holds({last.number, status->last_digest}) == replica::Holds::yes;
  if (is_held && tap.confirmed().commit == last.number) return std::nullopt;  // there is no other history yet
  return OriginalName{checksum(path), {last.number, status->last_digest}, is_held ? 1U : 0U};
}

void Originals::note(replica::Tap& tap, const Moment& last, uint64_t serial) {
  if (!earlier_) arrive(serial);
  const auto withdraw = [&](uint64_t path, const auto& stands) {
    for (size_t at = noted_.size(); at-- > 0;) {
      if (noted_[at].path != path || stands(noted_[at])) continue;
      store_.remove({spelled(noted_[at])});
      noted_.erase(noted_.begin() + static_cast<ptrdiff_t>(at));
    }
  };
  for (const std::string& path : earlier_.value()) {
    const std::optional<OriginalName> found = look_at(path, tap);
    const auto is_found = [&](const OriginalName& each) {
      return found && each.path == found->path && each.last == found->last;
    };
    if (found && std::ranges::none_of(noted_, is_found)) {
      put_object(store_, spelled(*found), {});
      noted_.push_back(*found);
    }
    withdraw(checksum(path), is_found);
  }
  withdraw(checksum(own_.path().text()), [&](const OriginalName& each) { return each.last == id_of(last); });
}

}  // namespace wharf::archive
