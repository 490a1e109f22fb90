#include "files/log_copy.h"

#include "base/fail.h"
#include "base/hooks.h"

namespace wharf {
namespace {

bool has_lost_its_log(const FileSet& files) {
  return files.side().log().status().links == 0 && files.main().has_its_name();
}

}  // namespace

bool LogCopy::may_exist(const FileSet& files) {
  return has_lost_its_log(files) && platform::File::open(files.side().log().path(), platform::Access::read);
}

bool LogCopy::is_wanted(LogPosition durable) const {
  return has_lost_its_log(files_) && !(copy_ && copy_->has_its_name() && copied_to_ == durable);
}

// Only a file that we have created is sure to be nobody else's, and open to nobody who was since shut out.
void LogCopy::make(LogPosition durable) {
  const platform::Path& name = files_.side().log().path();
  if (!copy_ || !copy_->has_its_name()) {
    copy_ = platform::File::create_for(name, name, std::array{&files_.main()});
    if (!copy_) return;
  }
  follow_rights();
  if (!copy_->is_private_like(files_.main())) return;
  fill();
  copied_to_ = durable;
  reached("tend.copied_log");
}

void LogCopy::fill() const {
  const platform::File& log = files_.side().log();
  const uint64_t size = log.status().size;
  const uint64_t had = copy_->status().size;
  try {
    copy_->allocate(0, size);
  } catch (const Error&) {
    copy_->truncate(had);  // or it would keep the last of a full disk
    throw;
  }
  std::vector<char> bytes(1 << 20);
  for (uint64_t offset = 0; offset < size; offset += bytes.size())
    copy_->write(offset, std::span(bytes).first(log.read(offset, bytes)));
  copy_->sync();
  copy_->sync_directory(copy_->path());
}

void LogCopy::follow_rights() const {
  if (copy_) copy_->copy_rights(files_.main());
}

}  // namespace wharf
