#include "store/first_root.h"

#include "store/image.h"

namespace wharf {

RootRef write_first_root(const platform::File& file, const Grid& grid, uint64_t database_id) {
  Buffer bytes;
  const auto write_block = [&](uint32_t block) {
    const Place place(grid.offset_of_block(block), bytes.size());
    file.write(place.offset(), bytes.span());
    return place;
  };

  Line line;
  std::ranges::fill(bytes.extend(grid.page_bytes), '\0');
  stamp_page(bytes.span(), first_user_page, no_position);
  line.image = seal_image(grid, bytes.span());
  line.image.place = write_block(1);

  Root root{{.database_id = database_id,
             .serial = 1,
             .end = new_file_blocks,
             .page_limit = first_user_page + 1,
             .used_groups = 1},
            {Zone{}},
            {}};
  encode_map({&line, 1}, 0, root.zones[0], bytes);
  root.zones[0].map = write_block(2);

  const RootRef ref = encode_root(root, grid, {3, 2}, bytes);
  write_block(ref.blocks.first);
  return ref;
}

}  // namespace wharf
