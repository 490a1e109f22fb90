#include "pager/checkpointer.h"

#include "base/hooks.h"
#include "pager/session.h"

namespace wharf {
namespace {

using platform::Nanos;

constexpr Nanos tick = platform::millisecond;
constexpr Nanos urgent_patience = 4 * platform::millisecond;
constexpr uint32_t sync_doublings = 3;  // a long sync is not a pause
constexpr size_t batch_pages_min = 4;
constexpr size_t batch_pages_max = 128;
constexpr uint32_t run_pages_max = 16;
constexpr size_t pages_per_sync = 16'384;
constexpr uint64_t easy_flush_ns = 400 * platform::microsecond;
constexpr uint64_t stretch_max = 4;
constexpr double catch_up_factor = 1.5;

}  // namespace

uint64_t checkpoint_interval(const Region& region) {
  return std::max(region.header().checkpoint_bytes, region->stretched_checkpoint_bytes.get());
}

bool checkpoint_due(const Log& log) {
  const Region& region = log.region();
  const Position horizon = region->horizon.key();
  return region->target.load() > horizon ||
         log.distance(std::max(horizon, start_of(region.header().first_generation)),
                      region->durable.load()) >= checkpoint_interval(region);
}

Checkpointer::Checkpointer(const Session& session, const OwnSlot& slot, Appender& appender)
    : session_(session),
      region_(session.region()),
      slot_(*slot),
      appender_(appender),
      main_file_(session.open_main_writer()),
      turn_(region_->checkpoint_turn, slot.index()),
      retained_(region_, session.retained_file(), slot_),
      builder_(session, retained_) {}

Checkpointer::Step Checkpointer::step(Pace pace, const Deadline& deadline) {
  if (target_ != 0 && region_->horizon.key() != horizon_.key) abandon();
  // One that is displaced keeps its work and competes for the turn again. So takeovers from holders that
  // are merely slow waste some effort, but cannot keep the checkpoint from finishing.
  if (!turn_.renew()) {
    if (pace == Pace::paced && !checkpoint_due(session_.log())) return {Step::idle};
    const Nanos patience = pace == Pace::urgent ? urgent_patience : checkpoint_patience;
    const Lease::Attempt attempt = turn_.try_take(patience);
    if (attempt == Lease::Attempt::refused) return {Step::waiting_for_another, turn_.wait_left(patience)};
    if (attempt == Lease::Attempt::taken_over) {
      reached("checkpoint.takeover");
      region_->counters.checkpoint_takeovers.add();
    }
  }
  try {
    if (target_ == 0 && !begin()) {
      abandon();
      return {Step::idle};
    }
    const size_t batch = pace == Pace::urgent ? batch_pages_max : pages_owed();
    copy_batch(std::min(batch, pages_.size() - done_), deadline);
    if (done_ == pages_.size()) {
      finish(deadline);
    } else if (done_ - synced_ >= pages_per_sync || sometimes("checkpoint.early_sync")) {
      sync_main();
    }
    return {Step::working, batch == batch_pages_max ? 0 : tick};
  } catch (const Overtaken&) {
    reached("checkpoint.finished_by_another");
    abandon();
    return {Step::working};
  } catch (...) {
    abandon();
    throw;
  }
}

void Checkpointer::abandon() noexcept {
  target_ = 0;
  pages_ = {};
  pages_.shrink_to_fit();
  retained_.end();
  turn_.release();
}

bool Checkpointer::begin() {
  horizon_ = region_->horizon.load();
  const Position durable = planted("target_not_durable") ? region_->indexed.load() : region_->durable.load();
  region_->target.compare_exchange(horizon_.key, durable);
  if (planted("target_moves")) region_->target.raise(durable);
  target_ = region_->target.load();
  if (region_->horizon.key() != horizon_.key) throw Overtaken{};
  if (target_ == horizon_.key) return false;

  // Whoever announces or registers after these two scans fails its recheck.
  slot_.pages_target.store(target_);
  retained_.begin(target_);
  announced_.clear();
  region_.for_each_live(
      &Slot::pages, [](uint64_t) { return !planted("write_announced_page"); },
      [&](uint64_t run, const Slot& slot) {
        if (slot.pages_target.load() == target_) return;  // it writes what we would
        announced_.push_back({static_cast<PageId>(run >> 32), static_cast<uint32_t>(run)});
      });
  carried_.clear();
  writing_back_ = {};
  list_pages();
  paced_to_ = region_->durable.load();
  pages_due_ = 0;
  flushes_at_start_ = region_->counters.flushes.get();
  flush_ns_at_start_ = region_->counters.flush_ns.get();

  const Pair progress = region_->checkpoint_progress.load();
  done_ = synced_ = progress.key == target_ ? progress.value : 0;
  if (done_ != 0) reached("checkpoint.resumed");
  return true;
}

void Checkpointer::list_pages() {
  pages_.push_back({.page = checkpoint_page});
  for (const auto& [id, position] : builder_.versions().carried(horizon_)) pages_.push_back({.page = id});
  size_t records = 0;
  session_.log().scan(horizon_.key, target_, [&](ByteSpan record) {
    if (++records % 1024 == 0) turn_.renew();
    const auto header = load<RecordHeader>(record.data());
    if (header.kind != RecordKind::commit) return;
    for_each_entry(record, [&](uint32_t offset, const EntryHeader& entry) {
      pages_.push_back({header.position + offset, 0, entry.page()});
    });
  });
  turn_.renew(sync_doublings);
  std::ranges::sort(pages_, {}, [](const Link& link) { return std::pair(link.page, ~link.position); });
  const auto same_page = [](const Link& one, const Link& other) { return one.page == other.page; };
  pages_.erase(std::unique(pages_.begin(), pages_.end(), same_page), pages_.end());
}

// Aims to finish a little before the log has grown enough for the next checkpoint. Lost time is made up
// gently, since every flush behind a burst of pages waits for it, unless the log is far behind.
size_t Checkpointer::pages_owed() {
  const Log& log = session_.log();
  const Position durable = region_->durable.load();
  const auto interval = static_cast<double>(checkpoint_interval(region_));
  const auto growth = static_cast<double>(log.distance(target_, durable));
  if (growth > 2 * interval) return batch_pages_max;

  const auto left = static_cast<double>(pages_.size() - done_);
  const double fastest = catch_up_factor * static_cast<double>(pages_.size()) / interval;
  const double pages_per_byte = std::min(left / std::max(0.95 * interval - growth, 1.0), fastest);
  pages_due_ +=
      pages_per_byte * static_cast<double>(log.distance(std::exchange(paced_to_, durable), durable));
  const size_t batch = std::clamp(static_cast<size_t>(pages_due_), batch_pages_min, batch_pages_max);
  pages_due_ = std::clamp(pages_due_ - static_cast<double>(batch), 0.0, 1.0 * batch_pages_max);
  return batch;
}

bool Checkpointer::blocked(PageId id) const {
  return std::ranges::any_of(announced_, [&](const PageRun& run) { return id - run.first < run.count; });
}

void Checkpointer::copy_batch(size_t count, const Deadline& deadline) {
  if (count == 0) return;
  const size_t page_bytes = session_.page_bytes();
  const std::span<const Link> batch = std::span(pages_).subspan(done_, count);
  if (!retained_.snapshots().empty() && (done_ ^ (done_ + count)) >= 256) retained_.refresh();
  images_.clear();
  const MutableBytes images = images_.extend(count * page_bytes);
  for (size_t index = 0; index < count; ++index) {
    builder_.build(batch[index], horizon_, target_, images.subspan(index * page_bytes, page_bytes));
  }
  retained_.flush();
  turn_.renew();

  for (size_t index = 0; index < count;) {
    PageRun run{batch[index].page, 1};
    if (blocked(run.first)) {
      carry(run.first, images.subspan(index * page_bytes, page_bytes), deadline);
    } else {
      while (run.count < run_pages_max && index + run.count < count &&
             batch[index + run.count].page == run.first + run.count && !blocked(run.first + run.count)) {
        ++run.count;
      }
      write_run(run, images.subspan(index * page_bytes, run.count * page_bytes));
    }
    index += run.count;
  }
  done_ += count;
  write_back({batch.front().page, batch.back().page - batch.front().page + 1});
}

void Checkpointer::write_run(PageRun run, ByteSpan images) {
  const Announcement announcement(
      slot_.pages, planted("checkpoint_unannounced") ? 0 : uint64_t{run.first} << 32 | run.count);
  if (region_->horizon.key() != horizon_.key && !planted("checkpoint_without_recheck")) throw Overtaken{};
  reached("checkpoint.before_write");
  main_file_.write(uint64_t{run.first} * session_.page_bytes(), images);
}

// Keeps at most two batches in flight, so that a flush of the log never queues behind many pages. It waits
// through another description, which leaves any failure for our sync to report.
void Checkpointer::write_back(PageRun batch) {
  const uint64_t page_bytes = session_.page_bytes();
  main_file_.start_write_back(batch.first * page_bytes, batch.count * page_bytes);
  const PageRun earlier = std::exchange(writing_back_, batch);
  if (earlier.count != 0)
    session_.main_file().await_write_back(earlier.first * page_bytes, earlier.count * page_bytes);
}

void Checkpointer::carry(PageId id, ByteSpan image, const Deadline& deadline) {
  reached("checkpoint.carried");
  if (carried_.empty()) sync_main();  // the last point at which a successor can resume
  if (planted("skipped_page_not_carried")) return;
  carried_.push_back({append_entry(RecordKind::carry, id, image, deadline), 0, id});
  region_->counters.carried_pages.add();
  turn_.renew();
}

// Orders a record of one entry, which holds `payload` in place of a delta, and returns the entry's position.
Position Checkpointer::append_entry(RecordKind kind, PageId id, ByteSpan payload, const Deadline& deadline) {
  const EntryHeader entry{.previous = {.page = id}, .delta_bytes = static_cast<uint32_t>(payload.size())};
  const auto encode = [&](Buffer& record, Position position, StagedAt /*staged*/) {
    record.append(bytes_of(entry));
    record.append(payload);
    seal(record.span().subspan(sizeof(RecordHeader)), position + sizeof(RecordHeader));
  };
  return appender_.append(kind, encode, deadline) - entry.bytes();
}

void Checkpointer::sync_main() {
  turn_.renew(sync_doublings);
  if (!planted("skip_main_sync")) main_file_.sync();
  synced_ = done_;
  if (!carried_.empty()) return;
  for (Pair seen = region_->checkpoint_progress.load();
       std::pair(seen.key, seen.value) < std::pair(target_, synced_);
       seen = region_->checkpoint_progress.load()) {
    region_->checkpoint_progress.compare_exchange(seen, {target_, synced_});
  }
}

// Slow flushes mean that the disk is struggling. A longer interval gives it fewer pages for each commit,
// since more of the changes fall on pages that have changed already.
void Checkpointer::choose_next_interval() {
  const SessionHeader& header = region_.header();
  const uint64_t flushes = std::max<uint64_t>(region_->counters.flushes.get() - flushes_at_start_, 1);
  const uint64_t mean_ns = (region_->counters.flush_ns.get() - flush_ns_at_start_) / flushes;
  const uint64_t wanted =
      header.checkpoint_bytes * std::min(mean_ns, stretch_max * easy_flush_ns) / easy_flush_ns;
  region_->stretched_checkpoint_bytes.set(
      std::min(wanted, uint64_t{header.segments_cap} * header.segment_bytes / 3));
}

void Checkpointer::finish(const Deadline& deadline) {
  sync_main();
  Position carry_list = 0;
  if (!carried_.empty()) {
    const ByteSpan links(reinterpret_cast<const char*>(carried_.data()), carried_.size() * sizeof(Link));
    carry_list = append_entry(RecordKind::carry_list, file_header_page, links, deadline);
    if (!planted("carry_not_durable")) appender_.await_durable(carry_list + 1, deadline);
  }
  reached("checkpoint.before_reset");
  if (region_->horizon.raise({target_, carry_list})) {
    choose_next_interval();
    region_->counters.log_resets.add();
    region_->counters.checkpointed_pages.add(pages_.size());
  }
  if (planted("reuse_before_horizon_logged")) session_.log().segments().release_below(target_);
  abandon();
}

}  // namespace wharf
