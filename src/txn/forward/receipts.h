// The rows that make a forwarded commit take effect exactly once. Being rows, they are lost, undone and copied only together
// with the commits that they speak of.
//
// A host's requests belong to a numbered *channel*, which a commit opens. Each request's commit reads the host's Channel row, so
// none commits after a later opening. It also writes a *receipt*. So once a later opening is confirmed, a request has committed
// if it has a receipt, and otherwise never will.
//
//   channels:  u64 host                            -> Channel
//   receipts:  u64 host, u16 slot, u8 member       -> u64 request, u64 the commit's token
#pragma once

#include "txn/workspace.h"

namespace wharf::txn::forward {

struct Channel {
  uint64_t number = 0;   // it only grows
  uint64_t session = 0;  // names the host's outbox. Another might overwrite this one's receipts
  uint64_t since = 0;    // every channel from this number on has been that session's
};

// Names one member of a request.
struct ReceiptName {
  uint64_t host = 0;
  uint32_t slot = 0;
  uint64_t request = 0;
  size_t member = 0;
};

// These two note their reads, if the workspace notes any.
Channel find_channel(Workspace& workspace, uint64_t host);
std::optional<uint64_t> find_receipt(Workspace& workspace, const ReceiptName& name);  // its token
// Whether the row is of a later request of the same session, as it can be on a machine that was restored with its memory.
bool has_later_receipt(Workspace& workspace, const ReceiptName& name);

Channel open_channel(Workspace& workspace, uint64_t host, uint64_t session, uint64_t number_min);
// Has the workspace's commit write that receipt, and carry that label. `number` gets the commit's.
void ask_for_receipt(Workspace& workspace, const ReceiptName& name, Bytes label, CommitNumber& number);
// For the build of a commit, before it is added to the draft's count.
void write_receipt(Committer& committer, Catalog& catalog, const WriteSet::Sender& sender);

}  // namespace wharf::txn::forward
