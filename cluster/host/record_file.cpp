#include "host/record_file.h"

#include "files/quorum_file.h"

namespace wharf::cluster {

using platform::File;

RecordFile::RecordFile(const std::string& directory, std::function<HostRecord()> otherwise)
    : path_(concat(directory, "/", host_file_name)), otherwise_(std::move(otherwise)) {}

// Releases before 0.8 left the file empty.
const HostRecord& RecordFile::get() {
  if (record_) return *record_;
  is_durable_ = false;
  if (platform::size_of(path_).value_or(0) == 0)
    return record_.emplace(otherwise_ ? otherwise_() : HostRecord());
  const std::optional<File> file = File::open_found(path_, platform::Access::read);
  if (!file) throw Refused("cannot read " + path_ + "; run this as the relay's user");
  std::string text(file->status().size, '\0');
  file->read(0, text);
  try {
    return record_.emplace(decode_host_record(text));
  } catch (const Refused& refused) {
    throw Refused(concat("cannot read ", path_, ": ", refused.what(),
                         ". If it is damaged, delete it, and give the relay its --join or --etcd"));
  }
}

// The file is private, since a URL of etcd may have a password in it.
void RecordFile::change(const std::function<void(HostRecord&)>& edit) {
  HostRecord next = get();
  edit(next);
  if (next == record_ && is_durable_) return;
  const std::string text = encode(next);
  const bool is_there = next == record_ && platform::size_of(path_).value_or(0) != 0;
  forget();
  const std::string partial = path_ + "-new";
  if (is_there) {  // but its writer may have died before it synced the name. This needs no room
    if (const auto file = File::open_found(path_, platform::Access::read)) file->sync_directory(path_);
  } else {
    platform::remove_file(partial);  // or else the creation fails
    const std::optional<File> file = File::create_for(path_, partial, {});
    if (!file) throw Refused("cannot create " + partial);
    file->write(0, text);
    file->sync();
    platform::rename_file(partial, path_);
    file->sync_directory(path_);
  }
  record_ = std::move(next);
  is_durable_ = true;
}

}  // namespace wharf::cluster
