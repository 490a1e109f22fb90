#include "gateway/timeline.h"

#include <numeric>

#include "harness/system.h"

namespace bench::gateway {
namespace {

constexpr uint64_t samples_per_second = 10;

}  // namespace

Timeline::Timeline(const Board& board, const Store& store) : board_(board), store_(store) {
  const auto& path = board.settings.timeline;
  if (path.empty()) return;
  file_.open(path);
  file_ << "second,commits,p50_ms,p99_ms,max_ms,log_mb,backlog_mb,side_mb,log_resets,faults" << std::endl;
  if (!file_) throw std::runtime_error("cannot write " + path.string());
}

void Timeline::tick(uint64_t time_ns) {
  const uint64_t due = (time_ns - board_.start_ns) * samples_per_second / second_ns;
  if (due == samples_due_) return;
  sample();
  if (due / samples_per_second > samples_due_ / samples_per_second) write_row(due / samples_per_second);
  samples_due_ = due;
}

void Timeline::mark(const std::string& text) {
  ++recent_marks_[text];
  ++all_marks_[text];
}

void Timeline::sample() {
  const wharf::Stats stats = board_.stats->value_or(wharf::Stats{});
  log_bytes_ = allocated_bytes(store_.log_path());
  side_bytes_ = store_.side_bytes();
  log_peak_bytes_ = std::max(log_peak_bytes_, log_bytes_);
  side_peak_bytes_ = std::max(side_peak_bytes_, side_bytes_);
  retained_peak_bytes_ = std::max(retained_peak_bytes_, stats.retained_bytes);
  backlogs_.push_back(stats.backlog_bytes);
}

void Timeline::write_row(uint64_t second) {
  Histogram all_waits;
  uint64_t committed = 0;
  for (const Slot& slot : board_.slots.first(board_.writer_count)) {
    all_waits.add(slot.waits);
    committed += slot.committed.get();
  }
  const Histogram waits = all_waits.since(waits_before_);
  waits_before_.add(waits);
  const uint64_t commits = committed - std::exchange(committed_before_, committed);
  const uint64_t resets = board_.stats->value_or(wharf::Stats{}).log_resets;
  std::string marks;
  for (const auto& [text, count] : std::exchange(recent_marks_, {})) {
    marks += fmt::format("{}{}={}", marks.empty() ? "" : " ", text, count);
  }
  fmt::print(stderr, "{:4} s {:7} commits/s  p99 {:8.2f} ms  log {:6.1f} MB {:5} resets  {}\n", second,
             commits, to_ms(waits.quantile_ns(0.99)), to_mb(log_bytes_), resets, marks);
  if (!file_.is_open()) return;
  file_ << fmt::format("{},{},{},{},{},{},{},{},{},{}", second, commits, to_ms(waits.quantile_ns(0.5)),
                       to_ms(waits.quantile_ns(0.99)), to_ms(waits.max_ns()), to_mb(log_bytes_),
                       to_mb(backlogs_.back()), to_mb(side_bytes_), resets, marks)
        << std::endl;
}

uint64_t Timeline::middle_backlog_bytes() const {
  if (backlogs_.empty()) return 0;
  return std::ranges::max(std::span(backlogs_).subspan(backlogs_.size() * 2 / 5, (backlogs_.size() + 4) / 5));
}

uint64_t Timeline::final_backlog_bytes() const {
  if (backlogs_.empty()) return 0;
  const auto fifth = std::span(backlogs_).last((backlogs_.size() + 4) / 5);
  return std::accumulate(fifth.begin(), fifth.end(), uint64_t{0}) / fifth.size();
}

Json Timeline::figures() const {
  return {
      {"log_peak_mb", to_mb(log_peak_bytes_)},          {"retained_peak_mb", to_mb(retained_peak_bytes_)},
      {"side_peak_mb", to_mb(side_peak_bytes_)},        {"side_end_mb", to_mb(side_bytes_)},
      {"main_mb", to_mb(store_.main_bytes())},          {"backlog_middle_mb", to_mb(middle_backlog_bytes())},
      {"backlog_end_mb", to_mb(final_backlog_bytes())}, {"faults", all_marks_}};
}

}  // namespace bench::gateway
