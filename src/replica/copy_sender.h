// Reads a copy's parts (copy_format.h). It is one more snapshot reader, so it holds up no writer or checkpoint.
#pragma once

#include <map>

#include "handle/handle.h"
#include "read/changed_pages.h"
#include "read/page_builder.h"
#include "replica/copy_format.h"
#include "tree/nonces.h"
#include "tree/run.h"

namespace wharf::replica {

// The local positions from which a receiver lacks changes. no_position asks for every page.
struct CopySince {
  LogPosition own{};
  std::optional<LogPosition> staged;  // for the pages below `staged_end`
  PageId staged_end = 0;

  LogPosition of(PageId id) const { return id < staged_end ? staged.value_or(own) : own; }
};

// For one thread at a time. Once its snapshot has expired, another must take over.
class CopySender {
 public:
  // Takes the snapshot, and makes no later use of `replica`. Errc::busy if the log has left it behind already.
  CopySender(Handle& handle, Replica& replica)
      : CopySender(handle, std::bind_front(&Replica::place_of, &replica)) {}
  CopySender(Handle& handle, const std::function<std::optional<Place>(CommitNumber)>& place_of);

  const CopySource& source() const { return source_; }
  tree::Nonce nonce();              // of the snapshot's commit, or 0
  std::vector<Point> epoch_ends();  // the last commit of each epoch that the snapshot remembers, newest first

  struct Part {
    std::string bytes;
    PageId end = 0;
    uint64_t bytes_read = 0;  // which may be more
  };
  // `first` is 0, or the end of a part.
  Part read(PageId first, const CopySince& since, size_t bytes_wanted);

 private:
  void list_unused_pages();
  // The pages of the next groups that may have to be sent.
  std::vector<tree::Run> choose(PageId first, const CopySince& since, size_t bytes_wanted, PageId& end);
  bool may_have_changed(PageId id, LogPosition since);
  void add_page(PageId id, LogPosition since, Part& part);
  bool is_leaked(PageId id);

  Handle& handle_;
  std::unique_ptr<Lane> lane_;
  PageBuilder builder_;
  Grid grid_;
  CopySource source_;
  bool has_lists_ = false;
  std::vector<tree::Run> free_;
  std::map<LogPosition, ChangedPages> changed_since_;
  std::optional<std::vector<tree::Run>> leaked_;
  std::vector<tree::Run> reserved_;  // which may never have been written
};

}  // namespace wharf::replica
