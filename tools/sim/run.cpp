// A run is a few rounds. In each, processes open the database, act and close it, and those that are killed
// are replaced. A round ends with everyone closing, with everyone killed, or with a power cut. Last, with
// no more faults, one process must be able to read everything and to commit.
#include "run.h"

#include <algorithm>
#include <iostream>

#include "api/state.h"
#include "check/checker.h"
#include "files/side_names.h"
#include "handle/handle.h"
#include "standbys/director.h"
#include "store/audit.h"
#include "tree/catalog.h"
#include "tree/check.h"
#include "workload/client.h"
#include "workload/copies.h"

namespace wharf::sim {
namespace {

constexpr Nanos run_time_max = 1000 * second;
constexpr int final_attempts_max = 8;
constexpr uint32_t log_names_max = 16;

// The log may have another name than its usual one.
std::vector<platform::Path> side_paths() {
  std::vector paths = door_names(door_path(database_path));
  paths.push_back(note_path(database_path));
  for (uint32_t suffix = 0; suffix < log_names_max; ++suffix)
    paths.push_back(log_path(database_path, suffix));
  return paths;
}

class Director {
 public:
  explicit Director(World& world) : world_(world), plan_(world.plan), keys_(plan_) {}

  void direct() {
    for (int round = 0; round < plan_.rounds; ++round) {
      world_.trace("round ", round + 1);
      world_.actions_left = plan_.actions_per_round;
      while (world_.actions_left > 0) {
        if (running() < plan_.processes) start([this] { serve(); });
        if (world_.random.one_in(plan_.rollback_sign_one_in)) world_.rollback_signs.give_one();
        wait();
      }
      end_round(plan_.endings.draw(world_.random));
      if (created_ && world_.random.one_in(plan_.copy_one_in)) copies_.take_or_put_back();
    }
    world_.injector.stop();
    start([this] { check_last_state(); });
    while (running() > 0) wait();
    world_.scheduler.stop();
  }

 private:
  int64_t running() const {
    return std::ranges::count(world_.scheduler.processes(), true, &Process::alive) - 1;
  }

  void wait() {
    world_.scheduler.sleep(
        static_cast<Nanos>(world_.random.scaled(microsecond, 8 * plan_.sync_time + millisecond)));
    if (world_.now() > run_time_max) world_.violate("no end after ", run_time_max / second, " s");
  }

  void start(const std::function<void()>& main) {
    Process& process = world_.scheduler.add_process();
    if (world_.random.one_in(4)) process.clock_offset = static_cast<Nanos>(world_.random.below(100 * second));
    process.container = world_.random.below(plan_.containers);
    world_.scheduler.add_thread(process, [this, &process, main] {
      try {
        main();
      } catch (const std::exception& error) {
        world_.violate("unexpected exception: ", error.what());
      }
      process.alive = false;
    });
  }

  void end_round(Ending ending) {
    world_.injector.heal();
    if (ending == Ending::kill_all) {
      world_.trace("all processes are killed");
      return world_.injector.kill_all();
    }
    if (ending == Ending::cut_power) {
      world_.trace("the power is cut");
      return world_.injector.cut_power();
    }
    while (running() > 0) wait();
    if (ending != Ending::close_and_keep_main_file || !main_file_is_whole_) return;
    world_.trace("any side files are deleted");
    for (const platform::Path& path : side_paths()) world_.files.unlink(path);
    world_.files.sync_directory();
  }

  void end_at_refusal(const Error& error) {
    world_.trace("the ruined log is refused: ", error.what());
    world_.count("", "ruined_log_refused");
    world_.scheduler.stop();
  }

  bool interrupt() {
    if (!world_.random.one_in(plan_.interrupt_one_in)) return false;
    world_.scheduler.process().interrupted_at = world_.now();
    return true;
  }

  std::optional<OpenHandle> open(bool read_only, bool patient) {
    Options options = plan_.options;
    options.read_only = read_only;
    options.read_alone_if_full = read_only && (plan_.thin_disk || world_.random.one_in(2));
    if (patient) options.timeout = std::chrono::nanoseconds(patient_timeout);
    if (!patient) options.interrupted = [this] { return interrupt(); };
    const Attempt attempt{.start = world_.now(), .opening = true};
    world_.trace(read_only ? "opens, read-only" : "opens");
    main_file_is_whole_ = false;
    std::optional<OpenHandle> opened;
    const Tick called = world_.history.tick();
    Process& process = world_.scheduler.process();
    process.opening = true;
    process.is_barred = read_only && world_.random.one_in(plan_.barred_one_in);
    process.looks_on = process.is_barred || options.read_alone_if_full;
    try {
      opened = {Database::open(database_path, options), read_only, called};
      created_ = true;
    } catch (const Error& error) {
      if (world_.log_rot.is_ruined() && error.code() != Errc::busy) end_at_refusal(error);
      require_excuse(world_, error, attempt);
    }
    process.opening = false;
    process.looks_on =
        opened && Database::State::engine_behind(opened->database).handle().log().is_followed();
    process.attached = opened.has_value();
    process.attached_at = world_.now();
    return opened;
  }

