#include "lmdb/errors.h"

#include <pthread.h>
#include <syslog.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstring>
#include <system_error>

#include "wharf/error.h"

namespace wharf::lmdb {
namespace {

struct Refusal {
  int code;
  std::string detail;
};

// In order, from MDB_KEYEXIST.
constexpr std::array descriptions = {"MDB_KEYEXIST: the key is already there",
                                     "MDB_NOTFOUND: there is no such key or database",
                                     "MDB_PAGE_NOTFOUND: a page is missing",
                                     "MDB_CORRUPTED: stored bytes are damaged",
                                     "MDB_PANIC: the environment has failed",
                                     "MDB_VERSION_MISMATCH: the file has another version",
                                     "MDB_INVALID: the file is not a usable database",
                                     "MDB_MAP_FULL: the map is full",
                                     "MDB_DBS_FULL: too many databases are open",
                                     "MDB_READERS_FULL: there are too many readers",
                                     "MDB_TLS_FULL: too many environments are open",
                                     "MDB_TXN_FULL: the transaction is too large",
                                     "MDB_CURSOR_FULL: the tree is too deep",
                                     "MDB_PAGE_FULL: a page has no room",
                                     "MDB_MAP_RESIZED: another process has grown the map",
                                     "MDB_INCOMPATIBLE: the operation does not suit this database",
                                     "MDB_BAD_RSLOT: a reader slot was reused",
                                     "MDB_BAD_TXN: the transaction cannot be used",
                                     "MDB_BAD_VALSIZE: a key, value or name has an unsupported size",
                                     "MDB_BAD_DBI: the database handle is no longer good"};

// LMDB has only codes, so the story of this thread's last failure waits here for mdb_strerror.
thread_local int last_code = MDB_SUCCESS;
thread_local std::array<char, 1024> last_message;

const char* describe(int code) {
  const auto index = static_cast<size_t>(int64_t{code} - MDB_KEYEXIST);
  return index < descriptions.size() ? descriptions[index] : std::strerror(code);
}

int noted(int code, const char* detail) {
  std::snprintf(last_message.data(), last_message.size(), "%s (%s)", describe(code), detail);
  return last_code = code;
}

int code_of(Errc code) {
  switch (code) {
    case Errc::busy:
    case Errc::conflict:  // with a failover
      return EBUSY;
    case Errc::no_space:
      return ENOSPC;
    case Errc::snapshot_expired:
      return MDB_BAD_TXN;
    case Errc::corrupt:
      return MDB_CORRUPTED;
    case Errc::limit_exceeded:
      return MDB_TXN_FULL;
    case Errc::invalid_argument:
      return EINVAL;
    case Errc::not_found:
      return ENOENT;
    case Errc::read_only:
    case Errc::not_primary:
      return EACCES;
    case Errc::incompatible:  // not MDB_INVALID, for which programs delete the file
      return ENOTSUP;
    default:
      return EIO;
  }
}

}  // namespace

void refuse(int code, const std::string& detail) {
  throw Refusal{code, detail};
}

void refuse(int code, const char* detail) {
  throw Refusal{code, detail};
}

// By _exit, so that none of the program's own tidying runs either.
void stop_program(int status, const std::string& cause) {
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
  const std::string message = "Wharf's drop-in for LMDB stops this program: " + cause;
  std::fprintf(stderr, "%s\n", message.c_str());
  syslog(LOG_ERR, "%s", message.c_str());  // a daemon may have no standard error
  _exit(status);
}

int code_of_current_exception() noexcept {
  try {
    throw;
  } catch (const Refusal& refusal) {
    return noted(refusal.code, refusal.detail.c_str());
  } catch (const Error& error) {
    return noted(code_of(error.code()), error.what());
  } catch (const std::system_error& error) {
    return noted(error.code().value(), error.what());
  } catch (const std::exception& error) {
    return noted(ENOMEM, error.what());
  }
}

}  // namespace wharf::lmdb

char* mdb_strerror(int err) {
  using namespace wharf::lmdb;
  return err != MDB_SUCCESS && err == last_code ? last_message.data() : const_cast<char*>(describe(err));
}

char* mdb_version(int* major, int* minor, int* patch) {
  if (major != nullptr) *major = MDB_VERSION_MAJOR;
  if (minor != nullptr) *minor = MDB_VERSION_MINOR;
  if (patch != nullptr) *patch = MDB_VERSION_PATCH;
  return const_cast<char*>(MDB_VERSION_STRING " on Wharf " WHARF_VERSION);
}
