// Which commits a database has.
//
// Commits are numbered 1, 2, 3 and so on. Numbers are used again after a crash has lost the last commits, or an older
// copy of the files has been put back. So each session draws a random tag, and its commits form an *epoch*. A *point*
// is a tag and a number, and names one commit for good.
//
// An epoch's first commit stores the tag, and where the epoch before it ended (epoch_opener.h). The list of epochs is
// thus in the database's own pages, and is lost, copied, backed up and restored only together with the commits that
// it describes. Whether the database has a commit is looked up there. No clock or file time plays a part.
//
// In a cluster all nodes have the same list, since it is in the pages. Each reign of a primary draws a tag too. There the
// session knows nothing that the pages do not say, and the list holds no positions, which differ between nodes.
//
// A sign that the machine was rolled back with its memory draws a new tag too (commit/rollback_watch.h). From then on the
// session has several epochs, and looks its own commits up in the pages like any others.
//
// Such a machine may commit before it sees a sign. So commits also draw a *nonce* from the processor, which tickets and points carry.
// The pages keep the recent ones (tree/nonces.h). A name with no nonce, or whose commit's is forgotten, goes by its epoch alone.
//
// Commit 0 stands for the rows that the database was created or upgraded with. It is an epoch by itself.
#pragma once

#include "shared/region.h"
#include "tree/epochs.h"
#include "tree/nonces.h"
#include "wharf/stats.h"

namespace wharf {

using tree::Epoch;

enum class Fate {
  confirmed,  // the database has it
  pending,    // it is ordered, and not yet confirmed. On a standby it may be yet to come
  absent,     // it was lost, or is another database's
  unknown,    // its epoch may have been forgotten, or a failed disk cannot tell whether it has the commit
};

struct Finding {
  Fate fate;
  // The rest is set only if it is confirmed or pending. A number does not say just where its commit ends. The commit
  // becomes confirmed at some position from `earliest` to `latest`; once it is, the two are the same.
  LogPosition earliest{};
  LogPosition latest{};
  Point point{};                     // with its epoch's plain tag
  bool is_of_unknown_epoch = false;  // and pending only because this node may yet hear of that
};

// The history as a session knows it. While that has had one tag, it reads pages only for commits of earlier sessions.
class History {
 public:
  // `pages` gives any snapshot of this session, and the same one each time.
  using Pages = std::function<PageReader&()>;
  // If it `may_lack_some` commits that are ordered, any that could be a later one is pending.
  // To find a commit it also needs `ordered_pages`: likewise, but with all that is ordered. Null if a node cannot show them.
  History(const Region& region, Pages pages, bool may_lack_some = false,
          std::function<PageReader*()> ordered_pages = {});
  History(const Region& region, PageReader& pages)
      : History(region, [&pages]() -> PageReader& { return pages; }) {}

  // Of a commit that a snapshot of this session ends with.
  Epoch epoch_of(CommitNumber commit) const;
  Point point_of(CommitNumber commit) const { return {epoch_of(commit).tag, commit}; }
  Epoch inherited_epoch() const;  // only for a snapshot from before this session's first commit

  bool holds(Point point) const { return find(point).fate == Fate::confirmed; }
  Finding find(Point point) const;
  // See tokens.h. If it `is_own`, its nonce is not looked up: a lone database's handle is rolled back together with its commits.
  Finding find_token(uint64_t token, bool is_own = false) const;
  Point with_nonce(Point found) const {
    return {found.epoch ^ nonce_of(found.number).value_or(0), found.number};
  }

  // Visits the epochs that have commits, newest first, until `is_wanted` accepts one.
  std::optional<Epoch> search(const std::function<bool(const Epoch&)>& is_wanted) const;
  bool has_forgotten_any() const;

 private:
  std::optional<tree::Nonce> nonce_of(CommitNumber commit) const;
  Finding unless_other_nonce(const Finding& found, const std::function<bool(tree::Nonce)>& fits) const;
  Finding unless_shut(const Finding& found) const;
  Finding find_by_epoch(Point point) const;
  Finding find_token_by_epoch(uint64_t token) const;
  PageReader& newest_pages() const;
  Epoch own_epoch() const;  // the session's newest. It may have no commit yet
  std::optional<Point> find_in_renewed_tail(const std::function<CommitNumber(uint64_t tag)>& number_under,
                                            CommitNumber confirmed) const;
  Epoch newest_on_node(CommitNumber last) const;
  Finding find_on_node(const std::function<CommitNumber(uint64_t tag)>& number_under) const;
  Finding found_in(const Epoch& epoch, CommitNumber commit) const;
  Finding not_found() const;

  const Region& region_;
  Pages pages_;
  bool may_lack_some_;
  std::function<PageReader*()> ordered_pages_;
  // They are read in this order, so no commit up to the first has a later tag than the second.
  LogPoint ordered_;
  uint64_t tag_;
  bool was_renewed_;
  bool was_shut_;
};

}  // namespace wharf
