#include "python/disk_waits.h"

#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/statfs.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <thread>

#include "api/for_bindings.h"

// The linker's --wrap gives these their meaning.
// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming)
extern "C" ssize_t __real_pread(int descriptor, void* into, size_t bytes, off_t offset);
extern "C" ssize_t __wrap_pread(int descriptor, void* into, size_t bytes, off_t offset) {
  return wharf::python::Reading::read(descriptor, into, bytes, offset);
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)

// See platform/mapped_reads.h.
extern "C" bool wharf_thread_avoids_page_faults() {
  return wharf::python::Reading::could_release_gil();
}

namespace wharf::python {
namespace {

constexpr auto turn_check_interval = std::chrono::microseconds(200);

thread_local Reading* under_way = nullptr;

bool has_other_threads() {
  PyThreadState* const own = PyThreadState_Get();
  return PyThreadState_Next(own) != nullptr ||
         PyInterpreterState_ThreadHead(PyThreadState_GetInterpreter(own)) != own;
}

// A read that is too long to ask about is worth the release in any case.
bool mincore_says_cached(int descriptor, size_t bytes, off_t offset) {
  static const size_t page_bytes = getpagesize();
  const size_t before = offset % page_bytes, pages = (before + bytes + page_bytes - 1) / page_bytes;
  std::array<unsigned char, 64> states{};
  if (pages > states.size()) return false;
  void* const start =
      mmap(nullptr, before + bytes, PROT_NONE, MAP_SHARED, descriptor, offset - static_cast<off_t>(before));
  if (start == MAP_FAILED) return true;
  const bool is_known = mincore(start, before + bytes, states.data()) == 0;
  munmap(start, before + bytes);
  return !is_known || std::all_of(states.begin(), states.begin() + pages,
                                  [](unsigned char state) { return state % 2 == 1; });
}

// For a file system without RWF_NOWAIT. To a user who may not write a file, Linux calls every page cached, even past its end.
bool seems_cached(int descriptor, size_t bytes, off_t offset) {
  constexpr off_t past_any_end = off_t{1} << 62;
  if (struct statfs mount{}; fstatfs(descriptor, &mount) == 0 && mount.f_type == TMPFS_MAGIC) return true;
  return may_make_unusual_calls() && mincore_says_cached(descriptor, bytes, offset) &&
         !mincore_says_cached(descriptor, 1, past_any_end);
}

}  // namespace

bool Turn::wait_until_free() noexcept {
  ++waiters_;
  while (is_taken_ && forks_ == fork_count() && !is_exiting())
    deaf_without_gil([] { std::this_thread::sleep_for(turn_check_interval); });
  --waiters_;
  return !is_taken_;
}

Reading::Reading(Turn& turn) : turn_(turn) {
  under_way = this;
}

Reading::~Reading() {
  under_way = nullptr;
  if (saved_ == nullptr) return;
  restore_thread(saved_);
  turn_.is_taken_ = false;
}

bool Reading::has_released_gil() {
  return under_way != nullptr && under_way->saved_ != nullptr;
}

bool Reading::could_release_gil() {
  return under_way != nullptr && under_way->may_release_gil();
}

// A waiter would starve if it got the GIL only while the turn was taken again.
bool Reading::may_release_gil() const {
  return saved_ == nullptr && turn_.waiters_ == 0 && has_other_threads();
}

void Reading::release_gil() {
  turn_.is_taken_ = true;
  turn_.forks_ = fork_count();
  saved_ = PyEval_SaveThread();
}

ssize_t Reading::read(int descriptor, void* into, size_t bytes, off_t offset) {
  if (could_release_gil()) {
    const iovec buffer{into, bytes};
    const ssize_t cached = preadv2(descriptor, &buffer, 1, offset, RWF_NOWAIT);
    if (cached == static_cast<ssize_t>(bytes)) return cached;
    if (cached >= 0 || errno == EAGAIN || !seems_cached(descriptor, bytes, offset)) under_way->release_gil();
  }
  return __real_pread(descriptor, into, bytes, offset);
}

char* NewBytes::allocate(size_t bytes) {
  if (Reading::has_released_gil()) return copy_.emplace(bytes, '\0').data();
  object_ = own(PyBytes_FromStringAndSize(nullptr, static_cast<Py_ssize_t>(bytes)));
  return PyBytes_AS_STRING(object_.get());
}

}  // namespace wharf::python
