// Sets a copy's parts (copy_format.h) aside in a directory, and changes the database only once it has them all.
//
// A first copy goes straight into a new main file, which gets its name when it is whole. Any other page goes to a
// *spool*: every page that an existing database does not use with the same bytes, and each that comes again because
// the sender had to take a new snapshot. What has been synced is noted now and then, so a copy goes on from there
// after a kill or a power cut.
#pragma once

#include "files/paced_writer.h"
#include "handle/handle.h"
#include "replica/copy_format.h"
#include "store/whole_file.h"
#include "tree/run.h"

namespace wharf::replica {

// A first copy is private until this is called with its path, just before it gets the database's name.
using GiveRights = std::function<void(const std::string& path)>;

// For one thread at a time. After any call has thrown, make another.
class CopyReceiver {
 public:
  // `directory` is on the database's file system, and nobody else uses it. `pager` is null for a first copy.
  // `own` is the commit that the handle's snapshots end with, or all zeros if there are none to be had.
  CopyReceiver(std::string directory, Handle* handle, const CopyPoint& own);

  const CopyBasis& basis() const { return progress_.basis; }
  const CopySource& source() const {
    return progress_.source;
  }  // of the last part; all zeros before the first
  PageId next() const { return progress_.next; }
  bool is_whole() const { return source().page_count != 0 && next() == source().page_count; }

  // Takes the part that starts at `next()`, or any first part. Errc::corrupt if it is damaged.
  // False, with nothing done, if it leaves out pages that are not here: it is then the late answer to an earlier request.
  bool take(PageId first, ByteSpan part);

  // These are for a whole copy, which is durable.
  void install_as(const platform::Path& path, Confirming confirming,
                  const GiveRights& give_rights = {});  // a first copy, under a name that must be free
  // Snapshots that are open go on. New ones wait until it ends, even after a crash, so then call it again.
  void install_into(Replica& replica);

  void discard();

 private:
  // The start of the file "progress". An image's Part follows for each stored group of a first copy.
  struct Progress {
    uint64_t checksum = 0;
    CopyBasis basis;
    CopySource source;
    LogPosition position_max{};  // of all the snapshots that have sent parts
    uint64_t spool_bytes = 0;
    PageId next = 0;
    PageId spooled_end = 0;  // no page from this one on is in the spool
  };

  std::string path_of(const char* name) const { return directory_ + "/" + name; }
  bool resume();
  void open_files(std::span<const Part> images);
  void begin_pass(const CopyHeader& header);
  void put(ByteSpan page, PageReader* own);
  void save();
  // In runs. A later page replaces an earlier one.
  void read_spool(const std::function<void(std::span<const ByteSpan> pages)>& visit) const;

  std::string directory_;
  Handle* handle_;
  Progress progress_;
  std::unique_ptr<PacedWriter> spool_;
  std::unique_ptr<PacedWriter> main_;
  std::optional<WholeFile> whole_;
  PageId stored_end_ =
      0;  // the new main file's pages below this are not written again until the copy is whole
  Buffer unspooled_;
  Buffer own_body_;
  std::optional<std::vector<tree::Run>> own_runs_;  // the pages that the database uses, once listed
  platform::Nanos saved_at_ = 0;
};

}  // namespace wharf::replica
