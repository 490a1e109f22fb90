#include "sqlite/super_journal.h"

#include <unistd.h>

#include <cerrno>
#include <fstream>

namespace wharf::sqlite {
namespace {

// The modes TRUNCATE and PERSIST keep a journal that is done with, but empty it or zero its header.
bool may_be_hot(const std::string& journal) {
  if (access(journal.c_str(), F_OK) != 0) return errno != ENOENT;
  std::ifstream file(journal);
  return file.get() != 0 && !file.eof();
}

}  // namespace

void SuperJournal::remove_if_unneeded() {
  if (path_.empty()) return;
  std::ifstream list(path_);
  for (std::string journal; std::getline(list, journal, '\0');)
    if (may_be_hot(journal)) return;
  if (list.eof() && !list.bad()) unlink(path_.c_str());
  path_.clear();
}

}  // namespace wharf::sqlite
