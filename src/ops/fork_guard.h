// A callback may fork, and the child may then return from it or throw. That child lacks the mappings, files and
// threads that the operation's frames rely on, and their destructors would remove the parent's unfinished files.
// So it jumps over those frames, and abandons what they own, like all else that it inherits from the engine.
#pragma once

#include <csetjmp>
#include <exception>

#include "base/fail.h"
#include "platform/process.h"
#include "wharf/operations.h"

namespace wharf::ops {

class ForkGuard {
 public:
  // Returns work(arguments...). A child that is forked in one of their callbacks gets what that callback threw, or
  // else Errc::invalid_argument.
  static auto run(auto work, auto&&... arguments) {
    ForkGuard guard;
    return guard.land([&] { return work(guard.over(arguments)...); });
  }

 private:
  // Not inlined, so that the jump lands in a frame with no variables of its own.
  [[gnu::noinline]] auto land(const auto& work) {
    if (setjmp(way_out_) == 0) return work();
    if (thrown_) std::rethrow_exception(thrown_);
    fail(Errc::invalid_argument, "wharf",
         "this call belongs to the parent process and does not survive fork; make it again in the child");
  }

  void call_back(const auto& call) {
    try {
      call();
    } catch (...) {
      if (!is_in_child() || !std::current_exception()) throw;  // a cancellation cannot be held up
      thrown_ = std::current_exception();
    }
    if (is_in_child()) std::longjmp(way_out_, 1);
  }

  bool is_in_child() const { return platform::fork_count() != began_in_; }

  template <class Argument>
  std::function<void(Argument)> over(const std::function<void(Argument)>& callback) {
    if (!callback) return {};
    return [this, &callback](Argument argument) { call_back([&] { callback(argument); }); };
  }
  ReadBytes over(const ReadBytes& input) {
    return [this, &input](std::span<char> buffer) {
      size_t size = 0;
      call_back([&] { size = input(buffer); });
      return size;
    };
  }
  template <class Argument>
  decltype(auto) over(Argument& argument) {
    if constexpr (requires { argument.on_progress; }) {
      std::remove_const_t<Argument> guarded = argument;
      guarded.on_progress = over(argument.on_progress);
      return guarded;
    } else if constexpr (requires { argument.pace; }) {
      std::remove_const_t<Argument> guarded = argument;
      guarded.pace = over(argument.pace);
      return guarded;
    } else {
      return (argument);
    }
  }

  uint64_t began_in_ = platform::fork_count();
  std::exception_ptr thrown_;
  std::jmp_buf way_out_;
};

}  // namespace wharf::ops
