// Aims signals at the engine's named steps. The steps are learnt as processes reach them, so a new one in
// the engine is a target with no change here.
#pragma once

#include <array>
#include <atomic>
#include <string_view>

#include "record_format.h"
#include "support/random.h"

namespace torture {

inline constexpr uint32_t processes_max = 1000;

// Lives in memory that the supervisor shares with every process it forks.
class Traps {
 public:
  struct Hit {
    std::string_view step;
    Nanos time = 0;  // 0 if the process sprang no trap
  };

  // The next process to reach a randomly chosen step sends itself `signal` there.
  void arm(wharf::test::Random& random, int signal);
  void on_step(uint32_t process, std::string_view name);
  Hit take_hit(uint32_t process);

 private:
  static constexpr size_t steps_max = 1024;

  struct Step {
    std::atomic<size_t> hash;
    std::atomic<bool> named;
    std::atomic<int> signal;
    std::array<char, 64> name;
  };
  struct Victim {
    std::atomic<size_t> step;
    std::atomic<Nanos> time;
  };

  size_t find_or_add(std::string_view name);

  std::array<Step, steps_max> steps_;
  std::array<Victim, processes_max> victims_;
};

}  // namespace torture
