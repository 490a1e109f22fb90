#include "api/fixture.h"
#include "api/state.h"
#include "diag/state.h"
#include "shared/worker.h"
#include "support/failing_writes.h"

namespace wharf::test {
namespace {

class RecordedErrors : public Api {
 protected:
  const diag::State& state() {
    return Database::State::engine_behind(db()).pager().log().region().diag().state();
  }
};

TEST_F(RecordedErrors, AnotherProcessSeesWhatABackgroundStepThrew) {
  Child child([&] {
    const Database own = Database::open(path(), {.label = "billing"});
    Worker worker(Database::State::engine_behind(own).pager().errors(), "test.step",
                  []() -> std::optional<platform::Nanos> { fail(Errc::io, "db", "it broke"); });
    worker.nudge();
    const diag::State& shared = Database::State::engine_behind(own).pager().log().region().diag().state();
    while (shared.errors[0].count.get() == 0) platform::yield();
  });
  child.join();
  EXPECT_EQ(state().errors[0].name.load().value().view(), "test.step");
  const diag::ErrorNote note = state().errors[0].notes[0].load().value();
  EXPECT_EQ(note.message.view(), "db: it broke");
  EXPECT_EQ(note.handle.label.view(), "billing");
}

}  // namespace
}  // namespace wharf::test
