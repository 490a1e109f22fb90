#include "workload/copies.h"

#include "world.h"

namespace wharf::sim {

std::vector<CopiedFile> copy_files(World& world, const std::string& path) {
  std::vector<CopiedFile> copies;
  for (const Inode& inode : world.files.inodes()) {
    const StoredFile& file = inode.file;
    if (inode.linked && file.name().starts_with(path) && !file.name().ends_with("-note"))
      copies.push_back(
          {file.name().substr(path.size()), std::string(file.data(), file.size()), inode.flagged});
  }
  return copies;
}

void replace_files(World& world, const std::string& path, const std::vector<CopiedFile>& copies) {
  FileSystem& files = world.files;
  std::vector<std::string> names;
  for (const Inode& inode : files.inodes()) {
    if (inode.linked && inode.file.name().starts_with(path)) names.push_back(inode.file.name());
  }
  for (const std::string& name : names) files.unlink(name);
  for (const CopiedFile& copy : copies) {
    const int descriptor = files.open(path + copy.suffix, platform::Access::create, world.director);
    Inode& inode = *files.description(descriptor).inode;
    inode.flagged = copy.flagged;
    inode.file.write(0, copy.bytes);
    inode.file.sync();
    files.close(descriptor);
  }
  files.sync_directory();
}

// A new copy is put back at once. The database then has just the copy's bytes on its disk, and recovers what the copy will.
void FileCopies::take_or_put_back() {
  world_.files.close_all(world_.kernel);
  if (!copies_.empty() && world_.random.one_in(2))
    return put_back(copies_[world_.random.below(copies_.size())]);
  world_.trace("the files are copied");
  put_back(copies_.emplace_back(Copy{.files = copy_files(world_, database_path),
                                     .epoch = world_.history.epoch(),
                                     .durable = world_.history.durable(),
                                     .has_ordered_a_commit = world_.has_ordered_a_commit,
                                     .rotting_copy = world_.log_rot.rotting_copy(),
                                     .may_have_log_kept = world_.archivist.may_have_log_kept()}));
}

void FileCopies::put_back(const Copy& copy) {
  world_.trace("the copy from epoch ", copy.epoch, " is put back");
  if (copy.epoch != world_.history.epoch()) world_.count("", "copies_put_back");
  replace_files(world_, database_path, copy.files);
  world_.live_blocks = {};
  world_.copy_put_back_at = world_.now();
  world_.has_ordered_a_commit = copy.has_ordered_a_commit;
  world_.log_rot.put_back(copy.rotting_copy);
  world_.archivist.put_back(copy.may_have_log_kept);
  world_.history.begin_epoch_after(copy.epoch, copy.durable);
}

}  // namespace wharf::sim
