#include "ops/backup/spilled_pages.h"

#include <filesystem>

#include "base/page_image.h"
#include "platform/process.h"

namespace wharf::ops {

// It loses its name before it has any rows.
const platform::File& SpilledPages::file() {
  if (file_) return *file_;
  const std::string name = concat("wharf-spill-", std::hex, platform::random_u64());
  std::error_code no_folder;
  const platform::Path path =
      neighbour_ ? neighbour_->with_name(name)
                 : platform::Path((std::filesystem::temp_directory_path(no_folder) / name).string());
  std::optional<platform::File> made = no_folder ? std::nullopt : platform::File::create_for(path, path, {});
  if (!made || !platform::remove_file(path)) fail(Errc::io, path, "cannot be made as a file with no name");
  return file_.emplace(std::move(*made));
}

void SpilledPages::put(ByteSpan page) {
  const PageId id = header_of(page).id;
  file().write(uint64_t{id} * page.size(), page);
  if (id >= held_.size()) held_.resize(id + 1);
  held_[id] = true;
}

void SpilledPages::get(PageId id, MutableBytes page) const {
  const platform::File& file = file_.value();
  if (file.read(uint64_t{id} * page.size(), page) != page.size() || !is_intact(page, id))
    fail(Errc::io, file.path(), "did not keep page ", id, " of a backup; check its disk");
}

}  // namespace wharf::ops
