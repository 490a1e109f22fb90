// A large transaction's part of the feed. Its events are made at its snapshot, and written aside as large values, which
// the publishing commit gives to the feed. Sums and old values that change meanwhile get corrections (feed/events.h).
#pragma once

#include <deque>

#include "txn/changes.h"
#include "txn/large/unpublished_pages.h"

namespace wharf::txn {

class LargeEvents {
 public:
  LargeEvents(Engine& engine, Workspace& workspace, CatchUp& catch_up, const Chunker& chunker)
      : engine_(engine), workspace_(workspace), catch_up_(catch_up), chunker_(chunker) {}

  // Call it whenever the workspace has advanced, with the reads that have changed since the last call.
  void catch_up(const std::vector<size_t>& changed);

  // These three are for the publishing commit. The first comes before any edit. It returns false if the feed's settings
  // have changed, or too much else has, and then the transaction must advance again.
  [[nodiscard]] bool prepare(const View& now, const std::vector<size_t>& changed);
  void publish(PageEditor& pages);
  void note_published() noexcept;

  void abandon() noexcept;  // the caller then releases what is abandoned

 private:
  // One stream. Its end stays in memory until it makes a whole piece.
  class Spool final : public feed::EventWriter {
   public:
    explicit Spool(LargeEvents& owner) : owner_(owner) {}
    void spill();

    std::vector<tree::Value> pieces;
    std::string rest;

   private:
    void append(Bytes bytes) override;

    LargeEvents& owner_;
    std::deque<std::string> local_bytes_;  // of the pieces
  };

  bool is_current(size_t read) const;
  void write_events();
  void write_corrections(const std::vector<size_t>& changed);
  uint32_t pages_in_share() const {
    return engine_.handle().commit_pages_max() / 16;
  }  // of the publishing commit
  void settle(Spool& spool);
  UnpublishedPages& unpublished();

  Engine& engine_;
  Workspace& workspace_;
  CatchUp& catch_up_;
  const Chunker& chunker_;
  uint64_t settings_version_ = 0;  // that the events were made for. A database that never had a feed has 0
  enum class Plan { nothing, append, restart_feed } plan_ = Plan::nothing;
  size_t first_note_ = 0;
  size_t piece_bytes_ = 0;
  size_t pieces_left_ = 0;
  std::optional<UnpublishedPages> unpublished_;
  std::optional<Spool> corrections_;
  std::optional<Spool> events_;
  // Of one build.
  feed::FeedStore feed_store_;
  std::string middle_;
};

}  // namespace wharf::txn
