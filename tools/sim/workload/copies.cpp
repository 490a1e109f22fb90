#include "workload/copies.h"

#include "world.h"

namespace wharf::sim {

// A new copy is put back at once. The database then has just the copy's bytes on its disk, and recovers what the copy will.
void FileCopies::take_or_put_back() {
  world_.files.close_all(world_.kernel);
  if (!copies_.empty() && world_.random.one_in(2))
    return put_back(copies_[world_.random.below(copies_.size())]);
  world_.trace("the files are copied");
  Copy& copy = copies_.emplace_back(Copy{.epoch = world_.history.epoch(),
                                         .durable = world_.history.durable(),
                                         .rotting_copy = world_.log_rot.rotting_copy()});
  for (const Inode& inode : world_.files.inodes()) {
    const StoredFile& file = inode.file;
    if (inode.linked && file.name().starts_with(database_path) && !file.name().ends_with("-note"))
      copy.files.push_back({file.name(), std::string(file.data(), file.size()), inode.flagged});
  }
  put_back(copy);
}

void FileCopies::put_back(const Copy& copy) {
  world_.trace("the copy from epoch ", copy.epoch, " is put back");
  if (copy.epoch != world_.history.epoch()) world_.count("", "copies_put_back");
  FileSystem& files = world_.files;
  std::vector<std::string> names;
  for (const Inode& inode : files.inodes()) {
    if (inode.linked && inode.file.name().starts_with(database_path)) names.push_back(inode.file.name());
  }
  for (const std::string& name : names) files.unlink(name);
  for (const File& file : copy.files) {
    const int descriptor = files.open(file.name, platform::Access::create, world_.director);
    Inode& inode = *files.description(descriptor).inode;
    inode.flagged = file.flagged;
    inode.file.write(0, file.bytes);
    inode.file.sync();
    files.close(descriptor);
  }
  files.sync_directory();
  world_.live_blocks = {};
  world_.log_rot.put_back(copy.rotting_copy);
  world_.history.begin_epoch_after(copy.epoch, copy.durable);
}

}  // namespace wharf::sim
