#include "store/whole_file.h"

#include "base/fail.h"
#include "store/first_root.h"
#include "store/image.h"

namespace wharf {
#ifndef TRIAL
#define TRIAL(c) ([] { static const bool on = std::getenv("TRIAL") && std::strchr(std::getenv("TRIAL"), c); return on; }())
#endif

WholeFile::WholeFile(const platform::File& file, Write write, const Grid& grid, std::span<const Part> images)
    : WholeFile(file, std::move(write), grid) {
  for (const Part& image : images) lines_.emplace_back().image = image;
}

std::vector<Part> WholeFile::images() {
  if (open_group_) store_image();
  std::vector<Part> images(lines_.size());
  std::ranges::transform(lines_, images.begin(), &Line::image);
  return images;
}

void WholeFile::put(ByteSpan page) {
  const MutableBytes into = page_in_image(header_of(page).id);
  std::copy(page.begin(), page.end(), into.begin());
  store(into.data() + offsetof(PageHeader, older), uint32_t{0});
}

void WholeFile::blank(PageId id) {
  const MutableBytes page = page_in_image(id);
  std::ranges::fill(page, '\0');
  stamp_page(page, id, no_position);
}

void WholeFile::get(PageId id, MutableBytes page) {
  if (open_group_ == grid_.group_of(id)) return void(std::ranges::copy(page_in_image(id), page.begin()));
  file_.read(offset_of(id), page);
  unseal(id, page);
}

void WholeFile::unseal(PageId id, MutableBytes page) const {
  unseal_page(page, lines_.at(grid_.group_of(id)).image);
  if (!is_sound(page, id) && !is_marked_lost(page, id))
    fail(Errc::io, file_.path(), "does not hold what was written; check the disk");
}

MutableBytes WholeFile::page_in_image(PageId id) {
  INVARIANT(id >= first_user_page);
  const uint32_t group = grid_.group_of(id);
  open_group(group);
  return image_.span().subspan(offset_of(id) - offset_of(first_in(group)), grid_.page_bytes);
}

void WholeFile::open_group(uint32_t group) {
  if (open_group_ == group) return;
  if (open_group_) store_image();
  while (lines_.size() < group) {
    load_image(lines_.size());
    store_image();
  }
  load_image(group);
}

void WholeFile::load_image(uint32_t group) {
  open_group_ = group;
  const PageId first = first_in(group);
  const PageId end = grid_.first_page(group) + grid_.group_pages;
  image_.clear();
  image_.extend(offset_of(end) - offset_of(first));
  if (group == lines_.size()) {
    for (PageId id = first; id != end; ++id) TRIAL('L') ? store(page_in_image(id).data(), PageHeader{}) : blank(id);
    return;
  }
  file_.read(offset_of(first), image_.span());
  for (PageId id = first; id != end; ++id) unseal(id, page_in_image(id));
}

void WholeFile::store_image() {
  for (PageId id = first_in(*open_group_), end = id + image_.size() / grid_.page_bytes; id != end; ++id)
    if (header_of(page_in_image(id)).id != id) blank(id);
  const uint32_t group = std::exchange(open_group_, std::nullopt).value();
  if (group == lines_.size()) lines_.emplace_back();
  Part& image = lines_[group].image;
  image = seal_image(grid_, image_.span());
  image.place = {offset_of(first_in(group)), image_.size()};
  write_(image.place.offset(), image_.span());
}

RootRef WholeFile::finish(PageId page_limit, uint64_t database_id, LogPosition horizon, uint64_t features) {
  INVARIANT(page_limit > first_user_page);
  const uint32_t last_group = grid_.group_of(page_limit - 1);
  open_group(last_group);
  image_.shrink_to(offset_of(page_limit) - offset_of(first_in(last_group)));
  store_image();
  lines_.resize(last_group + 1);
  file_.truncate(offset_of(page_limit));

  const RootHeader header{.database_id = database_id,
                          .features = features,
                          .horizon = horizon,
                          .target = horizon,
                          .end = grid_.blocks_for(offset_of(page_limit)),
                          .page_limit = page_limit};
  return write_first_root(file_, write_, grid_, header, lines_);
}

}  // namespace wharf
