// Fills an onlooker's memory from the files, while sessions come and go beside it (shared/lookout.h). It writes nothing, and
// holds no lock that an opener or a committer waits for. docs/internals/protocol.md explains it under "Onlookers".
//
// Each *look* reads the header and the segments' headers, follows the log to its end, and reads those again. The files may
// change at any step, so a look counts only if they are as they were, and an error only if a second look meets the same.
// Whatever a look has taken in stays true even if it then fails, since a record is taken in only once it is on the disk.
#pragma once

#include "attach/followed_state.h"
#include "files/file_set.h"
#include "shared/lookout.h"

namespace wharf {

class FileFollower final : public Lookout {
 public:
  // `log` has a Region that nobody else uses, and a file that this turns into each log that it follows.
  FileFollower(const FileSet& files, const Log& log, const Options& options);

  static SessionHeader session_header(const FileSet& files, const FileHeader& file, const Options& options);

  void catch_up() override;
  void catch_up_with_roots() override;
  bool has_session() const override;
  bool is_ahead_of_session(CommitNumber commit) override;
  LogPosition as_seen_now(LogPosition position) override;
  Sight hold_newest() override;
  bool try_hold(LogPosition position) override;
  void let_go(LogPosition position) noexcept override;
  bool was_overlooked(LogPosition position, LogPosition target) override;

 private:
  // What must be the same after a look as before it.
  struct Outline {
    uint64_t closed_mark = 0, in_use_mark = 0;  // their checksums
    std::vector<Generation> generations;

    bool operator==(const Outline&) const = default;
  };
  // Called with each position that may be the end of the log, before that is checked.
  using AtEnd = std::function<void(LogPosition)>;
  enum class Needs { commits, roots };

  bool await_confirmation(LogPoint last, std::unique_lock<platform::Mutex>& lock);
  bool try_hold_late(LogPosition position);
  void advance(const AtEnd& at_end, Needs needs = Needs::commits);
  bool look(const AtEnd& at_end);
  bool is_as_last_seen(const AtEnd& at_end) const;
  bool look_at_closed_file(const FileHeader& header, const AtEnd& at_end);
  bool look_at_log(const FileHeader& header, const AtEnd& at_end);
  bool try_open_log(const FileHeader& header);
  Replay follow(const LogSurvey& survey, const AtEnd& at_end);
  void settle_tail(const FileHeader& header, const LogSurvey& survey, Replay& replay);
  void take_in(Replay& replay, const LogSurvey& survey, LogPosition end, bool is_certain = true);
  void take_in_marked_root(const FileHeader& header);

  uint32_t read_relays_locks() const;
  FileHeader read_header() const;
  void check_writer_sees_locks(const FileHeader& header);
  Outline read_outline(bool with_log) const;
  bool has_record_at(LogPosition position) const;

  const FileSet& files_;
  const Log& log_;
  const Options& options_;
  platform::Mutex mutex_;  // for the rest
  HeldPositions holds_{files_.main()};
  FollowedState state_{log_, holds_};
  std::optional<platform::File>
      log_file_;  // a description of its own, since comparing with the disk changes its flags
  uint64_t log_opened_under_ = 0;          // which in-use mark
  std::optional<uint64_t> in_use_number_;  // whose writer can see our locks
  Outline outline_;                        // as the latest look began
  LogPosition reached_{};                  // by that look
  Needs needs_ = Needs::commits;           // of its caller
  bool last_look_counted_ = false;
  bool needs_log_ = false;
  LogPosition floor_{};                    // of the mark that counted then
  std::optional<LogPosition> stalled_at_;  // what was confirmed when a wait for more was in vain
  bool has_checked_end_ = false;           // of this log, as a recovery would
};

}  // namespace wharf
