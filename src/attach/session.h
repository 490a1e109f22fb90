// One handle's files, and its part in the session: the time from a first opener's recovery until the last
// handle is gone.
//
//   session.cpp        opens the files, and joins the live session or wins the right to start one
//   session_start.cpp  the first opener's work
//   session_marks.cpp  marks the main file as in use, and as closed
//
//   the main file is      its log               a first opener
//   empty or half made    is set aside or used  creates the database
//   marked closed         is set aside or used  starts beyond every position that was used
//   marked in use         is its own            recovers
//   marked in use         is any other          refuses, and changes nothing
//   anything else                               refuses, and changes nothing
//
// side_files.h says which files are set aside, and file_match.h how a log is known for the file's own.
#pragma once

#include "log/appender.h"
#include "files/file_match.h"
#include "files/main_reader.h"
#include "attach/membership.h"
#include "files/side_files.h"

namespace wharf {

class Session {
 public:
  // Joins the live session, or recovers the database and starts one.
  Session(const std::string& path, const Options& options);
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  const std::string& path() const { return path_; }
  const Options& options() const { return options_; }
  Deadline deadline() const { return Deadline(options_.timeout.count(), &options_.interrupted); }

  const Region& region() const { return *region_; }
  const Log& log() const { return *log_; }
  const platform::File& main_file() const { return *main_reader_; }
  const MainMapping& main_mapping() const { return main_mapping_; }
  const platform::File& retained_file() const { return side_files_.retained(); }
  // A new description of the main file, whose sync answers for exactly the writes made through it.
  platform::File open_main_writer() const;

  uint32_t page_bytes() const { return region_->header().page_bytes; }
  uint32_t commit_pages_max() const;
  bool frozen() const { return frozen_; }  // it has no write access, and shares nothing
  void check_writable() const;

  // Call before ordering a commit, and only as a user: a late mark from anyone else could undo a newer one.
  // False if the log must be checkpointed first.
  [[nodiscard]] bool mark_in_use(Appender& appender, const Deadline& deadline);

  // Throws unless a commit made now would be found by a later open: the main file and the log must still have
  // names, and our descriptors must still lead to them. It also passes on a change of the main file's rights.
  void check_files() const;
  // Call between a commit's flush and its acknowledgement. It repeats that check.
  void confirm_durable() const;

  // Stops being a user. True if the main file should now be made whole.
  bool leave() const;
  bool other_users() const { return membership_.other_users(); }
  // After a checkpoint of everything. False if there is more to checkpoint and no other user to do it.
  bool mark_closed();

 private:
  enum class Attempt { attached, again, no_write_access };

  bool may_create() const { return options_.create && !options_.read_only; }
  platform::File open_main();
  void attach();
  Attempt try_attach();
  bool try_share();
  std::optional<FileHeader> read_header() const;
  void join(const SessionHeader& header);
  void map_files(const SessionHeader& header);
  void check_closed_copy(Position floor) const;
  void detach() noexcept;
  [[noreturn]] void fail_missing() const;

  // In session_start.cpp.
  void start_session(const std::optional<FileHeader>& found);
  void settle_marks(FileHeader& file) const;
  void check_recovered(const FileHeader& file, const LogSurvey& survey, const Witness& witness) const;

  std::string path_;
  Options options_;
  bool frozen_ = false;
  bool main_is_writable_ = true;
  bool log_is_writable_ = true;
  // A mapping keeps a description's locks even if the application closes its descriptor. Otherwise others
  // would take this handle for dead while it went on reading, and would reuse its slots.
  platform::Mapping lock_anchor_;
  platform::File locks_;
  Membership membership_;
  SideFiles side_files_;
  std::optional<platform::File> main_reader_;
  std::optional<Region> region_;
  std::optional<Log> log_;
  MainMapping main_mapping_;
  platform::Mutex mark_mutex_;
  mutable platform::Counter rights_followed_at_{};
};

}  // namespace wharf
