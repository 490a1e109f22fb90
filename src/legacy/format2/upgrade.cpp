#include "legacy/format2/upgrade.h"

#include "base/hooks.h"
#include "checkpoint/zone_writer.h"
#include "files/file_header.h"
#include "legacy/format2/source.h"
#include "legacy/leftovers.h"
#include "log/rewrite.h"
#include "shared/deadline.h"

namespace wharf::legacy::format2 {
namespace {

using platform::File;

// A piece cannot reuse the blocks that it frees, so this bounds the file's growth. Each piece costs two syncs.
constexpr uint64_t piece_segments_max = 4;
constexpr uint32_t tight_groups_max = 64;

// A piece for a file that nobody else has open. It leaves `reserve_bytes` allocated past the root's end.
class LonePiece final : public RootWriter {
 public:
  LonePiece(const File& main, const Grid& grid, const Root& last, Copies copies, uint64_t reserve_bytes)
      : RootWriter(main, grid, last, copies), last_end_(last.end), reserve_bytes_(reserve_bytes) {}

  void overwrite(Extent blocks, ByteSpan bytes) override {
    reached("upgrade.before_write");
    file().write(grid().offset_of_block(blocks.first), bytes);
  }

 private:
  void make_room(uint32_t end) override {
    const uint64_t bytes = grid().offset_of_block(std::max(end, last_end_) - last_end_) + reserve_bytes_;
    if (bytes > allocated_bytes_) file().allocate(grid().offset_of_block(last_end_), bytes);
    allocated_bytes_ = std::max(allocated_bytes_, bytes);
  }

  uint32_t last_end_;
  uint64_t reserve_bytes_;
  uint64_t allocated_bytes_ = 0;  // past the last root's end
};

// Stores all of the log's changes in the main file.
//
// Wharf 0.2 kept enough room past the root's end to rewrite a few groups at a time, each of which frees as much as it
// takes. Ordinary pieces leave that reserve alone. If the disk is full, *tight* pieces use it.
class LastCheckpoint {
 public:
  LastCheckpoint(const Source& source, const Log& log, const Deadline& call)
      : main_(source.recovery().main()),
        header_(source.recovery().header()),
        log_(log),
        call_(call),
        grid_(header_.page_bytes, header_.segment_bytes) {
    log.make_durable();
    adopt(source.root().value());
    reserve_bytes_ = main_.status().size - grid_.offset_of_block(root_.end);
    if (sometimes("upgrade.starts_tight")) tight_groups_ = 2;
  }

  RootRef run() {
    while (root_.horizon < log_.end()) {
      call_.check_interrupted(main_.path(), "its upgrade, which the next open goes on with");
      RootRef next;
      if (const std::optional<Error> error = caught([&] { next = write_piece(); }, Errc::no_space)) {
        if (tight_groups_ == 1) throw Error(*error);
        tight_groups_ = tight_groups_ == 0 ? tight_groups_max : tight_groups_ / 2;
        continue;
      }
      main_.sync();
      reached("upgrade.piece_synced");
      adopt(next);
    }
    return ref_;
  }

 private:
  void adopt(const RootRef& ref) {
    std::optional<Root> root = read_root(main_, grid_, ref);
    if (!root || !root->fits_in(main_, grid_)) fail_root_damaged(main_.path());
    name_root(main_, header_, ref);
    reached("upgrade.root_named");
    ref_ = ref;
    root_ = std::move(*root);
    root_.start_at(header_.floor);
  }

  std::optional<uint32_t> next_group(uint32_t from) const {
    const auto page = log_.changes().lower_bound(grid_.first_page(from));
    return page != log_.changes().end() ? std::optional(grid_.group_of(page->first)) : std::nullopt;
  }

  void find_versions(uint32_t group, const Root& root) {
    versions_.clear();
    for (uint32_t index = 0; index < grid_.group_pages; ++index) {
      std::optional<Versions> versions =
          log_.versions_of(grid_.first_page(group) + index, root.horizon, root.target);
      if (!versions)
        fail(Errc::io, log_.file().path(), "no longer reads as it did; check the disk, and try again");
      versions_[index] = std::move(*versions);
    }
  }

  // A sweep that the crash interrupted keeps its target, and is finished first.
  RootRef write_piece() {
    const bool is_tight = tight_groups_ != 0;
    LonePiece piece(main_, grid_, root_, ref_.copies, is_tight ? 0 : reserve_bytes_);
    if (is_tight) piece.turn_tight();
    Root& root = piece.root();
    if (root.horizon == root.target) root.target = log_.end();
    root.level = run_count - 1;

    const Snapshots none;
    std::unique_ptr<ZoneWriter> zone;
    uint32_t groups_left = is_tight ? tight_groups_ : sometimes("upgrade.small_piece") ? 1 : UINT32_MAX;
    for (std::optional<uint32_t> group = next_group(root.cursor);
         group && groups_left != 0 && piece.bytes_written() < piece_segments_max * header_.segment_bytes;
         group = next_group(root.cursor)) {
      root.cursor = *group + 1;
      find_versions(*group, root);
      if (versions_.pages() == 0) continue;
      if (zone && zone->zone() != grid_.zone_of(*group)) std::exchange(zone, nullptr)->finish();
      if (!zone) zone = std::make_unique<ZoneWriter>(piece, grid_.zone_of(*group), none);
      is_tight ? void(zone->rewrite(*group, versions_)) : zone->merge(*group, root.level, versions_);
      --groups_left;
    }
    if (zone) zone->finish();
    if (!next_group(root.cursor)) {
      root.horizon = root.target;
      root.cursor = 0;
    }
    return piece.write_root();
  }

  const File& main_;
  const Header& header_;
  const Log& log_;
  const Deadline& call_;
  Grid grid_;
  RootRef ref_;  // which the header names, durably
  Root root_;
  uint64_t reserve_bytes_ = 0;
  uint32_t tight_groups_ = 0;  // in each piece, once the disk has been found full
  GroupVersions versions_;
};

}  // namespace

void upgrade(const File& main, const Header& header, const Options& options) {
  if (!header.finished) {
    remove_unneeded_side_files(main, header);
    create_database(main, options.geometry);
    return;
  }
  const auto source = std::make_unique<const Source>(main, header);
  const Recovery& recovery = source->recovery();
  RootRef root = header.root;
  if (const Log* log = recovery.followed_log()) {
    const Deadline call(Deadline::forever, &options.interrupted);
    const auto checkpoint = [&] { root = std::make_unique<LastCheckpoint>(*source, *log, call)->run(); };
    if (const std::optional<Error> error = caught(checkpoint, Errc::no_space)) {
      fail(Errc::no_space, main.path(),
           "has format 2 and was not closed, and its upgrade found no room for the ", "log's changes (",
           error->what(), "); free some disk space. Until then it opens read-only");
    }
  }
  reached("upgrade.before_header");
  rewrite_and_sync(main, [&] {
    finish_database(main, {header.page_bytes, header.segment_bytes}, header.database_id, recovery.floor(),
                    recovery.horizon(), root, {header.standby_origin(), leftovers_of(recovery)});
    reached("upgrade.header_written");
  });
  remove_leftovers(main);  // before the new log needs their room
}

}  // namespace wharf::legacy::format2
