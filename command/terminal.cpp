#include "terminal.h"

#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <utility>

namespace wharf::cli {
namespace {

std::atomic<bool> stopping = false;

[[noreturn]] void fail_stream(const std::string& name, const char* action) {
  const int error = errno;
  if (error == EPIPE) throw OutputClosed{};
  check_not_stopped();
  throw Error(error == ENOSPC || error == EFBIG || error == EDQUOT ? Errc::no_space : Errc::io,
              fmt::format("{}: cannot {}: {}", name, action, std::strerror(error)));
}

}  // namespace

void catch_signals() {
  struct sigaction action {};
  action.sa_handler = [](int /*signal*/) { stopping = true; };
  sigaction(SIGTERM, &action, nullptr);
  action.sa_flags = SA_RESETHAND;
  sigaction(SIGINT, &action, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
}

bool stop_requested() {
  return stopping;
}

void check_not_stopped() {
  if (stop_requested()) throw Error(Errc::interrupted, "interrupted");
}

void write_to(std::FILE* stream, const std::string& name, std::string_view bytes) {
  check_not_stopped();
  if (!bytes.empty() && std::fwrite(bytes.data(), 1, bytes.size(), stream) != bytes.size())
    fail_stream(name, "write");
}

size_t read_from(std::FILE* stream, const std::string& name, std::span<char> into) {
  check_not_stopped();
  const size_t count = std::fread(into.data(), 1, into.size(), stream);
  if (std::ferror(stream) != 0) fail_stream(name, "read");
  check_not_stopped();  // Ctrl-C also ends whoever writes to us, which looks like the end of the input
  return count;
}

void write_out(std::string_view bytes) {
  write_to(stdout, "standard output", bytes);
}

void flush_out() {
  if (std::fflush(stdout) != 0) fail_stream("standard output", "write");
}

void sync_stream(std::FILE* stream, const std::string& name) {
  if (std::fflush(stream) != 0) fail_stream(name, "write");
  if (fsync(fileno(stream)) != 0 && errno != EINVAL) fail_stream(name, "sync");
}

void report_done(const std::string& text) {
  if (std::fputs(text.c_str(), stdout) == EOF || std::fflush(stdout) != 0) std::fputs(text.c_str(), stderr);
}

std::string size_text(double bytes) {
  if (bytes < 1024) return fmt::format("{:.0f} B", bytes);
  const char* unit = "KMGT";
  for (bytes /= 1024; bytes >= 1024 && unit[1] != 0; bytes /= 1024) ++unit;
  return fmt::format("{:.1f} {}iB", bytes, *unit);
}

void ProgressBar::show(const Progress& progress) {
  constexpr std::chrono::milliseconds redraw_interval(200);
  constexpr size_t width = 24;
  check_not_stopped();
  const Clock::time_point now = Clock::now();
  const bool new_phase = progress.phase != phase_;
  if (new_phase) {
    phase_ = progress.phase;
    phase_began_ = now;
  }
  if (now - drawn_at_ < redraw_interval && !(new_phase && visible_)) return;
  drawn_at_ = now;
  if (isatty(STDERR_FILENO) == 0) return;

  const auto done = static_cast<double>(progress.done_bytes);
  const auto total = static_cast<double>(progress.total_bytes);
  std::string line = phase_;
  if (total > 0) {
    line += fmt::format(" [{:<{}}] {:3.0f}%", std::string(static_cast<size_t>(width * done / total), '#'),
                        width, 100 * done / total);
  }
  if (const double seconds = std::chrono::duration<double>(now - phase_began_).count();
      done > 0 && seconds > 0) {
    line += fmt::format("  {}  {}/s", size_text(done), size_text(done / seconds));
    if (total > 0) line += fmt::format("  {:.0f} s left", seconds * (total - done) / done);
  }
  std::fputs(("\r" + line + "\x1b[K").c_str(), stderr);
  visible_ = true;
}

void ProgressBar::wipe() {
  if (std::exchange(visible_, false)) std::fputs("\r\x1b[K", stderr);
}

}  // namespace wharf::cli
