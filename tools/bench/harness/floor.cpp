#include "harness/floor.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <future>
#include <numeric>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "harness/clock.h"
#include "harness/failure.h"

namespace bench {
namespace {

using Times = std::vector<double>;  // in nanoseconds

constexpr size_t record_bytes = 512;
constexpr size_t block_bytes = 4096;
constexpr size_t large_bytes = 96 << 10;
constexpr size_t lane_bytes = 1 << 20;  // of the file, for each flush in flight
constexpr size_t depth_max = 4;
constexpr size_t wakes = 200;
constexpr double waits_per_second = 100'000;  // that are modelled, for each second of measuring
constexpr double load_max = 0.9;              // above which the waits do not settle

alignas(block_bytes) const std::array<char, large_bytes> payload = [] {
  std::array<char, large_bytes> bytes{};
  std::ranges::generate(bytes, std::minstd_rand());
  return bytes;
}();

double mean(const Times& times) {
  return std::reduce(times.begin(), times.end()) / static_cast<double>(times.size());
}

double quantile(Times times, double share) {
  const auto nth = times.begin() + static_cast<ptrdiff_t>(share * static_cast<double>(times.size() - 1));
  std::ranges::nth_element(times, nth);
  return *nth;
}

// A write that its caller polls for, so that the processor does not halt and need waking.
bool polled_write(int file, size_t size, off_t offset) {
  thread_local io_uring_params ring{};
  thread_local const auto handle = static_cast<int>(syscall(SYS_io_uring_setup, 1, &ring));
  const auto map = [](off_t part) {
    return mmap(nullptr, block_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, handle, part);
  };
  thread_local void* const queues = map(IORING_OFF_SQ_RING);
  thread_local void* const entry = map(IORING_OFF_SQES);
  if (queues == MAP_FAILED || entry == MAP_FAILED) return false;
  const auto at = [](unsigned place) -> void* { return static_cast<char*>(queues) + place; };
  const auto word = [&](unsigned place) { return std::atomic_ref(*static_cast<unsigned*>(at(place))); };
  io_uring_sqe& request = *static_cast<io_uring_sqe*>(entry) = {};
  request.opcode = IORING_OP_WRITE;
  request.fd = file;
  request.off = offset;
  request.addr = reinterpret_cast<uintptr_t>(payload.data());
  request.len = size;
  const unsigned number = word(ring.sq_off.tail)++;
  if (syscall(SYS_io_uring_enter, handle, 1, 0, 0, nullptr, 0) != 1) return false;
  while (word(ring.cq_off.tail) == number) sched_yield();
  const int result = static_cast<io_uring_cqe*>(at(ring.cq_off.cqes))[number % ring.cq_entries].res;
  ++word(ring.cq_off.head);
  return std::cmp_equal(result, size);
}

// One way to make a durable write. Each ends in fdatasync, so that an imitation of a slower disk slows all.
struct Way {
  int file;
  bool polled;
  size_t size;

  // Empty if the system refuses it.
  Times time(double seconds, size_t lane = 0) const {
    Times times;
    const uint64_t end_ns = now_ns() + from_seconds(seconds);
    for (uint64_t begin_ns = now_ns(); begin_ns < end_ns || times.empty();) {
      const auto offset = static_cast<off_t>(lane * lane_bytes + times.size() % (lane_bytes / size) * size);
      const bool written =
          polled ? polled_write(file, size, offset) : pwrite(file, payload.data(), size, offset) > 0;
      if (!written || fdatasync(file) != 0) return {};
      const uint64_t before_ns = std::exchange(begin_ns, now_ns());
      times.push_back(static_cast<double>(begin_ns - before_ns));
    }
    return times;
  }
};

// Small writes keep the page cache's folios small.
int filled_file(const std::filesystem::path& directory) {
  std::string path = directory / "floor-XXXXXX";
  const int file = checked(mkstemp(path.data()), "create " + path);
  unlink(path.c_str());
  for (size_t done = 0; done < depth_max * lane_bytes; done += block_bytes)
    checked(write(file, payload.data(), block_bytes), "write " + path);
  checked(fsync(file), "sync " + path);
  return file;
}

Way quickest_way(const std::filesystem::path& directory, double seconds) {
  const int cached = filled_file(directory);
  const int direct = filled_file(directory);
  posix_fadvise(direct, 0, 0, POSIX_FADV_DONTNEED);
  fcntl(direct, F_SETFL, O_DIRECT);
  const std::array ways = {Way{cached, false, record_bytes}, Way{direct, false, record_bytes},
                           Way{direct, true, record_bytes}, Way{direct, true, block_bytes}};
  Times p90s;
  for (const Way& way : ways) {
    const Times times = way.time(seconds / ways.size());
    p90s.push_back(times.empty() ? INFINITY : quantile(times, 0.9));
  }
  return ways.at(std::ranges::min_element(p90s) - p90s.begin());
}

struct Model {
  Model(const std::filesystem::path& directory, double seconds) {
    const Way way = quickest_way(directory, seconds * 0.3);
    syncs = way.time(seconds * 0.4);
    const Times large = Way{way.file, way.polled, large_bytes}.time(seconds * 0.1);
    if (syncs.empty() || large.empty()) throw std::runtime_error("cannot write in " + directory.string());
    record_ns = std::max(0.0, quantile(large, 0.5) - quantile(syncs, 0.5)) * record_bytes / large_bytes;

    std::vector<std::future<Times>> lanes;
    for (size_t lane = 0; lane < depth_max; ++lane)
      lanes.push_back(std::async(std::launch::async, [=] { return way.time(seconds * 0.2, lane); }));
    double flushes_per_ns = 0;
    for (auto& lane : lanes) {
      if (const Times times = lane.get(); !times.empty()) flushes_per_ns += 1 / mean(times);
    }
    spacing_min_ns = std::min(mean(syncs), 1 / flushes_per_ns);
    time_waking();
  }

