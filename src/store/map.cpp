#include "store/map.h"

namespace wharf {
namespace {

template <class Lines>
ByteSpan bytes_of_all(const Lines& lines) {
  return {reinterpret_cast<const char*>(lines.data()), lines.size() * sizeof(Line)};
}

uint64_t seal_of(const Line& line, const Zone& zone, uint32_t group) {
  return checksum(bytes_of(line).subspan(sizeof line.seal), zone.digest ^ scramble(group + 1));
}

}  // namespace

void encode_map(std::span<const Line> lines, uint32_t first_group, Zone& zone, Buffer& out) {
  while (!lines.empty() && lines.back().pages() == 0) lines = lines.first(lines.size() - 1);
  std::vector<Line> sealed(lines.begin(), lines.end());
  zone.kept_bytes = 0;
  for (Line& line : sealed) {
    line.seal = 0;
    zone.kept_bytes += line.kept_bytes;
    zone.newest = std::max(zone.newest, line.image.newest);
    for (const Part& bundle : line.bundles) zone.newest = std::max(zone.newest, bundle.newest);
  }
  zone.digest = digest_of(bytes_of_all(sealed));
  for (uint32_t index = 0; index < sealed.size(); ++index)
    sealed[index].seal = seal_of(sealed[index], zone, first_group + index);
  out.clear();
  out.append(bytes_of_all(sealed));
}

bool is_sealed_for(const Line& line, const Zone& zone, uint32_t group) {
  return line.seal == seal_of(line, zone, group);
}

ZoneMap::ZoneMap(const platform::File& file, const Zone& zone, uint32_t first_group)
    : lines(zone.line_count()) {
  if (lines.empty()) return;
  file.read(zone.map.offset(), {reinterpret_cast<char*>(lines.data()), lines.size() * sizeof(Line)});
  for (uint32_t index = 0; index < lines.size(); ++index) {
    if (is_sealed_for(lines[index], zone, first_group + index)) continue;
    lines[index] = {};
    ++damaged_lines;
  }
}

}  // namespace wharf
