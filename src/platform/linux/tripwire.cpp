#include "platform/tripwire.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cinttypes>
#include <csignal>
#include <cstdio>

#include "base/fail.h"
#include "platform/linux/proc.h"
#include "platform/process.h"

// Only the kernel touches the page, by futex calls that wake nobody. They give EFAULT where a load or a store would raise SIGBUS.
namespace wharf::platform {
namespace {

constexpr uint32_t mark = 0x7a5;  // which no database starts with. FUTEX_OP takes 12 bits

// A sign maps one page far past the memory's end, and is never touched. Its offset, which /proc shows, has the tripwire's address
// and a few random bits. Those tell it from an earlier handle's at the same address.
constexpr uint64_t sign_flag = uint64_t{1} << 62;
constexpr int address_bits = 48;

// The offset of a sign, or 0.
uint64_t find_sign(const std::string& process, const File& memory) {
  Description maps;
  if (!maps.open([&] { return open((process + "/maps").c_str(), O_RDONLY | O_CLOEXEC); })) return 0;
  const FileIdentity wanted = memory.status().identity;
  std::string text;
  for (std::array<char, 4096> piece{};;) {
    const ssize_t count = uninterrupted([&] { return read(maps.descriptor(), piece.data(), piece.size()); });
    if (count <= 0) return 0;
    text.append(piece.data(), count);
    for (size_t end; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1)) {
      text[end] = '\0';
      uint64_t offset = 0, inode = 0;
      // NOLINTNEXTLINE(cert-err34-c): the kernel wrote these numbers
      if (std::sscanf(text.c_str(), "%*s r--s %" SCNx64 " %*s %" SCNu64, &offset, &inode) == 2 &&
          inode == wanted.inode && offset >= sign_flag)
        return offset;
    }
  }
}

// Whether the process has a private page at that address, in memory or in swap.
std::optional<bool> has_private_page(const std::string& process, uint64_t address) {
  constexpr uint64_t present = uint64_t{1} << 63, swapped = uint64_t{1} << 62, of_a_file = uint64_t{1} << 61;
  Description pages;
  if (!pages.open([&] { return open((process + "/pagemap").c_str(), O_RDONLY | O_CLOEXEC); }))
    return std::nullopt;
  uint64_t entry = 0;
  const auto offset = static_cast<off_t>(address / getpagesize() * sizeof entry);
  if (uninterrupted([&] { return pread(pages.descriptor(), &entry, sizeof entry, offset); }) != sizeof entry)
    return std::nullopt;
  return (entry & (present | swapped)) != 0 && (entry & of_a_file) == 0;
}

// When memory is short, the kernel takes a killed process's private pages before its mappings.
bool may_be_killed(const std::string& process) {
  constexpr std::string_view label = "ShdPnd:";
  const std::string status = whole_proc_file((process + "/status").c_str());
  const size_t at = status.find(label);
  return at == std::string::npos ||
         (std::strtoull(&status[at + label.size()], nullptr, 16) >> (SIGKILL - 1)) % 2 == 1;
}

}  // namespace

Tripwire::Tripwire(const File& file) : page_(file.map_privately(sizeof mark)) {
  uint32_t unused = 0;
  const int store = FUTEX_OP(FUTEX_OP_SET, mark, FUTEX_OP_CMP_EQ, 0);
  if (syscall(SYS_futex, &unused, FUTEX_WAKE_OP_PRIVATE, 0, 0L, page_.data(), store) < 0)
    fail(Errc::io, file.path(), "cannot read its first page");
}

bool Tripwire::is_tripped() const noexcept {
  const int saved_errno = errno;
  uint32_t unused = 0;
  const bool differs = syscall(SYS_futex, page_.data(), FUTEX_CMP_REQUEUE_PRIVATE, 0, 0L, &unused, mark) < 0;
  errno = saved_errno;
  return differs;
}

Mapping Tripwire::show_to_holders_of(const File& memory) const {
  const auto address = reinterpret_cast<uintptr_t>(page_.data());
  if (address >> address_bits != 0) return {};
  return memory.map(1, Access::read, sign_flag | (random_u64() << address_bits) % sign_flag | address);
}

// The handle may close meanwhile, so the look counts only if its sign is still there.
Tripwire::State Tripwire::look_in(int process, const File& memory) {
  const std::string directory = process == getpid() ? "/proc/thread-self" : concat("/proc/", process);
  const uint64_t sign = find_sign(directory, memory);
  if (sign == 0) return State::unknown;
  const std::optional<bool> is_intact = has_private_page(directory, sign % (uint64_t{1} << address_bits));
  if (!is_intact || find_sign(directory, memory) != sign) return State::unknown;
  return *is_intact ? State::intact : may_be_killed(directory) ? State::unknown : State::tripped;
}

}  // namespace wharf::platform
