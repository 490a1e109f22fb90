// Under LD_PRELOAD, this takes the place of fcntl, for the sake of strict.h.
//
// A SQLite that is compiled into the program calls nothing of ours. But before it reads or writes a database, every
// SQLite locks the same byte of it, through the C library.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <filesystem>
#include <string>

#include "sqlite/strict.h"

namespace wharf::sqlite {
namespace {

using Control = int (*)(int, int, ...);

constexpr off_t pending_byte = 0x40000000;  // https://sqlite.org/fileformat.html#the_lock_byte_page
constexpr off_t first_shared_byte = pending_byte + 2, shared_bytes = 510;  // all that unix-excl locks

// They are found early, since dlsym is not safe in a signal handler. They are null while other libraries start.
const auto next_fcntl = reinterpret_cast<Control>(dlsym(RTLD_NEXT, "fcntl"));
const auto next_fcntl64 = reinterpret_cast<Control>(dlsym(RTLD_NEXT, "fcntl64"));

bool is_sqlites_first_lock(int command, const void* argument) {
  const auto* const lock = static_cast<const struct flock*>(argument);
  return (command == F_SETLK || command == F_SETLKW) && lock != nullptr && lock->l_type != F_UNLCK &&
         ((lock->l_start == pending_byte && lock->l_len == 1) ||
          (lock->l_start == first_shared_byte && lock->l_len == shared_bytes));
}

int control(Control next, int descriptor, int command, void* argument) {
  if (is_sqlites_first_lock(command, argument) && is_strict()) {
    std::error_code unknown;
    std::fprintf(
        stderr,
        "wharf: %s: is being opened by SQLite's own VFS, which WHARF_SQLITE_STRICT forbids; if the program "
        "has "
        "SQLite compiled in, load wharf.so into it as an extension\n",
        std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), unknown).c_str());
    errno = EPERM;  // which SQLite does not take for another's lock
    return -1;
  }
  return next != nullptr ? next(descriptor, command, argument)
                         : static_cast<int>(syscall(SYS_fcntl, descriptor, command, argument));
}

}  // namespace
}  // namespace wharf::sqlite

// The C library's headers may give either name to the other. Like it, these take a third argument whether or not there is one.
[[gnu::visibility("default")]] int control_file(int descriptor, int command, ...) __asm__("fcntl");
[[gnu::visibility("default")]] int control_file64(int descriptor, int command, ...) __asm__("fcntl64");

int control_file(int descriptor, int command, ...) {
  va_list rest;
  va_start(rest, command);
  void* const argument = va_arg(rest, void*);
  va_end(rest);
  return wharf::sqlite::control(wharf::sqlite::next_fcntl, descriptor, command, argument);
}

int control_file64(int descriptor, int command, ...) {
  va_list rest;
  va_start(rest, command);
  void* const argument = va_arg(rest, void*);
  va_end(rest);
  return wharf::sqlite::control(wharf::sqlite::next_fcntl64, descriptor, command, argument);
}
