#include "feed/falls.h"

#include <algorithm>

#include "log/clock.h"
#include "tree/volumes.h"

namespace wharf::feed {

Falls Falls::read(PageReader& pages) {
  return load<Falls>(pages.read(tree::root_page).body() + offset);
}

void Falls::write(PageEditor& pages) const {
  store(pages.edit(tree::root_page) + offset, *this);
}

// The commit's own time may have been read before the last one's, so it reads the clock again.
void Falls::note(PageEditor& pages, uint64_t last) {
  const RecordTime now = record_time_now();
  const Falls known = read(pages);
  if (now + clock_step_min > last || (known.low <= now && last <= known.high)) return;
  const bool has_expired = known.high == 0 || known.high < tree::list_volumes(pages).front().after.time;
  Falls{has_expired ? now : std::min(known.low, now), last}.write(pages);
}

}  // namespace wharf::feed
