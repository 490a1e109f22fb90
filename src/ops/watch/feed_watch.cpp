#include <algorithm>

#include "feed/feed_store.h"
#include "ops/watch/feed_points.h"
#include "ops/watch/watch.h"
#include "shared/page_alarms.h"

namespace wharf::ops {
namespace {

class NotingReader final : public PageReader {
 public:
  NotingReader(Lane& lane, std::vector<PageId>& noted)
      : PageReader(lane.body_bytes(), lane.path()), lane_(lane), noted_(noted) {}

  PageRef read(PageId id) override { return lane_.read(noted_.emplace_back(id)); }
  void read_into(PageId id, MutableBytes body) override { lane_.read_into(noted_.emplace_back(id), body); }
  void prefetch(PageId first, uint32_t count) override { lane_.prefetch(first, count); }

 private:
  Lane& lane_;
  std::vector<PageId>& noted_;
};

// Its telltales are the pages that told it that there was nothing to read.
class FeedWatch final : public Watch {
 public:
  FeedWatch(Handle& handle, Point after) : handle_(handle), after_(after) {}

  Change advance(RecentCommits* /*recent*/) override {
    const LogPosition since = std::exchange(seen_, handle_.confirmed());
    if (!telltales_.empty() && are_unchanged(handle_.log().region(), telltales_, since))
      return {Change::Kind::none, number_of(seen_)};
    telltales_.clear();  // first, so that a look that fails is made again
    const Handle::LanePtr lane = handle_.lane();
    seen_ = lane->pin(Start::durable);
    std::vector<PageId> read;
    NotingReader pages(*lane, read);
    const Change::Kind kind = has_news(pages) ? Change::Kind::certain : Change::Kind::none;
    telltales_ = std::move(read);
    return {kind, number_of(seen_)};
  }
  std::span<const PageId> telltales() const override { return telltales_; }

 private:
  // A feed that has ended or moved on is news too: the consumer's next read says so.
  bool has_news(PageReader& pages) const {
    const auto volume =
        feed::is_enabled(pages) ? tree::find_volume_after(pages, after_.number) : std::nullopt;
    if (!volume) return true;
    const auto cursor = std::make_unique<tree::Cursor>(pages, volume->commits);
    cursor->seek(feed::commit_key(after_.number + 1));
    if (cursor->valid()) return true;
    if (point_of(feed::last_mark(pages, *volume, after_.number)) == after_) return false;
    if (handle_.ask_history([&](const History& history) { return history.find(after_); }).fate ==
        Fate::absent)
      fail_other_history(handle_.path(), after_.number);
    return false;
  }

  Handle& handle_;
  Point after_;
  LogPosition seen_{};
  std::vector<PageId> telltales_;
};

}  // namespace

std::unique_ptr<Watch> watch_feed(Handle& handle, Point after) {
  return std::make_unique<FeedWatch>(handle, after);
}

}  // namespace wharf::ops
