#include "workload/archivist.h"

#include "api/state.h"
#include "files/archive_status.h"
#include "log/delta.h"
#include "tree/page_use.h"
#include "world.h"

namespace wharf::sim {
namespace {

using replica::Holds;
using replica::Moment;

constexpr uint64_t ample_log_bytes = 1 << 30;

bool keeps_little(const World& world) {
  return world.plan.seed % 4 == 0;
}

}  // namespace

void Archivist::archive(Database& database) try {
  Handle& handle = Database::State::engine_behind(database).handle();
  Random& random = world_.random;
  if (random.one_in(40)) return forget(database);
  world_.trace("archives");
  ++requests_begun_;
  replica::keep_log_of_lone(handle, random.between(1, 2) * (keeps_little(world_) ? 8192 : ample_log_bytes));
  ++requests_ended_;
  replica::Tap tap(handle);
  for (uint64_t rounds = random.between(1, 4); rounds != 0; --rounds) {
    const auto found = shadows_.find(handle.path());
    std::optional<Shadow> shadow = found != shadows_.end() ? std::optional(found->second) : std::nullopt;
    if (!shadow || random.one_in(3) || !catch_up(tap, *shadow, UINT64_MAX)) {
      Shadow copy = take_copy(handle, tap);
      if (shadow && shadow->last.number <= copy.last.number && catch_up(tap, *shadow, copy.last.number) &&
          shadow->last.number == copy.last.number) {
        if (shadow->last.tag != copy.last.tag)
          world_.violate("commit ", copy.last.number, " is archived with a wrong tag");
        for (const auto& [id, body] : copy.pages) {
          if (tree::is_among(copy.in_use, id) && shadow->pages[id] != body)
            world_.violate("the archived log does not lead to page ", id, " of commit ", copy.last.number);
        }
        world_.count("archive.", "copies_compared");
      }
      shadow = std::move(copy);
    }
    report(handle, (shadows_[handle.path()] = std::move(*shadow)).last);
    world_.scheduler.sleep(static_cast<Nanos>(random.scaled(1, 10 * world_.plan.sync_time + 1)));
  }
} catch (const Error& error) {
  const auto says = [&](const char* words) { return std::strstr(error.what(), words) != nullptr; };
  if (!says("keeps too little of its log") && !says("was being rewritten") &&
      !(says("or cannot be read") && world_.injector.has_had_io_error()))
    throw;
}

// Only some runs have a status, so that in the others a member's last close still removes its log.
void Archivist::report(Handle& handle, Moment last) {
  if (world_.plan.seed / 4 % 2 == 0) return;
  reported_ = std::max(reported_, last.number);
  has_written_status_ = true;
  archive::StatusFile(handle.files().main())
      .write({.figures = {.last = last.point()},
              .place = "the archive",
              .last_error = "",
              .last_digest = last.digest});
  if (!status_stored_at_) status_stored_at_ = world_.now();
}

void Archivist::forget(Database& database) {
  world_.trace("has no log kept");
  has_forgotten_ = true;
  const uint64_t earlier = requests_ended_;
  replica::keep_log_of_lone(Database::State::engine_behind(database).handle(), 0);
  requests_revoked_ = std::max(requests_revoked_, earlier);
}

Archivist::Shadow Archivist::take_copy(Handle& handle, replica::Tap& tap) {
  const replica::Tap::Copy copy = tap.begin_copy();
  const replica::CopySource& source = copy.pages->source();
  Shadow shadow{copy.last, world_.history.epoch()};
  if (copy.last.position != 0) world_.history.acknowledge(number_of(source.position));
  if (const Handle::LanePtr lane = handle.lane(); lane->pin_at(source.position))
    shadow.in_use = tree::runs_in_use(*lane);
  const std::string part = copy.pages->read(0, {}, SIZE_MAX).bytes;
  for (size_t at = sizeof(replica::CopyHeader); at < part.size(); at += source.page_bytes)
    shadow.pages[load<PageHeader>(&part[at]).id] =
        part.substr(at + sizeof(PageHeader), source.page_bytes - sizeof(PageHeader));
  return shadow;
}

// False if the log does not go on from the shadow, and has a cause for that.
bool Archivist::catch_up(replica::Tap& tap, Shadow& shadow, CommitNumber until) {
  tap.refresh();
  if (const Holds holds = tap.holds(shadow.last); holds != Holds::yes) {
    const bool is_excused =
        shadow.last.position == 0
            ? holds == Holds::too_old || shadow.last.number > tap.confirmed().commit
            : keeps_little(world_) || has_forgotten_ || world_.plan.rot_one_in != 0 ||
                  (world_.plan.actions[Action::compact] != 0 && shadow.last.number < reported_) ||
                  world_.injector.disk_full_since(1) || world_.injector.has_had_io_error() ||
                  !world_.history.descends_from(shadow.epoch);
    if (!is_excused)
      world_.violate("the log does not go on from commit ", shadow.last.number, ", which was archived");
    world_.count("archive.", "gaps");
    return false;
  }
  tap.for_each_after(shadow.last, [&](const Moment& commit, std::span<const ForeignEntry> entries) {
    if (commit.number > until) return false;
    std::string page(world_.plan.options.geometry.page_bytes, '\0');
    for (const ForeignEntry& entry : entries) {
      std::string& body = shadow.pages[entry.page];
      if (entry.is_whole || body.empty()) body.assign(page.size() - sizeof(PageHeader), '\0');
      const bool is_sound = apply_delta(entry.delta, body);
      if (!is_sound || stamp_page(page.replace(sizeof(PageHeader), body.size(), body), entry.page,
                                  entry.stamp) != entry.page_checksum)
        world_.violate("archived commit ", commit.number, " does not fit page ", entry.page);
    }
    world_.trace("archives commit ", commit.number, " of ", entries.size(), " pages, made at ", commit.time);
    note(shadow.last = commit);
    shadow.epoch = world_.history.epoch();
    return true;
  });
  return true;
}

void Archivist::note(const Moment& commit) {
  world_.count("archive.", "commits");
  if (commit.position != 0) return world_.history.acknowledge(commit.position);
  const Moment& first = in_cluster_.try_emplace(commit.number, commit).first->second;
  if (!first.is_same_commit(commit) || first.tag != commit.tag || first.time != commit.time ||
      first.uptime != commit.uptime)
    world_.violate("two hosts archive commit ", commit.number, " differently");
}

}  // namespace wharf::sim
