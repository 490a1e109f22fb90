#include "sqlite/errors.h"

#include <cstdio>

#include "wharf/error.h"

namespace wharf::sqlite {
namespace {

// Programs delete a file that is called SQLITE_CORRUPT or SQLITE_NOTADB, so neither is ever given. What the engine refuses
// may be sound, as beside another's log or in a sandbox, or may be salvaged.
int code_for(Errc cause, int io_error) {
  switch (cause) {
    case Errc::busy:
    case Errc::interrupted:  // by a ClusterWait
      return SQLITE_BUSY;
    case Errc::no_space:
    case Errc::limit_exceeded:
      return SQLITE_FULL;
    case Errc::corrupt:
      return io_error == SQLITE_CANTOPEN ? io_error : SQLITE_IOERR_DATA;
    case Errc::read_only:
    case Errc::not_primary:
      return SQLITE_READONLY;
    case Errc::outcome_unknown:
      return SQLITE_IOERR_FSYNC;
    default:
      return io_error;
  }
}

int report(int code, const char* message, bool is_routine) {
  sqlite3_log(code, "wharf: %s", message);
  if (!is_routine) std::fprintf(stderr, "wharf: %s\n", message);
  return code;
}

}  // namespace

int report_current_exception(int io_error) noexcept {
  try {
    throw;
  } catch (const Error& error) {
    return report(code_for(error.code(), io_error), error.what(),
                  error.code() == Errc::busy || error.code() == Errc::not_found);
  } catch (const std::bad_alloc&) {
    return SQLITE_IOERR_NOMEM;
  } catch (const std::exception& error) {
    return report(io_error, error.what(), false);
  }
}

}  // namespace wharf::sqlite
