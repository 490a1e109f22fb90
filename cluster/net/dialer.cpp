#include "net/dialer.h"

#include <thread>

namespace wharf::cluster {
namespace {

constexpr std::chrono::milliseconds first_wait{2};  // enough for a number, or for a name in /etc/hosts

}  // namespace

// The thread is detached, since nothing can interrupt a look-up.
std::future<std::vector<Endpoint>> start_look_up(const std::string& address) try {
  std::packaged_task<std::vector<Endpoint>()> task([address] { return look_up(address); });
  auto answer = task.get_future();
  std::thread(std::move(task)).detach();
  return answer;
} catch (const std::system_error& error) {
  std::promise<std::vector<Endpoint>> failure;
  failure.set_exception(
      std::make_exception_ptr(Refused("cannot start a thread to look it up: " + std::string(error.what()))));
  return failure.get_future();
}

std::optional<Descriptor> Dialer::dial(const std::string& address) {
  Entry& entry = entries_[address];
  std::chrono::milliseconds wait{};
  if (!entry.answer.valid() && entry.tried >= entry.endpoints.size()) {
    entry.answer = start_look_up(address);
    entry.tried = 0;
    if (entry.endpoints.empty()) wait = first_wait;
  }
  if (entry.answer.valid() && entry.answer.wait_for(wait) == std::future_status::ready)
    entry.endpoints = entry.answer.get();
  if (entry.endpoints.empty()) return std::nullopt;
  return cluster::dial(entry.endpoints[entry.tried++ % entry.endpoints.size()]);
}

}  // namespace wharf::cluster
