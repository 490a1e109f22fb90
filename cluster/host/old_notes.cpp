#include "host/old_notes.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <sstream>

#include "files/quorum_file.h"
#include "platform/output.h"

namespace wharf::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view standby_prefix = "standby-";
// The last four only said when to hold a primary, which is now always.
constexpr std::array<std::string_view, 10> other_notes{
    "etcd",  "founder",      "unseated",        "seeks-quorum",    "epochs",
    "yield", "has-standbys", "skips-roll-call", "forgot-standbys", "followed"};

std::vector<std::string> notes_in(const fs::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    std::string name = entry.path().filename();
    if (name.starts_with(standby_prefix) || std::ranges::count(other_notes, name) != 0)
      names.push_back(std::move(name));
  }
  if (error && error != std::errc::no_such_file_or_directory)
    throw Refused("cannot list " + directory.string() + ": " + error.message());
  return names;
}

std::string text_of(const fs::path& path) {
  const auto file = platform::File::open_found(path.string(), platform::Access::read);
  if (!file) throw Refused("cannot read " + path.string());
  std::string text(file->status().size, '\0');
  file->read(0, text);
  return text;
}

// One field on each line, and then the endpoints.
void read_etcd(std::istream& lines, HostRecord& record) {
  HostRecord::Etcd& etcd = record.etcd;
  for (std::string* field : {&etcd.database, &record.name, &record.address, &etcd.authority_file,
                             &etcd.certificate_file, &etcd.key_file})
    std::getline(lines, *field);
  for (std::string url; std::getline(lines, url);) etcd.endpoints.push_back(url);
}

}  // namespace

HostRecord read_old_notes(const fs::path& directory) {
  HostRecord record;
  const std::vector<std::string> names = notes_in(directory);
  if (!names.empty() || platform::size_of((directory / host_file_name).string())) record.list_version = 0;
  for (const std::string& name : names) {
    std::istringstream text(text_of(directory / name));
    if (name.starts_with(standby_prefix)) record.old_hosts[name.substr(standby_prefix.size())] = text.str();
    if (name == "etcd") read_etcd(text, record);
    if (name == "seeks-quorum") record.seeks_quorum = true;
    if (name == "epochs") record.old_terms.assign(std::istream_iterator<uint64_t>(text), {});
    if (uint64_t term = 0; name == "founder" && text >> term) record.founder_term = term;
    if (uint64_t term = 0; name == "unseated" && text >> term) record.suspended_term = term;
    if (HostRecord::Yield yield;
        name == "yield" && text >> yield.last.term >> yield.last.number >> yield.last.digest >> yield.to_term)
      record.yield = yield;
  }
  return record;
}

// Durably, or they would come back to a host that later loses its record.
void remove_old_notes(const fs::path& directory) {
  const std::vector<std::string> names = notes_in(directory);
  for (const std::string& name : names) platform::remove_file((directory / name).string());
  if (!names.empty()) platform::sync_directory_of((directory / host_file_name).string());
}

}  // namespace wharf::cluster