  void close(std::optional<OpenHandle>& opened) {
    const Nanos start = world_.now();
    world_.trace("closes");
    world_.scheduler.process().attached = false;
    opened.reset();
    const bool looked_on = std::exchange(world_.scheduler.process().looks_on, false);
    const Injector& injector = world_.injector;
    const Process& process = world_.scheduler.process();
    const bool cut_short = process.interrupted_at >= start ||
                           (process.paused_until >= start && world_.now() - start >= patient_timeout);
    const bool disturbed = cut_short || injector.killed_since(start) || injector.io_error_since(start) ||
                           injector.disk_full_since(start) || plan_.impatient() || looked_on;
    if (disturbed) last_disturbed_close_ = world_.now();
    main_file_is_whole_ =
        !world_.files.in_use() && last_disturbed_close_ < start && !world_.archivist.may_have_log_kept();
    // After a failed write-back, the closed mark may no longer be known to be durable.
    if (main_file_is_whole_ && !injector.has_had_io_error()) check_one_file();
  }

  // A log that was torn or rotted before it had a header might be any file of the user's, and so must stay.
  bool is_nobodys_log(const StoredFile& file) const {
    const std::string_view bytes(file.data(), file.size());
    const char* const header = world_.files.find(database_path)->file.data();
    return file.has_lost_bytes() && file.name().find(log_ending) != std::string::npos &&
           file.name() !=
               log_path(database_path, load<InUseMark>(header + InUseMark::offset).log_suffix).text() &&
           bytes.find_first_not_of('\0') != std::string::npos && !has_segment_header(bytes);
  }

  bool has_segment_header(ByteSpan log) const {
    const size_t step = plan_.options.geometry.segment_bytes;
    for (size_t at = 0; at + opening_record_bytes < log.size(); at += step) {
      const LogPosition start = start_of(generation_of(load<RecordHeader>(&log[at]).position));
      if (parse_record(log.subspan(at), start, load<Opening>(&log[at + sizeof(RecordHeader)]).salt))
        return true;
    }
    return false;
  }

  void check_one_file() {
    world_.count("", "main_file_alone");
    for (const platform::Path& path : side_paths()) {
      const Inode* const left = world_.files.find(path);
      if (left != nullptr && !is_nobodys_log(left->file)) world_.violate("the last close left ", path);
    }
  }

  void serve() {
    while (world_.actions_left > 0) {
      const bool read_only = created_ && world_.random.one_in(plan_.read_only_one_in);
      std::optional<OpenHandle> opened = open(read_only, false);
      if (!opened) {
        world_.scheduler.sleep(millisecond);
        continue;
      }
      const auto act = [&] { Client(world_, keys_, *opened).run(); };
      std::list<platform::Thread> threads;
      try {
        for (uint64_t more = world_.random.below(plan_.threads_max); more > 0; --more)
          threads.emplace_back(act);
      } catch (const Error&) {
        world_.trace("cannot start another client");
      }
      act();
      threads.clear();
      close(opened);
    }
  }

  // An error from before the faults stopped may still be waiting to be reported, so it tries again.
  void check_last_state() {
    for (int attempt = 0; attempt < final_attempts_max; ++attempt) {
      std::optional<OpenHandle> opened = open(false, true);
      if (!opened) continue;
      Client client(world_, keys_, *opened);
      if (client.perform(Action::read_everything) && client.perform(Action::update) &&
          client.perform(Action::checkpoint) && client.perform(Action::read_everything)) {
        world_.upgrades.check_last_state();
        return check_pages();
      }
    }
    world_.violate("the database does not work again once the faults have stopped");
  }

  // Each page has exactly one owner, and nothing that dead processes were building is left.
  void check_pages() {
    Handle handle(database_path, plan_.options);
    const Handle::LanePtr lane = handle.lane();
    lane->pin(Start::durable);
    for (const tree::Damage& damage : tree::check(*lane).damage) {
      world_.violate("page ", damage.page, " of ", damage.owner, ": ", damage.cause);
    }
    const Region& region = handle.log().region();
    audit_blocks(handle.files().main_reader(), grid_of(region), [&] { return newest_root(region); });
    if (!tree::list_hidden(*lane).empty()) world_.violate("a checkpoint left hidden trees behind");
  }

  World& world_;
  const Plan& plan_;
  KeySpace keys_;
  FileCopies copies_{world_};
  bool created_ = false;
  bool main_file_is_whole_ = false;  // no kill or disk fault hit the last close, or one that overlapped it
  Nanos last_disturbed_close_ = 0;   // when it ended
};

}  // namespace

Outcome run(const Plan& plan, const Settings& settings, Counters& counters) {
  if (settings.trace) std::cout << to_string(plan) << '\n';
  World world(plan, settings, counters);
  Director director(world);
  world.scheduler.add_thread(world.director,
                             [&] { is_cluster(plan) ? direct_cluster(world) : director.direct(); });
  world.scheduler.run();
  world.count("", "steps", world.steps);
  world.injector.count_named_steps();
  if (!world.violation.empty()) return {world.violation, world.steps};
  const Verdict verdict = judge(world.history);
  if (!verdict.complete) world.count("", "histories_too_ambiguous");
  return {verdict.violation, world.steps};
}

}  // namespace wharf::sim
