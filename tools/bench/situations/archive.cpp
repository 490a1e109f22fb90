// The gateway with an archiver, which starts beside the writers. A guest follows its lag. Both stay until the run ends.
#include "engines/wharf.h"
#include "gateway/faults.h"
#include "harness/programs.h"
#include "harness/system.h"
#include "situations/situations.h"
#include "support/random.h"

namespace bench::gateway {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t look_interval_ns = 130 * millisecond_ns;
constexpr uint64_t kill_interval_ns = 5 * second_ns + 170 * millisecond_ns;  // so at every part of a round

uint64_t digest_of_rows(const Store& store) {
  std::atomic<uint64_t> sum = 0;
  run_in_parallel(store.tables.size(), [&] {
    return [&](size_t part) {
      wharf::Snapshot snapshot = open_wharf(store, Access::observe).snapshot();
      const std::hash<std::string_view> hash;
      uint64_t digest = part;
      for (const auto [key, value] : snapshot.scan(snapshot.find_table(store.tables[part]).value()))
        digest = wharf::test::mix(digest, hash(key), hash(value));
      sum += digest;
    };
  });
  return sum;
}

// To compare with.
class OnlyFaults final : public Situation {
 public:
  void begin(Run& run) override { faults_.emplace(run, now_ns()); }
  void tick(Run& /*run*/) override { faults_.value().tick(now_ns()); }
  void end(Run& /*run*/) override { faults_.value().resume_all(); }

 private:
  std::optional<Faults> faults_;
};

class Archived final : public WithGuests {
 public:
  Archived(const Settings& settings, const std::string& argument)
      : WithGuests(1), directory_(settings.directory) {
    if (settings.store.engine != "wharf") throw std::runtime_error("only the engine wharf has an archive");
    std::istringstream words(argument);
    for (std::string word; std::getline(words, word, ',');) {
      if (word.find('/') != std::string::npos) {
        place_ = word;
      } else if (word == "faults" || word == "kills") {
        (word == "faults" ? has_faults_ : has_kills_) = true;
      } else {
        throw std::runtime_error(
            "give faults, kills or a place with a slash, as in archive:faults,/backups/x");
      }
    }
  }

  void begin(Run& run) override {
    fs::remove_all(folder_);
    fs::create_directory(folder_);
    start_archiver(run);
    if (has_faults_) faults_.emplace(run, now_ns());
  }

  void tick(Run& run) override {
    if (faults_) faults_->tick(now_ns());
    if (archiver_.value().poll())
      throw std::runtime_error("the archiver has ended:\n" + text_of(folder_ / "log"));
    if (exchange_->base_ns.get() == 0) kill_at_ns_ = now_ns() + kill_interval_ns;
    if (!has_kills_ || now_ns() < kill_at_ns_) return;
    kill_at_ns_ += kill_interval_ns;
    cpu_ns_ += process_cpu_ns(archiver_.value().id());
    start_archiver(run);
  }

  void end(Run& /*run*/) override {
    if (faults_) faults_->resume_all();
    faults_.reset();
    cpu_ns_ += process_cpu_ns(archiver_.value().id());
  }

  bool is_over(Run& /*run*/) const override { return true; }

  Json figures(const Run& run) const override {
    const Store& store = run.store();
    const uint64_t rows = run_in_child([&] {
      open_wharf(store, Access::shared).checkpoint();  // which settles the killed workers' commits
      return digest_of_rows(store);
    });
    archiver_.value().signal(SIGTERM);
    archiver_.value().join();
    const Json contents = Json::parse(command({"archive", "list", place_, "--json"}));
    Json figures = {{"lag", guest_waits(run.board()).figures()},
                    {"first_base_seconds", to_seconds(exchange_->base_ns.get())},
                    {"archiver_cores", ratio(cpu_ns_, cue.duration_ns)},
                    {"log_mb", to_mb(contents["log_bytes"])},
                    {"gaps", status_of(store)["gaps"]}};
    command({"archive", "forget", store.path});
    if (contents["bases"].empty()) throw std::runtime_error("the archive has no base yet; give it longer");

    Store restored = store;
    restored.path = folder_ / "restored.db";
    const std::string base = contents["bases"].back()["point"],
                      last = contents["restorable"].back()["to"]["point"];
    const uint64_t base_ns = time_restore(restored, base);
    figures["base_restored_mb_per_s"] = per_second(to_mb(restored.main_bytes()), base_ns);
    figures["base_restore_seconds"] = to_seconds(base_ns);
    figures["commits_after_base"] = std::stoull(last) - std::stoull(base);
    figures["whole_restore_seconds"] = to_seconds(time_restore(restored, last));
    if (run_in_child([&] { return digest_of_rows(restored); }) != rows)
      figures["failure"] = "the restored rows differ";
    fs::remove_all(folder_);
    return figures;
  }

 private:
  struct Exchange {
    Cell<> base_ns;
  };

  void start_archiver(const Run& run) {
    archiver_.emplace([&] {
      execute("wharf-relay", {run.store().path, "--archive", place_}, folder_ / "log");
    });
  }

  // `archive status` fails whenever it has a problem to report.
  std::string command(const std::vector<std::string>& words) const {
    const fs::path output = folder_ / "output";
    fs::remove(output);
    wharf::test::Process process([&] { execute("wharf", words, output); });
    process.join();
    if (!process.has_succeeded() && words[1] != "status") throw std::runtime_error(text_of(output));
    return text_of(output);
  }

  // Null until the archiver has written one.
  Json status_of(const Store& store) const {
    Json all = Json::parse(command({"archive", "status", store.path, "--json"}), nullptr, false);
    return all.is_object() ? all["archives"][0] : Json();
  }

  uint64_t time_restore(const Store& restored, const std::string& point) const {
    restored.remove_files();
    evict_from_page_cache(fs::is_directory(place_) ? fs::path(place_) : folder_);
    const uint64_t begin_ns = now_ns();
    command({"restore", restored.path, "--archive", place_, "--until", point});
    return now_ns() - begin_ns;
  }

  void run_guest(Run& run, size_t member) override {
    Board& board = run.board();
    for (await_begin(run); sleep_for(look_interval_ns), now_ns() < board.end_ns();) {
      Json status = status_of(run.store());
      if (!status["lag_seconds"].is_null())
        board.slots[member].waits.record(from_seconds(status["lag_seconds"]));
      if (exchange_->base_ns.get() == 0 && !status["base_time"].is_null())
        exchange_->base_ns.set(now_ns() - begin_ns(board));
    }
  }

  fs::path directory_;
  fs::path folder_ = directory_ / "archiving";
  std::string place_ = folder_ / "archive";
  bool has_faults_ = false;
  bool has_kills_ = false;
  std::optional<Faults> faults_;
  mutable std::optional<wharf::test::Process> archiver_;  // it runs to the end of the run
  uint64_t kill_at_ns_ = 0;
  uint64_t cpu_ns_ = 0;
  Shared<Exchange> exchange_;
};

}  // namespace

Catalogue archive_situations() {
  return {{"faults", entry<OnlyFaults>("the faults of --faults, for the time given")},
          {"archive",
           entry<Archived>("an archiver starts, and stays to the end; or with :faults, :kills or a place")}};
}

}  // namespace bench::gateway
