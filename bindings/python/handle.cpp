#include "python/handle.h"

#include <algorithm>

namespace wharf::python {
namespace {

// A call may be in a body that waits for the closing thread.
constexpr auto wait_for_calls_max = std::chrono::seconds(2);

// False if warnings are errors.
bool warn(const char* message) {
  const Ref text(PyUnicode_DecodeFSDefault(message));
  return text && PyErr_WarnFormat(PyExc_RuntimeWarning, 1, "%U", text.get()) == 0;
}

}  // namespace

DatabaseObject::Call::Call(DatabaseObject& object) : object_(object) {
  object.callers().push_back(std::this_thread::get_id());
}

DatabaseObject::Call::~Call() {
  std::vector<std::thread::id>& callers = object_.callers();
  if (forks_ == fork_count()) callers.erase(std::ranges::find(callers, std::this_thread::get_id()));
  if (object_.closed && callers.empty() && !object_.closer_waits_) object_.end_and_warn();
}

// In a forked child, no call of the parent's goes on.
std::vector<std::thread::id>& DatabaseObject::callers() {
  if (std::exchange(forks_, fork_count()) != fork_count()) callers_.clear();
  return callers_;
}

Database& DatabaseObject::handle() {
  if (closed || !database)
    throw Error(Errc::invalid_argument, "this database handle is closed; open another");
  return *database;
}

bool DatabaseObject::await_other_threads() {
  const auto is_alone = [&] {
    return std::ranges::count(callers(), std::this_thread::get_id()) == std::ssize(callers());
  };
  const auto until = std::chrono::steady_clock::now() + wait_for_calls_max;
  closer_waits_ = true;
  while (!is_alone() && std::chrono::steady_clock::now() < until)
    deaf_without_gil([] { std::this_thread::sleep_for(std::chrono::milliseconds(1)); });
  closer_waits_ = false;
  return is_alone();
}

// Or a program could end, after its close had returned, with another thread's still under way.
void DatabaseObject::await_closer() {
  const auto must_wait = [&] {
    return closer_ && closer_->thread != std::this_thread::get_id() && closer_->forks == fork_count() &&
           std::ranges::count(callers(), std::this_thread::get_id()) == 0;
  };
  while (must_wait())
    without_gil([] { return std::this_thread::sleep_for(std::chrono::milliseconds(1)), true; });
}

void DatabaseObject::close() {
  if (closed.exchange(true)) return await_closer();
  closer_ = {std::this_thread::get_id(), fork_count()};
  try {
    close_as_first();
  } catch (...) {
    closer_.reset();
    throw;
  }
  closer_.reset();
}

// A failure that loses nothing is a warning, since an exception from a `with` block would suggest that its
// commits had failed. After a signal handler's exception, it is that one's context.
void DatabaseObject::close_as_first() {
  const bool is_alone = await_other_threads();
  Database closing = database.value();
  if (callers().empty()) database.reset();
  try {
    without_gil([&] { return closing.close(), true; });
  } catch (const Error& error) {
    if (error.code() == Errc::outcome_unknown || PyErr_Occurred() != nullptr) throw;
    if (!warn(error.what())) throw Raised{};
  }
  if (is_alone && callers().empty()) return;
  if (!warn(is_alone
                ? "the database stays open, and needs its log, until the call that this close is inside has "
                  "ended"
                : "the database stays open, and needs its log, until a call in another thread has ended"))
    throw Raised{};
}

// There is nowhere to raise, and another exception may be on its way.
void DatabaseObject::end_and_warn() noexcept {
  if (!database) return;
  Database closing = *std::exchange(database, std::nullopt);
  std::optional<Error> failure;
  deaf_without_gil([&] {
    try {
      closing.close();
    } catch (const Error& error) {
      failure = error;
    } catch (const std::bad_alloc&) {
    }
  });
  if (!failure) return;
  release_safely([&] {
    std::array<PyObject*, 3> raised{};
    PyErr_Fetch(&raised[0], &raised[1], &raised[2]);
    if (!warn(failure->what())) PyErr_WriteUnraisable(nullptr);
    PyErr_Restore(raised[0], raised[1], raised[2]);
  });
}

}  // namespace wharf::python
