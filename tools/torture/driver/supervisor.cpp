#include "driver/supervisor.h"

#include <algorithm>
#include <optional>
#include <thread>
#include <vector>

#include "driver/client.h"
#include "driver/recorder.h"
#include "platform/instrumented/hooks.h"
#include "support/process.h"

namespace torture {
namespace {

using wharf::test::Process;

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
        random_(wharf::test::mix(settings.seed, settings.shard, round)),
        seats_(settings.processes) {}

  void run(Nanos duration) {
    faults_.write("setup", fmt::format("seed-{}-shard-{}", settings_.seed, settings_.shard),
                  settings_.geometry, settings_.processes);
    const Nanos start = now();
    uint64_t injected = 0;
    for (Nanos last = start, time = start; time < start + duration && !crashed_; time = now()) {
      if (time - last > lag_worth_noting) faults_.write("lag", last, time);
      last = time;
      for (uint32_t index = 0; index < seats_.size(); ++index) tend(index);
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
  struct Seat {
    std::optional<Process> process;  // none while dead
    uint32_t life = 0;
    Nanos resume_time = 0;  // 0 while running
  };

  void tend(uint32_t index) {
    Seat& seat = seats_[index];
    if (!seat.process) {
      start(index);
    } else if (seat.process->poll()) {
      seat.process->has_ended() ? on_death(index, *seat.process) : on_stop(index);
    } else if (seat.resume_time != 0 && seat.resume_time <= now()) {
      seat.resume_time = 0;
      if (random_.one_in(10)) {
        seat.process->signal(SIGKILL);
      } else {
        seat.process->resume();
        faults_.write("resume", now(), index);
      }
    }
  }

  void start(uint32_t index) {
    const uint32_t life = ++seats_[index].life;
    seats_[index].process.emplace([&] {
      std::signal(SIGHUP, SIG_IGN);  // stopped processes get one when the shell that started us exits
      wharf::instrumented::on_step([&](std::string_view step) {
        record_step(step);
        traps_.on_step(index, step);
      });
      run_clients(settings_, round_, index, life);
    });
  }

  void inject() {
    const int signal = random_.one_in(3) ? SIGKILL : SIGSTOP;
    if (!random_.one_in(3)) return traps_.arm(random_, signal);
    const Seat& victim = seats_[random_.below(seats_.size())];
    if (victim.process) victim.process->signal(signal);
  }

  void note_fault(std::string_view kind, uint32_t index) {
    const Traps::Hit hit = traps_.take_hit(index);
    faults_.write(kind, hit.time != 0 ? hit.time : now(), index, hit.time != 0 ? hit.step : unaimed);
  }

  void on_stop(uint32_t index) {
    note_fault("stop", index);
    seats_[index].resume_time = now() + pick_pause();
    // Killing everyone now aims that, too, at a step.
    if (random_.one_in(80)) kill_all();
  }

  // Long pauses outlast the stall limit, so that whoever waits for the sleeper is caught.
  Nanos pick_pause() {
    const size_t stopped = std::ranges::count_if(seats_, [](auto& other) { return other.resume_time != 0; });
    if (stopped < seats_.size() / 2 && random_.one_in(8)) {
      return static_cast<Nanos>(settings_.stall_seconds * second) + milliseconds_between(500, 2000);
    }
    return milliseconds_between(1, random_.one_in(4) ? 500 : 50);
  }
  Nanos milliseconds_between(uint64_t least, uint64_t most) {
    return static_cast<Nanos>(random_.between(least, most)) * millisecond;
  }

  void on_death(uint32_t index, const Process& process) {
    note_fault("kill", index);
    if (!process.was_killed()) {
      faults_.write("crash", now(), index, process.wait_status());
      crashed_ = true;
    }
    seats_[index].process.reset();
    seats_[index].resume_time = 0;
  }

  void kill_all() {
    for (const Seat& seat : seats_) {
      if (seat.process) seat.process->signal(SIGKILL);
    }
    faults_.write("kill_all", now());
    for (uint32_t index = 0; index < seats_.size(); ++index) {
      std::optional<Process>& process = seats_[index].process;
      if (!process) continue;
      process->join();
      on_death(index, *process);
    }
  }

  const Settings& settings_;
  Traps& traps_;
  uint32_t round_;
  Recorder faults_;
  wharf::test::Random random_;
  std::vector<Seat> seats_;
  bool crashed_ = false;
};

}  // namespace

void run_round(const Settings& settings, Traps& traps, uint32_t round, Nanos duration) {
  std::filesystem::create_directories(settings.round_dir(round));
  Supervisor(settings, traps, round).run(duration);
}

}  // namespace torture
