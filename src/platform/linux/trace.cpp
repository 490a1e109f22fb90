#include "platform/trace.h"

#ifdef WHARF_TRACE
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <span>
#include <string>

#include "platform/process.h"

namespace wharf::platform {
namespace {

struct Mark {
  Nanos time;
  char stage[8];
  uint64_t host;
  uint64_t subject;
  uint64_t detail;
};

// The file is sparse and mapped, so a mark costs no system call and outlasts a kill. It is empty if tracing is off.
std::span<Mark> map_marks() {
  constexpr size_t marks_max = 1 << 22, bytes = marks_max * sizeof(Mark);
  const char* const folder = std::getenv("WHARF_TRACE");
  if (folder == nullptr) return {};
  std::string path = std::string(folder) + "/thread-XXXXXX";
  const int file = mkostemp(path.data(), O_CLOEXEC);
  if (file < 0) return {};
  void* const marks =
      ftruncate(file, bytes) == 0 ? mmap(nullptr, bytes, PROT_WRITE, MAP_SHARED, file, 0) : MAP_FAILED;
  close(file);
  return marks == MAP_FAILED ? std::span<Mark>() : std::span(static_cast<Mark*>(marks), marks_max);
}

}  // namespace

void trace(const char* stage, uint64_t host, uint64_t subject, uint64_t detail) noexcept {
  thread_local std::span<Mark> room;
  thread_local uint64_t forks = UINT64_MAX;
  if (forks != fork_count()) {
    forks = fork_count();
    room = map_marks();
  }
  if (room.empty()) return;
  room.front() = {now(), {}, host, subject, detail};
  std::memcpy(room.front().stage, stage, strnlen(stage, sizeof Mark::stage));
  room = room.subspan(1);
}

}  // namespace wharf::platform
#endif
