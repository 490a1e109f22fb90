// The pages of a database of format 1, as of its last commit, read from files that nobody is writing.
//
// Whatever that format's opener would have refused becomes a doubt. Salvage reports the doubts and reads on.
// Everyone else calls refuse_doubts.
#pragma once

#include "base/plain_reader.h"
#include "legacy/format1/log.h"
#include "wharf/error.h"

namespace wharf::format1 {

class Source {
 public:
  struct Doubt {
    Errc code;
    std::string cause;
    const char* remedy;
  };
  enum class Found {
    sound,
    damage,
    stale,    // intact, but the log's changes do not fit it
    too_new,  // intact, but from after the last commit, as in a copy that was made during writes
  };

  Source(const platform::File& main, const Header& header) : Source(main, header.page_bytes, header) {}
  // For a file whose header is damaged.
  Source(const platform::File& main, uint32_t page_bytes) : Source(main, page_bytes, std::nullopt) {}

  const std::vector<Doubt>& doubts() const { return doubts_; }
  void refuse_doubts() const;

  const std::optional<Log>& log() const {
    return log_;
  }  // whatever has that name, also if it is not followed
  const platform::File* unproven_log() const {
    return followed_ ? &log_.value().file() : nullptr;
  }                                                  // it may be a copy's
  PageId page_limit() const { return page_limit_; }  // no page from here on can be read
  LogPosition horizon() const { return horizon_; }   // no commit came after this
  LogPosition floor() const { return floor_; }       // above every position that was used

  // These are thread-safe.
  Found try_read(PageId id, MutableBytes page) const;  // a bad block is damage
  void read(PageId id, MutableBytes page) const;       // throws unless it is sound
  void prefetch(PageId first, uint32_t count) const;
  PlainReader reader() const;

 private:
  Source(const platform::File& main, uint32_t page_bytes, const std::optional<Header>& header);

  void read_base(PageId id, MutableBytes page, IfUnreadable if_unreadable) const;
  Found find(PageId id, MutableBytes page, IfUnreadable if_unreadable) const;
  void find_last_commit(const std::optional<Header>& header);
  void note_bad_block(const platform::File& file);
  void check_same_time(const Header& header);
  bool shared_memory_saw_more(const Header& header);

  const platform::File& main_;
  uint32_t page_bytes_;
  std::optional<Log> log_;
  bool followed_ = false;
  PageId page_limit_;
  LogPosition stamps_below_ = last_position;
  LogPosition horizon_{};
  LogPosition floor_{};
  std::vector<Doubt> doubts_;
};

// For a file whose header is damaged. Nullopt if it holds no page of format 1.
std::optional<uint32_t> find_page_bytes(const platform::File& main);

}  // namespace wharf::format1
