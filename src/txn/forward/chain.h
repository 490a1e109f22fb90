// Lets a body see its own host's unanswered requests, so that a host can change a hot key many times in one round trip.
//
// A body first runs without them. If it has read what one of them writes, it runs again on a private draft. Each request goes
// into that whole, in the order of their posts, and only if its reads hold there. So the body sees a serial history. If that
// turns out not to be the primary's, its digests differ and it loses: nothing here bears on what commits.
#pragma once

#include "txn/forward/outbox.h"
#include "txn/workspace.h"

namespace wharf::txn::forward {

// The hashes of keys (KeyFilter::hash_of).
using Keys = std::vector<uint64_t>;

// Adds what the workspace has read and written to `touched`, and the latter to `written`.
void note_keys(Workspace& workspace, Keys& touched, KeyFilter& written);

class Chain {
 public:
  explicit Chain(const Outbox& outbox) : outbox_(outbox) {}

  bool empty() const { return links_.empty(); }
  void clear() { links_.clear(); }
  // Whether one of those keys is written by a request that is neither in the chain nor in a snapshot that ends with `seen`.
  bool lacks_writer_of(const Keys& keys, CommitNumber seen) const;
  // Becomes those requests, and those that they rest on.
  void gather(Keys keys, CommitNumber seen);
  // Puts them in the workspace's private draft. False if that is then of no use.
  bool apply(Workspace& workspace) const;

 private:
  struct Link {
    uint32_t slot;
    uint64_t number;
    std::string request;
  };

  bool may_write_any(uint32_t slot, Posting posting, const Keys& keys, CommitNumber seen) const;

  const Outbox& outbox_;
  std::vector<Link> links_;  // newest first
};

// Adds the workspace's writes to its private draft. False if they do not fit there or change the catalogue, which spoils it.
bool add_to_draft(Workspace& workspace);

}  // namespace wharf::txn::forward
