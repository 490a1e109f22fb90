#pragma once

#include "engines/engine.h"
#include "harness/crew.h"

namespace bench {

// Runs `body` in `size` workers, each with its own connection, until all have returned. Each must call
// Crew::await_start. `meanwhile` runs in the driver from the start.
inline void run_on_store(const Store& store, size_t size,
                         const std::function<void(Crew&, size_t member, Connection&)>& body,
                         const std::function<void(Crew&)>& meanwhile = {}) {
  // Recovers from any earlier run, and afterwards lets the engine clear away its shared memory.
  const auto open_alone = [&] { run_in_child([&] { return store.connect(Access::alone) != nullptr; }); };
  open_alone();
  Crew crew(size, store.needs_threads(),
            [&](size_t member) { body(crew, member, *store.connect(Access::shared)); });
  crew.start();
  if (meanwhile) meanwhile(crew);
  crew.join();
  open_alone();
}

}  // namespace bench
