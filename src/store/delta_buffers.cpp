#include "store/delta_buffers.h"

#include "base/fail.h"
#include "base/hooks.h"
#include "log/record.h"

namespace wharf {
namespace {

size_t bits_bytes(const Grid& grid) {
  return groups_per_delta_buffer(grid) / 8;
}

// In a leaf's `total`, for a group's place in its delta buffer.
uint64_t stretch_bit(const Grid& grid, uint32_t place) {
  return uint64_t{1} << (place >> std::countr_zero(groups_per_delta_buffer(grid) / 64));
}

// Release 0.5 gave mirrors no serial. It left this digest in the reference of a leaf whose mirrors had lapsed.
uint64_t voided(uint64_t digest) {
  return digest >> 20 << 20;
}

bool makes_sense(const DeltaRunRef& delta_run, const Grid& grid) {
  return delta_run.copies.second != 0 && delta_run.slots != 0 &&
         delta_run.slots <= groups_per_delta_buffer(grid) &&
         delta_run.bytes > SlotRange::offset(delta_run.slots + 1) &&
         delta_run.bytes <= DeltaRunRef::bytes_max &&
         (delta_run.serial == 0 || delta_run.newest == no_position);
}

}  // namespace

bool has_group(const DeltaBuffer& delta_buffer, uint32_t group) {
  return std::ranges::any_of(delta_buffer, [&](const DeltaRun& delta_run) { return delta_run.has(group); });
}

SoundCopy read_delta_buffer_leaf(const platform::File& file, const Grid& grid, const MetadataRef& ref,
                                 DeltaBuffer& into) {
  if (!ref.is_stored()) return ref.is_empty() ? SoundCopy::first : SoundCopy::none;
  std::vector<char> bytes(grid.page_bytes);
  uint64_t digest = 0;
  const SoundCopy sound = read_metadata_block(file, grid, ref.copies, 0, bytes, [&] {
    digest = digest_of(bytes);
    return ref.digest == digest || ref.digest == voided(digest);
  });
  if (sound == SoundCopy::none) return sound;
  DeltaBuffer delta_runs;
  ByteSpan rest = bytes;
  while (delta_runs.size() < delta_runs_per_leaf(grid) && load<DeltaRunRef>(rest.data()).copies.first != 0) {
    DeltaRun& delta_run = delta_runs.emplace_back(
        DeltaRun{load<DeltaRunRef>(rest.data()), std::vector<uint64_t>(bits_bytes(grid) / 8)});
    if (!makes_sense(delta_run, grid)) return SoundCopy::none;
    if (!delta_run.is_mirror() || ref.digest != voided(digest))
      std::memcpy(delta_run.groups.data(), &rest[sizeof(DeltaRunRef)], bits_bytes(grid));
    rest = rest.subspan(sizeof(DeltaRunRef) + bits_bytes(grid));
  }
  if (!all_zeros(rest)) return SoundCopy::none;
  std::ranges::move(delta_runs, std::back_inserter(into));
  return sound;
}

DeltaBufferAsRead read_delta_buffer(const platform::File& file, const Grid& grid,
                                    const std::array<MetadataRef, leaves_per_delta_buffer>& refs) {
  DeltaBufferAsRead read;
  for (uint32_t leaf = 0; leaf < leaves_per_delta_buffer; ++leaf) {
    const MetadataRef& ref = refs[leaf];
    read.sound[leaf] = SoundCopy::none;
    if (auto error = caught(
            [&] { read.sound[leaf] = read_delta_buffer_leaf(file, grid, ref, read.delta_buffer); }, Errc::io))
      read.unreadable = std::move(error);
    if (read.sound[leaf] != SoundCopy::none) continue;
    reached("delta_buffer.leaf_is_unknown");
    DeltaRun& unknown = read.delta_buffer.emplace_back(
        DeltaRun{{.newest = last_position}, std::vector<uint64_t>(bits_bytes(grid) / 8)});
    for (uint32_t group = 0; group < groups_per_delta_buffer(grid); ++group) {
      if ((!ref.is_stored() && ref.total == 0) || (ref.total & stretch_bit(grid, group)) != 0)
        unknown.add(group);
    }
  }
  return read;
}

DeltaBufferAsRead& DeltaBuffers::load(uint32_t number) {
  if (const auto found = delta_buffers_.find(number); found != delta_buffers_.end()) return found->second;
  const uint64_t leaf = uint64_t{number} * leaves_per_delta_buffer;
  std::array refs{tree_.ref_at({0, leaf}), tree_.ref_at({0, leaf + 1})};
  if (refs[0].is_stored() && refs[0].total == 0 && sometimes("delta_buffer.misses_mirrors"))
    refs[0].digest = ~refs[0].digest;
  DeltaBufferAsRead read = read_delta_buffer(source_.file, source_.grid, refs);
  source_.show_progress();
  if (std::ranges::max(read.sound) != SoundCopy::first) source_.note_damage();
  DeltaBufferAsRead& kept = delta_buffers_[number] = std::move(read);
  if (std::ranges::count(kept.sound, SoundCopy::second) != 0 && source_.mends) note_changed(number);
  return kept;
}

const DeltaBuffer& DeltaBuffers::at(uint32_t number) {
  return load(number).delta_buffer;
}

bool DeltaBuffers::has_changes(uint32_t group) {
  return std::ranges::any_of(at(delta_buffer_of(source_.grid, group)), [&](const DeltaRun& delta_run) {
    return !delta_run.is_mirror() && delta_run.has(group);
  });
}

bool DeltaBuffers::has_mirror(uint32_t group) {
  return std::ranges::any_of(at(delta_buffer_of(source_.grid, group)), [&](const DeltaRun& delta_run) {
    return delta_run.is_mirror() && delta_run.has(group);
  });
}

void DeltaBuffers::fail_damaged(uint32_t number) const {
  fail(Errc::io, source_.file.path(), "cannot read the tray of the pages from ",
       source_.grid.first_page(number * groups_per_delta_buffer(source_.grid)),
       ", in both copies; check the disk, and salvage the database if this lasts");
}

// The first leaf's reference then stands for all that is lost. A group that it covers keeps no other versions, since
// those may be older than the lost ones.
void DeltaBuffers::give_up_second_leaf(uint32_t number) {
  reached("delta_buffer.gives_up_leaf");
  const Grid& grid = source_.grid;
  const uint32_t first_group = number * groups_per_delta_buffer(grid);
  DeltaBuffer known = at(number);
  MetadataRef lost = MetadataRef::lost();
  for (uint32_t place = 0;
       place < groups_per_delta_buffer(grid) && first_group + place <= grid.group_of(page_limit_ - 1);
       ++place) {
    const auto covers = [&](const DeltaRun& delta_run) {
      return delta_run.is_unknown() && delta_run.has(place);
    };
    lost.total |= std::ranges::any_of(known, covers) ? stretch_bit(grid, place) : 0;
  }
  if (lost.total == 0) lost = {};
  std::erase_if(known, [](const DeltaRun& delta_run) { return delta_run.is_unknown(); });

  const uint64_t leaf = uint64_t{number} * leaves_per_delta_buffer;
  tree_.give_up(leaf, lost);
  tree_.give_up(leaf + 1, {});
  DeltaBuffer& delta_buffer =
      (delta_buffers_[number] = read_delta_buffer(source_.file, grid, {lost, {}})).delta_buffer;
  for (DeltaRun& delta_run : known) {
    for (uint32_t place = 0; place < groups_per_delta_buffer(grid); ++place) {
      if ((lost.total & stretch_bit(grid, place)) != 0) delta_run.remove(place);
    }
    delta_buffer.push_back(std::move(delta_run));
  }
  note_changed(number);
}

void DeltaBuffers::get_past_loss(uint32_t number) {
  const DeltaBufferAsRead& read = load(number);
  if (read.sound[1] != SoundCopy::none || read.unreadable) return;
  give_up_second_leaf(number);
  // Now, while the page limit still tells which of the others were in use.
  for (uint64_t leaf = 1; leaf < tree_.leaves_max(); leaf += leaves_per_delta_buffer) {
    if (const MetadataRef ref = tree_.ref_at({0, leaf}); !ref.is_stored() && !ref.is_empty())
      give_up_second_leaf(leaf / leaves_per_delta_buffer);
  }
}

// Nothing can follow what the second leaf lists.
size_t DeltaBuffers::delta_runs_max(uint32_t number) {
  const DeltaBufferAsRead& read = load(number);
  if (read.sound[1] == SoundCopy::none) return 0;
  return delta_runs_per_leaf(source_.grid) +
         (read.sound[0] == SoundCopy::none ? 1 : delta_runs_per_leaf(source_.grid));
}

std::span<const DeltaRun> DeltaBuffers::delta_runs_in(uint64_t leaf) {
  const DeltaBufferAsRead& read = load(leaf / leaves_per_delta_buffer);
  const std::span known = std::span(read.delta_buffer)
                              .first(read.delta_buffer.size() - (read.sound[1] == SoundCopy::none ? 1 : 0));
  const size_t in_first = read.sound[0] == SoundCopy::none
                              ? 1
                              : std::min<size_t>(known.size(), delta_runs_per_leaf(source_.grid));
  return leaf % leaves_per_delta_buffer == 0 ? known.first(in_first) : known.subspan(in_first);
}

void DeltaBuffers::note_changed(uint32_t number) {
  for (uint32_t index = 0; index < leaves_per_delta_buffer; ++index) {
    const uint64_t leaf = uint64_t{number} * leaves_per_delta_buffer + index;
    const bool is_empty = delta_runs_in(leaf).empty();
    const bool stays_empty = is_empty && tree_.ref_at({0, leaf}).is_empty() && !tree_.is_changed({0, leaf});
    if (load(number).sound[index] != SoundCopy::none && !stays_empty) tree_.change({0, leaf}, is_empty);
  }
}

std::optional<uint32_t> DeltaBuffers::next_group(uint32_t from) {
  const uint32_t number = delta_buffer_of(source_.grid, from);
  const DeltaBuffer& delta_buffer = at(number);
  if (std::ranges::all_of(delta_buffer, &DeltaRun::is_mirror)) return std::nullopt;
  for (uint32_t group = from; delta_buffer_of(source_.grid, group) == number; ++group) {
    if (has_changes(group)) return group;
  }
  return std::nullopt;
}

void DeltaBuffers::forget(uint32_t group) {
  if (!has(group)) return;
  const uint32_t number = delta_buffer_of(source_.grid, group);
  DeltaBuffer& delta_buffer = load(number).delta_buffer;
  if (std::ranges::any_of(delta_buffer, [&](const DeltaRun& delta_run) {
        return delta_run.is_unknown() && delta_run.has(group);
      }))
    fail_damaged(number);
  for (DeltaRun& delta_run : delta_buffer) delta_run.remove(group);
  std::erase_if(delta_buffer, [&](const DeltaRun& delta_run) {
    if (delta_run.is_unknown() ||
        std::ranges::any_of(delta_run.groups, [](uint64_t word) { return word != 0; }))
      return false;
    reached("delta_buffer.delta_run_is_spent");
    std::ranges::for_each(delta_run.extents(source_.grid), release_);
    return true;
  });
  note_changed(number);
}

void DeltaBuffers::set(uint32_t number, DeltaBuffer delta_buffer) {
  if (delta_buffer.size() > delta_runs_max(number)) fail_damaged(number);
  for (const DeltaRun& old : at(number)) {
    if (std::ranges::find(delta_buffer, old.copies, &DeltaRun::copies) == delta_buffer.end())
      std::ranges::for_each(old.extents(source_.grid), release_);
  }
  load(number).delta_buffer = std::move(delta_buffer);
  note_changed(number);
}

void DeltaBuffers::move_leaf(uint64_t leaf) {
  note_changed(leaf / leaves_per_delta_buffer);
}

// A writer reads a delta buffer before it changes any of its lines, and takes those groups out of the mirrors. The first delta buffer has
// the pages that every table needs, so its mirrors are kept up even by a writer that changes nothing there.
void DeltaBuffers::carry_mirrors_over() {
  load(0);
  for (auto& [number, read] : delta_buffers_) {
    for (DeltaRun& delta_run : read.delta_buffer) {
      if (!delta_run.is_mirror() || delta_run.has_lapsed(serial_)) continue;
      delta_run.serial = static_cast<uint32_t>(serial_ + 1);
      note_changed(number);
    }
  }
}

TreeTop DeltaBuffers::write(const MetadataTree::Place& place) {
  const auto encode = [&](uint64_t leaf, MutableBytes bytes) {
    MetadataRef ref;
    char* at = bytes.data();
    for (const DeltaRun& delta_run : delta_runs_in(leaf)) {
      store<DeltaRunRef>(at, delta_run);
      std::memcpy(at + sizeof(DeltaRunRef), delta_run.groups.data(), bits_bytes(source_.grid));
      at += sizeof(DeltaRunRef) + bits_bytes(source_.grid);
      if (delta_run.is_mirror()) continue;  // its loss costs nothing
      ref.most = std::max(ref.most, number_of(delta_run.newest));
      for (uint32_t group = 0; group < groups_per_delta_buffer(source_.grid); ++group)
        ref.total |= delta_run.has(group) ? stretch_bit(source_.grid, group) : 0;
    }
    ref.digest = digest_of(bytes);
    return ref;
  };
  const TreeTop top = tree_.write(encode, place);
  return top.metadata_block.is_empty() ? TreeTop{} : top;
}

}  // namespace wharf
