#include "gateway/timeline.h"

#include <cstdlib>

#include "harness/system.h"

namespace bench::gateway {
namespace {

constexpr uint64_t samples_per_second = 10;

}  // namespace

Timeline::Timeline(const Board& board, const Store& store) : board_(board), store_(store) {
  const auto& path = board.settings.timeline;
  if (path.empty()) return;
  file_.open(path);
  file_ << "second,commits,p50_ms,p99_ms,max_ms,log_mb,backlog_mb,side_mb,log_resets,main_mb,retained_mb,"
           "load,faults"
        << std::endl;
  if (!file_) throw std::runtime_error("cannot write " + path.string());
}

void Timeline::tick(uint64_t time_ns) {
  const uint64_t due = (time_ns - board_.start_ns) * samples_per_second / second_ns;
  if (due == samples_due_) return;
  sample(time_ns);
  const uint64_t per_row = samples_per_second * board_.settings.row_seconds;
  if (due / per_row > samples_due_ / per_row) write_row(due / samples_per_second);
  samples_due_ = due;
}

void Timeline::mark(const std::string& text) {
  ++recent_marks_[text];
  ++all_marks_[text];
}

void Timeline::sample(uint64_t time_ns) {
  const wharf::Stats stats = board_.stats->value_or(wharf::Stats{});
  samples_.push_back({time_ns, allocated_bytes(store_.log_path()), store_.side_bytes(), stats.retained_bytes,
                      stats.backlog_bytes, stats.log_resets});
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
  const uint64_t commits =
      (committed - std::exchange(committed_before_, committed)) / board_.settings.row_seconds;
  const Sample& latest = samples_.back();
  std::string marks;
  for (const auto& [text, count] : std::exchange(recent_marks_, {})) {
    marks += fmt::format("{}{}={}", marks.empty() ? "" : " ", text, count);
  }
  fmt::print(stderr, "{:4} s {:7} commits/s  p99 {:8.2f} ms  log {:6.1f} MB {:5} resets  {}\n", second,
             commits, to_ms(waits.quantile_ns(0.99)), to_mb(latest.log_bytes), latest.log_resets, marks);
  if (!file_.is_open()) return;
  double load = 0;
  getloadavg(&load, 1);
  file_ << fmt::format("{},{},{},{},{},{},{},{},{},{},{},{:.1f},{}", second, commits,
                       to_ms(waits.quantile_ns(0.5)), to_ms(waits.quantile_ns(0.99)), to_ms(waits.max_ns()),
                       to_mb(latest.log_bytes), to_mb(latest.backlog_bytes), to_mb(latest.side_bytes),
                       latest.log_resets, to_mb(store_.main_bytes()), to_mb(latest.retained_bytes), load,
                       marks)
        << std::endl;
}

uint64_t Timeline::peak(std::span<const Sample> samples, uint64_t Sample::*field) {
  return std::ranges::max(samples, {}, field).*field;
}

uint64_t Timeline::middle_backlog_bytes() const {
  return peak(std::span(samples_).subspan(samples_.size() * 2 / 5, (samples_.size() + 4) / 5),
              &Sample::backlog_bytes);
}

uint64_t Timeline::final_backlog_bytes() const {
  const auto fifth = std::span(samples_).last((samples_.size() + 4) / 5);
  uint64_t total_bytes = 0;
  for (const Sample& sample : fifth) total_bytes += sample.backlog_bytes;
  return total_bytes / fifth.size();
}

Json Timeline::figures_between(uint64_t begin_ns, uint64_t end_ns) const {
  const auto after = [&](uint64_t time_ns) {
    return std::ranges::upper_bound(samples_, time_ns, {}, &Sample::time_ns);
  };
  const std::span<const Sample> samples(after(begin_ns) - 1, after(std::max(begin_ns, end_ns)));
  // The count is one host's, so it may fall at a failover.
  uint64_t resets = 0;
  for (size_t next = 1; next < samples.size(); ++next)
    resets += samples[next].log_resets - std::min(samples[next].log_resets, samples[next - 1].log_resets);
  return {{"log_resets", resets},
          {"log_peak_mb", to_mb(peak(samples, &Sample::log_bytes))},
          {"side_peak_mb", to_mb(peak(samples, &Sample::side_bytes))},
          {"side_end_mb", to_mb(samples.back().side_bytes)}};
}

Json Timeline::figures() const {
  return {{"log_peak_mb", to_mb(peak(samples_, &Sample::log_bytes))},
          {"retained_peak_mb", to_mb(peak(samples_, &Sample::retained_bytes))},
          {"side_peak_mb", to_mb(peak(samples_, &Sample::side_bytes))},
          {"side_end_mb", to_mb(samples_.back().side_bytes)},
          {"main_mb", to_mb(store_.main_bytes())},
          {"backlog_middle_mb", to_mb(middle_backlog_bytes())},
          {"backlog_end_mb", to_mb(final_backlog_bytes())},
          {"faults", all_marks_}};
}

}  // namespace bench::gateway
