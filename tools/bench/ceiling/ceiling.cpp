// The ceiling: what the disk and the scheduler allow. Processes group-commit records of a fixed size, with
// no tree or index, while one more writes random pages as a checkpoint would. It survives no fault and
// checks nothing: it is a yardstick, not a design, and must stay as it is for figures to be comparable.
//
//   dd if=/dev/zero of=DIR/log bs=4k count=64k conv=fsync
//   dd if=/dev/zero of=DIR/main bs=4k count=4M conv=fsync
//   wharf-ceiling DIR rate=25000 pages_per_100=35     (rate=0 saturates; `options` lists the keys)
//
// With the default pages_per_100=0 it is the bare log, which needs no DIR/main.
#include <fcntl.h>
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <cstdio>
#include <cstring>
#include <map>
#include <random>
#include <string>
#include <vector>

namespace {

std::map<std::string, uint64_t> options{
    {"procs", 48},       {"rate", 0},     {"secs", 4},       {"record", 512},      {"work_ns", 5000},
    {"serial_ns", 1500}, {"flushers", 1}, {"direct", 0},     {"pages_per_100", 0}, {"batch", 32},
    {"burst", 0},        {"main_gb", 16}, {"tick_us", 1000}, {"spin_us", 0},       {"run_pages", 1}};

constexpr uint64_t second_ns = 1'000'000'000;
constexpr uint64_t page_bytes = 4096;
constexpr uint64_t log_bytes = 256 << 20;
constexpr uint64_t ring_bytes = 16 << 20;
constexpr uint64_t wait_us_end = 1 << 20;

struct Shared {
  alignas(64) std::atomic<int> lock;
  alignas(64) std::atomic<uint64_t> tail;
  alignas(64) std::atomic<uint64_t> claimed;
  alignas(64) std::atomic<uint64_t> durable;
  std::atomic<unsigned> wake;
  std::atomic<unsigned> flushing;
  alignas(64) std::atomic<uint64_t> flushes;
  alignas(64) std::atomic<uint64_t> pages;
  std::atomic<unsigned> waits_by_us[wait_us_end];
  alignas(4096) char ring[ring_bytes + 65536];
};
Shared* shared;

uint64_t now_ns() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * second_ns + time.tv_nsec;
}

void work_for(uint64_t duration_ns) {
  for (const uint64_t end_ns = now_ns() + duration_ns; now_ns() < end_ns;) continue;
}

void lock() {
  for (int tries = 0; shared->lock.load() != 0 || shared->lock.exchange(1) != 0;) {
    if (++tries % 200 == 0) {
      sched_yield();
    } else {
#ifdef __x86_64__
      __builtin_ia32_pause();
#endif
    }
  }
}

void raise_to(std::atomic<uint64_t>& word, uint64_t value) {
  for (uint64_t seen = word; seen < value && !word.compare_exchange_weak(seen, value);) continue;
}

void flush(int log) {
  const uint64_t end = shared->tail;
  uint64_t next = shared->durable;
  raise_to(shared->claimed, end);
  while (next < end) {
    const uint64_t bytes = std::min(end - next, ring_bytes - next % ring_bytes);
    if (pwrite(log, shared->ring + next % ring_bytes, bytes, static_cast<off_t>(next % log_bytes)) < 0)
      _exit(1);
    next += bytes;
  }
  fdatasync(log);
  raise_to(shared->durable, end);
  shared->flushes++;
  shared->flushing--;
  shared->wake++;
  syscall(SYS_futex, &shared->wake, FUTEX_WAKE, INT_MAX, 0, 0, 0);
}

void await_durable(int log, uint64_t position, uint64_t flushers_max, uint64_t spin_ns) {
  for (unsigned seen = 0; seen = shared->wake, shared->durable < position;) {
    unsigned active = shared->flushing;
    if (shared->claimed < position && active < flushers_max) {
      if (shared->flushing.compare_exchange_strong(active, active + 1)) flush(log);
      continue;
    }
    for (const uint64_t end_ns = now_ns() + spin_ns; shared->wake == seen && now_ns() < end_ns;)
      sched_yield();
    const timespec nap{0, 2'000'000};
    if (shared->wake == seen) syscall(SYS_futex, &shared->wake, FUTEX_WAIT, seen, &nap, 0, 0);
  }
}