  // This thread sleeps on a timer, and then wakes another.
  void time_waking() {
    prctl(PR_SET_TIMERSLACK, 1);
    std::atomic<uint32_t> round = 0;
    std::array<uint64_t, wakes> called_ns{};
    const std::jthread sleeper([&] {
      for (uint32_t seen = 0; seen < wakes;) {
        while (round == seen) syscall(SYS_futex, &round, FUTEX_WAIT, seen, nullptr);
        seen = round;
        wake.push_back(static_cast<double>(now_ns() - called_ns.at(seen - 1)));
      }
    });
    for (uint64_t& call_ns : called_ns) {
      const uint64_t due_ns = now_ns() + millisecond_ns / 2;
      sleep_until(due_ns);
      call_ns = now_ns();
      late.push_back(static_cast<double>(call_ns - due_ns));
      ++round;
      syscall(SYS_futex, &round, FUTEX_WAKE, 1);
    }
  }

  // Up to `depth` flushes are in flight, each as quick as a lone one. Each takes every commit that is ready.
  Times waits(size_t writers, double rate, size_t depth, size_t count) const {
    const double spacing =
        depth == 1 ? 0 : std::max(spacing_min_ns, quantile(syncs, 0.5) / static_cast<double>(depth));
    std::mt19937_64 random(1);
    std::exponential_distribution gap(rate / 1e9 / static_cast<double>(writers));
    const auto any = [&](const Times& times) { return times[random() % times.size()]; };
    Times waits, due(writers), lanes(depth);
    for (double& time : due) time = gap(random);
    Times ready = due;
    double start = -spacing;
    for (size_t flush = 0; waits.size() < count; ++flush) {
      double& end = *std::ranges::min_element(lanes);
      start = std::max({std::ranges::min(ready), end, start + spacing});
      const auto records = std::ranges::count_if(ready, [&](double time) { return time <= start; });
      end = start + syncs[flush % syncs.size()] + static_cast<double>(records) * record_ns;
      for (size_t writer = 0; writer < writers; ++writer) {
        if (ready[writer] > start) continue;
        waits.push_back(end + any(wake) - due[writer]);
        due[writer] += gap(random);
        ready[writer] = due[writer] > end ? due[writer] + any(late) : end;
      }
    }
    return waits;
  }

  Times syncs;  // in the order measured
  Times late, wake;
  double record_ns = 0;       // what each record adds to a flush
  double spacing_min_ns = 0;  // of flushes that overlap
};

}  // namespace

Floor measure_floor(const std::filesystem::path& directory, size_t writers, double rate, double seconds) {
  const Model model(directory, seconds);
  const auto crowd = static_cast<double>(writers);
  Floor floor{.ideal_per_s = crowd * 1e9 / (mean(model.syncs) + crowd * model.record_ns)};
  if (rate == 0 || rate > load_max * floor.ideal_per_s) return floor;
  for (size_t depth = 1; depth <= depth_max; ++depth) {
    const Times waits =
        model.waits(writers, rate, depth, writers + static_cast<size_t>(waits_per_second * seconds));
    if (const double p99_ms = quantile(waits, 0.99) / 1e6; depth == 1 || p99_ms < floor.p99_ms)
      floor = {quantile(waits, 0.5) / 1e6, p99_ms, floor.ideal_per_s};
  }
  return floor;
}

}  // namespace bench
