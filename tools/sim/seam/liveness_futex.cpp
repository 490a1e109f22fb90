// The simulator's definition of platform/liveness_futex.h. Injector::kill cuts those that are held.
#include "platform/liveness_futex.h"

#include <mutex>

#include "platform/process.h"
#include "world.h"

namespace wharf::platform {

struct LivenessFutex::State {
  void* word;
  std::multiset<void*>& held;
};

LivenessFutex::LivenessFutex(Atomic<uint32_t>& word)
    : state_(new State{&word, sim::World::current().scheduler.process().liveness_futexes}) {}

LivenessFutex::~LivenessFutex() = default;

void LivenessFutex::hold() {
  state_->held.insert(state_->word);
}

void LivenessFutex::release() noexcept {
  state_->held.extract(state_->word);
}

struct LivenessFutexes::State {
  void tie(Atomic<uint32_t>& word) const {
    held.insert(&word);
    word.store(1);
    futex_wake(word);
  }
  void untie(Atomic<uint32_t>& word) const {
    word.store(LivenessFutex::untied);
    held.erase(&word);
  }

  std::multiset<void*>& held = sim::World::current().scheduler.process().liveness_futexes;
  Mutex mutex;
  std::vector<Atomic<uint32_t>*> words;
  bool is_carried = false;
};

LivenessFutexes::LivenessFutexes() : state_(new State) {}

LivenessFutexes::~LivenessFutexes() = default;

void LivenessFutexes::add(Atomic<uint32_t>& word) {
  const std::lock_guard lock(state_->mutex);
  state_->words.push_back(&word);
  if (state_->is_carried) state_->tie(word);
}

void LivenessFutexes::remove(Atomic<uint32_t>& word) noexcept {
  const std::lock_guard lock(state_->mutex);
  if (std::erase(state_->words, &word) != 0) state_->untie(word);
}

void LivenessFutexes::carry(const std::function<void()>& body) {
  const auto set = [this](bool is_carried) {
    const std::lock_guard lock(state_->mutex);
    state_->is_carried = is_carried;
    for (Atomic<uint32_t>* word : state_->words) is_carried ? state_->tie(*word) : state_->untie(*word);
  };
  set(true);
  body();
  set(false);
}

uint32_t process_namespace() {
  return 1;
}

// To the gate that is a cut liveness futex, which is simulated.
bool is_dumping_core(int, uint32_t) {
  return false;
}

std::optional<bool> is_paused(int process_id) {
  sim::Scheduler& scheduler = sim::World::current().scheduler;
  for (const sim::Process& process : scheduler.processes()) {
    if (process.id == process_id && process.container == scheduler.process().container)
      return process.paused_until > scheduler.now();
  }
  return std::nullopt;
}

bool is_running(int) {
  return false;
}

}  // namespace wharf::platform
