// The three kinds of file that the VFS gives SQLite.
#pragma once

#include <string>

#include "sqlite/api.h"

namespace wharf::sqlite {

class MainFile;

// What SQLite allocates for each.
struct File : sqlite3_file {
  MainFile* main;        // a journal's may be null
  std::string* journal;  // serves only savepoints and rollbacks, so it need not outlive the process
};

// For SQLite's calls that find a URI's parameters. They read around the name, and a wrapping VFS may have copied a plain one.
inline const char* uri_of(const char* path, int flags) {
  return (flags & SQLITE_OPEN_URI) != 0 ? path : nullptr;
}

bool is_main_file(const sqlite3_file* file);
void open_main_file(const char* path, int flags, sqlite3_file* file);
MainFile* main_file_of(sqlite3* connection);  // null unless its main database is on Wharf
void open_journal(MainFile* main, sqlite3_file* file);
bool offer_wal(const char* wal_path);  // as SQLite gave it. True if that file is to be said to exist
void open_wal(MainFile& main, sqlite3_file* file);

}  // namespace wharf::sqlite
