// A backup is a header, then frames in page order, the last of which is an end frame.
//
// Every page in use in the snapshot is in one frame: stored after it or, in an increment, named as
// unchanged. A frame's digest covers its pages' own checksums, and each frame's checksum is seeded with the
// one before it. So no byte can be changed, moved or cut off unnoticed.
//
// A *sparse* increment has not read its unchanged pages, and so has no digest of them. It lists its history's epochs instead.
// A backup from within those has the very same version of each page whose stamp is older than the increment's start.
#pragma once

#include <array>
#include <set>

#include "base/buffer.h"
#include "base/page_image.h"
#include "files/file_header.h"
#include "ops/meter.h"
#include "platform/file.h"

namespace wharf::ops {

inline constexpr std::array<char, 8> backup_magic = {'W', 'h', 'a', 'r', 'f', 'B', 'a', 'k'};
inline constexpr uint32_t backup_version = 2;  // of one that stores every page
inline constexpr uint32_t sparse_backup_version = 3;
inline constexpr uint32_t page_format_version = 1;  // the tree's pages are the same in every file format
// Each is added to that if the pages have it.
inline constexpr uint32_t pages_with_feed = 1, pages_with_nonces = 2;
inline constexpr uint32_t page_format_version_max = page_format_version + pages_with_feed + pages_with_nonces;

struct BackupHeader {
  uint64_t checksum;
  std::array<char, 8> magic;
  uint32_t version;
  uint32_t database_version;  // the format of the pages
  uint32_t page_bytes;
  uint32_t segment_bytes;
  uint64_t database_id;
  Position position;
  uint64_t
      since;  // these two are tokens (history/backup_tokens.h). In version 1 they are positions, plus flags
  uint64_t next_since;
  uint64_t page_count;
  uint64_t pages_in_use;
  // Version 1 ends here.
  uint64_t epoch;
  LogPoint history_end;      // its last commit, and how far that commit's epoch had got
  LogPosition changes_from;  // an increment needs a backup from this position or a later one under it

  bool has(uint32_t pages_with) const { return ((database_version - page_format_version) & pages_with) != 0; }
  bool is_sparse() const { return version == sparse_backup_version; }
};

struct BackupEpoch {
  uint64_t tag;
  LogPosition begin;
  LogPosition end;
};

inline constexpr size_t old_backup_header_bytes = offsetof(BackupHeader, epoch);
// Fills in what a header of version 1 lacks.
void complete_old_header(BackupHeader& header);

struct BackupFrame {
  enum Kind : uint64_t { stored = 1, unchanged, end, epochs };

  // The page cache keeps each write in one piece, and later pays for all of it to change one page.
  static constexpr uint32_t stored_pages_max = 16;
  static constexpr uint32_t unchanged_pages_max = 4096;
  static constexpr uint32_t epochs_max = 1 << 16;

  uint64_t checksum = 0;
  Kind kind = end;
  PageId first = 0;
  uint32_t count = 0;
  uint64_t digest = 0;
};

// Which backup a main file was restored from. It lies in page 0, sealed with the file's own database id.
struct Origin {
  static constexpr uint64_t offset = origin_offset;

  uint64_t checksum;
  uint64_t database_id;
  Position position;
  uint64_t next_since;
};

inline uint64_t add_to_digest(uint64_t digest, uint64_t page_checksum) {
  return checksum(bytes_of(page_checksum), digest);
}

uint64_t digest_of(ByteSpan pages, uint32_t page_bytes);

// Reads and verifies the backups in one stream. Nothing in it is trusted.
class BackupReader {
 public:
  BackupReader(std::string name, ReadBytes input, const platform::File* file = nullptr)
      : name_(std::move(name)), input_(std::move(input)), file_(file) {}

  // Starts on the next backup. False if the stream has ended after at least one.
  bool next_backup();
  // False after the end frame.
  bool next_frame();
  // Refuses a file that was cut short, by its last bytes alone. Not for a stream.
  void check_has_end() const;

  const std::string& name() const { return name_; }
  const platform::File* file() const { return file_; }  // null for a stream; else `input` owns it
  const BackupHeader& header() const { return header_; }
  const BackupFrame& frame() const { return frame_; }
  ByteSpan pages() const { return {pages_.data(), pages_.size()}; }  // of a stored frame
  const BackupInfo& info() const { return info_; }
  const std::vector<BackupEpoch>& epochs() const { return epochs_; }  // of a sparse increment

 private:
  size_t read_some(MutableBytes into);
  void read_all(MutableBytes into);
  void read_epochs();
  void check_page(ByteSpan page, PageId id);
  [[noreturn]] void fail_incomplete(uint64_t bytes) const;
  [[noreturn]] void fail_damaged() const;

  std::string name_;
  ReadBytes input_;
  const platform::File* file_;
  BackupHeader header_{};
  BackupFrame frame_;
  Buffer pages_;
  std::vector<BackupEpoch> epochs_;
  BackupInfo info_;
  uint64_t pages_seen_ = 0;
};

BackupReader read_backup(const platform::Path& path, const std::string& name);
BackupReader read_backup_file(const std::filesystem::path& path);

// Opens them all first, so that a wrong name is found before hours of work. A long chain would use up the descriptors, so
// a later file is closed until its turn, if one that stays open has its rights and its directory.
class BackupFiles {
 public:
  using Resolve = std::function<platform::Path(const std::string&)>;

  explicit BackupFiles(const std::vector<std::filesystem::path>& paths,
                       Resolve resolve = platform::resolve_path);

  std::vector<const platform::File*> open_files() const;  // the last backup is the last of them
  void read_each(const std::function<void(BackupReader&)>& read);

 private:
  using Rights = std::pair<uint64_t, std::string>;
  static Rights rights_of(const BackupReader& reader);

  Resolve resolve_;
  std::vector<std::pair<std::string, std::optional<BackupReader>>> files_;
  std::set<Rights> open_rights_;
};

// Of a main file with that id, if a restore made it.
std::optional<Origin> read_origin(const platform::File& file, uint64_t database_id);
std::optional<Origin> parse_origin(ByteSpan bytes, uint64_t database_id);
Origin origin_of(const BackupHeader& header);
// Whether it is an increment on that very backup. It may have a lower position, if it is from a copy that was put back.
// In these two, `last_commit` is that of the backup which the Origin describes.
bool was_made_for(const BackupHeader& increment, const Origin& base, CommitNumber last_commit);
bool ends_before(const BackupHeader& backup, const Origin& other, CommitNumber last_commit);
BackupInfo info_of(const BackupHeader& header);

}  // namespace wharf::ops
