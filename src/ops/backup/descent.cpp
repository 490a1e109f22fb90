#include "ops/backup/descent.h"

#include "tree/epochs.h"
#include "tree/nonces.h"

namespace wharf::ops {

void Descent::begin(const BackupHeader& header) {
  const bool has_tag = last_.epoch != 0 && last_.number != 0;
  // A database that cannot place an increment's base stores every page, whether or not it has that base's commits.
  const bool must_show_it = has_tag && header.epoch != 0 && header.changes_from == no_position;
  is_proved_ =
      (!must_show_it && (is_proved_ || was_made_for(header, origin_, last_.number))) ||
      (has_tag ? tree::is_same_epoch(header.epoch, last_.epoch) && header.history_end.commit >= last_.number
               : !ends_before(header, origin_, last_.number));
  is_searching_ = has_tag && header.history_end.commit > last_.number;
}

void Descent::look_at(ByteSpan pages, uint32_t page_bytes) {
  for (; is_searching_ && !is_proved_ && !pages.empty(); pages = pages.subspan(page_bytes))
    is_proved_ = tree::lists_ended_commit(pages.first(page_bytes), last_.epoch, last_.number);
}

}  // namespace wharf::ops
