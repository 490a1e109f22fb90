// A snapshot as it would be with its cleanup done (txn/large/cleanup.h), for a backup that could not have that committed.
// The engine's own steps do the work, on private copies of the pages.
#pragma once

#include <memory>
#include <unordered_map>
#include <vector>

#include "ops/backup/spilled_pages.h"
#include "ops/meter.h"
#include "tree/hidden.h"
#include "txn/large/chunks.h"

namespace wharf::ops {

class TidyPages final : public PageEditor {
 public:
  // Pages that it changes get `stamp`.
  TidyPages(PageReader& snapshot, LogPosition stamp, SpilledPages spilled)
      : PageEditor(snapshot.body_bytes(), snapshot.path()),
        snapshot_(snapshot),
        stamp_(stamp),
        spilled_(std::move(spilled)) {}

  // Frees the hidden trees that no layer set needs: in a restored file their owners are dead. If the layer sets keep
  // any of the `earlier` ones, it drains them first.
  void tidy(const std::vector<tree::HiddenTree>& earlier, const Meter& meter);
  // Frees the feed. Unlike the pages that `tidy` leaves out, its pages come into other use only by being written.
  void remove_feed(const Meter& meter);
  bool differs() const { return !copies_.empty() || !spilled_.empty(); }
  void for_each_copy(const std::function<void(PageId)>& visit) const {
    for (const auto& [id, copy] : copies_) visit(id);
    spilled_.for_each(visit);
  }
  // The lowest stamp among the snapshot's pages in use that it has changed or freed, which the database may go on using.
  // It is no_position if those may be of any age, as a table's are. The snapshot must have no leaks.
  LogPosition oldest_left_out(Meter& meter);

  PageRef read(PageId id) override;
  void read_into(PageId id, MutableBytes body) override;
  void prefetch(PageId first, uint32_t count) override { snapshot_.prefetch(first, count); }
  char* edit(PageId id) override;
  char* create(PageId id) override;
  uint32_t pages_left() const override;

 private:
  struct Copy {
    std::vector<char> bytes;
    Frame frame;
  };
  using Copies = std::unordered_map<PageId, std::unique_ptr<Copy>>;

  bool do_step(const std::function<void(txn::Chunk&)>& work);
  void destroy(const std::vector<PageId>& roots, const Meter& meter);
  void make_room();
  Copy* find(PageId id);
  std::unique_ptr<Copy> new_copy() const;

  PageReader& snapshot_;
  LogPosition stamp_;
  SpilledPages spilled_;
  bool has_touched_tables_ = false;
  std::vector<PageId> garbage_roots_;
  Copies reloaded_;  // of those, lately
  Copies copies_;    // which are newer than any that was spilled
  Copies drafts_;    // of the step under way, which may still hold the versions from before it
};

}  // namespace wharf::ops
