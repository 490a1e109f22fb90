#include "history/epoch_opener.h"

#include "base/hooks.h"
#include "history/backup_tokens.h"
#include "shared/node.h"

namespace wharf {

void EpochOpener::finish_build(Committer& committer) {
  Draft& draft = committer.draft();
  const Region& region = committer.region();
  tag_ = committer.next_point().epoch;
  if (draft.empty() || tree::read_root_record(draft).epoch_tag == tag_) return;
  reached("history.opens_epoch");
  const History history(region, draft);
  const LogPoint seen{committer.position(), committer.seen_commit()};
  Epoch own{tag_, seen.commit + 1}, ended;
  if (is_of_cluster(region)) {
    ended = history.epoch_of(seen.commit);
    const bool was_lone = ended.begin != no_position || ended.first == 0;
    const LogPoint end = end_of_history(region->history.inherited.point(), region->log.indexed.point());
    ended.begin = ended.end = was_lone ? past_backups_up_to(end.position) : no_position;
  } else if (const CommitNumber inherited = region->history.inherited.point().commit;
             tree::read_root_record(draft).epoch_first <= inherited) {
    ended = history.inherited_epoch();
    own.first = inherited + 1;
    own.begin = start_of(region.header().first_generation);
  } else {
    // A backup may be taken at any position before this commit, so the old epoch must reach right up to it.
    committer.keep_position();
    ended = tree::newest_epoch(draft, seen).value_or(Epoch{});
    own.begin = seen.position;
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
