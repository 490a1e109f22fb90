#include "ops/backup/backup_format.h"

#include "base/fail.h"
#include "files/file_header.h"
#include "history/tokens.h"
#include "log/record.h"
#include "platform/trust.h"

namespace wharf::ops {

uint64_t digest_of(ByteSpan pages, uint32_t page_bytes) {
  uint64_t digest = 0;
  for (; !pages.empty(); pages = pages.subspan(page_bytes)) {
    digest = add_to_digest(digest, header_of(pages).checksum);
  }
  return digest;
}

std::optional<Origin> parse_origin(ByteSpan bytes, uint64_t database_id) {
  const auto origin = load<Origin>(bytes.data());
  return is_sealed(bytes_of(origin), database_id) ? std::optional(origin) : std::nullopt;
}

std::optional<Origin> read_origin(const platform::File& file, uint64_t database_id) {
  std::array<char, origin_bytes_max> bytes{};
  file.read(Origin::offset, bytes);
  return parse_origin(bytes, database_id);
}

Origin origin_of(const BackupHeader& header) {
  return {0, header.database_id, header.position, header.next_since};
}

// Only a token names one backup. Release 0.6 gave the same plain number to all that were allowed to go past damage.
bool was_made_for(const BackupHeader& increment, const Origin& base, CommitNumber last_commit) {
  return increment.since != 0 && increment.since == base.next_since && is_token(increment.next_since) &&
         (is_token(increment.since) || increment.history_end.commit >= last_commit);
}

// Positions differ between the hosts of a cluster, and backups from before release 0.3 number no commits.
bool ends_before(const BackupHeader& backup, const Origin& other, CommitNumber last_commit) {
  return backup.position < other.position || backup.history_end.commit < last_commit;
}

BackupInfo info_of(const BackupHeader& header) {
  return {.database_id = header.database_id,
          .position = header.position,
          .since = header.since,
          .next_since = header.next_since,
          .point = {header.epoch, header.history_end.commit}};
}

void complete_old_header(BackupHeader& header) {
  header.epoch = 0;
  header.history_end = {};
  header.changes_from = LogPosition{header.since / 8 * 8};
}

size_t BackupReader::read_some(MutableBytes into) {
  size_t done = 0;
  for (size_t count = 1; done < into.size() && count != 0; done += count) count = input_(into.subspan(done));
  info_.bytes += done;
  return done;
}

void BackupReader::read_all(MutableBytes into) {
  if (read_some(into) != into.size()) fail_incomplete(info_.bytes);
}

// A page's bytes can look like an end frame, so its seal must follow from the frame before it.
void BackupReader::check_has_end() const {
  const uint64_t size = file_->status().size;
  const auto frame_ending_at = [&](uint64_t end) {
    BackupFrame frame;
    file_->read(end - sizeof frame, mutable_bytes_of(frame));
    return frame;
  };
  if (size < sizeof(BackupFrame)) fail_incomplete(size);
  const BackupFrame last = frame_ending_at(size);
  bool is_linked = is_sealed(bytes_of(last), frame_.checksum);
  for (uint64_t pages = 0; pages <= BackupFrame::stored_pages_max && !is_linked; ++pages) {
    const uint64_t after = pages * header_.page_bytes + sizeof last;
    is_linked =
        after + sizeof last <= size && is_sealed(bytes_of(last), frame_ending_at(size - after).checksum);
  }
  if (last.kind != BackupFrame::end || !is_linked) fail_incomplete(size);
}

void BackupReader::fail_incomplete(uint64_t bytes) const {
  fail(Errc::corrupt, name_, "is incomplete: it ends after ", bytes,
       " bytes, so the backup was killed or cut short; use another");
}

void BackupReader::fail_damaged() const {
  fail(Errc::corrupt, name_, "is damaged shortly before byte ", info_.bytes, "; use another backup");
}

bool BackupReader::next_backup() {
  const bool first = header_.version == 0;
  MutableBytes bytes = mutable_bytes_of(header_).first(old_backup_header_bytes);
  info_.bytes = 0;
  const size_t count = read_some(bytes);
  if (count == 0 && !first) return false;
  if (count >= offsetof(BackupHeader, version) && header_.magic != backup_magic) {
    fail(Errc::incompatible, name_, first ? "is not" : "goes on with something that is not",
         " a Wharf backup; check the path");
  }
  read_all(bytes.subspan(count));
  if (header_.version == 0 || header_.version > sparse_backup_version || header_.database_version == 0 ||
      header_.database_version > page_format_version_max) {
    fail(Errc::incompatible, name_, "has backup format ", header_.version, " and page format ",
         header_.database_version, ", but this Wharf reads ", sparse_backup_version, " and ",
         page_format_version_max, "; upgrade Wharf");
  }
  if (header_.version == 1) {
    complete_old_header(header_);
  } else {
    bytes = mutable_bytes_of(header_);
    read_all(bytes.subspan(old_backup_header_bytes));
  }
  if (!is_sealed(bytes, 0) || header_.page_count > limits::pages_max || header_.position >> 63 != 0) {
    fail_damaged();
  }
  check_geometry({header_.page_bytes, header_.segment_bytes}, name_);
  info_ = info_of(header_);
  info_.bytes = bytes.size();
  frame_ = {.checksum = header_.checksum, .first = first_user_page};
  pages_seen_ = 0;
  epochs_.clear();
  if (header_.is_sparse()) read_epochs();
  return true;
}

void BackupReader::read_epochs() {
  BackupFrame frame;
  read_all(mutable_bytes_of(frame));
  if (!is_sealed(bytes_of(frame), frame_.checksum) || frame.kind != BackupFrame::epochs ||
      frame.count > BackupFrame::epochs_max || header_.since == 0)
    fail_damaged();
  epochs_.resize(frame.count);
  const MutableBytes bytes(reinterpret_cast<char*>(epochs_.data()), frame.count * sizeof(BackupEpoch));
  read_all(bytes);
  if (checksum(bytes) != frame.digest) fail_damaged();
  frame_.checksum = frame.checksum;
}

void BackupReader::check_page(ByteSpan page, PageId id) {
  if (header_of(page).older != 0) fail_damaged();
  if (is_intact(page, id)) return;
  if (header_.since != 0 || !is_marked_lost(page, id)) fail_damaged();
  ++info_.lost_pages;
}

bool BackupReader::next_frame() {
  const BackupFrame previous = frame_;
  read_all(mutable_bytes_of(frame_));
  if (!is_sealed(bytes_of(frame_), previous.checksum)) fail_damaged();
  if (frame_.kind == BackupFrame::end) {
    if (pages_seen_ != header_.pages_in_use) fail_damaged();
    return false;
  }

  const bool stored = frame_.kind == BackupFrame::stored;
  if ((!stored && (frame_.kind != BackupFrame::unchanged || header_.since == 0)) ||
      frame_.count > (stored ? BackupFrame::stored_pages_max : BackupFrame::unchanged_pages_max) ||
      frame_.first < previous.first + previous.count ||
      uint64_t{frame_.first} + frame_.count > header_.page_count) {
    fail_damaged();
  }
  pages_seen_ += frame_.count;
  pages_.clear();
  if (!stored) return true;

  read_all(pages_.extend(size_t{frame_.count} * header_.page_bytes));
  if (digest_of(pages(), header_.page_bytes) != frame_.digest) fail_damaged();
  for (uint32_t index = 0; index < frame_.count; ++index)
    check_page(pages().subspan(size_t{index} * header_.page_bytes, header_.page_bytes), frame_.first + index);
  info_.pages += frame_.count;
  return true;
}

BackupReader read_backup(const platform::Path& path, const std::string& name) {
  constexpr uint64_t read_ahead_bytes = 1 << 20;
  std::optional<platform::File> opened = platform::File::open(path, platform::Access::read);
  if (!opened) fail(Errc::not_found, name, "there is no such backup; check the path");
  const auto file = std::make_shared<platform::File>(std::move(*opened));
  const auto read = [file, offset = uint64_t{0}, hinted = uint64_t{0}](MutableBytes into) mutable {
    for (; hinted < offset + 4 * read_ahead_bytes; hinted += read_ahead_bytes) {
      file->start_read(hinted, read_ahead_bytes);
    }
    const size_t count = file->read(offset, into);
    offset += count;
    return count;
  };
  return {name, read, file.get()};
}

BackupReader read_backup_file(const std::filesystem::path& path) {
  return read_backup(platform::resolve_path(path.string()), path);
}

BackupFiles::BackupFiles(const std::vector<std::filesystem::path>& paths, Resolve resolve)
    : resolve_(std::move(resolve)) {
  constexpr size_t always_open = 100;
  if (paths.empty()) throw Error(Errc::invalid_argument, "no backup was given");
  for (const std::filesystem::path& path : paths) {
    BackupReader reader = read_backup(resolve_(path), path);
    const bool stays_open = open_rights_.insert(rights_of(reader)).second || files_.size() < always_open ||
                            &path == &paths.back();
    files_.emplace_back(path, stays_open ? std::optional(std::move(reader)) : std::nullopt);
  }
}

BackupFiles::Rights BackupFiles::rights_of(const BackupReader& reader) {
  return {platform::digest_of_rights(*reader.file()), reader.file()->path().with_name("").text()};
}

std::vector<const platform::File*> BackupFiles::open_files() const {
  std::vector<const platform::File*> open;
  for (const auto& [name, reader] : files_) {
    if (reader) open.push_back(reader->file());
  }
  return open;
}

void BackupFiles::read_each(const std::function<void(BackupReader&)>& read) {
  for (auto& [name, open] : files_) {
    if (open) {
      read(*open);
      continue;
    }
    BackupReader reader = read_backup(resolve_(name), name);
    if (!open_rights_.contains(rights_of(reader)))
      fail(Errc::busy, name,
           "was moved or given other rights while the backups before it were read; try again");
    read(reader);
  }
}

}  // namespace wharf::ops
