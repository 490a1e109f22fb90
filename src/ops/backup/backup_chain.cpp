#include "ops/backup/backup_chain.h"

#include <bit>

#include "base/fail.h"
#include "base/hooks.h"
#include "history/backup_tokens.h"
#include "history/tokens.h"

namespace wharf::ops {
namespace {

[[noreturn]] void fail_order(const std::string& name, const auto&... cause) {
  fail(Errc::invalid_argument, name, cause...,
       "; give a full backup and then each of its increments, oldest first");
}

[[noreturn]] void fail_out_of_order(const BackupReader& reader, const Origin& under,
                                    CommitNumber last_commit) {
  fail_order(reader.name(), "is out of order: it holds the changes from position ",
             reader.header().changes_from, " to ", reader.header().position, " (commit ",
             reader.header().history_end.commit, "), but those from ", under.position, " (commit ",
             last_commit, ") come next");
}

[[noreturn]] void fail_other_versions(const BackupReader& reader) {
  const BackupFrame& frame = reader.frame();
  fail(Errc::corrupt, reader.name(), "needs other versions of pages ", frame.first, " to ",
       frame.first + frame.count - 1,
       " than those it is applied to, which are damaged or are from a copy of ",
       "the database that went its own way; restore from a matching full backup");
}

bool is_in_history_of(const BackupReader& increment, const Origin& backup) {
  return is_token(backup.next_since) &&
         std::ranges::any_of(increment.epochs(), [&](const BackupEpoch& listed) {
           const Epoch epoch{.tag = listed.tag, .begin = listed.begin, .end = listed.end};
           const auto has_it = [&](bool lacks_feed) {
             return find_backup_base(epoch, backup_token_seed(backup.database_id, lacks_feed),
                                     backup.next_since);
           };
           return has_it(false) || has_it(true);
         });
}

}  // namespace

void fail_without_base(const std::string& increment) {
  fail_order(increment, "is an increment, and has no full backup to build on");
}

Origin BackupChain::top() const {
  return last_ ? origin_of(*last_) : standby_.value().origin;
}

Point BackupChain::top_commit() const {
  return last_ ? info_of(*last_).point : standby_.value().last;
}

void BackupChain::check_next(const BackupReader& reader) const {
  const BackupHeader& next = reader.header();
  if (next.since == 0) {
    if (last_) fail_order(reader.name(), "is a full backup, but does not come first");
    return;
  }
  if (!last_ && !standby_) fail_without_base(reader.name());
  const Origin under = top();
  if (under.database_id != next.database_id ||
      (last_ && (last_->page_bytes != next.page_bytes || last_->segment_bytes != next.segment_bytes))) {
    fail_order(reader.name(), "is an increment of another database");
  }
  const CommitNumber last_commit = top_commit().number;
  if (was_made_for(next, under, last_commit)) return;
  // One that was made for an earlier backup may fit too. Its history, and its digests or stamps, decide about that.
  Descent descent(under, top_commit());
  descent.begin(next);
  if (number_of(next.changes_from) > under.position ||
      (next.is_sparse() ? ends_before(next, under, last_commit) : !descent.is_possible()))
    fail_out_of_order(reader, under, last_commit);
  if (next.is_sparse() && !is_in_history_of(reader, under)) {
    fail(Errc::corrupt, reader.name(),
         "needs other versions of its pages than those it is applied to, which are ",
         "from a copy of the database that went its own way; restore from a matching full backup");
  }
}

void BackupChain::append(BackupReader& reader, Meter& meter, const Output& output) {
  const uint32_t page_bytes = reader.header().page_bytes;
  const bool is_sparse = reader.header().is_sparse();
  needs_mending_ = needs_mending_ || is_sparse;
  for (auto& [number, run] : checksums_) run.were_in_use = std::exchange(run.in_use, 0);
  page_limit_ = first_user_page + 1;
  std::optional<Descent> from_top;
  if (reader.header().since != 0 && !is_sparse && !was_made_for(reader.header(), top(), top_commit().number))
    from_top.emplace(top(), top_commit()).begin(reader.header());
  if (from_standby_) from_standby_->begin(reader.header());
  while (reader.next_frame()) {
    const BackupFrame& frame = reader.frame();
    if (frame.kind == BackupFrame::stored) {
      take(reader.pages(), page_bytes, is_sparse, output);
      if (from_top) from_top->look_at(reader.pages(), page_bytes);
      if (from_standby_) from_standby_->look_at(reader.pages(), page_bytes);
    } else {
      reached("restore.keeps_pages");
      if (!last_) take_from_standby(reader, output);
      if (!has_pages(reader.header(), frame)) fail_other_versions(reader);
    }
    for (PageId id = frame.first; id != frame.first + frame.count; ++id) {
      checksums_[id / run_pages].in_use |= uint64_t{1} << id % run_pages;
      page_limit_ = id + 1;
    }
    const uint64_t bytes = uint64_t{frame.count} * page_bytes;
    frame.kind == BackupFrame::stored ? meter.add(bytes) : meter.skip(bytes);
  }
  if (from_top && !from_top->is_proved()) {
    fail_order(reader.name(), "is out of order: its history lacks commit ", top_commit().number,
               " of the backup before it, as after a failover or a put-back");
  }
  meter.report();
  last_ = reader.header();
}

void BackupChain::for_each_stale_page(const std::function<void(PageId id)>& visit) const {
  for (const auto& [number, run] : checksums_) {
    for (uint64_t stale = run.known & ~run.in_use; stale != 0; stale &= stale - 1)
      visit(number * run_pages + std::countr_zero(stale));
  }
}

void BackupChain::take(ByteSpan pages, uint32_t page_bytes, bool is_sparse, const Output& output) {
  for (; !pages.empty(); pages = pages.subspan(page_bytes)) {
    output(pages.first(page_bytes));
    const PageHeader header = header_of(pages);
    Checksums& run = checksums_[header.id / run_pages];
    run.of[header.id % run_pages] = header.checksum;
    // No increment may take a lost page for unchanged.
    const bool is_lost = is_marked_lost(pages.first(page_bytes), header.id);
    run.stamps[header.id % run_pages] = is_lost ? last_position : header.stamp;
    const uint64_t bit = uint64_t{1} << header.id % run_pages;
    run.known |= bit;
    run.from_increment = is_sparse ? run.from_increment | bit : run.from_increment & ~bit;
  }
}

void BackupChain::take_from_standby(const BackupReader& reader, const Output& output) {
  PageReader& pages = *standby_.value().pages;
  const BackupFrame& frame = reader.frame();
  if (pages.page_bytes() != reader.header().page_bytes) fail_other_versions(reader);
  pages.prefetch(frame.first, frame.count);
  for (PageId id = frame.first; id != frame.first + frame.count; ++id) {
    PageRef page;
    if (caught([&] { page = pages.read(id); }, Errc::corrupt)) fail_other_versions(reader);
    take({page.body() - sizeof(PageHeader), pages.page_bytes()}, pages.page_bytes(), false, output);
    // A page that the standby does not use is blank, as the root of an empty database is.
    if (page.stamp() != no_position || id == first_user_page)
      checksums_[id / run_pages].were_in_use |= uint64_t{1} << id % run_pages;
  }
}

bool BackupChain::has_bit(uint64_t Checksums::*set, PageId id) const {
  const auto run = checksums_.find(id / run_pages);
  return run != checksums_.end() && (run->second.*set >> id % run_pages & 1) != 0;
}

bool BackupChain::has_pages(const BackupHeader& header, const BackupFrame& frame) const {
  uint64_t digest = 0;
  for (PageId id = frame.first; id != frame.first + frame.count; ++id) {
    if (!has_bit(header.is_sparse() ? &Checksums::were_in_use : &Checksums::known, id)) return false;
    const Checksums& run = checksums_.at(id / run_pages);
    if (header.is_sparse() && run.stamps[id % run_pages] >= header.changes_from) return false;
    digest = add_to_digest(digest, run.of[id % run_pages]);
  }
  return header.is_sparse() || digest == frame.digest;
}

}  // namespace wharf::ops
