#include "legacy/recovery.h"

#include "base/fail.h"
#include "files/log_file.h"
#include "files/side_files.h"

namespace wharf::legacy {

Recovery::Recovery(const platform::File& main, const Header& header)
    : main_(main), header_(header), log_(Log::open(main, header)), horizon_(header.horizon) {
  if (header.needs_log) follow_log();
  if (log_ && log_->may_hide_commits() && (header.needs_log || header.format == 1))
    note_bad_block(log_->file());

  const Generation used = std::max(
      {log_ ? log_->highest_generation() : 0, generation_of(horizon_), generation_of(header.log_reached)});
  // A commit that was ordered, and lost in the crash, may have been in the next generation.
  floor_ = std::max(header.floor, start_of(used + (header.needs_log ? 2 : 1)));
}

// It comes first, since it may be the cause of the others.
void Recovery::note_bad_block(const platform::File& file) {
  doubts_.insert(
      doubts_.begin(),
      {Errc::io, concat("the disk cannot read part of ", file.path(), ", so the latest commits may be lost"),
       "try again, or salvage the database"});
}

void Recovery::follow_log() {
  const platform::Path path = Log::path_beside(main_, header_.format);
  if (log_ && may_be_forged(log_->file(), main_)) {
    return add_doubt({Errc::read_only,
                      concat("its log ", path, " was left out, since its owner could have forged it"),
                      to_trust_a_log});
  }
  followed_ = log_ && log_->follow(header_.floor, header_.tag);
  if (const Log* log = followed_log()) {
    horizon_ = log->end();
    return check_log_is_whole(*log);
  }
  add_doubt({Errc::incompatible,
             header_.is_sound ? concat("it was not closed cleanly, and its log ", path,
                                       " is missing or is not the one that it was using, so the latest "
                                       "commits are lost, and some may be there in part")
                              : "the header is damaged and there is no log; unless the database was closed "
                                "cleanly, its latest commits are lost",
             "put that log back, or salvage the database"});
}

void Recovery::check_log_is_whole(const Log& log) {
  const bool files_show_more = log.is_damaged() || log.is_cut_short(header_) ||
                               header_.log_reached > log.end() || header_.horizon > log.end();
  log_seems_whole_ = !files_show_more && !shared_memory_saw_more();
  if (!log_seems_whole_) {
    add_doubt({Errc::corrupt,
               concat("the log is damaged or cut short at position ", log.end(),
                      ", so later commits are lost, and some may be there in part"),
               files_show_more ? put_back_or_salvage
                               : concat(put_back_or_salvage,
                                        ". If both files are older copies that you put back, delete ",
                                        main_.path(), "-shm")});
  }
  if (log.has_foreign_segments() && header_.is_sound)
    add_doubt({Errc::incompatible, "part of the log is another database's", put_back_or_salvage});
  if (!header_.is_sound) {
    add_doubt({Errc::corrupt,
               "the header is damaged, so nothing shows that the log is whole, or is this file's own",
               put_back_or_salvage});
  }
}

// "-shm" had the durable position, followed by a checksum that said of which log. Releases differ in where
// they put the two, and in whether that covers the tag.
bool Recovery::shared_memory_saw_more() {
  const auto file =
      platform::File::open(platform::sibling_path(main_.path(), "-shm"), platform::Access::read);
  std::vector<char> bytes(4096);
  if (file && !read_around_bad_blocks(*file, 0, bytes).empty() && header_.format == 1) note_bad_block(*file);
  for (size_t at = 0; at < bytes.size(); at += 128) {
    for (const uint64_t seed : {header_.database_id, header_.database_id + header_.tag}) {
      if (header_.is_sound && load<uint64_t>(&bytes[at + 8]) == checksum(bytes_of(header_.floor), seed) &&
          load<LogPosition>(&bytes[at]) > horizon_)
        return true;
    }
  }
  return false;
}

void Recovery::refuse_doubts() const {
  if (!doubts_.empty()) fail(doubts_[0].code, main_.path(), doubts_[0].cause, "; ", doubts_[0].remedy);
  // Release 0.2 flagged every log, so here the flag does not show that its maker could give it no more rights.
  if (const Log* log = followed_log(); log != nullptr && log->file().status().owner != main_.status().owner)
    refuse_more_private_log(log->file(), main_);
}

}  // namespace wharf::legacy
