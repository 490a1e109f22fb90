#include "check/live_blocks.h"

#include "base/fail.h"
#include "files/file_header.h"
#include "store/root.h"

namespace wharf::sim {
namespace {

template <class Value>
Value peek(const StoredFile& file, uint64_t offset) {
  return offset + sizeof(Value) <= file.size() ? load<Value>(file.data() + offset) : Value{};
}

}  // namespace

// It follows the places, and trusts neither the free list nor the engine's own idea of what a map reaches.
LiveBlocks::Reach LiveBlocks::reach_of(const StoredFile& main_file, const RootRef& root) {
  const uint64_t page_bytes = peek<Identity>(main_file, 0).page_bytes;
  Reach reach{root, {}};
  const auto add = [&](uint64_t offset, uint64_t size) {
    for (uint64_t at = offset; at < offset + size; at = round_up(at + 1, page_bytes))
      reach.blocks.insert(at / page_bytes);
  };
  const auto add_metadata_block = [&](Copies copies) { reach.blocks.insert({copies.first, copies.second}); };
  enum Leaves { lines, bits, delta_buffers };
  const std::function<void(const MetadataRef&, uint64_t, Leaves)> follow =
      [&](const MetadataRef& ref, uint64_t height, Leaves leaves) {
        if (!ref.is_stored()) return;
        add_metadata_block(ref.copies);
        const uint64_t start = ref.copies.first * page_bytes;
        for (uint64_t at = 0; height > 0 && at < page_bytes; at += sizeof(MetadataRef))
          follow(peek<MetadataRef>(main_file, start + at), height - 1, leaves);
        const uint64_t delta_run_bytes = sizeof(DeltaRunRef) + page_bytes / 8;
        for (uint64_t at = 0; height == 0 && leaves == delta_buffers && at + delta_run_bytes <= page_bytes;
             at += delta_run_bytes) {
          const auto delta_run = peek<DeltaRunRef>(main_file, start + at);
          for (const uint64_t block : {delta_run.copies.first, delta_run.copies.second})
            add(block * page_bytes, delta_run.bytes);
        }
        for (uint64_t at = 0; height == 0 && leaves == lines && at + sizeof(Line) <= page_bytes;
             at += sizeof(Line)) {
          const auto line = peek<Line>(main_file, start + at);
          add(line.image.place.offset(), line.image.place.bytes());
          add(line.past.place.offset(), line.past.place.bytes());
          for (const Part& bundle : line.bundles) add(bundle.place.offset(), bundle.place.bytes());
        }
      };
  add_metadata_block(root.copies);
  const auto header = peek<RootHeader>(main_file, root.copies.first * page_bytes);
  if (header.magic != RootHeader::magic_number || header.serial != root.serial) return reach;
  follow(header.map.metadata_block, header.map.height, lines);
  follow(header.bitmap.metadata_block, header.bitmap.height, bits);
  const auto top = peek<TreeTop>(main_file, (root.copies.first + 1) * page_bytes - sizeof(TreeTop));
  if ((header.features & delta_buffers_feature) != 0) follow(top.metadata_block, top.height, delta_buffers);
  return reach;
}

std::optional<std::string> LiveBlocks::owner(const StoredFile& main_file, const StoredFile* shared_file,
                                             uint64_t offset, uint64_t size) {
  const uint64_t page_bytes = peek<Identity>(main_file, 0).page_bytes;
  const auto closed = peek<Mark>(main_file, ClosedMark::offset);
  const auto in_use = peek<Mark>(main_file, InUseMark::offset);
  if (closed.number == 0 || offset + size <= page_bytes) return std::nullopt;
  const auto hits = [&](const Reach& reach) {
    const auto block = reach.blocks.lower_bound(offset / page_bytes);
    return block != reach.blocks.end() && *block * page_bytes < offset + size;
  };

  constexpr uint64_t state = offsetof(SharedState, reset.root);
  const auto newest =
      shared_file == nullptr ? Pair<>{} : peek<Pair<>>(*shared_file, state + offsetof(RootState, newest));
  const RootRef marked = closed.number >= in_use.number ? closed.root : in_use.root;
  if ((closed.number >= in_use.number || marked.serial > newest.key) && hits(reach_of(main_file, marked)))
    return concat("root ", marked.serial, ", which the header names");
  if (shared_file == nullptr) return std::nullopt;

  const auto sum =
      peek<Pair<>>(*shared_file, state + offsetof(RootState, checksums) + newest.key % 2 * sizeof newest);
  if (sum.value != newest_.root.checksum) {
    before_ = newest_.root.serial + 1 == newest.key ? newest_ : Reach{};
    newest_ = reach_of(main_file, {newest.key, Copies::unpack(newest.value), sum.value});
  }
  if (hits(newest_)) return concat("root ", newest.key, ", the newest");

  // The next root's record may be the one that is noted, if it is half installed. This one is durable then.
  const auto next = peek<Pair<>>(
      *shared_file, state + offsetof(RootState, checksums) + (newest.key + 1) % 2 * sizeof newest);
  const bool durable =
      next.key > newest.key || peek<LogPosition>(*shared_file, state + offsetof(RootState, logged_to)) <=
                                   peek<LogPosition>(*shared_file, offsetof(SharedState, flush.durable));
  if (!durable && hits(before_))
    return concat("root ", before_.root.serial, ", whose successor is not durable");
  return std::nullopt;
}

}  // namespace wharf::sim
