#include "checkpoint/checkpoint_step.h"

#include <utility>

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "checkpoint/doubtful_blocks.h"
#include "checkpoint/mirrors.h"
#include "checkpoint/pace.h"
#include "checkpoint/retention.h"
#include "checkpoint/room.h"
#include "files/fresh_copy.h"
#include "log/bad_blocks.h"
#include "shared/snapshots.h"
#include "shared/waiter.h"

namespace wharf {
namespace {

constexpr size_t write_bytes_max = 64 << 10;  // between signs of progress
// One image. A disk that counts requests charges no more for it, and a flush may have to queue behind it.
constexpr size_t request_bytes_max = 4 * write_bytes_max;
constexpr size_t bad_sectors_max = 64;  // with more, the trouble is the whole disk's
constexpr Extent header_block{0, 1};

}  // namespace

StepTools::StepTools(const Log& shared_log, const FileSet& file_set, Marks& session_marks,
                     const OwnSlot& own_slot, Appender& own_appender)
    : log(shared_log),
      files(file_set),
      marks(session_marks),
      slot(*own_slot),
      appender(own_appender),
      grid(grid_of(log.region())),
      writer(files.open_main_writer()),
      fence(log, files, own_slot),
      pages(log, files) {}

CheckpointStep::CheckpointStep(StepTools& tools, Last last)
    : RootWriter(tools.files.main_reader(), tools.grid, std::move(last.root), last.ref.copies),
      tools_(tools),
      region_(tools.log.region()),
      first_new_block_(root().end),
      stored_target_(last.stored_target) {
  raise_horizon();
  for (const Extent blocks : tools.bad_blocks) avoid(blocks);
  if (const Extent doubt = settle_doubt(region_, tools.files); doubt.count != 0) avoid(doubt);
  region_.for_each_live(
      &Slot::pages, [](uint64_t) { return true; },
      [&](uint64_t announced, const Slot&) {
        reached("checkpoint_step.went_around_announced_blocks");
        avoid(Extent::unpack(announced));
        tally_may_go_back_ |= announced == header_block.pack();
      });
}

CheckpointStep::Last CheckpointStep::load_root(StepTools& tools, const Deadline& deadline) {
  const Region& region = tools.log.region();
  tools.fence.renew_for_long_step();
  // The last holder may have stopped between ordering its root and installing it.
  tools.appender.settled_head();
  const RootRef ref = newest_root(region);
  tools.appender.await_durable(region->reset.root.logged_to.load(), deadline);
  const platform::File& file = tools.files.main_reader();
  std::optional<Root> root = read_root(file, tools.grid, ref);
  const bool usable = root && root->fits_in(file, tools.grid);
  tools.fence.check();  // or what a successor did would pass for damage
  if (!usable) check_not_overwritten(region, tools.files);
  if (!usable) fail_root_damaged(region.path());
  const LogPosition stored_target = root->target;
  root->start_at(region.header().floor);
  return {ref, std::move(*root), stored_target};
}

// Only for a root whose record is durable. Segment headers name the horizon, a recovery starts from the
// highest that it finds, and the record then lies after that start, where the recovery is sure to come to it.
void CheckpointStep::raise_horizon() {
  note_published_images(region_, root());
  if (tools_.log.reset().raise(root().horizon)) region_->counters.log_resets.add();
}

// It checks the reserve even when it only reuses free blocks. On a full disk, those may be all that the next
// tight step has.
void CheckpointStep::make_room(uint32_t end) {
  tools_.fence.renew_for_long_step();  // it may sync
  if (caught([&] { make_room_for_blocks(region_, tools_.files, end, is_tight()); }, Errc::busy))
    throw Overtaken{};  // by the one who truncates
  show_progress();
}

// To write part of a sector the kernel must read it first, so a bad one can refuse such writes for good. They
// have also left it as it was, which is how it is told from other trouble.
void CheckpointStep::write_or_shun(uint64_t offset, ByteSpan bytes) {
  const std::optional<Error> error = caught([&] { tools_.writer.write(offset, bytes); }, Errc::io);
  if (!error) return;
  const size_t known = tools_.bad_blocks.size();
  for (uint64_t at = offset - offset % physical_sector_bytes; at < offset + bytes.size();
       at += physical_sector_bytes) {
    if (char byte = 0; try_read(file(), at, {&byte, 1})) continue;
    tools_.bad_blocks.push_back(
        {static_cast<uint32_t>(at / grid().page_bytes), grid().blocks_for(physical_sector_bytes)});
  }
  if (tools_.bad_blocks.size() > bad_sectors_max) tools_.bad_blocks.clear();
  if (tools_.bad_blocks.size() <= known) throw Error(*error);
  reached("checkpoint_step.shuns_bad_sector");
  note_damage();
  throw Overtaken{};
}

// A copy that was taken since the last root passes for the session's own file (files/overwriting.h). If it is put back, it undoes
// this step's latest writes. So after each write the one before must still be there, or else the step is made again.
void CheckpointStep::check_write_before(uint64_t offset, ByteSpan bytes) {
  const std::optional<Written> before =
      std::exchange(last_written_, Written{offset, load<decltype(Written::bytes)>(bytes.data())});
  if (before && (before->offset < offset || before->offset >= offset + bytes.size()))
    check_is_still_there(before);
}

void CheckpointStep::check_is_still_there(const std::optional<Written>& written) {
  decltype(Written::bytes) found{};
  if (!written || !try_read(file(), written->offset, found) || found == written->bytes) return;
  tools_.fence.check();  // a successor may reuse those blocks
  reached("checkpoint_step.finds_write_undone");
  sync();  // which fails if it was the disk that lost the write
  throw Overtaken{};
}

// A write need not mend a bad block, and the kernel's cache would hide that until it is too late. So no metadata block goes
// to two blocks that are both unreadable now. First copies lie in rows, which are read at once.
void CheckpointStep::inspect(std::span<const Copies> places) {
  if (is_tight() || tools_.bad_blocks.size() + 2 > bad_sectors_max) return;
  Buffer bytes;
  const auto is_readable = [&](uint32_t first, size_t count) {
    bytes.clear();
    show_progress();
    return try_read(file(), grid().offset_of_block(first), bytes.extend(grid().offset_of_block(count)));
  };
  for (size_t row = 0; !places.empty(); places = places.subspan(row)) {
    for (row = 1; row < places.size() && places[row].first == places[0].first + row;) ++row;
    if (places[0].first >= first_new_block_ || is_readable(places[0].first, row)) continue;
    for (const Copies copies : places.first(row)) {
      if (is_readable(copies.first, 1) || is_readable(copies.second, 1)) continue;
      reached("checkpoint_step.shuns_unreadable_pair");
      tools_.bad_blocks.insert(tools_.bad_blocks.end(), {{copies.first, 1}, {copies.second, 1}});
      note_damage();
      throw Overtaken{};
    }
  }
}

// A sync for each nap would cost the commits more than the nap gains. What a power cut must not find unsynced is a new block
// of the file's extents, and that shows in its disk space.
void CheckpointStep::await_next_request() {
  while (tools_.courtesy.nap()) {
    if (space_before_growth_ && *space_before_growth_ != tools_.writer.status().allocated) sync();
    tools_.fence.check();
  }
}

void CheckpointStep::overwrite(Extent blocks, ByteSpan bytes) {
  INVARIANT(blocks.first > 0 && bytes.size() == grid().offset_of_block(blocks.count));
  reached("checkpoint_step.before_announce");
  const Announcement announcement(tools_.slot.pages, blocks.pack());
  tools_.fence.check();
  const uint64_t offset = grid().offset_of_block(blocks.first);
  for (size_t done = 0, sent = 0; done < bytes.size();) {
    const ByteSpan part = bytes.subspan(done, std::min(write_bytes_max, bytes.size() - done));
    await_next_request();
    if (blocks.end() > first_new_block_) {
      reached("checkpoint_step.writes_new_blocks");
      if (!space_before_growth_) space_before_growth_ = tools_.writer.status().allocated;
    }
    reached("checkpoint.before_write");
    before_writing(region_, tools_.files);
    write_or_shun(offset + done, part);
    check_write_before(offset + done, part);
    done += part.size();
    if (done - sent == request_bytes_max || done == bytes.size()) {
      tools_.writer.start_write_back(offset + sent, done - sent);
      tools_.courtesy.note_request(done - sent);
      tools_.cost += request_cost(done - std::exchange(sent, done));
    }
    show_progress();
  }
}

Snapshots CheckpointStep::open_snapshots() {
  // Until the file is marked in use, an onlooker may yet take a snapshot at the end of the closed file's commits.
  const LogPosition earliest_to_come =
      tools_.marks.is_marked_in_use() ? last_position
                                      : std::max(stored_target_, region_->history.inherited.point().position);
  const std::vector<OpenSnapshot> snapshots =
      find_snapshots(region_, tools_.files.main_reader(), root().expired_below, root().target);
  retention_cap_ = wharf::retention_cap(region_, snapshots);
  std::vector<LogPosition> positions;
  positions.reserve(snapshots.size());
  for (const OpenSnapshot& snapshot : snapshots) positions.push_back(snapshot.position);
  Snapshots open(std::move(positions));
  for (const OpenSnapshot& snapshot : snapshots) {
    if (snapshot.through != snapshot.position) open.add_stretch(snapshot.position, snapshot.through);
  }
  // An onlooker whose lock cannot be seen from here must find out that its versions are gone.
  root().expired_below =
      std::max(root().expired_below, std::min({open.oldest(), root().target, earliest_to_come}));
  return open;
}

bool CheckpointStep::give_back(Extent blocks, const std::function<void()>& call) {
  last_written_.reset();
  const bool was_called = call_announced(blocks, call);
  region_.errors().attempt("checkpoint.reserve", [&] {
    restore_reserve(region_, tools_.files);
  });  // or the next to need it says so
  return was_called;
}

bool CheckpointStep::call_announced(Extent blocks, const std::function<void()>& call) {
  reached("compact.before_announce");
  const Announcement announcement(tools_.slot.pages, blocks.pack());
  tools_.fence.check();
  tools_.fence.renew_for_long_step();
  if (!try_give_up(region_, blocks)) return false;
  call();
  reached("compact.gave_back");
  return true;
}

CheckpointStep::Punch CheckpointStep::punch(Extent blocks) {
  bool is_gone = false;
  const bool was_tried = give_back(blocks, [&] {
    reached("compact.before_punch");
    before_writing(region_, tools_.files);
    is_gone = region_.errors().attempt("checkpoint.give_back", [&] {
      tools_.writer.discard(grid().offset_of_block(blocks.first), grid().offset_of_block(blocks.count));
    });
  });
  return !was_tried ? Punch::put_off : is_gone ? Punch::done : Punch::failed;
}

bool CheckpointStep::truncate(uint32_t blocks) {
  sync_with_tally();  // which voids a closed mark's length (files/short_file.h)
  const ScopeExit wake([&]() noexcept { Waiter::wake_all(region_->for_checkpoints); });
  return give_back({blocks, UINT32_MAX - blocks}, [&] {
    reached("compact.before_truncate");
    before_writing(region_, tools_.files);
    tools_.writer.truncate(grid().offset_of_block(blocks));
  });
}

void CheckpointStep::sync() {
  tools_.fence.renew_for_long_step();
  tools_.writer.sync();
  space_before_growth_.reset();
}

void CheckpointStep::sync_with_tally() {
  const uint64_t tally = draw_tally(region_);
  {
    const Announcement announcement(tools_.slot.pages, header_block.pack());
    tools_.fence.check();
    reached("checkpoint_step.before_tally");
    before_writing(region_, tools_.files);
    tools_.writer.write(tally_offset, bytes_of(tally));
  }
  check_is_still_there(last_written_);
  sync();
  if (!tally_may_go_back_) region_->marks.tally_stored.raise(tally);
}

void CheckpointStep::before_rest() {
  if (space_before_growth_) sync();
}

void CheckpointStep::publish(const Deadline& deadline, const std::function<bool()>& is_allowed) {
  root().features |= region_->checkpoint.features.load();
  if (!is_tight()) renew_mirrors(*this, tools_.pages);
  const RootRef ref = write_root();
  sync_with_tally();
  reached("checkpoint.before_reset");
  check_not_overwritten(region_, tools_.files);
  tools_.alone ? tools_.marks.name_root(ref, root()) : log_root(ref, deadline, is_allowed);
  raise_horizon();
}

// A session's in-use mark takes a segment of the log. If that came before the step's writes, a service that is
// restarted while those fail would take one more segment each time.
void CheckpointStep::log_root(const RootRef& ref, const Deadline& deadline,
                              const std::function<bool()>& is_allowed) {
  tools_.marks.before_step(tools_.appender, deadline);
  // It is called after the head was read, and again if that has moved.
  const auto encode = [&](Buffer& record, LogPosition position, StagedAt /*staged*/) {
    const uint64_t newest = newest_root(region_).serial;
    tools_.fence.check();
    PROTOCOL(region_, newest + 1 == ref.serial);
    PROTOCOL(region_, root().horizon <= root().target && root().target <= tools_.log.reset().target());
    if (is_allowed && !is_allowed()) throw Overtaken{};
    if (drops_pages_) tools_.log.reset().note_forgetting(position);
    reached("checkpoint_step.before_order");
    record.append(bytes_of(RootReset{root().horizon, ref}));
  };
  // A successor would wait for the same zeros in the log, and have the step to make again.
  const LogPosition end = tools_.appender.append(RecordKind::reset, encode, deadline,
                                                 [&] { tools_.fence.renew_for_long_step(); });
  reached("checkpoint_step.ordered");
  tools_.fence.note_published();
  tools_.fence.renew_for_long_step();
  tools_.appender.await_durable(end, deadline);
}

}  // namespace wharf
