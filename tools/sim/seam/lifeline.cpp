// The simulator's definition of platform/lifeline.h. Injector::kill cuts those that are held.
#include "platform/lifeline.h"

#include "platform/process.h"
#include "world.h"

namespace wharf::platform {

struct Lifeline::State {
  void* word;
  std::multiset<void*>& held;
};

Lifeline::Lifeline(Atomic<uint32_t>& word)
    : state_(new State{&word, sim::World::current().scheduler.process().lifelines}) {}

Lifeline::~Lifeline() = default;

void Lifeline::hold() {
  state_->held.insert(state_->word);
}

void Lifeline::release() noexcept {
  state_->held.extract(state_->word);
}

void run_on_lifeline(Atomic<uint32_t>& word, const std::function<void()>& body) {
  Lifeline lifeline(word);
  const uint32_t before = word.load();
  word.store(1);
  lifeline.hold();
  futex_wake(word);
  body();
  word.store(before);
  lifeline.release();
}

uint32_t process_namespace() {
  return 1;
}

// To the gate that is a cut lifeline, which is simulated.
bool is_dumping_core(int, uint32_t) {
  return false;
}

bool is_running(int) {
  return false;
}

}  // namespace wharf::platform
