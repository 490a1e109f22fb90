#include "driver/supervisor.h"

#include <sys/wait.h>

#include <algorithm>
#include <thread>
#include <vector>

#include "driver/client.h"
#include "driver/recorder.h"
#include "driver/spawn.h"
#include "platform/instrumented/hooks.h"

namespace torture {
namespace {

constexpr auto poll_interval = std::chrono::milliseconds(2);
constexpr Nanos lag_worth_noting = 100 * millisecond;
constexpr std::string_view unaimed = "anywhere";

class Supervisor {
 public:
  Supervisor(const Settings& settings, Traps& traps, uint32_t round)
      : settings_(settings),
        traps_(traps),
        round_(round),
        faults_(settings.faults(round), settings.sync_record),
        random_({settings.seed, settings.shard, round}),
        processes_(settings.processes) {}

  void run(Nanos duration) {
    faults_.write("setup", fmt::format("seed-{}-shard-{}", settings_.seed, settings_.shard),
                  settings_.geometry, settings_.processes);
    const Nanos start = now();
    uint64_t injected = 0;
    for (Nanos last = start, time = start; time < start + duration && !crashed_; time = now()) {
      if (time - last > lag_worth_noting) faults_.write("lag", last, time);
      last = time;
      for (uint32_t index = 0; index < processes_.size(); ++index) tend(index);
      const double due = static_cast<double>(time - start) / second * settings_.faults_per_second;
      if (static_cast<double>(injected + 1) <= due) {
        inject();
        ++injected;
      }
      std::this_thread::sleep_for(poll_interval);
    }
    kill_all();
    faults_.write("end", now());
  }

 private:
  struct Process {
    pid_t id = 0;  // 0 while dead
    uint32_t life = 0;
    Nanos resume_time = 0;  // 0 while running
  };

  void tend(uint32_t index) {
    Process& process = processes_[index];
    int status = 0;
    if (process.id == 0) {
      start(index);
    } else if (waitpid(process.id, &status, WNOHANG | WUNTRACED) == process.id) {
      WIFSTOPPED(status) ? on_stop(index) : on_death(index, status);
    } else if (process.resume_time != 0 && process.resume_time <= now()) {
      process.resume_time = 0;
      if (random_.one_in(10)) {
        kill(process.id, SIGKILL);
      } else {
        kill(process.id, SIGCONT);
        faults_.write("resume", now(), index);
      }
    }
  }

  void start(uint32_t index) {
    const uint32_t life = ++processes_[index].life;
    processes_[index].id = spawn([&] {
      wharf::instrumented::on_step([&](std::string_view step) { traps_.on_step(index, step); });
      run_clients(settings_, round_, index, life);
    });
  }

  void inject() {
    const int signal = random_.one_in(3) ? SIGKILL : SIGSTOP;
    if (!random_.one_in(3)) return traps_.arm(random_, signal);
    const Process& victim = processes_[random_.below(processes_.size())];
    if (victim.id != 0) kill(victim.id, signal);
  }

  void note_fault(std::string_view kind, uint32_t index) {
    const Traps::Hit hit = traps_.take_hit(index);
    faults_.write(kind, hit.time != 0 ? hit.time : now(), index, hit.time != 0 ? hit.step : unaimed);
  }

  void on_stop(uint32_t index) {
    note_fault("stop", index);
    processes_[index].resume_time = now() + pick_pause();
    // Killing everyone now aims that, too, at a step.
    if (random_.one_in(80)) kill_all();
  }

  // Long pauses outlast the stall limit, so that whoever waits for the sleeper is caught.
  Nanos pick_pause() {
    const size_t stopped =
        std::ranges::count_if(processes_, [](auto& other) { return other.resume_time != 0; });
    if (stopped < processes_.size() / 2 && random_.one_in(8)) {
      return static_cast<Nanos>(settings_.stall_seconds * second) + random_.between(500, 2000) * millisecond;
    }
    return random_.between(1, random_.one_in(4) ? 500 : 50) * millisecond;
  }

  void on_death(uint32_t index, int status) {
    note_fault("kill", index);
    if (!WIFSIGNALED(status) || WTERMSIG(status) != SIGKILL) {
      faults_.write("crash", now(), index, status);
      crashed_ = true;
    }
    processes_[index].id = 0;
    processes_[index].resume_time = 0;
  }

  void kill_all() {
    for (const Process& process : processes_) {
      if (process.id != 0) kill(process.id, SIGKILL);
    }
    faults_.write("kill_all", now());
    for (uint32_t index = 0; index < processes_.size(); ++index) {
      int status = 0;
      if (processes_[index].id != 0 && waitpid(processes_[index].id, &status, 0) > 0) on_death(index, status);
    }
  }

  const Settings& settings_;
  Traps& traps_;
  uint32_t round_;
  Recorder faults_;
  Random random_;
  std::vector<Process> processes_;
  bool crashed_ = false;
};

}  // namespace

void run_round(const Settings& settings, Traps& traps, uint32_t round, Nanos duration) {
  std::filesystem::create_directories(settings.round_dir(round));
  Supervisor(settings, traps, round).run(duration);
}

}  // namespace torture
