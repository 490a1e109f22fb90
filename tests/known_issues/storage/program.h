// What the programs in these scripts share.
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>
#include <wharf/operations.h>
#include <wharf/wharf.h>

#include <cstdio>
#include <cstring>
#include <fstream>

using namespace wharf;
using std::string;
using std::to_string;

inline const bool control = getenv("CONTROL") != nullptr && getenv("CONTROL") == string("1");

[[noreturn]] inline void end_with(int status, const string& words) {
  puts(words.c_str());
  fflush(stdout);
  _exit(status);
}
[[noreturn]] inline void right(const string& words) {
  end_with(0, words);
}
[[noreturn]] inline void wrong(const string& words) {
  end_with(1, words);
}
[[noreturn]] inline void cannot(const string& words) {
  end_with(77, words);
}

inline string key(long number) {
  char text[24];
  snprintf(text, sizeof text, "%010ld", number);
  return text;
}

inline string said(const Error& error) {
  return string(to_string(error.code())) + " (" + error.what() + ")";
}

inline long count_rows(Snapshot& snapshot, Table table) {
  long rows = 0;
  for (Row row : snapshot.scan(table)) ++rows;
  return rows;
}

// As `ulimit -v` does: the process may map only so much more than it has now.
inline void limit_memory(long more_bytes) {
  long pages = 0;
  std::ifstream("/proc/self/statm") >> pages;
  const rlimit limit{rlim_t(pages * sysconf(_SC_PAGESIZE) + more_bytes), RLIM_INFINITY};
  if (pages == 0 || setrlimit(RLIMIT_AS, &limit) != 0) cannot("the address space cannot be limited");
}

// Stands for a cache of the program's own, which it drops when memory runs out.
struct OwnCache {
  size_t bytes = size_t{1} << 30;
  char* start = static_cast<char*>(mmap(nullptr, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  void drop(size_t part = SIZE_MAX) {
    part = std::min(part, bytes);
    bytes -= part;
    if (part != 0) munmap(start + bytes, part);
  }
};
