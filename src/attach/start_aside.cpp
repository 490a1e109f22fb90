// Starts a session of a closed file under no lock that others must wait for. docs/internals/protocol.md says why that is
// safe, under "Starting aside". Until it is attached, it changes no file but those that it has itself created.
#include "attach/session.h"
#include "base/hooks.h"

namespace wharf {
namespace {

constexpr platform::Nanos sync_nap = 5 * platform::millisecond;

bool is_at_rest(const std::optional<FileHeader>& file) {
  return file && !file->needs_log() && file->closed_is_durable && file->in_use.log_suffix == 0;
}

}  // namespace

// Any error may come of being overtaken. One that does not is met again under the first opener's lock.
bool Session::try_start_aside(const Deadline& limit) {
  SideFiles& side = files_.side();
  if (membership_.has_session() || membership_.frozen() || sometimes("open.excludes_others")) return false;
  std::optional<FileHeader> file;
  caught([&] { file = read_file_header(files_.main()); }, Errc::corrupt);
  if (!is_at_rest(file) || !files_.main().has_its_name() || !side.are_absent()) return false;
  reached("open.first");
  if (!membership_.try_announce_sync() || !try_sync_aside(limit)) return false;

  bool has_won = false;
  const auto build_and_offer = [&] {
    if (!side.try_create()) return;
    reached("open.builds_aside");
    recover(*file, {});
    side.vouch();
    region_->publish_header();
    has_won = try_offer_aside(*file);
  };
  if (!succeeds(build_and_offer) || !has_won) {
    reached("open.is_overtaken");
    withdraw();
    side.let_go();
    return false;
  }
  region_->incarnate();
  membership_.enter(region().header().session);
  reached("open.started_aside");
  handover_.offer_memory();
  return true;
}

// A failure is reported only once, and can be made good only while nobody writes. Whoever becomes first before us sees
// that we have not reported a success.
bool Session::try_sync_aside(const Deadline& limit) {
  if (!caught([&] { files_.main().sync(); }, Errc::io, Errc::no_space)) {
    reached("open.synced_aside");
    membership_.report_synced();
    return true;
  }
  reached("open.sync_failed_aside");
  while (!membership_.try_be_first()) {
    if (membership_.other_users() && !membership_.locked_by_stranger()) return false;
    limit.check(files_.path(), "a first opener, a restore or a salvage to finish");
    platform::sleep_for(limit.nap(sync_nap));
  }
  store_after_failed_sync(files_.main());
  return false;
}

// For a first opener. Once its own sync has returned, a rival's that is still running is about to.
void Session::answer_for_rivals_sync(const Deadline& limit) const {
  if (!membership_.rival_is_syncing()) return;
  store_whole_file(files_.main());
  for (const Deadline patience(starting_patience); membership_.rival_is_syncing();) {
    if (patience.passed()) {
      reached("open.doubts_rivals_sync");
      return store_after_failed_sync(
          files_.main(), [&] { limit.check(files_.path(), "a first opener that is paused in its sync"); });
    }
    platform::sleep_for(patience.nap(sync_nap));
  }
}

// A first opener who comes after the first step will end this session or join it. One who came before it shows in its
// locks, or else has changed the marks or taken the log's name.
bool Session::try_offer_aside(const FileHeader& file) {
  reached("open.offers_aside");
  const uint32_t session = region().header().session;
  handover_.memory().copy_rights(files_.main());
  if (!handover_.try_be_newcomer() || membership_.has_session()) return false;
  const std::optional<FileHeader> now = read_file_header(files_.main());
  if (!is_at_rest(now) || now->closed.checksum != file.closed.checksum ||
      now->in_use.checksum != file.in_use.checksum || !files_.side().have_their_names()) {
    return false;
  }
  return membership_.try_carry_on(handover_.memory(), session) && files_.side().have_their_names();
}

}  // namespace wharf
