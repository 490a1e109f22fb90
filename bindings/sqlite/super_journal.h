// SQLite deletes a failed commit's super-journal as it rolls back a journal that names it, and none of ours does.
#pragma once

#include <string>

namespace wharf::sqlite {

class SuperJournal {
 public:
  void note(const char* path) { path_ = path; }
  // Call it outside a commit. The file stays while it lists a hot journal, which would pass for committed without it.
  void remove_if_unneeded();

 private:
  std::string path_;
};

}  // namespace wharf::sqlite
