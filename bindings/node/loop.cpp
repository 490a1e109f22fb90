#include "node/loop.h"

#include <thread>
#include <utility>

namespace wharf::node {
namespace {

uv_handle_t* as_handle(auto& handle) {
  return reinterpret_cast<uv_handle_t*>(&handle);
}

Loop& loop_of(const auto* handle) {
  return *static_cast<Loop*>(handle->data);
}

// These calls fail only if they are given a bad descriptor or loop.
void must_uv(int result) {
  if (result != 0) napi_fatal_error("wharf", NAPI_AUTO_LENGTH, uv_strerror(result), NAPI_AUTO_LENGTH);
}

}  // namespace

Loop::Loop(const Js& js, int descriptor, napi_value receiver, Callbacks callbacks)
    : js_(js),
      callbacks_(std::move(callbacks)),
      receiver_(js.get<napi_ref>(napi_create_reference, receiver, 1)),
      context_(js.get<napi_async_context>(napi_async_init, receiver, js.string("wharf"))) {
  auto* const loop = js.get<uv_loop_t*>(napi_get_uv_event_loop);
  const auto on_exit = [](napi_async_cleanup_hook_handle /*hook*/, void* data) {
    if (const Loop& self = *static_cast<Loop*>(data); !self.is_closing_) self.callbacks_.on_exit();
  };
  exit_hook_ = js.get<napi_async_cleanup_hook_handle>(napi_add_async_cleanup_hook, +on_exit, this);
  must_uv(uv_async_init(loop, &wake_, [](uv_async_t* handle) { loop_of(handle).run_posted(); }));
  must_uv(uv_poll_init(loop, &poll_, descriptor));
  must_uv(uv_poll_start(&poll_, UV_READABLE, [](uv_poll_t* handle, int /*status*/, int /*events*/) {
    loop_of(handle).run(loop_of(handle).callbacks_.on_readable);
  }));
  uv_unref(as_handle(wake_));
  keep_alive(false);
}

void Loop::close() {
  is_closing_ = true;
  uv_close(as_handle(poll_), on_closed);
  uv_close(as_handle(wake_), on_closed);
}

void Loop::on_closed(uv_handle_t* handle) {
  if (--loop_of(handle).open_handles_ > 0) return;
  const std::unique_ptr<Loop> self(&loop_of(handle));
  napi_async_destroy(self->js_.env, self->context_);
  napi_delete_reference(self->js_.env, self->receiver_);
  napi_remove_async_cleanup_hook(self->exit_hook_);
}

void Loop::post(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    posted_.push_back(std::move(task));
  }
  uv_async_send(&wake_);
}

void Loop::run_posted() {
  std::unique_lock lock(mutex_);
  const std::vector<std::function<void()>> tasks = std::exchange(posted_, {});
  lock.unlock();
  for (const std::function<void()>& task : tasks) {
    if (!is_closing_) run(task);
  }
  if (is_closing_ || std::chrono::steady_clock::now() >= awake_until_) return;
  std::this_thread::yield();  // the poster may need this core
  uv_async_send(&wake_);
}

void Loop::stay_awake(std::chrono::microseconds time) {
  awake_until_ = std::chrono::steady_clock::now() + time;
}

// A failure here is nobody's in particular, so it is an uncaught exception.
void Loop::run(const std::function<void()>& task) const {
  napi_handle_scope scope = nullptr;
  if (napi_open_handle_scope(js_.env, &scope) != napi_ok) return;
  try {
    task();
  } catch (const std::exception&) {
    if (napi_value error = js_.error(std::current_exception())) napi_fatal_exception(js_.env, error);
  }
  napi_close_handle_scope(js_.env, scope);
}

void Loop::keep_alive(bool wanted) {
  wanted ? uv_ref(as_handle(poll_)) : uv_unref(as_handle(poll_));
}

napi_value Loop::call(const char* method, std::initializer_list<napi_value> arguments) const {
  napi_value receiver = js_.get(napi_get_reference_value, receiver_);
  napi_value function = js_.get(napi_get_named_property, receiver, method);
  return js_.get(napi_make_callback, context_, receiver, function, arguments.size(), arguments.begin());
}

}  // namespace wharf::node
