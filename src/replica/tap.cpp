#include "replica/tap.h"

#include "base/hooks.h"
#include "handle/settle.h"
#include "log/delta.h"
#include "replica/recorder.h"
#include "shared/confirmed.h"
#include "tree/root_record.h"

namespace wharf::replica {
namespace {

constexpr uint64_t usual_keep_bytes_min = uint64_t{256} << 20;
// A standby that is further behind than a small database is long does better to take a copy. An archive would have a gap.
constexpr uint64_t small_keep_bytes_min = uint64_t{16} << 20;
constexpr uint64_t usual_keep_bytes_max = uint64_t{8} << 30;

[[noreturn]] void fail_rewritten(const Handle& handle) {
  fail(Errc::busy, handle.path(), "was being rewritten by its relay");
}

Moment moment_of(const LoggedCommit& commit, uint64_t tag) {
  return {commit.place.number,
          commit.place.digest,
          tag,
          commit.clock.time,
          commit.is_lone ? number_of(commit.end) : 0,
          commit.clock.uptime};
}

// An epoch's first commit stores its tag.
uint64_t tag_after(std::span<const ForeignEntry> entries, uint64_t tag) {
  constexpr size_t at = offsetof(tree::RootRecord, epoch_tag);
  const auto root = std::ranges::find(entries, tree::root_page, &ForeignEntry::page);
  if (root == entries.end()) return tag;
  INVARIANT(for_each_run(root->delta, page_bytes_max, [&](size_t offset, ByteSpan words) {
    if (offset <= at && at < offset + words.size()) tag = load<uint64_t>(&words[at - offset]);
  }));
  return tag;
}

}  // namespace

// Each change is a record, so it follows the database's size only in steps.
uint64_t usual_log_keep_bytes(const Handle& handle, KeptFor reader) {
  const Region& region = handle.log().region();
  const uint64_t size = std::bit_floor(handle.files().main().status().size);
  const bool has_archive = reader == KeptFor::archive || region->node.archivers.front().key() != 0;
  const uint64_t copy_bytes =
      std::bit_floor(uint64_t{region->checkpoint.room.pages_wanted.load()} * region.page_bytes());
  const uint64_t least =
      has_archive ? usual_keep_bytes_min : std::clamp(copy_bytes, small_keep_bytes_min, usual_keep_bytes_min);
  return std::max(std::clamp(size / 4, least, usual_keep_bytes_max),
                  uint64_t{node_settings(region).keep_kib} << 10);
}

void keep_log_of_lone(Handle& handle, uint64_t bytes) try {
  handle.check_has_write_access();
  const Region& region = handle.log().region();
  const uint32_t kib = NodeSettings::kib_for(bytes);
  Recorder recorder(handle);
  if (!is_node(region) && kib != 0) recorder.become_node({NodeSettings::has_left, kib});
  const NodeSettings now = node_settings(region);
  // Another archiver or a relay may have ordered that, and a crash would take back the digest with which the log begins.
  if (now.is_member()) return recorder.sync();
  if (now.keep_kib == kib) return recorder.sync();
  reached("tap.sets_kept_log");
  recorder.change_durably([&](NodeRecord& node) {
    if (node.settings.is_member()) throw IsOutdated();
    node.settings.keep_kib = kib;
  });
} catch (const IsOutdated&) {
  reached("tap.finds_cluster");
}

// A copy can lower the confirmed number, and the commits after that may then be a tail. Hence the second look.
void Tap::refresh() {
  const LogPoint before = wharf::confirmed(region_);
  confirmed_ = {};
  commits_.refresh();
  if (node_settings(region_).has(NodeSettings::copying)) fail_rewritten(handle_);
  // If only the files are in doubt, the archive is what saves those commits.
  if (Reset(region_).is_behind_damage(before.position))
    settle_read(handle_, nullptr, before.position, handle_.deadline());
  confirmed_ = {before.position, std::min(before.commit, wharf::confirmed(region_).commit)};
}

Holds Tap::holds(const Moment& commit) {
  if (commit.number > confirmed_.commit) return Holds::no;
  if (const std::optional<LoggedCommit> own = commits_.find(commit.number))
    return own->place.digest == commit.digest ? Holds::yes : Holds::no;
  commits_.refresh();                                         // it may have just been given up
  if (commits_.find(commit.number)) fail_rewritten(handle_);  // a copy has begun the log anew
  return commit.number < commits_.kept().number ? Holds::too_old : Holds::no;
}

uint64_t Tap::term_of(const Moment& commit) {
  const std::optional<LoggedCommit> own = commits_.find(commit.number);
  return own && own->place.digest == commit.digest && !own->is_lone ? own->place.term : 0;
}

void Tap::for_each_after(Moment parent, const Visit& visit) {
  commits_.for_each_after(
      parent.number, [&](const Place& place, const LoggedCommit& commit, ByteSpan record) {
        if (commit.place.number > confirmed_.commit || place.digest != parent.digest) return false;
        entries_.clear();
        for_each_entry(record, [&](uint32_t offset, const EntryHeader& entry) {
          entries_.push_back({entry.page(), entry.whole(), commit.begin + offset, entry.page_checksum,
                              record.subspan(offset + entry.delta_offset(), entry.delta_bytes)});
        });
        parent = moment_of(commit, tag_after(entries_, parent.tag));
        return visit(parent, entries_);
      });
}

void Tap::hold_log_after(std::optional<CommitNumber> number) noexcept {
  region_.errors().attempt("archive.hold_log", [&] {
    const Incarnation own = region_.incarnation();
    auto& holds = region_->node.archivers;
    auto* hold = std::ranges::find_if(holds, [&](const auto& one) { return one.key() == own; });
    if (hold == holds.end())
      hold = std::ranges::find_if(holds, [&](const auto& one) { return !region_.alive(one.key()); });
    if (hold != holds.end())
      hold->compare_exchange(hold->load(), {own, number ? commits_.generation_after(*number) : 0});
  });
}

Tap::Copy Tap::begin_copy() {
  const LogPosition rewrite_ended = region_->node.rewrite_ended.load();
  std::optional<LoggedCommit> last;
  auto pages = std::make_unique<CopySender>(handle_, [&](CommitNumber number) {
    refresh();
    last = commits_.find(number);
    return last ? std::optional(last->place) : std::nullopt;
  });
  if (region_->node.rewrite_ended.load() != rewrite_ended)  // that number may be another commit's by now
    fail_rewritten(handle_);
  const Moment moment = moment_of(last.value(), pages->source().point.tag);
  return {std::move(pages), moment};
}

}  // namespace wharf::replica
