#include "store/trays.h"

#include "base/fail.h"
#include "base/hooks.h"
#include "log/record.h"

namespace wharf {
namespace {

size_t bits_bytes(const Grid& grid) {
  return groups_per_tray(grid) / 8;
}

// In a leaf's `total`, for a group's place in its tray.
uint64_t stretch_bit(const Grid& grid, uint32_t place) {
  return uint64_t{1} << (place >> std::countr_zero(groups_per_tray(grid) / 64));
}

// Release 0.5 gave mirrors no serial. It left this digest in the reference of a leaf whose mirrors had lapsed.
uint64_t voided(uint64_t digest) {
  return digest >> 20 << 20;
}

bool makes_sense(const SheafRef& sheaf, const Grid& grid) {
  return sheaf.copies.second != 0 && sheaf.slots != 0 && sheaf.slots <= groups_per_tray(grid) &&
         sheaf.bytes > SlotRange::offset(sheaf.slots + 1) && sheaf.bytes <= SheafRef::bytes_max &&
         (sheaf.serial == 0 || sheaf.newest == no_position);
}

}  // namespace

bool has_group(const Tray& tray, uint32_t group) {
  return std::ranges::any_of(tray, [&](const Sheaf& sheaf) { return sheaf.has(group); });
}

SoundCopy read_tray_leaf(const platform::File& file, const Grid& grid, const SheetRef& ref, Tray& into) {
  if (!ref.is_stored()) return ref.is_empty() ? SoundCopy::first : SoundCopy::none;
  std::vector<char> bytes(grid.page_bytes);
  uint64_t digest = 0;
  const SoundCopy sound = read_sheet(file, grid, ref.copies, 0, bytes, [&] {
    digest = digest_of(bytes);
    return ref.digest == digest || ref.digest == voided(digest);
  });
  if (sound == SoundCopy::none) return sound;
  Tray sheaves;
  ByteSpan rest = bytes;
  while (sheaves.size() < sheaves_per_leaf(grid) && load<SheafRef>(rest.data()).copies.first != 0) {
    Sheaf& sheaf =
        sheaves.emplace_back(Sheaf{load<SheafRef>(rest.data()), std::vector<uint64_t>(bits_bytes(grid) / 8)});
    if (!makes_sense(sheaf, grid)) return SoundCopy::none;
    if (!sheaf.is_mirror() || ref.digest != voided(digest))
      std::memcpy(sheaf.groups.data(), &rest[sizeof(SheafRef)], bits_bytes(grid));
    rest = rest.subspan(sizeof(SheafRef) + bits_bytes(grid));
  }
  if (!all_zeros(rest)) return SoundCopy::none;
  std::ranges::move(sheaves, std::back_inserter(into));
  return sound;
}

TrayAsRead read_tray(const platform::File& file, const Grid& grid,
                     const std::array<SheetRef, leaves_per_tray>& refs) {
  TrayAsRead read;
  for (uint32_t leaf = 0; leaf < leaves_per_tray; ++leaf) {
    const SheetRef& ref = refs[leaf];
    read.sound[leaf] = SoundCopy::none;
    if (auto error = caught([&] { read.sound[leaf] = read_tray_leaf(file, grid, ref, read.tray); }, Errc::io))
      read.unreadable = std::move(error);
    if (read.sound[leaf] != SoundCopy::none) continue;
    reached("tray.leaf_is_unknown");
    Sheaf& unknown =
        read.tray.emplace_back(Sheaf{{.newest = last_position}, std::vector<uint64_t>(bits_bytes(grid) / 8)});
    for (uint32_t group = 0; group < groups_per_tray(grid); ++group) {
      if ((!ref.is_stored() && ref.total == 0) || (ref.total & stretch_bit(grid, group)) != 0)
        unknown.add(group);
    }
  }
  return read;
}

TrayAsRead& Trays::load(uint32_t number) {
  if (const auto found = trays_.find(number); found != trays_.end()) return found->second;
  const uint64_t leaf = uint64_t{number} * leaves_per_tray;
  std::array refs{tree_.ref_at({0, leaf}), tree_.ref_at({0, leaf + 1})};
  if (refs[0].is_stored() && refs[0].total == 0 && sometimes("tray.misses_mirrors"))
    refs[0].digest = ~refs[0].digest;
  TrayAsRead read = read_tray(source_.file, source_.grid, refs);
  source_.show_progress();
  if (std::ranges::max(read.sound) != SoundCopy::first) source_.note_damage();
  TrayAsRead& kept = trays_[number] = std::move(read);
  if (std::ranges::count(kept.sound, SoundCopy::second) != 0 && source_.mends) note_changed(number);
  return kept;
}

const Tray& Trays::at(uint32_t number) {
  return load(number).tray;
}

bool Trays::has_changes(uint32_t group) {
  return std::ranges::any_of(at(tray_of(source_.grid, group)),
                             [&](const Sheaf& sheaf) { return !sheaf.is_mirror() && sheaf.has(group); });
}

bool Trays::has_mirror(uint32_t group) {
  return std::ranges::any_of(at(tray_of(source_.grid, group)),
                             [&](const Sheaf& sheaf) { return sheaf.is_mirror() && sheaf.has(group); });
}

void Trays::fail_damaged(uint32_t number) const {
  fail(Errc::io, source_.file.path(), "cannot read the tray of the pages from ",
       source_.grid.first_page(number * groups_per_tray(source_.grid)),
       ", in both copies; check the disk, and salvage the database if this lasts");
}

// The first leaf's reference then stands for all that is lost. A group that it covers keeps no other versions, since
// those may be older than the lost ones.
void Trays::give_up_second_leaf(uint32_t number) {
  reached("tray.gives_up_leaf");
  const Grid& grid = source_.grid;
  const uint32_t first_group = number * groups_per_tray(grid);
  Tray known = at(number);
  SheetRef lost = SheetRef::lost();
  for (uint32_t place = 0;
       place < groups_per_tray(grid) && first_group + place <= grid.group_of(page_limit_ - 1); ++place) {
    const auto covers = [&](const Sheaf& sheaf) { return sheaf.is_unknown() && sheaf.has(place); };
    lost.total |= std::ranges::any_of(known, covers) ? stretch_bit(grid, place) : 0;
  }
  if (lost.total == 0) lost = {};
  std::erase_if(known, [](const Sheaf& sheaf) { return sheaf.is_unknown(); });

  const uint64_t leaf = uint64_t{number} * leaves_per_tray;
  tree_.give_up(leaf, lost);
  tree_.give_up(leaf + 1, {});
  Tray& tray = (trays_[number] = read_tray(source_.file, grid, {lost, {}})).tray;
  for (Sheaf& sheaf : known) {
    for (uint32_t place = 0; place < groups_per_tray(grid); ++place) {
      if ((lost.total & stretch_bit(grid, place)) != 0) sheaf.remove(place);
    }
    tray.push_back(std::move(sheaf));
  }
  note_changed(number);
}

void Trays::get_past_loss(uint32_t number) {
  const TrayAsRead& read = load(number);
  if (read.sound[1] != SoundCopy::none || read.unreadable) return;
  give_up_second_leaf(number);
  // Now, while the page limit still tells which of the others were in use.
  for (uint64_t leaf = 1; leaf < tree_.leaves_max(); leaf += leaves_per_tray) {
    if (const SheetRef ref = tree_.ref_at({0, leaf}); !ref.is_stored() && !ref.is_empty())
      give_up_second_leaf(leaf / leaves_per_tray);
  }
}

// Nothing can follow what the second leaf lists.
size_t Trays::sheaves_max(uint32_t number) {
  const TrayAsRead& read = load(number);
  if (read.sound[1] == SoundCopy::none) return 0;
  return sheaves_per_leaf(source_.grid) +
         (read.sound[0] == SoundCopy::none ? 1 : sheaves_per_leaf(source_.grid));
}

std::span<const Sheaf> Trays::sheaves_in(uint64_t leaf) {
  const TrayAsRead& read = load(leaf / leaves_per_tray);
  const std::span known =
      std::span(read.tray).first(read.tray.size() - (read.sound[1] == SoundCopy::none ? 1 : 0));
  const size_t in_first =
      read.sound[0] == SoundCopy::none ? 1 : std::min<size_t>(known.size(), sheaves_per_leaf(source_.grid));
  return leaf % leaves_per_tray == 0 ? known.first(in_first) : known.subspan(in_first);
}

void Trays::note_changed(uint32_t number) {
  for (uint32_t index = 0; index < leaves_per_tray; ++index) {
    const uint64_t leaf = uint64_t{number} * leaves_per_tray + index;
    const bool is_empty = sheaves_in(leaf).empty();
    const bool stays_empty = is_empty && tree_.ref_at({0, leaf}).is_empty() && !tree_.is_changed({0, leaf});
    if (load(number).sound[index] != SoundCopy::none && !stays_empty) tree_.change({0, leaf}, is_empty);
  }
}

std::optional<uint32_t> Trays::next_group(uint32_t from) {
  const uint32_t number = tray_of(source_.grid, from);
  const Tray& tray = at(number);
  if (std::ranges::all_of(tray, &Sheaf::is_mirror)) return std::nullopt;
  for (uint32_t group = from; tray_of(source_.grid, group) == number; ++group) {
    if (has_changes(group)) return group;
  }
  return std::nullopt;
}

void Trays::forget(uint32_t group) {
  if (!has(group)) return;
  const uint32_t number = tray_of(source_.grid, group);
  Tray& tray = load(number).tray;
  if (std::ranges::any_of(tray, [&](const Sheaf& sheaf) { return sheaf.is_unknown() && sheaf.has(group); }))
    fail_damaged(number);
  for (Sheaf& sheaf : tray) sheaf.remove(group);
  std::erase_if(tray, [&](const Sheaf& sheaf) {
    if (sheaf.is_unknown() || std::ranges::any_of(sheaf.groups, [](uint64_t word) { return word != 0; }))
      return false;
    reached("tray.sheaf_is_spent");
    std::ranges::for_each(sheaf.extents(source_.grid), release_);
    return true;
  });
  note_changed(number);
}

void Trays::set(uint32_t number, Tray tray) {
  if (tray.size() > sheaves_max(number)) fail_damaged(number);
  for (const Sheaf& old : at(number)) {
    if (std::ranges::find(tray, old.copies, &Sheaf::copies) == tray.end())
      std::ranges::for_each(old.extents(source_.grid), release_);
  }
  load(number).tray = std::move(tray);
  note_changed(number);
}

void Trays::move_leaf(uint64_t leaf) {
  note_changed(leaf / leaves_per_tray);
}

// A writer reads a tray before it changes any of its lines, and takes those groups out of the mirrors. The first tray has
// the pages that every table needs, so its mirrors are kept up even by a writer that changes nothing there.
void Trays::carry_mirrors_over() {
  load(0);
  for (auto& [number, read] : trays_) {
    for (Sheaf& sheaf : read.tray) {
      if (!sheaf.is_mirror() || sheaf.has_lapsed(serial_)) continue;
      sheaf.serial = static_cast<uint32_t>(serial_ + 1);
      note_changed(number);
    }
  }
}

TreeTop Trays::write(const SheetTree::Place& place) {
  const auto encode = [&](uint64_t leaf, MutableBytes bytes) {
    SheetRef ref;
    char* at = bytes.data();
    for (const Sheaf& sheaf : sheaves_in(leaf)) {
      store<SheafRef>(at, sheaf);
      std::memcpy(at + sizeof(SheafRef), sheaf.groups.data(), bits_bytes(source_.grid));
      at += sizeof(SheafRef) + bits_bytes(source_.grid);
      if (sheaf.is_mirror()) continue;  // its loss costs nothing
      ref.most = std::max(ref.most, number_of(sheaf.newest));
      for (uint32_t group = 0; group < groups_per_tray(source_.grid); ++group)
        ref.total |= sheaf.has(group) ? stretch_bit(source_.grid, group) : 0;
    }
    ref.digest = digest_of(bytes);
    return ref;
  };
  const TreeTop top = tree_.write(encode, place);
  return top.sheet.is_empty() ? TreeTop{} : top;
}

}  // namespace wharf
