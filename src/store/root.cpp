#include "store/root.h"

#include "base/fail.h"
#include "log/record.h"

namespace wharf {
namespace {

constexpr uint64_t leaf_number_bits_max = 40;

// A checksum shows only that these are the bytes that were written. A checkpoint step must not write or allocate at the
// word of a root that makes no sense.
bool makes_sense(const Root& root, const Grid& grid) {
  if (std::max({root.map.height, root.bitmap.height, root.delta_buffers.height}) >
      leaf_number_bits_max / index_bits(grid))
    return false;
  const uint64_t groups = uint64_t{lines_per_leaf(grid)} << index_bits(grid) * root.map.height;
  return root.horizon <= root.target && root.level < level_count && root.end > 0 && root.reserved == 0 &&
         root.page_limit > first_user_page && root.page_limit <= groups * grid.group_pages &&
         std::ranges::all_of(root.loose, [&](Extent blocks) { return root.has_inside(blocks); });
}

}  // namespace

void Root::start_at(LogPosition floor) {
  horizon = std::max(horizon, floor);
  target = std::max(target, floor);
  if (horizon == target) cursor = 0;
}

std::vector<char> encode_root(const Root& root, const Grid& grid) {
  INVARIANT(root.loose.size() <= loose_extents_max(grid));
  RootHeader header = root;
  header.loose_count = root.loose.size();
  std::vector<char> metadata_block(grid.page_bytes);
  store(metadata_block.data(), header);
  store(&metadata_block[metadata_block.size() - sizeof root.delta_buffers], root.delta_buffers);
  for (size_t index = 0; index < root.loose.size(); ++index)
    store(&metadata_block[sizeof header + index * sizeof(Extent)], root.loose[index]);
  return metadata_block;
}

std::optional<Root> read_root(const platform::File& file, const Grid& grid, const RootRef& ref) {
  std::vector<char> metadata_block(grid.page_bytes);
  if (read_metadata_block(file, grid, ref.copies, 0, metadata_block,
                          [&] { return checksum(metadata_block) == ref.checksum; }) == SoundCopy::none)
    return std::nullopt;
  Root root{load<RootHeader>(metadata_block.data()), {}};
  if (const uint64_t unknown = root.features & ~known_features) {
    fail(Errc::incompatible, file.path(), "uses feature ", std::countr_zero(unknown),
         " of the file format, which this release of Wharf does not have; open it with a newer one");
  }
  ByteSpan rest = ByteSpan(metadata_block).subspan(sizeof(RootHeader));
  if ((root.features & delta_buffers_feature) != 0) {
    root.delta_buffers = load<TreeTop>(rest.last(sizeof root.delta_buffers).data());
    rest = rest.first(rest.size() - sizeof root.delta_buffers);
  }
  if (root.loose_count > rest.size() / sizeof(Extent)) return std::nullopt;
  for (size_t index = 0; index < root.loose_count; ++index)
    root.loose.push_back(load<Extent>(&rest[index * sizeof(Extent)]));
  const ByteSpan reserved = rest.subspan(root.loose.size() * sizeof(Extent));
  if (root.serial != ref.serial || !all_zeros(reserved) || !makes_sense(root, grid)) return std::nullopt;
  return root;
}

void fail_root_damaged(const std::string& path) {
  fail(Errc::corrupt, path,
       "its root is damaged or missing, or the file is a copy from another time than its ",
       "header or its log; put back the right files, salvage the database or restore a backup");
}

}  // namespace wharf
