// The simulator's File::create_unnamed. Like any file, it can fill up, fail a call or be misread.
#include "platform/file.h"

namespace wharf::platform {

File File::create_unnamed(const Path& /*beside*/) {
  return anonymous("scratch");
}

}  // namespace wharf::platform
