#include "files/quorum_file.h"

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "files/file_header.h"
#include "platform/environment.h"
#include "platform/output.h"
#include "platform/trust.h"

namespace wharf {

using platform::File;
using platform::Path;

namespace {

constexpr const char* quorum_variable = "WHARF_REQUIRE_QUORUM";
constexpr const char* of_quorum = "quorum";
constexpr const char* of_any_host = "host";
constexpr const char* of_epoch = "epoch";
constexpr const char* of_version = "version";

// The marks outside the database's folder. The first goes by the folder's own name, so that it holds however the
// directory around that is mounted or moved. The others are the machine's, and so outlast the database's whole volume.
//
// The last is searched for under other names, unless the caller knows that it has none. The others need not be, since it stands in for them.
std::vector<ClusterMark> outer_marks(const Path& main, const char* kind, bool may_be_displaced = true) {
  const std::filesystem::path whole = main.text();
  if (!whole.is_absolute()) return {};
  const std::filesystem::path folder = whole.parent_path();
  const bool is_for_relay = kind == of_version || kind == of_epoch;
  const auto mark_in = [&](const std::filesystem::path& directory, const std::string& way, bool searches) {
    const auto search = searches ? ClusterMark::Search::always : ClusterMark::Search::if_name_is_taken;
    return ClusterMark((directory / concat(".wharf-", kind, "-", checksum(way))).string(), main, way, search);
  };
  return {mark_in(folder.parent_path(), folder.filename() / whole.filename(), is_for_relay),
          mark_in("/var/lib/wharf", whole, is_for_relay),
          mark_in(ClusterMark::shared_directory, whole, may_be_displaced)};
}

ClusterMark quorum_file_of(const Path& main) {
  return {quorum_file_path(main), main, std::string(main.name()), ClusterMark::Search::if_name_is_taken};
}

// Every place gets one, since some user of the database may be unable to look in any one of them.
bool write_marks(const File& main, const char* kind, uint64_t number) {
  const std::vector<ClusterMark> marks = outer_marks(main.path(), kind);
  bool has_marked_machine = false;
  for (const ClusterMark& mark : marks) {
    if (!caught([&] { mark.write(&main, number); }, Errc::read_only, Errc::not_found, Errc::no_space,
                Errc::io))
      has_marked_machine |= &mark != &marks.front();
  }
  return has_marked_machine;
}

void remove_marks(const Path& main, const char* kind) {
  for (const ClusterMark& mark : outer_marks(main, kind)) mark.remove();
}

bool is_claimed_by_relay(const Path& main) {
  const Path directory = relay_directory_of(main);
  return platform::size_of(concat(directory, "/", host_file_name)) &&
         platform::trust_in(directory, main) != platform::Trust::none;
}

// A doubtful mark cannot be told from a forgery, so it does not shut a database whose id it lacks.
std::optional<uint64_t> id_in(const ClusterMark& mark, const File* file) {
  const std::optional<ClusterMark::Found> found = mark.find_any();
  if (!found) return std::nullopt;
  if (found->is_doubtful && file != nullptr) {
    std::optional<FileHeader> header;
    unrecorded(
        "the mark then counts", [&] { header = read_file_header(*file); }, Errc::corrupt, Errc::incompatible);
    if (header && header->identity.database_id != found->number) return std::nullopt;
  }
  return found->number;
}

// What must go before the name is free.
std::string files_that_claim(const Path& main) {
  std::string text;
  const auto add = [&](const ClusterMark& mark) {
    if (const std::optional<ClusterMark::Found> found = mark.find_any()) text += " " + found->path.text();
  };
  add(quorum_file_of(main));
  if (is_claimed_by_relay(main)) text += " " + relay_directory_of(main).text();
  for (const char* kind : {of_quorum, of_any_host, of_version, of_epoch})
    std::ranges::for_each(outer_marks(main, kind), add);
  return text;
}

std::string way_out(const Path& main) {
  return "If this host has left that cluster, delete" + files_that_claim(main);
}

}  // namespace

Path quorum_file_path(const Path& main) {
  return main.with_name(concat(".", main.name(), "-quorum"));
}

Path relay_directory_of(const Path& main) {
  return main.with_name(concat(".", main.name(), "-relay"));
}

// A relay's directory is made before `init` has changed the files, and removed after `leave` has. So it claims only a free name.
std::optional<NameClaim> claim_on(const Path& main, const File* file) {
  if (const std::optional<uint64_t> id = id_in(quorum_file_of(main), file)) return NameClaim{true, *id};
  const std::vector<ClusterMark> any_kind = outer_marks(main, of_quorum);
  const bool may_be_displaced = !any_kind.empty() && any_kind.back().has_displaced_kin();
  for (const char* kind : {of_quorum, of_any_host}) {
    for (const ClusterMark& mark : outer_marks(main, kind, may_be_displaced)) {
      if (const std::optional<uint64_t> id = id_in(mark, file)) return NameClaim{kind == of_quorum, *id};
    }
  }
  return file == nullptr && is_claimed_by_relay(main) ? std::optional(NameClaim{}) : std::nullopt;
}

void check_may_create(const Path& main) {
  if (platform::size_of(main).value_or(0) != 0) return;
  if (const std::optional<NameClaim> claim = claim_on(main, nullptr)) {
    constexpr const char* lack = "has no database until its relay has copied that";
    if (claim->by_quorum) fail_in_quorums_place(Errc::not_found, main, lack);
    fail(Errc::not_found, main, "belongs to a cluster, and ", lack, ". ", way_out(main));
  }
  if (is_quorum_required(main)) fail_for_lack_of_quorum(Errc::not_found, main, "there is no database yet");
}

void check_may_restore_to(const Path& main, std::span<const File* const> sources) {
  if (!claim_on(main, nullptr)) return;
  const Path fork = concat(relay_directory_of(main), "/", fork_backup_name);
  if (sources.size() == 1 && is_name_of(fork, *sources[0]) == true) return;
  fail(Errc::invalid_argument, main,
       "belongs to a cluster, which a restored database would be no part of, so it was left untouched. To "
       "mend this "
       "host, move its files away and start its relay, which copies the database. To take the whole cluster "
       "back, "
       "stop the relays and programs on every host, move their databases' files away, and on each delete the "
       "files "
       "that this refusal names there. Then restore on one host, run `wharf cluster init`, and start the "
       "relays. "
       "Here those files are",
       files_that_claim(main));
}

void fail_in_hosts_place(const Path& main) {
  fail(Errc::incompatible, main,
       "belongs to a cluster, and holds files that are no part of that; move them away, and start "
       "wharf-relay, "
       "which copies the database. ",
       way_out(main));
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
  const std::optional<NameClaim> claim = claim_on(main, file);
  return claim && claim->by_quorum ? std::optional(claim->database_id) : std::nullopt;
}

void write_quorum_file(const Path& main, const File* file, uint64_t database_id) {
  quorum_file_of(main).write(file, database_id);
  if (file != nullptr) write_outer_marks(*file, database_id, true);
}

bool write_outer_marks(const File& main, uint64_t database_id, bool by_quorum) {
  return write_marks(main, by_quorum ? of_quorum : of_any_host, database_id);
}

void renew_rights_of_marks(const File& main) {
  quorum_file_of(main.path()).follow_rights(main);
  for (const char* kind : {of_quorum, of_any_host, of_version, of_epoch}) {
    for (const ClusterMark& mark : outer_marks(main.path(), kind)) mark.follow_rights(main);
  }
}

std::optional<Path> find_name_taken_from_marks(const File& main, bool by_quorum) {
  const std::vector<ClusterMark> marks = outer_marks(main.path(), by_quorum ? of_quorum : of_any_host);
  std::optional<Path> taken;
  for (size_t place = 1; place < marks.size(); ++place) {
    if (marks[place].find()) return std::nullopt;
    if (platform::owner_at(marks[place].place())) taken = marks[place].place();
  }
  return taken;
}

// The epoch marks go last, so that they still prove the others stale after a crash.
void remove_outer_marks(const Path& main, const File* /*file*/) {
  for (const char* kind : {of_quorum, of_any_host, of_version, of_epoch}) remove_marks(main, kind);
}

void write_epoch_marks(const File& main, uint64_t tag) {
  write_marks(main, of_epoch, tag);
}

std::optional<uint64_t> read_epoch_mark(const File& main) {
  std::optional<uint64_t> tag;
  const auto marks = outer_marks(main.path(), of_quorum), epochs = outer_marks(main.path(), of_epoch);
  for (size_t place = 0; place < marks.size(); ++place) {
    if (!marks[place].find()) continue;
    const std::optional<uint64_t> beside = epochs[place].read();
    if (beside.value_or(unreadable_id) == unreadable_id || (tag && tag != beside)) return std::nullopt;
    tag = beside;
  }
  return tag;
}

void remove_epoch_marks(const Path& main, const File* /*file*/) {
  remove_marks(main, of_epoch);
}

void remove_marks_of_no_epoch(const Path& main) {
  if (quorum_file_of(main).find()) return;
  const auto marks = outer_marks(main, of_quorum), epochs = outer_marks(main, of_epoch);
  for (size_t place = 0; place < marks.size(); ++place) {
    if (!epochs[place].find()) marks[place].remove();
  }
}

void write_version_marks(const File& main, uint64_t version) {
  write_marks(main, of_version, version);
  for (const ClusterMark& mark : outer_marks(main.path(), of_version)) {
    if (read_version_marks(main).value_or(version) == version) return;
    if (mark.find()) mark.write(&main, version);
  }
}

std::optional<uint64_t> read_version_marks(const File& main) {
  uint64_t highest = unreadable_id;
  for (const ClusterMark& mark : outer_marks(main.path(), of_version))
    highest = std::max(highest, mark.read().value_or(unreadable_id));
  return highest == unreadable_id ? std::nullopt : std::optional(highest);
}

void remove_quorum_file(const File& main) {
  remove_outer_marks(main.path(), &main);
  quorum_file_of(main.path()).remove();
}

void fail_in_quorums_place(Errc code, const Path& main, std::string_view what) {
  fail(code, main, "is the place of a quorum's member, and ", what, ". ", way_out(main));
}

}  // namespace wharf
