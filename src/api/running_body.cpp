#include "api/running_body.h"

namespace wharf {

// Each thread has a list of these, which only it walks. They are on the heap, because a library of fibers may
// swap stacks out. Fibers also end their bodies in any order, and perhaps on another thread, so a body only
// marks its note, and the list's own thread frees it.
struct RunningBody::Note {
  const txn::Engine* engine;
  bool is_rerun;
  Location::Fingerprint file_identity;
  uint64_t fiber;
  uint64_t fork_count;  // a forked child is a process of its own, and may never return to the body
  Note* next;
  std::atomic<bool> ended = false;
};

namespace {

using Note = RunningBody::Note;

// This thread's list, less the notes that have ended.
Note* running_notes() noexcept {
  void*& head = platform::thread_pointer();
  Note* first = static_cast<Note*>(head);
  for (Note** link = &first; *link != nullptr;) {
    if ((*link)->ended) {
      delete std::exchange(*link, (*link)->next);
    } else {
      link = &(*link)->next;
    }
  }
  head = first;
  return first;
}

uint64_t current_fiber(txn::Engine& engine) {
  const auto& ask = engine.handle().options().current_fiber;
  return ask ? ask() : 0;
}

}  // namespace

RunningBody::RunningBody(txn::Engine& engine, bool is_rerun)
    : note_(new Note{&engine, is_rerun, engine.file_identity(), current_fiber(engine), platform::fork_count(),
                     running_notes()}) {
  platform::thread_pointer() = note_;
}

RunningBody::~RunningBody() {
  note_->ended.store(true, std::memory_order_release);
  running_notes();
}

bool is_inside_update(txn::Engine& engine) {
  for (const Note* note = running_notes(); note != nullptr; note = note->next) {
    if (note->file_identity != engine.file_identity() || note->fork_count != platform::fork_count()) continue;
    if (note->engine != &engine && !note->is_rerun) continue;
    const uint64_t fiber = current_fiber(engine);
    if (fiber == 0 || note->fiber == 0 || fiber == note->fiber) return true;
  }
  return false;
}

void check_outside_update(txn::Engine& engine) {
  if (!is_inside_update(engine)) return;
  fail(Errc::invalid_argument, engine.handle().path(),
       "this thread is in the body of an update on the same database, and each rerun of it would commit "
       "again; write through the body's own transaction, or commit after the update",
       current_fiber(engine) == 0 ? " (with fibers, set Options::current_fiber)" : "");
}

}  // namespace wharf
