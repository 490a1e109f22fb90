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

// A failure that loses nothing is a warning, since an exception from a `with` block would suggest that its
// commits had failed. After a signal handler's exception, it is that one's context.
void report(const Error& failure) {
  if (failure.code() == Errc::outcome_unknown || PyErr_Occurred() != nullptr) throw Error(failure);
  if (!warn(failure.what())) throw Raised{};
}

std::optional<Error> close_with_signals(Database& copy) {
  try {
    without_gil([&] { return copy.close(), true; });
    return std::nullopt;
  } catch (const Error& error) {
    return error;
  }
}

// Made beforehand, since copying it needs no memory.
const Error out_of_memory(Errc::io, "the close ran out of memory, so the database may still need its log");

// For deaf_without_gil.
std::optional<Error> close_without_signals(Database& copy) noexcept {
  try {
    copy.close();
    return std::nullopt;
  } catch (const Error& error) {
    return error;
  } catch (const std::exception&) {
    return out_of_memory;
  }
}

// Python lists its threads from the newest to the oldest.
bool is_main_thread() {
  return PyThreadState_Next(PyThreadState_Get()) == nullptr;
}

// Unlike a std::thread::id, it is never used again.
uint64_t python_thread() {
  return PyThreadState_GetID(PyThreadState_Get());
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
  while (!is_alone() && !is_exiting() && std::chrono::steady_clock::now() < until)
    deaf_without_gil([] { std::this_thread::sleep_for(std::chrono::milliseconds(1)); });
  closer_waits_ = false;
  return is_alone();
}

bool DatabaseObject::another_thread_is_closing() const {
  return closer_ && closer_->thread != std::this_thread::get_id() && closer_->forks == fork_count();
}

// Or a program could end, after its close had returned, with another thread's still under way.
void DatabaseObject::await_closer() {
  while (another_thread_is_closing() && std::ranges::count(callers(), std::this_thread::get_id()) == 0 &&
         (!is_exiting() || closes_without_gil_)) {
    without_gil([] { return std::this_thread::sleep_for(std::chrono::milliseconds(1)), true; });
    const ExitGuard guard;
    if (PyErr_CheckSignals() != 0) throw Raised{};
  }
}

void DatabaseObject::close() {
  if (closed.exchange(true)) {
    await_closer();
    if (!is_exiting() || !another_thread_is_closing() || closes_without_gil_) return close_again();
  }
  closer_ = {std::this_thread::get_id(), fork_count()};
  try {
    close_as_first();
  } catch (...) {
    closer_.reset();
    throw;
  }
  closer_.reset();
}

// Also for the thread that ends the interpreter, which goes on from where a daemon thread was stopped.
void DatabaseObject::close_as_first() {
  const bool is_alone = await_other_threads();
  if (database) {
    Database closing = *database;
    if (callers().empty()) database.reset();
    close_and_keep_failure(closing);
  }
  told_.insert(python_thread());
  if (failure_) report(*failure_);
  if (is_alone && callers().empty()) return;
  if (!warn(is_alone
                ? "the database stays open, and needs its log, until the call that this close is inside has "
                  "ended"
                : "the database stays open, and needs its log, until a call in another thread has ended"))
    throw Raised{};
}

// Only the main thread runs signal handlers. Any other could be stopped for good if it asked for the GIL.
void DatabaseObject::close_and_keep_failure(Database& closing) {
  if (is_main_thread()) {
    failure_ = close_with_signals(closing);
    return;
  }
  closes_without_gil_ = true;
  deaf_without_gil([&] {
    failure_ = close_without_signals(closing);
    closes_without_gil_ = false;
  });
}

// Whoever returns from a close may take the deferred commits for durable, so each thread must hear if they are not.
void DatabaseObject::close_again() {
  if (database) {  // a call is left, and the first close may not have got to them
    Database copy = *database;
    if (const std::optional<Error> failure = close_with_signals(copy)) report(*failure);
  } else if (!closer_ && failure_ && told_.insert(python_thread()).second) {
    if (failure_->code() == Errc::outcome_unknown) throw Error(*failure_);
  }
}

// There is nowhere to raise, and another exception may be on its way.
void DatabaseObject::end_and_warn() noexcept {
  if (!database) return;
  Database closing = *std::exchange(database, std::nullopt);
  std::optional<Error> failure;
  deaf_without_gil([&] { failure = close_without_signals(closing); });
  if (!failure) return;
  release_safely([&] {
    std::array<PyObject*, 3> raised{};
    PyErr_Fetch(&raised[0], &raised[1], &raised[2]);
    if (!warn(failure->what())) PyErr_WriteUnraisable(nullptr);
    PyErr_Restore(raised[0], raised[1], raised[2]);
  });
}

}  // namespace wharf::python
