#include "sqlite/super_journal.h"

#include <unistd.h>

#include <cerrno>
#include <fstream>

namespace wharf::sqlite {

void SuperJournal::remove_if_unneeded() {
  if (path_.empty()) return;
  std::ifstream list(path_);
  for (std::string journal; std::getline(list, journal, '\0');)
    if (access(journal.c_str(), F_OK) == 0 || errno != ENOENT) return;
  if (list.eof() && !list.bad()) unlink(path_.c_str());
  path_.clear();
}

}  // namespace wharf::sqlite
