#include "store/delta_run.h"

#include <numeric>

#include "base/fail.h"
#include "log/bad_blocks.h"

namespace wharf {
namespace {

constexpr uint64_t usual_slot_bytes = 192;  // a reader fetches a whole one

struct [[gnu::packed]] SheavedVersion {
  PageId page;
  uint16_t delta_bytes : 15;
  uint16_t is_whole : 1;
  LogPosition stamp;
  uint64_t page_checksum;
};
static_assert(sizeof(SheavedVersion) == 22);

uint64_t seal_of_slot(ByteSpan bytes, uint64_t digest, uint32_t slot) {
  return checksum(bytes.subspan(sizeof(uint64_t)), digest ^ scramble(slot + 1));
}

}  // namespace

DeltaRunRef encode_delta_run(const PageVersions& versions, const Grid& grid, Buffer& out) {
  const auto bytes_of_one = [](const PageVersion& one) {
    return sizeof(SheavedVersion) + one.version.delta.size();
  };
  uint64_t bytes = 0;
  for (const PageVersion& one : versions) bytes += bytes_of_one(one);
  INVARIANT(bytes <= DeltaRunRef::bytes_max / 2);
  DeltaRunRef delta_run{
      .slots = static_cast<uint32_t>(std::min<uint64_t>(bytes / usual_slot_bytes + 1, grid.page_bytes))};

  std::vector<uint32_t> starts(delta_run.slots + 1, sizeof(uint64_t));
  for (const PageVersion& one : versions)
    starts[delta_run.slot_of(grid.group_of(one.page))] += bytes_of_one(one);
  std::exclusive_scan(starts.begin(), starts.end(), starts.begin(), SlotRange::offset(delta_run.slots + 1));
  delta_run.bytes = starts.back();
  out.clear();
  std::ranges::fill(out.extend(delta_run.bytes), '\0');
  std::memcpy(out.data(), starts.data(), SlotRange::offset(delta_run.slots + 1));

  std::vector<uint32_t> filled(starts);
  for (const auto& [page, version] : versions) {
    INVARIANT(version.delta.size() < 1 << 15);
    SheavedVersion stored{
        .page = page, .stamp = version.header.stamp, .page_checksum = version.header.page_checksum};
    stored.delta_bytes = version.delta.size();
    stored.is_whole = version.header.kind == VersionHeader::whole ? 1 : 0;
    uint32_t& used = filled[delta_run.slot_of(grid.group_of(page))];
    char* const at = out.data() + sizeof(uint64_t) + used;
    store(at, stored);
    std::copy(version.delta.begin(), version.delta.end(), at + sizeof stored);
    used += sizeof stored + version.delta.size();
    delta_run.newest = std::max(delta_run.newest, version.header.stamp);
  }
  delta_run.digest = digest_of(out.span());
  for (uint32_t slot = 0; slot < delta_run.slots; ++slot) {
    const MutableBytes of_slot = out.span().subspan(starts[slot], starts[slot + 1] - starts[slot]);
    store(of_slot.data(), seal_of_slot(of_slot, delta_run.digest, slot));
  }
  return delta_run;
}

bool is_sealed_slot(ByteSpan bytes, const DeltaRunRef& delta_run, uint32_t slot) {
  return bytes.size() >= sizeof(uint64_t) &&
         load<uint64_t>(bytes.data()) == seal_of_slot(bytes, delta_run.digest, slot);
}

std::optional<ByteSpan> slot_in(ByteSpan copy, const DeltaRunRef& delta_run, uint32_t slot) {
  const auto range = load<SlotRange>(&copy[SlotRange::offset(slot)]);
  if (!range.lies_in(delta_run)) return std::nullopt;
  const ByteSpan bytes = copy.subspan(range.begin, range.end - range.begin);
  return is_sealed_slot(bytes, delta_run, slot) ? std::optional(bytes) : std::nullopt;
}

// The offsets may be sound in one copy, and the slot in the other.
SoundCopy read_slot(const platform::File& file, const Grid& grid, const DeltaRunRef& delta_run, uint32_t slot,
                    Buffer& into) {
  SlotRange range;
  SoundCopy of_slot = SoundCopy::none;
  const auto leads_to_slot = [&] {
    if (!range.lies_in(delta_run) || range.end > file.status().size) return false;
    into.clear();
    of_slot =
        read_metadata_block(file, grid, delta_run.copies, range.begin, into.extend(range.end - range.begin),
                            [&] { return is_sealed_slot(into.span(), delta_run, slot); });
    return of_slot != SoundCopy::none;
  };
  const SoundCopy of_range = read_metadata_block(file, grid, delta_run.copies, SlotRange::offset(slot),
                                                 mutable_bytes_of(range), leads_to_slot);
  return std::max(of_range, of_slot);
}

void for_each_in_slot(ByteSpan bytes, const SlotVisitor& visit) {
  for (bytes = bytes.subspan(sizeof(uint64_t)); bytes.size() >= sizeof(SheavedVersion);) {
    const auto stored = load<SheavedVersion>(bytes.data());
    const ByteSpan delta =
        bytes.subspan(sizeof stored, std::min<size_t>(stored.delta_bytes, bytes.size() - sizeof stored));
    visit(stored.page,
          {stored.is_whole != 0 ? VersionHeader::whole : VersionHeader::delta, stored.stamp,
           stored.page_checksum},
          delta);
    bytes = bytes.subspan(sizeof stored + delta.size());
  }
}

bool read_delta_run(const platform::File& file, const Grid& grid, const DeltaRunRef& delta_run,
                    const SlotVisitor& visit, const std::function<void(uint32_t slot)>& on_damage) {
  Buffer copy;
  Buffer reread;
  const bool may_fit = delta_run.bytes <= file.status().size;
  if (may_fit) try_read(file, grid.offset_of_block(delta_run.copies.first), copy.extend(delta_run.bytes));
  bool is_first_sound = true;
  for (uint32_t slot = 0; slot < delta_run.slots; ++slot) {
    if (const std::optional<ByteSpan> bytes =
            may_fit ? slot_in(copy.span(), delta_run, slot) : std::nullopt) {
      for_each_in_slot(*bytes, visit);
      continue;
    }
    SoundCopy sound = SoundCopy::none;
    unrecorded(
        "the caller is told of the damage below",
        [&] { sound = read_slot(file, grid, delta_run, slot, reread); }, Errc::io);
    is_first_sound &= sound == SoundCopy::first;
    sound == SoundCopy::none ? on_damage(slot) : for_each_in_slot(reread.span(), visit);
  }
  return is_first_sound;
}

}  // namespace wharf
