// One handle's files, and its part in the session: the time from a first opener's recovery until the last
// handle is gone.
//
//   session.cpp        opens the files, and joins the live session or wins the right to start one
//   session_start.cpp  the first opener's work
//   session_marks.cpp  marks the main file as in use, and as closed
#pragma once

#include "log/appender.h"
#include "pager/file_header.h"
#include "pager/main_reader.h"
#include "pager/membership.h"

namespace wharf {

class Session {
 public:
  // Joins the live session, or recovers the database and starts one.
  Session(const std::string& path, const Options& options);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  const std::string& path() const { return path_; }
  const Options& options() const { return options_; }
  Deadline deadline() const { return Deadline(options_.timeout.count(), &options_.interrupted); }

  const Region& region() const { return *region_; }
  const Log& log() const { return *log_; }
  const platform::File& main_file() const { return *main_reader_; }
  const MainMapping& main_mapping() const { return main_mapping_; }
  const platform::File& retained_file() const { return *retained_file_; }
  // A new description of the main file, whose sync answers for exactly the writes made through it.
  platform::File open_main_writer() const;

  uint32_t page_bytes() const { return region_->header().page_bytes; }
  uint32_t commit_pages_max() const;
  bool frozen() const { return frozen_; }  // it has no write access, and shares nothing
  void check_writable() const;

  // Call before ordering a commit, and only as a user: a late mark from anyone else could undo a newer one.
  // False if the log must be checkpointed first.
  [[nodiscard]] bool mark_in_use(Appender& appender, const Deadline& deadline);

  // Stops being a user. True if the main file should now be made whole.
  bool leave() const;
  bool other_users() const { return membership_.other_users(); }
  // After a checkpoint of everything. False if there is more to checkpoint and no other user to do it.
  bool mark_closed();

 private:
  platform::File open_locks();
  platform::File reopen(const platform::File& file, platform::Access access) const;
  void open_side_files();
  void attach();
  bool try_attach();
  bool try_own_side_files() const;
  void join(const SessionHeader& header);
  bool attach_if_there_is_room();
  bool try_attach_frozen();
  void map_files(const SessionHeader& header);
  [[noreturn]] void fail_missing() const;

  // In session_start.cpp.
  void start_session();
  FileHeader read_or_create_header();
  void check_main_matches_log(const FileHeader& file) const;

  std::string path_;
  Options options_;
  bool frozen_ = false;
  bool main_is_writable_ = true;
  bool log_is_writable_ = true;
  platform::File locks_;  // first, so that the locks go last
  Membership membership_;
  std::optional<platform::File> main_reader_, log_file_, shared_file_, retained_file_;
  std::optional<Region> region_;
  std::optional<Log> log_;
  MainMapping main_mapping_;
  platform::Mutex mark_mutex_;
};

}  // namespace wharf
