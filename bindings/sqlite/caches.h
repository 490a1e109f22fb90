// Keeps one connection from trusting pages, or a schema, that it cached in another history.
//
// SQLite keeps its pages while a counter in the file's header stays the same, and its schema while another does. After a
// failover has undone commits, or the table was loaded anew, other commits count up to the same numbers. So this compares
// the file's stamps, which are random, and changes what SQLite is shown of its counters.
//
// A header that is encrypted or has a checksum cannot be changed. A connection to such a file is refused once commits that
// it has seen are gone.
#pragma once

#include "sqlite/stored_file.h"

namespace wharf::sqlite {

class Caches {
 public:
  explicit Caches(std::string path) : path_(std::move(path)) {}

  void note_lock(const StoredFile& file, Snapshot& view, Database database);
  // Alters what SQLite has read under its lock.
  void show(const StoredFile& file, uint64_t offset, std::span<char> read);
  // What to store for a write. It lasts until the next call.
  Bytes to_store(uint64_t offset, Bytes written);
  void note_commit(const StoredFile& file, const Snapshot& view);
  bool has_pages_of(const StoredFile& file) const { return pages_ == file.version(); }
  void note_pages_of(const StoredFile& file) { pages_ = file.version(); }
  void distrust_pages() { pages_.reset(); }

 private:
  struct Schema {
    uint32_t stamp;
    uint32_t shown_counter;
    Point seen_at;  // only if the header is not editable
  };
  void note_schema(const StoredFile& file, const Snapshot& view);
  [[noreturn]] void fail_other_history() const;

  std::string path_;
  std::optional<StoredFile::Version> pages_ = StoredFile::Version{};
  std::optional<Schema> schema_;
  uint32_t schema_lead_ = 0;  // of the counter that SQLite is shown over the one that is stored
  std::string first_page_;
};

}  // namespace wharf::sqlite
