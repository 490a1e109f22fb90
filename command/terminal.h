// The standard streams, signals and progress bars.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <cstdio>
#include <utility>

#include "wharf/operations.h"

namespace wharf::cli {

// Thrown when whoever reads our output has gone, which is no error.
struct OutputClosed {};

// Makes SIGINT and SIGTERM a request to stop. A second SIGINT ends the process at once. A second SIGTERM does not,
// since timeout(1) always sends two.
void catch_signals();
bool stop_requested();
void check_not_stopped();

void write_to(std::FILE* stream, const std::string& name, std::string_view bytes);
size_t read_from(std::FILE* stream, const std::string& name, std::span<char> into);
void write_out(std::string_view bytes);
void flush_out();
// Makes what was written durable, if the stream leads to a file or a disk.
void sync_stream(std::FILE* stream, const std::string& name);
// Tells of work that has taken effect. Neither a signal nor a failed write may make that look undone.
void report_done(const std::string& text);

template <class... Values>
void print(fmt::format_string<Values...> format, Values&&... values) {
  write_out(fmt::format(format, std::forward<Values>(values)...));
}

std::string size_text(double bytes);  // such as "1.5 GiB"

// Draws on standard error if that is a terminal and the work lasts, and wipes itself when done.
class ProgressBar {
 public:
  ProgressBar() = default;
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar() { wipe(); }

  // Throws Errc::interrupted if asked to stop.
  void show(const Progress& progress);
  OnProgress callback() {
    return [this](const Progress& progress) { show(progress); };
  }
  void wipe();

 private:
  using Clock = std::chrono::steady_clock;

  std::string phase_;
  Clock::time_point phase_began_;
  Clock::time_point drawn_at_ = Clock::now();
  bool visible_ = false;
};

// Shows the bytes that have gone by.
class Tally {
 public:
  explicit Tally(std::string_view phase) : progress_{phase} {}

  void add(uint64_t bytes) {
    const uint64_t before = std::exchange(progress_.done_bytes, progress_.done_bytes + bytes);
    if (before >> 20 != progress_.done_bytes >> 20) bar_.show(progress_);
  }

 private:
  ProgressBar bar_;
  Progress progress_;
};

}  // namespace wharf::cli
