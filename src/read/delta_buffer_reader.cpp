#include "read/delta_buffer_reader.h"

#include "base/hooks.h"

namespace wharf {
namespace {

constexpr size_t known_delta_buffers_max =
    256;  // with pages of 4 KiB, that is at most 1 MiB, and covers 270 GB

}  // namespace

void DeltaBufferReader::find_in_delta_buffer(const Root& root, uint32_t group, bool with_mirrors) {
  const uint32_t number = delta_buffer_of(grid_, group);
  if (known_.size() <= number % known_delta_buffers_max) known_.resize(number % known_delta_buffers_max + 1);
  Known& known = known_[number % known_delta_buffers_max];
  if (known.serial != root.serial || known.number != number || !known.digests) {
    const uint64_t leaf = uint64_t{number} * leaves_per_delta_buffer;
    const std::array refs{leaves_.find(root.delta_buffers, leaf), leaves_.find(root.delta_buffers, leaf + 1)};
    if (const std::pair digests(refs[0].digest, refs[1].digest); known.digests != digests) {
      DeltaBufferAsRead read = read_delta_buffer(file_, grid_, refs);
      known.delta_buffer = std::move(read.delta_buffer);
      known.digests = std::ranges::max(read.sound) != SoundCopy::none ? std::optional(digests) : std::nullopt;
      unreadable_ = std::move(read.unreadable);
    }
    known.serial = root.serial;
    known.number = number;
  }
  for (const DeltaRun& delta_run : known.delta_buffer) {
    if (!delta_run.has(group) ||
        (delta_run.is_mirror() && (!with_mirrors || delta_run.has_lapsed(root.serial))))
      continue;
    Held& held = held_.at(found_++);
    held.delta_run = &delta_run;
    held.start = grid_.offset_of_block(delta_run.copies.first);
    held.slot = delta_run.is_unknown() ? 0 : delta_run.slot_of(group);
  }
}

void DeltaBufferReader::narrow_to(PageId id) {
  if (masks_ == nullptr) return;
  for (const Held& held : std::span(held_).first(std::exchange(found_, 0))) {
    if (!held.delta_run->is_unknown() && masks_->rule_out(*held.delta_run, id)) {
      reached("stored.passes_over_delta_run");
      continue;
    }
    Held& kept = held_[found_++];
    std::tie(kept.delta_run, kept.start, kept.slot) = std::tuple(held.delta_run, held.start, held.slot);
  }
}

void DeltaBufferReader::preload_offsets() {
  for (const Held& held : std::span(held_).first(found_))
    reader_.preload_mapped(held.start + SlotRange::offset(held.slot), sizeof(SlotRange));
}

void DeltaBufferReader::preload_slots() {
  constexpr uint32_t preloaded_bytes_max = 512;
  for (const Held& held : std::span(held_).first(found_)) {
    SlotRange range;
    if (reader_.try_copy_mapped(held.start + SlotRange::offset(held.slot), mutable_bytes_of(range)))
      reader_.preload_mapped(held.start + range.begin,
                             std::min(range.end - range.begin + 63, preloaded_bytes_max));
  }
}

bool DeltaBufferReader::fetch_slot(Held& held, bool quickly) {
  constexpr uint32_t quick_bytes_max = 1 << 20;
  const auto read = [&](uint64_t offset, MutableBytes into) {
    if (!reader_.try_read_mapped(held.start + offset, into)) reader_.read_quickly(held.start + offset, into);
  };
  if (held.delta_run->is_unknown()) {
    if (unreadable_) throw Error(*unreadable_);
    return false;
  }
  const std::pair wanted(held.delta_run->digest, held.slot);
  if (quickly && held.sealed_as == wanted) return true;  // a scan wants it for each of the group's pages
  held.sealed_as.reset();
  reached("stored.reads_delta_run");
  if (quickly) {
    SlotRange range;
    read(SlotRange::offset(held.slot), mutable_bytes_of(range));
    if (!range.lies_in(*held.delta_run) || range.end - range.begin > quick_bytes_max) return false;
    held.bytes.clear();
    read(range.begin, held.bytes.extend(range.end - range.begin));
    if (is_sealed_slot(held.bytes.span(), *held.delta_run, held.slot)) held.sealed_as = wanted;
    return held.sealed_as.has_value();
  }
  return read_slot(file_, grid_, *held.delta_run, held.slot, held.bytes) != SoundCopy::none;
}

DeltaBufferReader::Fetched DeltaBufferReader::fetch(PageId id, LogPosition at, bool quickly) {
  bool has_whole = false;
  const auto look = [&](PageId page, const VersionHeader& header, ByteSpan /*delta*/) {
    has_whole |= page == id && header.kind == VersionHeader::whole && header.stamp < at;
  };
  for (first_fetched_ = found_; first_fetched_ > 0 && !has_whole;) {
    Held& held = held_[--first_fetched_];
    if (!fetch_slot(held, quickly)) return Fetched::damage;
    for_each_in_slot(held.bytes.span(), std::ref(look));
  }
  return has_whole ? Fetched::whole : Fetched::changes;
}

void DeltaBufferReader::visit_fetched(PageId id, const VersionVisitor& visit) const {
  const auto pass_on = [&](PageId page, const VersionHeader& header, ByteSpan delta) {
    if (page == id) visit(header, delta);
  };
  for (size_t index = first_fetched_; index < found_; ++index)
    for_each_in_slot({held_[index].bytes.data(), held_[index].bytes.size()}, std::ref(pass_on));
}

}  // namespace wharf
