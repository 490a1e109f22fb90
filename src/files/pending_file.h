// A file that gets its name only once it is whole and durable.
//
// Until then it is called NAME.wharf-partial, and is locked. One that a killed process left behind is removed by the next
// attempt. If it cannot be, the new file is NAME.RANDOM.wharf-partial, so nothing that is found there stops the work.
// If it replaces a file, the two are exchanged through the name NAME.MARKS.wharf-aside.
//
// Backups go to the least capable file systems that people have. So this asks only for a new file, writes, a sync and a
// rename, and relies on no mode and, after the rename, on no inode number.
#pragma once

#include <functional>

#include "files/paced_writer.h"

namespace wharf {

class PendingFile {
 public:
  // Judges whatever has the name, just before the rename, and may throw. It returns that file, locked against
  // anyone who might begin to use it, or nullopt if the name is free. It is asked again if the name changes hands.
  using Claim = std::function<std::optional<platform::File>()>;

  // Its rights are those of File::create_for.
  PendingFile(platform::Path path, std::span<const platform::File* const> sources,
              platform::GivenTo owner = platform::GivenTo::sources_owner);
  PendingFile(platform::Path path, const platform::File* source)
      : PendingFile(std::move(path), std::span(&source, 1)) {}
  // Under a temporary name that the caller has drawn, and tidies up after a kill. Several may then write one target at once.
  PendingFile(platform::Path path, const std::string& temporary_name,
              std::span<const platform::File* const> sources, platform::GivenTo owner);
  PendingFile(const PendingFile&) = delete;
  PendingFile& operator=(const PendingFile&) = delete;
  ~PendingFile();

  const platform::File& file() const { return file_; }
  void write(uint64_t offset, ByteSpan bytes) { writer_->write(offset, bytes); }
  void give_way() { writer_->give_way(); }
  // Errc::outcome_unknown if it got the name, but that may not be durable.
  void publish(const Claim& claim);
  // Replaces a file that the caller has locked. The new name is not yet durable.
  void take_name();
  bool has_name() const { return published_; }

  static bool is_held(const platform::File& file);       // as some PendingFile's
  static bool is_temporary(const platform::Path& path);  // such a file's name, until it is whole
  static bool is_unfinished(const platform::Path& path,
                            const platform::Path& target);  // the same, for that target
  // Removes the unfinished files for `target` whose writers are dead, as far as this user may.
  struct Leftovers {
    bool removed = false;
    bool being_written = false;
  };
  static Leftovers remove_leftovers(const platform::Path& target);

 private:
  bool has_temporary_name() const;
  void check_is_ours() const;
  bool replace(const platform::File& judged);  // false if another file has the name by now

  platform::Path path_;
  const std::unique_ptr<PacedWriter> writer_;
  const platform::File& file_ = writer_->file();
  platform::Path temporary_ = file_.path();
  bool published_ = false;
};

}  // namespace wharf
