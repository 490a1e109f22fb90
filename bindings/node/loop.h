// What one connection has in Node's event loop.
#pragma once

#include <uv.h>

#include <chrono>
#include <mutex>

#include "node/js.h"

namespace wharf::node {

// It frees itself some time after `close`. All but `post` is for the JavaScript thread, and so are its callbacks.
class Loop {
 public:
  struct Callbacks {
    std::function<void()> on_readable;
    std::function<void()> on_exit;  // the environment is ending, so this must lead to `close`
  };
  Loop(const Js& js, int descriptor, napi_value receiver, Callbacks callbacks);
  void close();

  void post(std::function<void()>
                task);  // from any thread, until `close`. Tasks that have not run are then dropped
  void stay_awake(
      std::chrono::microseconds time);  // from a posted task. The loop serves its other events meanwhile
  void keep_alive(bool wanted);
  // Calls a method of the receiver, and then the reactions of any promises that it has settled.
  napi_value call(const char* method, std::initializer_list<napi_value> arguments) const;

 private:
  void run(const std::function<void()>& task) const;
  void run_posted();
  static void on_closed(uv_handle_t* handle);

  Js js_;
  Callbacks callbacks_;
  napi_ref receiver_;
  napi_async_context context_;
  napi_async_cleanup_hook_handle exit_hook_ = nullptr;
  uv_poll_t poll_{.data = this};
  uv_async_t wake_{.data = this};
  int open_handles_ = 2;
  bool is_closing_ = false;
  std::chrono::steady_clock::time_point awake_until_;
  std::mutex mutex_;
  std::vector<std::function<void()>> posted_;
};

}  // namespace wharf::node
