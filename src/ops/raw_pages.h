// The pages of a database that need not open, read straight from its files without changing them.
//
// The log is followed as far as it is sound, as in recovery, but nothing here is refused: what is wrong is
// noted, and each page is served if any version of it passes its checksum.
#pragma once

#include <deque>
#include <unordered_map>

#include "base/buffer.h"
#include "base/page.h"
#include "files/file_header.h"
#include "log/scanner.h"
#include "read/stored_pages.h"

namespace wharf::ops {

class RawPages final : public PageReader {
 public:
  // Errc::incompatible if the file holds no page of any size.
  explicit RawPages(const platform::File& main);

  PageRef read(PageId id) override;
  void read_into(PageId id, MutableBytes body) override;
  void prefetch(PageId first, uint32_t count) override;

  PageId page_limit() const { return page_limit_; }  // no page from here on can be read
  // Why the pages may lack commits, or be from different times. Reading may add one.
  const std::vector<std::string>& doubts() const { return doubts_; }

 private:
  struct OwnFrame : Frame {
    std::vector<char> storage;
  };

  // Where a page's entries lie in the log file.
  struct Logged {
    std::vector<std::pair<uint64_t, LogPosition>> changes;  // oldest first
    uint64_t carried = 0;
  };

  RawPages(const platform::File& main, const std::optional<FileHeader>& header);

  bool follow_log(const platform::File& log, const std::optional<FileHeader>& header);
  void index_entries(const RecordHeader& header, ByteSpan record, uint64_t file_offset);
  EntryHeader read_entry(uint64_t offset);
  void read_main(PageId id, MutableBytes page);
  void replay(const Logged& logged, PageId id, MutableBytes page);

  const platform::File& main_;
  MainMapping mapping_;
  std::optional<MainReader> reader_;
  std::optional<StoredPages> stored_;
  std::optional<platform::File> log_;
  PageId page_limit_;
  LogPosition end_ = last_position;  // of the last commit that the files hold, if that is known
  std::unordered_map<PageId, Logged> logged_;
  std::vector<std::string> doubts_;
  std::deque<OwnFrame> frames_;
  Buffer buffer_;
};

}  // namespace wharf::ops
