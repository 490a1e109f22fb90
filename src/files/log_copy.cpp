#include "files/log_copy.h"

#include "base/fail.h"
#include "base/hooks.h"
#include "files/log_file.h"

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
  fill_copy_of_log(*copy_, files_.side().log());
  copied_to_ = durable;
  reached("tend.copied_log");
}

void LogCopy::follow_rights() const {
  if (copy_) copy_->copy_rights(files_.main());
}

}  // namespace wharf
