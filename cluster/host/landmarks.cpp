#include "host/landmarks.h"

#include "log/record.h"
#include "replica/private_file.h"

namespace wharf::cluster {
namespace {

using platform::Access;
using platform::File;

constexpr uint64_t seed = 2;  // raised when the file changes

}  // namespace

// The file is a checksum and then the landmarks.
Landmarks::Landmarks(const std::string& directory, std::optional<uint64_t> own_term)
    : path_(directory + "/landmarks") {
  const std::optional<File> file = File::open_found(path_, Access::read);
  if (!file) return;
  std::string bytes(file->status().size, '\0');
  file->read(0, bytes);
  if (bytes.size() % sizeof(Landmark) != sizeof(uint64_t) || !is_sealed(bytes, seed)) return;
  for (size_t at = sizeof(uint64_t); at < bytes.size(); at += sizeof(Landmark)) {
    if (const auto landmark = load<Landmark>(&bytes[at]); landmark.point.place.term == own_term)
      add(landmark);
  }
}

// In place and with no sync, since the checksum shows what a crash has spoilt.
void Landmarks::save(uint64_t own_term) const {
  std::string bytes(sizeof(uint64_t), '\0');
  for (const auto& [number, landmark] : samples_.all()) {
    if (landmark.is_commits_end != 0 && landmark.point.place.term == own_term) bytes += pack(landmark);
  }
  seal(bytes, seed);
  const File file = replica::open_private_file(path_);
  file.write(0, bytes);
  file.truncate(bytes.size());
}

}  // namespace wharf::cluster
