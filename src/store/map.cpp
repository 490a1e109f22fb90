#include "store/map.h"

#include "base/hooks.h"
#include "log/record.h"

namespace wharf {
namespace {

constexpr size_t unchanged_leaves_max = 256;  // more than a zone has

uint64_t seal_of(const Line& line, uint64_t leaf_digest, uint64_t group) {
  return checksum(bytes_of(line).subspan(sizeof line.seal), leaf_digest ^ scramble(group + 1));
}

}  // namespace

SoundCopy read_map_leaf(const platform::File& file, const Grid& grid, const MetadataRef& ref, uint64_t leaf,
                        std::vector<Line>& into) {
  into.assign(lines_per_leaf(grid), {.lost = ref.is_empty() ? 0U : 1U});
  if (!ref.is_stored()) return ref.is_empty() ? SoundCopy::first : SoundCopy::none;
  std::vector<char> bytes(grid.page_bytes);
  std::vector<bool> found(into.size());
  return read_metadata_block(file, grid, ref.copies, 0, bytes, [&] {
    for (size_t index = 0; index < into.size(); ++index) {
      const auto line = load<Line>(&bytes[index * sizeof(Line)]);
      if (line.seal != seal_of(line, ref.digest, leaf * into.size() + index)) continue;
      if (static_cast<uint32_t>(std::bit_width(line.pages() | line.past.pages)) > grid.group_pages) continue;
      into[index] = line;
      into[index].seal = 0;
      found[index] = true;
    }
    return std::ranges::count(found, false) == 0 &&
           all_zeros(ByteSpan(bytes).subspan(into.size() * sizeof(Line)));
  });
}

std::vector<Line>& Map::leaf_at(uint64_t leaf) {
  for (auto* leaves : {&changed_, &unchanged_}) {
    if (const auto found = leaves->find(leaf); found != leaves->end()) return found->second;
  }
  if (unchanged_.size() == unchanged_leaves_max) unchanged_.clear();
  std::vector<Line> lines;
  SoundCopy sound = SoundCopy::none;
  if (!unreadable_.contains(leaf)) {
    const auto read = [&] {
      sound = read_map_leaf(source_.file, source_.grid, tree_.ref_at({0, leaf}), leaf, lines);
    };
    if (const std::optional<Error> error = caught(read, Errc::io)) unreadable_.emplace(leaf, *error);
  }
  if (unreadable_.contains(leaf)) {
    reached("map.passes_unreadable_leaf");
    lines.assign(per_leaf_, {});
  }
  source_.show_progress();
  if (sound != SoundCopy::first) source_.note_damage();
  unchanged_[leaf] = std::move(lines);
  if (sound == SoundCopy::second && source_.mends) {
    reached("map.mends_a_copy");
    note_changed(leaf);
  }
  return leaf_at(leaf);
}

void Map::note_changed(uint64_t leaf) {
  changed_.insert(unchanged_.extract(leaf));
  tree_.change({0, leaf}, std::ranges::all_of(changed_.at(leaf),
                                              [](const Line& line) { return all_zeros(bytes_of(line)); }));
}

void Map::move_leaf(uint64_t leaf) {
  leaf_at(leaf);
  if (!unreadable_.contains(leaf)) note_changed(leaf);
}

void Map::check_readable(uint32_t group) const {
  const auto found = unreadable_.find(group / per_leaf_);
  if (found == unreadable_.end()) return;
  throw Error(Errc::io, concat(found->second.what(), ". Both copies of the map of the pages from ",
                               source_.grid.first_page(group),
                               " are unreadable; check the disk, and salvage the database if this lasts"));
}

// The leaves may lie anywhere, so the disk is asked for them all at once.
std::vector<Line> Map::lines_of_zone(uint32_t zone) {
  const Grid& grid = source_.grid;
  const uint32_t first = grid.first_group(zone);
  for (uint64_t leaf = first / per_leaf_ + 1; leaf < map_leaves(grid, first + grid.zone_groups); ++leaf) {
    const auto ask = [&] {
      if (const MetadataRef ref = tree_.ref_at({0, leaf}); ref.is_stored())
        source_.file.start_read(grid.offset_of_block(ref.copies.first), grid.page_bytes);
    };
    unrecorded("the read below meets it again", ask, Errc::io);
  }
  std::vector<Line> lines(grid.zone_groups);
  for (uint32_t index = 0; index < lines.size(); ++index) lines[index] = line(first + index);
  return lines;
}

void Map::store_line(uint32_t group, const Line& line) {
  Line& stored = leaf_at(group / per_leaf_)[group % per_leaf_];
  check_readable(group);
  if (std::memcmp(&stored, &line, sizeof line) == 0) return;
  stored = line;
  note_changed(group / per_leaf_);
}

void Map::set_line(uint32_t group, Line line) {
  const Line old = this->line(group);
  line.seal = 0;
  line.credit = old.credit;
  line.lost |= old.lost;
  store_line(group, line);
}

Map::Credits Map::credits(uint32_t zone) {
  Credits credits{};
  for (uint32_t level = 0; level < level_count; ++level)
    credits[level] = line(source_.grid.first_group(zone) + level).credit;
  return credits;
}

void Map::set_credits(uint32_t zone, const Credits& credits) {
  for (uint32_t level = 0; level < level_count; ++level) {
    const uint32_t group = source_.grid.first_group(zone) + level;
    Line changed = line(group);
    changed.credit = std::min(credits[level], Line::credit_max);
    if (!is_unreadable(group)) store_line(group, changed);
  }
}

uint64_t Map::kept_bytes(LogPosition oldest_snapshot) {
  uint64_t bytes = 0;
  tree_.walk([&](MetadataTree::Position position, const MetadataRef& ref) {
    if (ref.total == 0 || LogPosition{ref.most} < oldest_snapshot) return MetadataTree::Next::skip;
    bytes += position.level == 0 ? ref.total : 0;
    return MetadataTree::Next::descend;
  });
  return bytes;
}

std::optional<uint32_t> Map::next_keeping(uint32_t group) {
  std::optional<uint32_t> found;
  tree_.walk([&](MetadataTree::Position position, const MetadataRef& ref) {
    const uint64_t end = ((position.number + 1) << index_bits(source_.grid) * position.level) * per_leaf_;
    if (ref.total == 0 || end <= group) return MetadataTree::Next::skip;
    if (position.level > 0) return MetadataTree::Next::descend;
    for (uint64_t next = std::max<uint64_t>(group, end - per_leaf_); next < end && !found; ++next) {
      if (line(next).kept_bytes() != 0) found = next;
    }
    return found ? MetadataTree::Next::stop : MetadataTree::Next::skip;
  });
  return found;
}

TreeTop Map::write(const MetadataTree::Place& place) {
  const auto encode = [&](uint64_t leaf, MutableBytes bytes) {
    const std::vector<Line>& lines = changed_.at(leaf);
    std::memcpy(bytes.data(), lines.data(), lines.size() * sizeof(Line));
    MetadataRef ref{.digest = digest_of(bytes)};
    for (size_t index = 0; index < lines.size(); ++index) {
      store(&bytes[index * sizeof(Line)], seal_of(lines[index], ref.digest, leaf * per_leaf_ + index));
      ref.most = std::max(ref.most, static_cast<uint64_t>(lines[index].newest()));
      if (lines[index].lost != 0) ref.most = UINT64_MAX;  // it may have had any
      ref.total += lines[index].kept_bytes();
    }
    return ref;
  };
  const TreeTop top = tree_.write(encode, place);
  changed_.clear();
  return top;
}

bool LinePlace::has_sealed(const Line& line) const {
  return line.seal == seal_of(line, leaf.digest, group);
}

LinePlace MapReader::locate(const TreeTop& map, uint32_t group) {
  return {leaves_.find(map, group / lines_per_leaf(grid_)), group,
          static_cast<uint32_t>(group % lines_per_leaf(grid_) * sizeof(Line))};
}

bool MapReader::read(const LinePlace& place, Line& line) const {
  line = {};
  if (!place.leaf.is_stored()) return place.leaf.is_empty();
  return read_metadata_block(file_, grid_, place.leaf.copies, place.offset, mutable_bytes_of(line),
                             [&] { return place.has_sealed(line); }) != SoundCopy::none;
}

}  // namespace wharf
