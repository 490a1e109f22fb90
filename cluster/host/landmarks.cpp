#include "host/landmarks.h"

#include "log/record.h"

namespace wharf::cluster {
namespace {

constexpr const char* file_name = "landmarks";
constexpr uint64_t seed = 1;  // raised when the file changes

}  // namespace

// The file is a checksum and then the landmarks.
Landmarks::Landmarks(const Home& home, std::optional<uint64_t> own_epoch) : home_(home) {
  const std::string bytes = home.read(file_name).value_or("");
  if (bytes.size() % sizeof(Landmark) != sizeof(uint64_t) || !is_sealed(bytes, seed)) return;
  for (size_t at = sizeof(uint64_t); at < bytes.size(); at += sizeof(Landmark))
    add(load<Landmark>(&bytes[at]));
  if (!samples_.all().empty() && samples_.all().back().value.point.place.epoch != own_epoch) clear();
}

void Landmarks::save() const {
  std::string bytes(sizeof(uint64_t), '\0');
  for (const auto& sample : samples_.all()) bytes += pack(sample.value);
  seal(bytes, seed);
  home_.overwrite(file_name, bytes);
}

}  // namespace wharf::cluster
