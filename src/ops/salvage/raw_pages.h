// The pages of a database that need not open, read straight from its files without changing them.
//
// Nothing here is refused: what is wrong is noted as a doubt. A page is built as a read would build it, through
// either copy of the root and of its map, and then from the log as far as that is sound. Where the root or the
// map gives no answer, the newest copy of the page in any block takes its place, and is *stale*: it may lack
// changes. A page is stale too if it is of another time than the others: of a checkpoint that was under way, or of a
// log that does not meet the root.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/plain_reader.h"
#include "platform/file.h"
#include "wharf/operations.h"

namespace wharf::ops {

class RawPages {
 public:
  // For either format. Errc::incompatible if neither the file nor its log holds a page of any size.
  static std::unique_ptr<RawPages> open(const platform::File& main, const OnProgress& on_progress = {});
  virtual ~RawPages() = default;

  PageReader& reader() { return reader_; }
  PageId page_limit() const { return page_limit_; }  // no page from here on can be read
  // Why the pages may lack commits, or be from different times. With one, no row is known to be the latest.
  // Reading may add one.
  const std::vector<std::string>& doubts() const { return doubts_; }
  void add_doubt(std::string doubt) { doubts_.push_back(std::move(doubt)); }
  const uint64_t& stale_reads() const { return stale_reads_; }
  // Whether checkpoints are lost that the log does not make up for. Then any page may be out of date.
  bool lacks_checkpoints() const { return lacks_checkpoints_; }
  // The files whose rights bound who may see the rows, the main file last.
  const std::vector<const platform::File*>& sources() const { return sources_; }

 protected:
  RawPages(const platform::File& main, uint32_t page_bytes);

  virtual bool build(PageId id, MutableBytes page) = 0;  // false if it is damaged
  virtual void prefetch(PageId first, uint32_t count) = 0;

  const platform::File& main_;
  std::vector<const platform::File*> sources_{&main_};
  PageId page_limit_ = 0;
  std::vector<std::string> doubts_;
  uint64_t stale_reads_ = 0;
  bool lacks_checkpoints_ = false;

 private:
  PlainReader reader_;
};

}  // namespace wharf::ops
