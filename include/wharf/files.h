// For tools that handle a database's files, as the command and the drop-in for LMDB do. A program that only keeps rows
// needs none of this.
//
// Root often runs such tools on a user's files, and that user must not steer them elsewhere. So a call that follows only
// *trusted links* fails with Errc::invalid_argument at a symbolic link whose owner is not root, the caller, or the owner
// of its target.
#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "wharf/wharf.h"

namespace wharf {

// Database::open, following only trusted links.
[[nodiscard]] WHARF_API Database open_by_trusted_links(const std::filesystem::path& path,
                                                       const Options& options = {});

// For a library that opens files by name, and would follow any link. They give the path without links, if Database::open
// would follow those, or if they are trusted. The file need not exist.
[[nodiscard]] WHARF_API std::filesystem::path resolve_links(const std::filesystem::path& path);
[[nodiscard]] WHARF_API std::filesystem::path resolve_trusted_links(const std::filesystem::path& path);

// For rows that are copied into a file which exists. Errc::invalid_argument if others may have put it there, and it is one
// of theirs or has readers whom `source` lacks. This drops any fcntl lock that the program has on either.
WHARF_API void check_may_copy_into(const std::filesystem::path& target, const std::filesystem::path& source);

// A new file for rows that are copied or exported. Nobody can read it who cannot read their source, and it gets its name
// only once it is whole and durable. Destroying it first removes it. It follows only trusted links.
class WHARF_API ExportFile {
 public:
  ExportFile(const std::filesystem::path& path, Database& source);
  // It keeps `source` open, so its destruction drops any fcntl lock that the program has on that file.
  ExportFile(const std::filesystem::path& path, const std::filesystem::path& source);
  explicit ExportFile(const std::filesystem::path& path);  // only its owner can read it
  ~ExportFile();

  void append(Bytes bytes);
  [[nodiscard]] std::filesystem::path temporary_path() const;  // for a library that writes files by name
  // It replaces nothing: Errc::invalid_argument if the name is taken.
  void publish();
  // The same, but it replaces a file that begins with these bytes.
  void publish_over(Bytes magic);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Descriptors of a pipe, a device or a path such as /dev/fd/3, for a backup that is a stream. The caller closes them. They
// follow only trusted links. The second refuses a pipe unless it is root's, the caller's, or the owner's of `source`.
[[nodiscard]] WHARF_API int open_input_stream(const std::filesystem::path& path);
[[nodiscard]] WHARF_API int open_output_stream(const std::filesystem::path& path, Database& source);

// A file beside a database that may hold its erased rows, and that Wharf leaves alone since somebody may need it.
struct Leftover {
  enum class Kind { unfinished_copy, other_log };

  std::filesystem::path path;
  Kind kind;
};
[[nodiscard]] WHARF_API std::vector<Leftover> find_leftovers(Database& database);

// Whether the file has any page of a database, even if its header is lost. It may read the whole file.
[[nodiscard]] WHARF_API bool holds_pages(const std::filesystem::path& file);

// Wharf keeps the log of a main file that was deleted while open, since a move to another disk looks the same. This removes
// it, with the other side files. Errc::invalid_argument if the main file still has a name, and Errc::busy if another
// handle has it open.
WHARF_API void remove_side_files(Database& database);

// The files of a database that vanishes with the last process that uses it, even one that is killed. Forked children
// share it. Copies stand for the same files.
class WHARF_API TemporaryFiles {
 public:
  // `path` is a name in an empty directory, which this removes. The files lie on that directory's disk.
  explicit TemporaryFiles(const std::filesystem::path& path, const Options& options = {});

  // True if files with no name could not be made, as without /proc. They then lie at `path`, and the caller removes them.
  [[nodiscard]] bool have_names() const;
  [[nodiscard]] Database open() const;
  // Reads the main file, which is the whole database once every handle has closed. It is short only at the end.
  size_t read(uint64_t offset, std::span<char> into) const;

 private:
  struct State;
  std::shared_ptr<const State> state_;
};

}  // namespace wharf
