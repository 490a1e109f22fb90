#include "store/first_root.h"

#include "store/root_writer.h"
#include "store/whole_file.h"

namespace wharf {
namespace {

constexpr uint32_t lines_per_root = 1 << 16;  // a writer holds all that it changes in memory

class NewFileWriter final : public RootWriter {
 public:
  NewFileWriter(const platform::File& file, const WriteAt& write, const Grid& grid, Root last, Copies copies)
      : RootWriter(file, grid, std::move(last), copies), write_(write) {}

  void overwrite(Extent blocks, ByteSpan bytes) override {
    write_(grid().offset_of_block(blocks.first), bytes);
  }

 private:
  const WriteAt& write_;
};

}  // namespace

RootRef write_first_root(const platform::File& file, const WriteAt& write, const Grid& grid,
                         const RootHeader& header, std::span<const Line> lines) {
  Root root{header, {}};
  RootRef ref;
  for (size_t group = 0; group < lines.size();) {
    NewFileWriter writer(file, write, grid, root, ref.copies);
    for (const size_t end = std::min(lines.size(), group + lines_per_root); group < end; ++group) {
      writer.map().set_line(group, lines[group]);
      writer.root().full_images += lines[group].image.page_count() == grid.group_pages ? 1 : 0;
      writer.root().used_groups += lines[group].pages() != 0 ? 1 : 0;
    }
    ref = writer.write_root();
    root = writer.root();
  }
  return ref;
}

RootRef write_first_root(const platform::File& file, const Grid& grid, uint64_t database_id) {
  const auto write = [&](uint64_t offset, ByteSpan bytes) { file.write(offset, bytes); };
  return WholeFile(file, write, grid).finish(first_user_page + 1, database_id, no_position);
}

}  // namespace wharf
