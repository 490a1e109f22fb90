// Makes the next root of a file out of the last: takes free blocks for new parts, and then writes the metadata blocks
// that have changed. It writes no block that the last root reaches, and does not sync.
#pragma once

#include "base/buffer.h"
#include "store/free_space.h"

namespace wharf {

// The most blocks that a tight writer takes for metadata blocks, if it changes so many lines. They need not be adjacent,
// and it frees as many, but for metadata blocks that are new.
uint64_t metadata_blocks_max(const Grid& grid, uint64_t groups, uint64_t file_blocks, uint32_t lines);

// After any exception, drop it.
class RootWriter {
 public:
  // `copies` are those of the last root. A file's first root has none.
  RootWriter(const platform::File& file, const Grid& grid, Root last, Copies copies);
  RootWriter(const RootWriter&) = delete;
  RootWriter& operator=(const RootWriter&) = delete;
  virtual ~RootWriter() = default;

  // The next root, which starts as a copy of the last. Its end and what it has of blocks are ours to keep.
  Root& root() { return root_; }
  Map& map() { return map_; }
  DeltaBuffers& delta_buffers() { return delta_buffers_; }
  const Grid& grid() const { return source_.grid; }
  const platform::File& file() const { return source_.file; }

  // From here on it writes no more metadata blocks than it must, and spares the holes that would hold an image.
  void turn_tight();
  // From here on it takes the lowest blocks that fit, and the end is lowered past all that are free.
  void pack_low() { free_.set_packing(FreeSpace::Packing::low); }

  // Pads the bytes to whole blocks, and writes them to free ones.
  Place write(Buffer& bytes);
  uint64_t metadata_bytes_due() const;  // of the map and the delta buffers
  uint64_t bytes_written() const { return bytes_written_ + metadata_bytes_due(); }
  // For blocks that the last root reaches and the next does not. They are free for the writer after this one.
  void release(Extent blocks) { free_.release(blocks); }

  // Has some of the metadata blocks that lie from that block on written again. False if there are none.
  bool move_metadata_blocks(uint32_t from_block);
  void mend_metadata_blocks();  // reads them all, and has each that has a bad copy written again
  std::vector<Extent> free_extents() const { return free_.last_extents(); }  // of the last root, in order

  // Call it once, last.
  RootRef write_root();

  virtual void overwrite(Extent blocks, ByteSpan bytes) = 0;  // every write goes through this
  virtual void show_progress() {}
  virtual void note_dropped_pages() {}
  virtual void note_delta_run(const DeltaRunRef& /*written*/, size_t /*rank*/,
                              const PageVersions& /*versions*/) {}
  virtual void note_damage() {}  // for a read that failed or gave wrong bytes

 protected:
  void avoid(Extent blocks) { free_.avoid(blocks); }
  bool is_tight() const { return !source_.mends; }

 private:
  virtual void make_room(uint32_t /*end*/) {}                  // before blocks that were taken are written
  virtual void inspect(std::span<const Copies> /*places*/) {}  // the same, for those of the metadata blocks
  size_t move_metadata_blocks_if(const std::function<bool(Copies)>& wanted, size_t most);
  std::vector<Copies> take_blocks_for_metadata_blocks();
  void write_metadata_blocks(const std::vector<Copies>& places, ByteSpan metadata_blocks);

  MetadataSource source_;
  Root root_;
  Map map_;
  FreeSpace free_;
  DeltaBuffers delta_buffers_;
  uint64_t bytes_written_ = 0;
};

}  // namespace wharf
