// The bytes of a SQLite file, as the rows of one table. docs/guide/sqlite.md gives the format.
#pragma once

#include <array>
#include <span>

#include "wharf/wharf.h"

namespace wharf::sqlite {

inline constexpr std::string_view table_name = "sqlite.pages";

// Call `open` with each snapshot or transaction, before passing that to any other method.
class StoredFile {
 public:
  explicit StoredFile(std::string path) : path_(std::move(path)) {}

  void open(Snapshot& view);
  uint64_t size() const { return head_.size; }
  uint64_t version() const { return head_.version; }  // each commit that changes the file raises it

  void read(Snapshot& view, uint64_t offset, std::span<char> out) const;  // zeros past the end

  void write(Transaction& writer, uint64_t offset, Bytes bytes);
  void truncate(Transaction& writer, uint64_t size);
  // A transaction that has used either ends with one of these.
  void prepare_commit(Transaction& writer);
  void undo(Transaction& writer);

  // Stores a whole file of any size, atomically. `read` fills its span from an offset.
  static void load(BulkLoader loader, uint64_t size,
                   const std::function<void(uint64_t, std::span<char>)>& read);

 private:
  // SQLite's header changes in every commit, and the rest of its first page hardly ever. So it is kept here.
  struct Head {
    uint32_t layout = 1;
    std::array<char, 100> header{};
    uint64_t size = 0;
    uint64_t version = 0;

    void set_header(uint64_t offset, Bytes bytes);
    Bytes bytes() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }
  };

  void begin_change(Transaction& writer);
  void write_row(Transaction& writer, uint64_t row, size_t start, Bytes bytes);
  void read_row(Snapshot& view, uint64_t row, char* out) const;
  [[noreturn]] void fail_foreign_row() const;

  std::string path_;
  std::optional<Table> table_;
  Head head_;
  std::optional<Position> opened_at_;  // where those two hold
  std::optional<Savepoint> before_changes_;
  mutable std::string row_;
};

}  // namespace wharf::sqlite
