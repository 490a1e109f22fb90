#include "machine/fiber.h"

#include <cxxabi.h>
#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <vector>

#include "base/fail.h"

#ifdef WHARF_SANITIZED
#define SANITIZER(call) __sanitizer_##call
#else
#define SANITIZER(call)
#endif

namespace wharf::sim {
namespace {

namespace context = boost::context::detail;

constexpr size_t stack_bytes = 512 << 10;
constexpr size_t guard_bytes = 64 << 10;

std::vector<char*> spare_stacks;

char* take_stack() {
  if (!spare_stacks.empty()) {
    char* stack = spare_stacks.back();
    spare_stacks.pop_back();
    return stack;
  }
  void* memory = mmap(nullptr, guard_bytes + stack_bytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  INVARIANT(memory != MAP_FAILED && mprotect(memory, guard_bytes, PROT_NONE) == 0);
  return static_cast<char*>(memory) + guard_bytes;
}

}  // namespace

Fiber::Fiber(std::function<void()> body)
    : body_(std::move(body)),
      stack_(take_stack()),
      other_side_(context::make_fcontext(stack_ + stack_bytes, stack_bytes, enter)) {}

Fiber::~Fiber() {
  ASAN_UNPOISON_MEMORY_REGION(stack_, stack_bytes);
  spare_stacks.push_back(stack_);
}

void Fiber::enter(context::transfer_t from) {
  auto& fiber = *static_cast<Fiber*>(from.data);
  SANITIZER(finish_switch_fiber(nullptr, &fiber.caller_stack_, &fiber.caller_stack_bytes_));
  fiber.other_side_ = from.fctx;
  fiber.body_();
  fiber.finished_ = true;
  fiber.suspend();
}

void Fiber::resume() {
  [[maybe_unused]] void* frames = nullptr;
  swap_exceptions();
  SANITIZER(start_switch_fiber(&frames, stack_, stack_bytes));
  other_side_ = context::jump_fcontext(other_side_, this).fctx;
  SANITIZER(finish_switch_fiber(frames, nullptr, nullptr));
  swap_exceptions();
}

void Fiber::suspend() {
  [[maybe_unused]] void* frames = nullptr;
  SANITIZER(start_switch_fiber(&frames, caller_stack_, caller_stack_bytes_));
  other_side_ = context::jump_fcontext(other_side_, nullptr).fctx;
  SANITIZER(finish_switch_fiber(frames, &caller_stack_, &caller_stack_bytes_));
}

void Fiber::swap_exceptions() {
  std::swap(*reinterpret_cast<Exceptions*>(abi::__cxa_get_globals()), exceptions_);
}

}  // namespace wharf::sim