void run_worker(uint64_t number, const std::string& directory, uint64_t end_ns) {
  prctl(PR_SET_TIMERSLACK, 1);
  const uint64_t record_bytes = options["record"];
  const uint64_t work_ns = options["work_ns"];
  const uint64_t serial_ns = options["serial_ns"];
  const uint64_t flushers_max = options["flushers"];
  const uint64_t spin_ns = options["spin_us"] * 1000;
  const auto rate = static_cast<double>(options["rate"]);
  const int log = open((directory + "/log").c_str(), O_RDWR | (options["direct"] != 0 ? O_DIRECT : 0));
  std::mt19937_64 random(number);
  std::exponential_distribution<> gap_ns(rate > 0 ? rate / 1e9 / static_cast<double>(options["procs"]) : 1);
  for (uint64_t due_ns = now_ns(); now_ns() < end_ns;) {
    if (rate > 0) {
      due_ns += static_cast<uint64_t>(gap_ns(random));
      const timespec due{static_cast<time_t>(due_ns / second_ns), static_cast<long>(due_ns % second_ns)};
      clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, nullptr);
    } else {
      due_ns = now_ns();
    }
    work_for(work_ns);
    lock();
    work_for(serial_ns);
    std::memset(shared->ring + shared->tail % ring_bytes, static_cast<int>(number), record_bytes);
    const uint64_t position = shared->tail += record_bytes;
    shared->lock = 0;
    await_durable(log, position, flushers_max, spin_ns);
    shared->waits_by_us[std::min((now_ns() - due_ns) / 1000, wait_us_end - 1)]++;
  }
}

// Writes `run` at each of `pages`.
void write_pages(int file, const std::vector<uint64_t>& pages, const std::vector<char>& run,
                 uint64_t end_ns) {
  for (size_t index = 0, first = 0; index < pages.size() && now_ns() < end_ns; ++index) {
    if (pwrite(file, run.data(), run.size(), static_cast<off_t>(pages[index] * page_bytes)) < 0) _exit(1);
    shared->pages += run.size() / page_bytes;
    if (options["burst"] == 0 && (index + 1 - first >= options["batch"] || index + 1 == pages.size())) {
      sync_file_range(file, static_cast<off_t>(pages[first] * page_bytes),
                      static_cast<off_t>((pages[index] - pages[first]) * page_bytes + run.size()),
                      SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
      first = index + 1;
    }
  }
}

void run_checkpointer(const std::string& directory, uint64_t end_ns) {
  const int file = open((directory + "/main").c_str(), O_RDWR);
  const uint64_t run_pages = options["run_pages"];
  const uint64_t run_count = (options["main_gb"] << 18) / run_pages;
  const std::vector<char> run(run_pages * page_bytes);
  const uint64_t record_bytes = options["record"];
  const uint64_t pages_per_100 = options["pages_per_100"];
  std::mt19937_64 random(now_ns());
  for (uint64_t synced_ns = now_ns(); now_ns() < end_ns;) {
    usleep(options["burst"] != 0 ? 1'000'000 : options["tick_us"]);
    std::vector<uint64_t> pages((shared->tail / record_bytes * pages_per_100 / 100 - shared->pages) /
                                run_pages);
    for (uint64_t& page : pages) page = random() % run_count * run_pages;
    std::sort(pages.begin(), pages.end());
    write_pages(file, pages, run, end_ns);
    if (now_ns() - synced_ns > second_ns) {
      fdatasync(file);
      synced_ns = now_ns();
    }
  }
}

void print_figures() {
  uint64_t commits = 0;
  for (const auto& count : shared->waits_by_us) commits += count;
  const auto total = static_cast<double>(commits);
  const auto quantile_us = [&](double quantile) {
    uint64_t wait_us = 0;
    for (double seen = 0; (seen += shared->waits_by_us[wait_us]) < quantile * total;) ++wait_us;
    return wait_us;
  };
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  const auto cpu_us = static_cast<double>((usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1'000'000 +
                                          usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
  std::printf(
      "=> %lu commits/s p50=%lu p99=%lu p99.9=%lu max=%lu us, %.1f per flush, %lu pages/s, %.0f us "
      "cpu/commit\n",
      commits / options["secs"], quantile_us(0.5), quantile_us(0.99), quantile_us(0.999), quantile_us(1),
      total / static_cast<double>(shared->flushes), shared->pages / options["secs"], cpu_us / total);
}

bool set_option(const std::string& argument) {
  const size_t equals = argument.find('=');
  const auto option = options.find(argument.substr(0, equals));
  if (equals == std::string::npos || option == options.end()) return false;
  option->second = std::strtoul(argument.c_str() + equals + 1, nullptr, 10);
  std::printf("%s ", argument.c_str());
  return true;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 2 || !std::all_of(arguments + 2, arguments + argument_count, set_option)) {
    std::fputs("usage: wharf-ceiling DIR [KEY=NUMBER...]\nkeys:", stderr);
    for (const auto& [key, value] : options) std::fprintf(stderr, " %s=%lu", key.c_str(), value);
    std::fputs("\n", stderr);
    return 2;
  }
  std::fflush(stdout);
  const std::string directory = arguments[1];
  shared = static_cast<Shared*>(mmap(nullptr, sizeof *shared, PROT_READ | PROT_WRITE,
                                     MAP_SHARED | MAP_ANONYMOUS | MAP_POPULATE, -1, 0));
  const uint64_t end_ns = now_ns() + options["secs"] * second_ns;
  for (uint64_t number = 0; number < options["procs"]; ++number) {
    if (fork() == 0) run_worker(number, directory, end_ns), _exit(0);
  }
  if (options["pages_per_100"] != 0 && fork() == 0) run_checkpointer(directory, end_ns), _exit(0);
  while (wait(nullptr) > 0) continue;
  print_figures();
}
