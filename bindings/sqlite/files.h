// The two kinds of file that the VFS gives SQLite.
#pragma once

#include <cstddef>

#include "sqlite/api.h"

namespace wharf::sqlite {

class MainFile;

// What SQLite allocates for each.
struct File : sqlite3_file {
  MainFile* main;
};

void open_main_file(const char* path, int flags, sqlite3_file* file);
sqlite3_file* wharf_file_in(
    sqlite3_file* main);  // which a program's own VFS may wrap; null if it is not on Wharf
MainFile* main_file_of(sqlite3* connection);  // null unless its main database is on Wharf
void open_journal(sqlite3_file* main, sqlite3_file* file);

}  // namespace wharf::sqlite
