// Keeps a database's archive. One thread streams the log. Another takes a base when one is due, and prunes.
#pragma once

#include <condition_variable>
#include <mutex>
#include <stop_token>

#include "archive/catalog.h"
#include "archive/clock_watch.h"
#include "archive/hold.h"
#include "archive/log_streamer.h"
#include "files/archive_status.h"
#include "wharf/operations.h"

namespace wharf::archive {

struct ArchiverOptions {
  std::filesystem::path database;
  StoreOptions store;
  std::chrono::milliseconds interval = std::chrono::seconds(1);
  std::chrono::milliseconds base_interval = std::chrono::hours(24);
  std::optional<std::chrono::milliseconds> keep{};  // none keeps all
  std::optional<uint64_t> log_keep_bytes{};
  Pace base_pace{};
  Log log{};
  FindYield find_yield{};
  HasAnotherKey has_another_key{};
};

class Archiver {
 public:
  explicit Archiver(ArchiverOptions options);

  // Throws if the place refuses this database, which is then unchanged.
  void check_place();
  // Until StoreOptions::interrupted says so, and then it archives what is left. Trouble with the place does not end it.
  void run();
  // Archives what there is now, and takes a base.
  Moment take_base_now();

 private:
  // What is known of the newest base under the log.
  struct Footing {
    RecordTime time = 0;  // 0 if there is none
    CommitNumber number = 0;
    uint64_t bytes = 0;
    uint64_t log_bytes = 0;  // since then
    std::string name{};      // of its manifest
  };
  enum Job { streaming, basing, pruning, reporting, job_count };

  void keep_log();
  void stream(bool insists);
  void tend(const std::stop_token& stop);
  void survey();
  bool has_lost_footing();
  bool is_base_due();
  void ask_for_round(const std::stop_token& stop);
  Moment take_base(const std::function<bool()>& interrupted, const std::function<void()>& run_round);
  void prune_old();
  bool attempt(Job job, const std::function<void()>& work);
  Point with_nonce(const Moment& commit);
  void report();

  ArchiverOptions options_;
  Database database_;
  Handle& handle_;
  std::unique_ptr<Store> store_;
  std::optional<ClockWatch> clock_watch_;  // while it runs
  LogStreamer streamer_;
  StatusFile status_file_;
  bool has_set_kept_log_ = false;
  struct Reported {
    Moment commit;
    Point point;  // with its nonce
  } reported_;
  std::atomic<bool> is_round_wanted_ = false;

  std::mutex mutex_;  // for the rest
  std::condition_variable_any round_ended_;
  uint64_t rounds_ = 0;
  Head head_;
  bool is_in_charge_ = false;
  bool is_out_of_room_ = false;
  uint64_t moves_ = 0;
  uint64_t surveyed_moves_ = 0;
  Footing footing_;
  Status status_;
  std::array<std::string, job_count> failures_;
};

}  // namespace wharf::archive
