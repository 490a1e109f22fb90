#include "sqlite/ruby.h"

#include <dlfcn.h>

#include <utility>

namespace wharf::sqlite {
namespace {

thread_local int jump_put_off = 0;

template <class Function>
Function* in_ruby(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_DEFAULT, name));
}

}  // namespace

bool holds_global_lock() {
  static auto* const has_lock = in_ruby<int()>("ruby_thread_has_gvl_p");
  return has_lock != nullptr && has_lock() != 0;
}

int call_putting_off_jumps(int (*callback)(void*), void* argument) {
  static auto* const protect = in_ruby<void*(void* (*)(void*), void*, int*)>("rb_protect");
  if (protect == nullptr || !holds_global_lock()) return callback(argument);
  if (jump_put_off != 0) return 0;
  int answer = 0, jump = 0;
  auto call = [&] { answer = callback(argument); };
  protect([](void* work) { return (*static_cast<decltype(call)*>(work))(), work; }, &call, &jump);
  jump_put_off = jump;
  return answer;
}

void resume_jump() {
  if (jump_put_off != 0) in_ruby<void(int)>("rb_jump_tag")(std::exchange(jump_put_off, 0));
}

}  // namespace wharf::sqlite
