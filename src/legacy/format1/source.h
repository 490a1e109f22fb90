// A page of format 1 lies at a fixed place in the main file, where checkpoints overwrote it.
#pragma once

#include "base/plain_reader.h"
#include "legacy/source.h"

namespace wharf::legacy::format1 {

class Source final : public legacy::Source {
 public:
  enum class Found {
    sound,
    damage,
    stale,    // intact, but the log's changes do not fit it
    too_new,  // intact, but from after the last commit, as in a copy that was made during writes
  };

  Source(const platform::File& main, const Header& header);

  PageId page_limit() const { return page_limit_; }  // no page from here on can be read

  Found try_read(PageId id, MutableBytes page) const;  // a bad block is damage
  void read(PageId id, MutableBytes page) const override;
  void prefetch(PageId first, uint32_t count) const override;
  PlainReader reader() const;

 private:
  enum class IfUnreadable { fail, pass_over };  // a block that is passed over reads as zeros

  void check_same_time(const Log& log);
  void read_base(PageId id, MutableBytes page, IfUnreadable if_unreadable) const;
  Found find(PageId id, MutableBytes page, IfUnreadable if_unreadable) const;

  const platform::File& main_;
  const Log* log_;
  uint32_t page_bytes_;
  PageId page_limit_;
  LogPosition stamps_below_ = last_position;
};

// For a file whose header is damaged. Nullopt if it holds no page of format 1.
std::optional<uint32_t> find_page_bytes(const platform::File& main);

}  // namespace wharf::legacy::format1
