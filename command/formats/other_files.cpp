#include "formats/other_files.h"

#include <array>

#include "formats/dump.h"

namespace wharf::cli {
namespace {

using namespace std::string_view_literals;

struct Kind {
  size_t offset;
  std::string_view mark;
  const char* description;
};

constexpr const char* berkeley = "a Berkeley DB database; load the output of `db_dump FILE`";
constexpr const char* web_page = "a web page; if it came from a download, that may have failed";
constexpr const char* sql =
    "SQL, such as SQLite's .dump; load one table at a time, from `sqlite3 -json` or `sqlite3 -csv -header`, "
    "with --table and --key";

// A Wharf database carries LMDB's mark too, so it comes first.
constexpr auto kinds = std::to_array<Kind>({
    {0, "\x89Wharf\r\n", "a Wharf database; load the output of `wharf dump FILE`"},
    {8, "WharfBak", "a Wharf backup; use `wharf restore`"},
    {0, "SQLite format 3\0"sv,
     "a SQLite database; `wharf import` converts it for SQLite's programs. To load one of its tables as "
     "rows, "
     "pipe in `sqlite3 -json FILE 'select * from TABLE'`, with --table and --key"},
    {16, "\xDE\xC0\xEF\xBE", "an LMDB database; load the output of `(mdb_dump FOLDER; mdb_dump -a FOLDER)`"},
    {12, "\x62\x31\x05\0"sv, berkeley},
    {12, "\x61\x15\x06\0"sv, berkeley},
    {0, "\x1F\x8B", "compressed with gzip; pipe it in through `zcat`"},
    {0, "\x28\xB5\x2F\xFD", "compressed with zstd; pipe it in through `zstdcat`"},
    {0, "\xFD\x37zXZ\0"sv, "compressed with xz; pipe it in through `xzcat`"},
    {4, "1AY&SY", "compressed with bzip2; pipe it in through `bzcat`"},
    {0, "PK\x03\x04", "a ZIP archive or a spreadsheet; unpack it, or save the sheet as CSV"},
    {0, "\xD0\xCF\x11\xE0", "an Office document; save the sheet as CSV"},
    {0, "PAR1\x15", "a Parquet file; export it as CSV or JSON"},
    {0, "%PDF-", "a PDF document; export its table as CSV"},
    {0, "<?xml ", "XML; convert it to CSV or JSON"},
    {0, "<!DOCTYPE html", web_page},
    {0, "<!doctype html", web_page},
    {0, "<html", web_page},
    {0, "PRAGMA foreign_keys", sql},
    {0, "BEGIN TRANSACTION;", sql},
    {0, "CREATE TABLE ", sql},
});

}  // namespace

void refuse_other_file(std::string_view start) {
  for (const auto& [offset, mark, description] : kinds) {
    if (start.size() > offset && start.substr(offset).starts_with(mark))
      reject(std::string("the input is ") + description);
  }
}

}  // namespace wharf::cli
