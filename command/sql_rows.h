// Copying a SQL database to or from rows. Only the library of SQL on rows can, so that is loaded for it.
#pragma once

#include <filesystem>
#include <memory>

struct sqlite3;

namespace wharf::cli {

class RowsCopy {
 public:
  // It may be a file of SQLite's own, or a database with pages or with rows. It is read as it is now.
  explicit RowsCopy(const std::filesystem::path& source);

  void into_rows(const std::filesystem::path& database) const;           // which must hold no SQL yet
  void into_sqlite_file(const std::filesystem::path& empty_file) const;  // which it does not sync

 private:
  using Connection = std::unique_ptr<sqlite3, int (*)(sqlite3*)>;

  static Connection open(const std::filesystem::path& path, const char* parameters);
  void copy_into(const Connection& target, const std::filesystem::path& blamed) const;

  std::filesystem::path path_;
  Connection source_;
};

}  // namespace wharf::cli
