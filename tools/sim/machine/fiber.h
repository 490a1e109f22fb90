#pragma once

#include <boost/context/detail/fcontext.hpp>
#include <functional>

namespace wharf::sim {

// A stack on which `body` runs in turns. Destroying it abandons the body where it stands, as a kill
// does: no destructor runs, and its heap memory stays allocated. That is why this is built on Boost's
// raw contexts, whose owning wrapper would unwind the stack.
class Fiber {
 public:
  explicit Fiber(std::function<void()> body);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;
  ~Fiber();

  void resume();   // from outside any fiber; returns when the body suspends or ends
  void suspend();  // from the body
  bool finished() const { return finished_; }

 private:
  // The Itanium C++ ABI's per-thread record of exceptions in flight. A fiber may be suspended inside a
  // catch block or during unwinding, so each needs its own.
  struct Exceptions {
    void* caught = nullptr;
    unsigned uncaught = 0;
  };

  static void enter(boost::context::detail::transfer_t from);
  void swap_exceptions();

  std::function<void()> body_;
  char* stack_;
  boost::context::detail::fcontext_t other_side_;
  Exceptions exceptions_;
  const void* caller_stack_ = nullptr;
  size_t caller_stack_bytes_ = 0;
  bool finished_ = false;
};

}  // namespace wharf::sim
