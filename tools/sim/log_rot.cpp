#include "log_rot.h"

#include "log/second_copy.h"
#include "world.h"

namespace wharf::sim {

LogRot::LogRot(World& world) : world_(world), random_(~world.plan.seed), copy_(random_.below(log_copies)) {}

std::vector<StoredFile*> LogRot::logs() const {
  std::vector<StoredFile*> logs;
  for (Inode& inode : world_.files.inodes()) {
    if (inode.file.name().starts_with(database_path + "-commits")) logs.push_back(&inode.file);
  }
  return logs;
}

void LogRot::at_named_step(std::string_view name) {
  if (world_.plan.ruins_last_flush && name == "flush.before_sync") {
    for (const StoredFile* log : logs()) last_flush_ = log->dirty_sectors();
  }
  if (name == "recovery.begins") last_flush_.clear();
  if (world_.plan.rot_one_in == 0) return;
  const bool is_ours = world_.scheduler.process().opening;  // standbys and upgrades have recoveries too
  if (is_ours && name == (copy_ == 0 ? "recovery.lacks_second_copy" : "recovery.lacks_first_copy"))
    is_only_copy_ = true;
  if (is_ours && (name == "recovery.mended" || name == "recovery.tail_was_noted")) is_only_copy_ = false;
  if (is_ours && name == "open.first") may_have_hidden_damage_ = false;
  if (is_only_copy_) return;
  const auto may_be_between_copies = [](const Process& process) { return process.alive && process.looks_on; };
  const bool changes_copy = is_ours && name == "recovery.mended" && !may_have_hidden_damage_ &&
                            std::ranges::none_of(world_.scheduler.processes(), may_be_between_copies);
  if (changes_copy) copy_ = 1 - copy_;
  if (is_ours ? name == "recovery.mended" : name == "flush.before_sync") awaits_mending_ = false;
  if (awaits_mending_) return;
  if (!changes_copy && !random_.one_in(world_.plan.rot_one_in)) return;
  for (StoredFile* log : logs()) rot(*log);
}

// Records lie at the start of a segment, so most extents begin near there.
void LogRot::rot(StoredFile& log) {
  const uint32_t segment_bytes = world_.plan.options.geometry.segment_bytes;
  const uint64_t sectors = segment_bytes / sector_bytes;
  for (uint32_t segment = 0; segment_offset(segment, segment_bytes) < log.size(); ++segment) {
    if (random_.one_in(2)) continue;
    const uint64_t first = random_.scaled(1, sectors) - 1, count = random_.scaled(1, sectors - first);
    world_.count("fault.", "rot");
    world_.trace("FAULT ", count, " sectors from ", first, " of copy ", copy_, " of segment ", segment,
                 " rot");
    for (uint64_t sector = first; sector < first + count; ++sector)
      log.garble(segment_offset(segment, segment_bytes, copy_) / sector_bytes + sector, random_);
    has_rotted_ = may_have_hidden_damage_ = true;
  }
}

void LogRot::ruin_last_flush() {
  const uint32_t segment_bytes = world_.plan.options.geometry.segment_bytes;
  const uint64_t offset = last_flush_[random_.below(last_flush_.size())] * sector_bytes;
  const uint64_t byte = random_.below(sector_bytes);
  const bool is_slight = random_.one_in(2);
  world_.count("fault.", "ruined_last_flush");
  world_.trace("FAULT both copies of the sector at ", offset, " of the log go bad");
  for (StoredFile* log : logs()) {
    for (const uint64_t at : {offset, other_copy(offset, segment_bytes)})
      is_slight ? log->flip(at + byte) : log->garble(at / sector_bytes, random_);
  }
  has_rotted_ = is_ruined_ = true;
}

// New bytes that turned to garbage in both copies would be a ruined flush, so in one they are only lost.
void LogRot::before_power_cut() {
  if (!last_flush_.empty()) ruin_last_flush();
  if (!world_.plan.garbles_in_flight) return;
  const uint64_t copy_sectors = world_.plan.options.geometry.segment_bytes / sector_bytes;
  for (StoredFile* log : logs()) {
    const std::vector<uint64_t> in_flight = log->dirty_sectors();
    std::set<uint64_t> fresh;  // of both copies
    for (const uint64_t sector : in_flight) {
      if (log->is_changing(sector) || all_zeros({log->data() + sector * sector_bytes, sector_bytes}))
        fresh.insert({sector, sector ^ copy_sectors});
    }
    for (const uint64_t sector : in_flight) {
      world_.count("fault.", "garbled_in_flight");
      const bool is_spared = fresh.contains(sector) && sector / copy_sectors % log_copies != copy_;
      is_spared ? log->lose_change(sector) : log->garble(sector, random_);
      has_rotted_ = true;
    }
  }
}

void LogRot::check_repairs(uint64_t reported) const {
  if (reported != 0 && !has_rotted_ && !world_.injector.has_had_io_error())
    world_.violate("stats has ", reported, " repairs of a log that was never damaged");
}

}  // namespace wharf::sim
