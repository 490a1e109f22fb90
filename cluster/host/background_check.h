// A standby stores commits without reading its pages, so damage could stay hidden until it is the primary. The *background check* is a
// thread that slowly reads them all. The primary mends those that a standby reports: it commits each again, whole and unchanged.
#pragma once

#include <set>

#include "handle/handle.h"
#include "shared/bell.h"

namespace wharf::cluster {

class BackgroundCheck {
 public:
  // With a pace of 0 it reads nothing, and only mends.
  BackgroundCheck(Handle& handle, uint64_t bytes_per_second);
  BackgroundCheck(const BackgroundCheck&) = delete;
  BackgroundCheck& operator=(const BackgroundCheck&) = delete;
  ~BackgroundCheck();

  std::vector<PageId> damaged();
  // The same if some are new, or it is time to ask for them again. Else none.
  std::vector<PageId> take_report();
  void resend(std::span<const PageId> pages);

 private:
  void run();
  platform::Nanos read_on();
  std::vector<PageId> unreadable_among(Lane& lane, const std::set<PageId>& pages);
  void commit_again(PageId id);

  Handle& handle_;
  const uint64_t bytes_per_second_;
  PageId next_ = first_user_page;
  platform::Nanos report_again_at_ = 0;

  platform::Atomic<uint32_t> has_report_{};
  platform::Atomic<uint32_t> is_ending_{};
  BellState changed_{};
  platform::Mutex mutex_;  // for the next two
  std::vector<PageId> damaged_;
  std::set<PageId> to_resend_;
  platform::Thread thread_;
};

}  // namespace wharf::cluster
