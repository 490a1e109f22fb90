#include "history/epoch_opener.h"

#include "base/hooks.h"
#include "history/backup_tokens.h"
#include "history/tokens.h"
#include "shared/node.h"

namespace wharf {

void EpochOpener::finish_build(Committer& committer) {
  tag_ = committer.tag();
  if (committer.draft().empty() || committer.only_keeps_up()) return;
  if (tree::read_root_record(committer.draft()).epoch_tag != tag_) open_epoch(committer);
  if (committer.nonces().fresh() != 0) store_nonce(committer);
  nonce_ = committer.nonces().of_commit(committer.seen_commit());
}

uint64_t EpochOpener::token_of(CommitNumber commit) const {
  return wharf::token_of({tag_, commit}, nonce_);
}

void EpochOpener::edit_or_build_again(Committer& committer, Setbacks& setbacks, const auto& edit) {
  Draft& draft = committer.draft();
  const size_t created_before = draft.created().size();
  if (caught(edit, Errc::corrupt, Errc::io, Errc::limit_exceeded)) {
    ++setbacks.failed_reads;
    throw Overtaken{};
  }
  // Pages also lack room while another committer is allocating it.
  const auto lacks_room = [&](PageId id) {
    return committer.was_refused_room() && draft.lacking_room(id) != 0;
  };
  if (std::ranges::any_of(draft.created().subspan(created_before), lacks_room)) {
    ++setbacks.lacked_room;
    throw Overtaken{};
  }
}

void EpochOpener::store_nonce(Committer& committer) {
  Draft& draft = committer.draft();
  // The build may have used the nonce already, so it cannot just go on without.
  if (with_nonce_.lacked_room >= tries_max || with_nonce_.failed_reads > tries_max) {
    reached("history.goes_without_nonce");
    committer.nonces().give_up();
    throw Overtaken{};
  }
  edit_or_build_again(committer, with_nonce_, [&] {
    if (with_nonce_.failed_reads == tries_max) tree::forget_nonces(draft);
    if (with_nonce_.lacked_room != 0) tree::make_room_for_nonce(draft);
    tree::add_nonce(draft, committer.seen_commit() + 1, committer.position(), committer.nonces().fresh(),
                    committer.nonces().end());
  });
}

void EpochOpener::open_epoch(Committer& committer) {
  Draft& draft = committer.draft();
  const Region& region = committer.region();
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
  if (with_epoch_.lacked_room != 0 || with_epoch_.failed_reads == tries_max) reached("history.forgets");
  if (with_epoch_.lacked_room == tries_max || with_epoch_.failed_reads == tries_max) return;
  edit_or_build_again(committer, with_epoch_, [&] {
    if (with_epoch_.lacked_room != 0) tree::make_room_for_epoch(draft);
    tree::add_ended_epoch(draft, ended);
  });
}

}  // namespace wharf
