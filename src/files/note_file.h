// The file "-note": the few facts about a session that must outlive its memory.
//
//   how far its log had got           log/witness.h
//   how far its handles can see       log/witness.h
//   whether it came through an overlay  since its locks cannot be seen from the other side of one
//
// A note can only make an open fail that might have gone wrong, so a session goes on without one if it must, and counts
// that in Stats::note_failures. In a sticky directory anyone can plant a note, so there only root's, or that of the main
// file's or the log's owner, counts.
#pragma once

#include "files/file_header.h"
#include "log/witness.h"

namespace wharf {

uint64_t log_run(uint64_t database_id, LogPosition floor, HistoryTag tag);  // for Witness::durable_in
// Whether it is about the log that this file needs. If so, the file's in-use mark was durable.
bool is_witness_of(const Witness& witness, const FileHeader& file);

class NoteFile {
 public:
  // These three look at what has the name. A note that is missing, unreadable or a stranger's says nothing.
  static Witness read(const platform::File& main, const platform::File& log);
  static Published read_published(const platform::File& main, const platform::File& log);
  static bool was_made_across_an_overlay(const platform::File& main, const platform::File& log);
  // For one who knows that no session is using it.
  static void remove(const platform::Path& main);

  // For a first opener. It keeps a note that is about the log which `header` needs, and replaces any other.
  // Errc::incompatible if some other file has the name.
  void start(const platform::File& main, const platform::File& log, const std::optional<FileHeader>& header);
  void join(const platform::File& main, uint64_t identity);  // which is the first opener's
  void close() { file_.reset(); }

  const platform::File* file() const { return file_ ? &*file_ : nullptr; }  // null if there is none
  uint64_t identity() const;

 private:
  std::optional<platform::File> file_;
};

}  // namespace wharf
