#include "host/disk_probe.h"

#include "replica/private_file.h"

namespace wharf::cluster {
namespace {

constexpr uint64_t room_bytes_min = 1 << 20;
constexpr int looks_max = 10;

std::string probe(const std::string& path, bool writes) try {
  const platform::File file = replica::open_private_file(path);
  if (file.disk_room() < room_bytes_min) return "it is full";
  if (!writes) return {};
  file.write(0, std::string_view("probe"));
  file.sync();
  return {};
} catch (const Error& error) {
  return error.what();
}

}  // namespace

void DiskProbe::tend(uint64_t durable) {
  if (probe_.valid()) {
    if (probe_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
      if (++looks_ > looks_max) failure_ = "it does not answer";
      return;
    }
    looks_ = 0;
    const std::string failure = probe_.get();
    failure_ = std::exchange(has_failed_, !failure.empty()) ? failure : "";
  }
  probe_ = std::async(std::launch::async, probe, path_, std::exchange(durable_, durable) == durable);
}

}  // namespace wharf::cluster
