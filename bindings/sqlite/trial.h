// A connection in memory, on which we learn where this SQLite keeps what no call of it tells.
#pragma once

#include "sqlite/api.h"

namespace wharf::sqlite {

class Trial {
 public:
  Trial();
  Trial(const Trial&) = delete;
  Trial& operator=(const Trial&) = delete;
  ~Trial();

  sqlite3* get() const { return is_open_ ? connection_ : nullptr; }
  static const sqlite3_vfs& vfs();

 private:
  sqlite3* connection_ = nullptr;
  bool is_open_ = false;
};

bool is_in_trial();  // on this thread. The program's automatic extensions run on it, and may attach files

}  // namespace wharf::sqlite
