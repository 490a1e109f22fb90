#pragma once
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <string_view>
namespace trc {
enum { ordered, done, fbegin, fwritten, fdurable, sendbegin, sent, recv, appended, acksent, ackrecv, released, kinds };
constexpr uint64_t cap = 1 << 21;
struct Ev { uint64_t t, n; };
struct Buf { alignas(128) std::atomic<uint64_t> count; alignas(128) Ev ev[cap]; };
inline Buf* bufs() {
  static Buf* b = [] () -> Buf* { const char* p = getenv("TRACE"); if (!p) return nullptr; int f = open(p, O_RDWR | O_CREAT, 0644);
    if (ftruncate(f, sizeof(Buf) * kinds * 3)) abort(); void* m = mmap(0, sizeof(Buf) * kinds * 3, 3, MAP_SHARED, f, 0); close(f); return (Buf*)m; }();
  return b;
}
inline uint64_t now() { timespec s; clock_gettime(CLOCK_MONOTONIC, &s); return s.tv_sec * 1000000000ull + s.tv_nsec; }
inline void ev(int kind, int host, uint64_t n) {
  Buf* b = bufs(); if (!b) return; b += host * kinds + kind; uint64_t i = b->count++; if (i < cap) b->ev[i] = {now(), n};
}
inline int of_path(std::string_view p) { return p.find("standbys/b") != p.npos ? 1 : p.find("standbys/c") != p.npos ? 2 : 0; }
inline int of_name(std::string_view p) { return p.empty() ? 0 : (p[0] - 'a') % 3; }
// VARIANTS=0,1,3 : bit masks that take turns every 250 ms
inline unsigned variant() {
  static struct V { unsigned m[32]; int n = 0; V() { char* p = getenv("VARIANTS"); while (p && *p) { m[n++] = strtoul(p, &p, 10); if (*p) ++p; } } } v;
  return v.n ? v.m[now() / 250000000 % v.n] : 0;
}
inline bool on(unsigned bit) { return variant() & bit; }
}
