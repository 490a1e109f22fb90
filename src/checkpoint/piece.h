// A piece is some writes to free blocks of the main file, and one new root. Every change to the file is one.
//
//  1. Holding the fence, see that the file is marked in use: a closed mark names a root whose blocks we may
//  reuse.
//  2. Load the newest root, and wait until its record is durable. Only then are the blocks that it dropped
//  free.
//  3. Leave out of the free blocks those that others have announced. Whoever announces later fails its
//  recheck.
//  4. For each write: announce the blocks, recheck the fence, write, withdraw.
//  5. Write the root in the same way, and sync.
//  6. Read the head, check the fence, and order the record that names the root by the head's swap.
//  7. Once that is durable, raise the horizon to the root's. If we stop first, the next piece does it.
//
// Nothing that any root in force reaches is ever written. So a piece that is dropped, at any point, leaves
// nothing to undo, and a late write harms nothing.
#pragma once

#include "checkpoint/fence.h"
#include "files/marks.h"
#include "store/root.h"

namespace wharf {

// What one handle makes its pieces with.
struct PieceTools {
  PieceTools(const Log& shared_log, const FileSet& file_set, Marks& session_marks, const OwnSlot& own_slot,
             Appender& own_appender);

  const Log& log;
  const FileSet& files;
  Marks& marks;
  Slot& slot;
  Appender& appender;
  Grid grid;
  platform::File writer;  // its sync hears of every failed write-back since its last
  Fence fence;
  // For a first opener whom nobody has joined yet, and whose file is marked in use. No late write can come
  // then, so its roots can be named in the file's header, and need no room in the log.
  bool alone = false;
};

// Every call throws Overtaken once another has taken the fence. After any exception, drop the piece.
class Piece {
 public:
  Piece(PieceTools& tools, const Deadline& deadline);

  // The next root, which starts as a copy of the last. Its free extents and its end are the piece's to keep.
  Root& root() { return root_; }
  const Grid& grid() const { return tools_.grid; }
  const platform::File& file() const { return tools_.files.main_reader(); }
  void show_progress() { tools_.fence.renew(); }

  // From here on it may use the room that is kept for a full disk; see checkpoint/room.h.
  void turn_tight() { tight_ = true; }

  // Pads the bytes to whole blocks, and writes them to the smallest free extent that holds them.
  Place write(Buffer& bytes);
  uint64_t bytes_written() const { return bytes_written_; }
  // For blocks that the last root reaches and the next does not. They are free for the piece after this one.
  void release(Extent blocks) { free_.add(blocks); }

  void publish(const Deadline& deadline);

 private:
  void load_root(const Deadline& deadline);
  void raise_horizon();
  Extent take(uint32_t count);
  void write_to(Extent blocks, ByteSpan bytes);
  RootRef write_root();
  void log_root(const RootRef& root, const Deadline& deadline);

  PieceTools& tools_;
  const Region& region_;
  RootRef last_;
  Root root_;
  ExtentSet free_;    // in the next root
  ExtentSet usable_;  // by this piece. It includes all past the end
  bool tight_ = false;
  uint64_t bytes_written_ = 0;
};

}  // namespace wharf
