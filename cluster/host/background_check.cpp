#include "host/background_check.h"

#include <mutex>

#include "base/hooks.h"
#include "tree/hidden.h"
#include "tree/page_use.h"
#include "txn/large/chunks.h"

namespace wharf::cluster {
namespace {

using platform::Nanos;

constexpr uint32_t pages_per_snapshot = 64;
constexpr size_t damaged_max = 1024;  // the rest are found once these are mended
constexpr uint64_t rest_bytes =
    128 << 20;  // after a round, it rests for as long as these would take, if all is well
constexpr Nanos report_gap = 10 * platform::second;

}  // namespace

BackgroundCheck::BackgroundCheck(Handle& handle, uint64_t bytes_per_second)
    : handle_(handle), bytes_per_second_(bytes_per_second), thread_([this] { run(); }) {}

BackgroundCheck::~BackgroundCheck() {
  is_ending_.store(1);
  Bell(changed_).ring();
}

std::vector<PageId> BackgroundCheck::damaged() {
  const std::lock_guard lock(mutex_);
  return damaged_;
}

std::vector<PageId> BackgroundCheck::take_report() {
  return has_report_.load() != 0 && has_report_.compare_exchange(1, 0) ? damaged() : std::vector<PageId>();
}

void BackgroundCheck::resend(std::span<const PageId> pages) {
  const std::lock_guard lock(mutex_);
  for (const PageId id : pages) {
    if (to_resend_.size() < damaged_max) to_resend_.insert(id);
  }
  Bell(changed_).ring();
}

void BackgroundCheck::run() {
  const Bell bell(changed_);
  const auto take_request = [&] {
    const std::lock_guard lock(mutex_);
    return to_resend_.empty() ? std::nullopt : std::optional(to_resend_.extract(to_resend_.begin()).value());
  };
  for (Nanos due = 0;;) {
    const uint32_t signal = bell.signal();
    if (is_ending_.load() != 0) return;
    const Nanos now = platform::now();
    if (const std::optional<PageId> id = take_request()) {
      handle_.errors().attempt("patrol.resend", [&] {
        unrecorded(
            "the new primary will be asked", [&] { commit_again(*id); }, Errc::not_primary);
      });
    } else if (now < due || bytes_per_second_ == 0) {
      bell.wait(signal, now < due ? due - now : report_gap);
    } else if (!handle_.errors().attempt("patrol.read", [&] { due = now + read_on(); })) {
      due = now + platform::second;
    }
  }
}

// It also looks again at those that were damaged. Returns how long all that should take.
Nanos BackgroundCheck::read_on() {
  const std::vector<PageId> before = damaged();
  std::set<PageId> pages(before.begin(), before.end());
  const std::unique_ptr<Lane> lane = handle_.cold_lane();
  lane->pin(Start::durable);
  PageId count = tree::first_allocated_page;
  unrecorded(
      "the count is in one of the pages that are read then", [&] { count = tree::page_count(*lane); },
      Errc::corrupt, Errc::io);
  for (uint32_t left = pages_per_snapshot; left > 0 && next_ < count; --left) pages.insert(next_++);
  const std::vector<PageId> found = unreadable_among(*lane, pages);
  {
    const std::lock_guard lock(mutex_);
    damaged_ = found;
  }
  if (!found.empty() && (!std::ranges::includes(before, found) || platform::now() >= report_again_at_)) {
    report_again_at_ = platform::now() + report_gap;
    has_report_.store(1);
  }
  uint64_t bytes = pages.size() * lane->page_bytes();
  if (next_ >= count) {
    next_ = first_user_page;
    bytes += found.empty() ? rest_bytes : rest_bytes / 256;
  }
  return static_cast<Nanos>(bytes * platform::second / bytes_per_second_);
}

// A page that is not in use may never have been written. If the list of those is damaged too, all count.
std::vector<PageId> BackgroundCheck::unreadable_among(Lane& lane, const std::set<PageId>& pages) {
  std::vector<PageId> found;
  std::vector<char> body(lane.body_bytes());
  for (const PageId id : pages) {
    if (caught([&] { lane.read_into(id, body); }, Errc::corrupt, Errc::io) ||
        sometimes("background_check.seems_damaged"))
      found.push_back(id);
  }
  const auto keep_used = [&] {
    const std::vector<tree::Run> used = tree::runs_in_use(lane);
    std::erase_if(found, [&](PageId id) { return !tree::is_among(used, id); });
  };
  if (!found.empty()) unrecorded("unused pages are then reported too", keep_used, Errc::corrupt, Errc::io);
  found.resize(std::min(found.size(), damaged_max));
  return found;
}

// A page that is reserved is left alone, since a compaction may be dropping it.
void BackgroundCheck::commit_again(PageId id) {
  txn::Chunker(handle_).commit(*handle_.lane(), [&](txn::Chunk& pages) {
    const auto reserves_it = [&](const tree::HiddenTree& each) { return tree::contains(each.reserved, id); };
    if (id < first_user_page || id >= tree::page_count(pages) ||
        std::ranges::any_of(tree::list_hidden(pages), reserves_it))
      return;
    const std::string body(pages.read(id).body(), pages.body_bytes());
    std::ranges::copy(body, pages.create(id));
  });
}

}  // namespace wharf::cluster
