#include "workload/operations.h"

#include <algorithm>

#include "ops/backup/backup_format.h"
#include "platform/file.h"
#include "wharf/operations.h"
#include "workload/copies.h"

namespace wharf::sim {
namespace {

const std::string backup_path = "/backup";
const std::string twin_path = "/twin";
constexpr std::string_view visits_table = "visits";
constexpr size_t chain_length_max = 5;

// Runs `work`. False if it fails with that code and that text in its message, which needs no fault.
bool unless(Errc code, std::string_view text, const std::function<void()>& work) {
  try {
    work();
    return true;
  } catch (const Error& error) {
    if (error.code() != code || std::string_view(error.what()).find(text) == std::string_view::npos) throw;
    return false;
  }
}

}  // namespace

Record& Operations::note_durable_snapshot(Position position, Position floor) {
  if (position < world_.least_position(floor)) {
    world_.violate("an operation saw ", position_text(position), ", after ", position_text(floor),
                   " had returned");
  }
  if (const Process& process = world_.scheduler.process(); process.looks_on)
    return world_.history.begin_for_onlooker(process.id, std::max(position, floor));
  Record& record = world_.history.begin(world_.scheduler.process().id, position);
  world_.history.acknowledge(position);
  return record;
}

void Operations::back_up() {
  const Pace pace{.bytes_per_second = world_.random.pick<uint64_t>({0, 1 << 20})};
  if (world_.random.one_in(4)) {
    world_.trace("backs up to a file");
    if (world_.files.find(backup_path) != nullptr) verify_backup(std::filesystem::path(backup_path));
    unless(Errc::busy, "another process", [&] { backup(database_, backup_path, {.pace = pace}); });
    return;
  }

  Backups::Chain chain = world_.backups.chain;
  if (chain.length == chain_length_max) chain = {};
  world_.trace("backs up since ", chain.next_since);
  const Position floor = world_.history.durable();
  const bool with_feed = world_.plan.actions[Action::tend_feed] != 0 && world_.random.one_in(3);
  BackupInfo info;
  if (!unless(Errc::invalid_argument, "is an older copy of it", [&] {
        info = backup(database_, [&](Bytes bytes) { chain.bytes += bytes; },
                      {.since = chain.next_since, .pace = pace, .with_feed = with_feed});
      })) {
    if (world_.history.descends_from(chain.epoch))
      world_.violate("an increment was refused though the database has its base");
    world_.backups.chain = {};
    world_.count("", "increments_refused");
    return;
  }
  world_.backups.records.emplace(std::pair(info.position, info.next_since),
                                 &note_durable_snapshot(info.position, floor));
  world_.count("", chain.length == 0 ? "full_backups" : "increments");
  chain.next_since = info.next_since;
  chain.epoch = world_.history.epoch();
  ++chain.length;
  world_.backups.chain = std::move(chain);
}

void Operations::restore_standby() {
  const std::string bytes = world_.backups.chain.bytes;
  if (bytes.empty()) return;
  world_.trace("restores the standby");
  size_t done = 0;
  const ReadBytes read = [&](std::span<char> into) {
    const size_t count = bytes.copy(into.data(), into.size(), done);
    done += count;
    return count;
  };
  if (!unless(Errc::busy, standby_path, [&] { restore(read, standby_path, {.replace = true}); })) return;
  world_.count("", "restores");
  world_.backups.standby_exists = true;
  use_standby(false);
}

void Operations::use_standby(bool write) {
  const bool must_exist = world_.backups.standby_exists;
  Options options = world_.plan.options;
  options.create = false;
  std::optional<Database> standby;
  try {
    standby = Database::open(standby_path, options);
  } catch (const Error& error) {
    const bool replaced =
        std::string_view(error.what()).find("replaced while open") != std::string_view::npos;
    if (replaced || error.code() == Errc::busy || (error.code() == Errc::not_found && !must_exist)) return;
    throw;
  }

  ops::Origin origin{};
  platform::File::open(standby_path, platform::Access::read)
      .value()
      .read(ops::Origin::offset, mutable_bytes_of(origin));
  const auto found = world_.backups.records.find({origin.position, origin.next_since});
  if (found == world_.backups.records.end()) world_.violate("the standby holds no backup that was taken");
  world_.trace("reads the standby, at ", position_text(origin.position));
  Snapshot snapshot = standby->snapshot();
  Reader(world_, keys_, snapshot, *found->second).read_everything(visits_table);
  const CheckReport report = check(*standby);
  for (const Damage& damage : report.damage) {
    if (damage.cause.find("simulated failure of ") == std::string::npos)
      world_.violate("in the standby: ", damage.cause);
  }
  if (!report.damage.empty()) throw Error(Errc::io, report.damage.front().cause);
  // Apart from the modelled tables, so that a death now leaves the next restore a log to deal with.
  if (write)
    standby->update([](Transaction& change) { change.add(change.create_table(visits_table), "", 1); });
}

// The twin is a copy from the middle of a session. Its own sessions commit nothing, but take its log past the commits that it lacks.
void Operations::visit_twin() {
  if (world_.files.find(twin_path) == nullptr || world_.random.one_in(5)) {
    world_.trace("copies the files to a twin");
    return replace_files(world_, twin_path, copy_files(world_, database_path));
  }
  world_.trace("opens the twin");
  Database twin = Database::open(twin_path, world_.plan.options);
  const WriteBytes discard = [](Bytes /*bytes*/) {};
  const BackupInfo base = backup(database_, discard);
  const bool continues = unless(Errc::invalid_argument, "is an older copy of it",
                                [&] { backup(twin, discard, {.since = base.next_since}); });
  if (continues && base.point.number > twin.snapshot().point().number)
    world_.violate("a copy made an increment on a backup whose last commit it lacks");
  twin.checkpoint();
  const std::vector<CopiedFile> as_after_a_crash = copy_files(world_, twin_path);
  twin.close();
  if (world_.random.one_in(2)) replace_files(world_, twin_path, as_after_a_crash);
}

void Operations::compact() {
  const CompactOptions options{.snapshot_wait = std::chrono::milliseconds(world_.random.pick({1, 100})),
                               .shorten_file = !world_.random.one_in(3),
                               .pace = {.bytes_per_second = 0}};
  world_.trace("compacts");
  const bool nobody_held_pages = unless(Errc::busy, "but for the pages held", [&] {
    unless(Errc::busy, "so no space was given back", [&] {
      const CompactReport report = wharf::compact(database_, options);
      if (report.file_bytes_after < report.file_bytes_before) world_.count("", "files_shortened");
    });
  });
  if (!nobody_held_pages && !world_.hold_ups.met_held_pages())
    world_.violate("a compaction gave up waiting for pages that nobody held");
}

// Looks for a commit that surely gave the key another value: its last word on the key was a put.
void Operations::require_unchanged(const Record& watcher, Position until) const {
  const Operation& seen = watcher.operations.back();
  for (const Record& other : world_.history.records()) {
    if (other.epoch != watcher.epoch || other.outcome != Record::ordered ||
        other.position <= watcher.snapshot || other.position > until || world_.history.was_lost(other)) {
      continue;
    }
    const auto last =
        std::find_if(other.operations.rbegin(), other.operations.rend(), [&](const Operation& write) {
          return write.kind == Operation::rollback || write.changes_tables() ||
                 (write.changes_rows() && write.table_id == seen.table_id && write.begin <= seen.begin &&
                  seen.begin < write.end);
        });
    if (last != other.operations.rend() && last->kind == Operation::put && last->value != seen.value) {
      world_.violate("watcher ", watcher.id, " missed the change by transaction ", other.id);
    }
  }
}

bool Operations::undisturbed() const {
  return world_.scheduler.process().paused_until < attempt_.start &&
         !world_.injector.io_error_since(attempt_.start) &&
         world_.injector.longest_calm_since(attempt_.start) > second / 2;
}

void Operations::wait_for_change() {
  Random& random = world_.random;
  const Position floor = world_.history.durable();
  std::optional<Snapshot> snapshot = database_.snapshot();
  const Position after = snapshot->position();
  Record& record = note_durable_snapshot(after, floor);
  Reader reader(world_, keys_, *snapshot, record);
  const std::optional<NamedTable> table =
      reader.find_table(static_cast<int>(random.below(world_.plan.tables)));
  if (!table) return;
  const auto key = static_cast<Key>(random.below(keys_.size()));
  reader.get(*table, key);
  snapshot.reset();
  if (random.one_in(3))
    world_.scheduler.sleep(static_cast<Nanos>(random.scaled(microsecond, 20 * millisecond)));

  attempt_.remembered_table = table->table.id;
  const std::chrono::milliseconds timeout(random.pick({0, 5, 5, 80, 1000}));
  const Position known = world_.history.durable();
  const Position ordered = database_.stats().ordered;
  const Change change = wharf::wait_for_change(database_, table->table,
                                               {keys_.bytes(key), keys_.bytes(key) + '\0'}, after, timeout);
  world_.count("wait.", std::array{"none", "certain", "possible"}[static_cast<size_t>(change.kind)]);
  note_durable_snapshot(change.position, change ? after : known);
  if (!change && timeout >= std::chrono::seconds(1) && change.position < ordered && undisturbed()) {
    world_.violate("watcher ", record.id, " slept for a second on a commit that nobody flushed");
  }
  if (change.kind == Change::Kind::possible) return;
  require_unchanged(record, change ? change.position - 1 : change.position);
  if (change && record.epoch == world_.history.epoch() && !world_.history.overlapped(record))
    world_.violate("watcher ", record.id, " woke for no change");
}

}  // namespace wharf::sim
