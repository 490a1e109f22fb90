#include "workload/upgrades.h"

#include "old_files.h"
#include "world.h"

namespace wharf::sim {
namespace {

constexpr size_t copies_max = 4;
constexpr int final_attempts_max = 8;
constexpr int old_rows = 80;

std::map<std::string, std::string> rows_of(bool crashed) {
  std::map<std::string, std::string> rows = {{"large", std::string(1500, 'l')}};
  for (int number = 0; number < old_rows; ++number) {
    rows[concat("row ", 100 + number)] =
        crashed && number % 4 == 0 ? "changed" : std::string(number, static_cast<char>('a' + number % 26));
  }
  if (crashed) rows["row 101"] = "checkpointed";
  return rows;
}

void put_on_disk(World& world, const std::string& path, std::string_view bytes) {
  world.files.close(world.files.open(path, platform::Access::create, world.director));
  Inode& inode = *world.files.find(path);
  inode.file.write(0, bytes);
  inode.file.sync();
  inode.name_durable = true;
}

}  // namespace

void Upgrades::add_copy() {
  copies_.reserve(copies_max);  // clients hold references
  const Copy& copy = copies_.emplace_back(Copy{concat("/old", copies_.size()), !world_.random.one_in(3)});
  if (world_.random.one_in(2)) {
    put_on_disk(world_, copy.path, copy.crashed ? format_1_small_crashed_db : format_1_small_closed_db);
    if (copy.crashed) put_on_disk(world_, copy.path + "-log", format_1_small_crashed_db_log);
  } else {
    put_on_disk(world_, copy.path, copy.crashed ? format_2_small_crashed_db : format_2_small_closed_db);
    if (copy.crashed) put_on_disk(world_, copy.path + "-wal", format_2_small_crashed_db_wal);
  }
}

void Upgrades::visit(bool read_only) {
  Random& random = world_.random;
  if (copies_.empty() || (copies_.size() < copies_max && copies_.back().visits_tried > 0 && random.one_in(2)))
    add_copy();
  Copy& copy = random.one_in(3) ? copies_[random.below(copies_.size())] : copies_.back();
  try {
    open_and_check(copy, read_only || random.one_in(4));
  } catch (const Error& error) {
    // The progress checks know only the modelled database, and an upgrade that is paused holds up this one.
    const bool overtaken =
        std::string_view(error.what()).find("while this read-only") != std::string_view::npos;
    if (error.code() != Errc::busy && !overtaken) throw;
  }
}

void Upgrades::open_and_check(Copy& copy, bool read_only) {
  world_.trace("opens ", copy.path, read_only ? ", read-only" : "");
  Options options = world_.plan.options;
  options.create = false;
  options.read_only = read_only;
  Database database = Database::open(copy.path, options);

  const Copy before = copy;
  std::optional<Snapshot> snapshot = database.snapshot();
  std::map<std::string, std::string> rows;
  for (const auto row : snapshot->scan(snapshot->find_table("rows").value()))
    rows.emplace(row.key, row.value);
  if (rows != rows_of(copy.crashed))
    world_.violate(copy.path, " has other rows than it had in its old format");
  const std::optional<Table> table = snapshot->find_table("visits");
  const int64_t visits = table ? load<int64_t>(snapshot->get(*table, "").value().data()) : 0;
  if (visits < before.visits_seen || visits > copy.visits_tried)
    world_.violate(copy.path, " has ", visits, " visits, after ", before.visits_seen, " were seen");
  if (snapshot->position() < before.position_seen)
    world_.violate("the position of ", copy.path, " went back");
  copy.visits_seen = std::max(copy.visits_seen, visits);
  copy.position_seen = std::max(copy.position_seen, snapshot->position());
  snapshot.reset();
  world_.count("", read_only ? "old_databases_read" : "old_databases_opened");
  if (read_only) return;

  ++copy.visits_tried;
  const Position position =
      database.update([](Transaction& change) { change.add(change.create_table("visits"), "", 1); });
  copy.visits_seen = std::max(copy.visits_seen, visits + 1);
  copy.position_seen = std::max(copy.position_seen, position);
}

// An error from before the faults stopped may still be waiting to be reported, so it tries again.
void Upgrades::check_last_state() {
  for (Copy& copy : copies_) {
    for (int attempt = 1; caught([&] { open_and_check(copy, false); }, Errc::io, Errc::busy, Errc::no_space,
                                 Errc::outcome_unknown);
         ++attempt) {
      if (attempt == final_attempts_max)
        world_.violate(copy.path, " does not open once the faults have stopped");
    }
    for (const char* suffix : {"-log", "-wal", ".wharf-partial"}) {
      if (world_.files.find(copy.path + suffix) != nullptr)
        world_.violate("an upgrade left ", copy.path, suffix);
    }
  }
}

}  // namespace wharf::sim
