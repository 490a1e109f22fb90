#include "history/epoch_opener.h"

#include "base/hooks.h"
#include "history/backup_tokens.h"
#include "shared/node.h"

namespace wharf {

void EpochOpener::finish_build(Committer& committer) {
  Draft& draft = committer.draft();
  const Region& region = committer.region();
  tag_ = region->history.epoch.load();
  if (draft.empty() || tree::read_root_record(draft).epoch_tag == tag_) return;
  reached("history.opens_epoch");
  const History history(region, draft);
  const Epoch own =
      is_of_cluster(region) ? Epoch{tag_, region->log.indexed.point().commit + 1} : history.own_epoch();
  Epoch ended = history.epoch_of(own.first - 1);
  if (is_of_cluster(region)) {
    const bool was_lone = ended.begin != no_position || ended.first == 0;
    const LogPoint end = end_of_history(region->history.inherited.point(), region->log.indexed.point());
    ended.begin = ended.end = was_lone ? past_backups_up_to(end.position) : no_position;
  }
  tree::set_newest_epoch(draft, own);
  if (lacked_room_ != 0 || failed_reads_ == tries_max) reached("history.forgets");
  if (lacked_room_ == tries_max || failed_reads_ == tries_max) return;

  const size_t created_before = draft.created().size();
  const auto add = [&] {
    if (lacked_room_ != 0) tree::make_room_for_epoch(draft);
    tree::add_ended_epoch(draft, ended);
  };
  if (caught(add, Errc::corrupt, Errc::io, Errc::limit_exceeded)) {
    ++failed_reads_;
    throw Overtaken{};
  }
  // Pages also lack room while another committer is allocating it.
  const auto lacks_room = [&](PageId id) {
    return committer.was_refused_room() && draft.lacking_room(id) != 0;
  };
  if (std::ranges::any_of(draft.created().subspan(created_before), lacks_room)) {
    ++lacked_room_;
    throw Overtaken{};
  }
}

}  // namespace wharf
