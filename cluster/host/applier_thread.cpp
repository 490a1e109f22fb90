#include "host/applier_thread.h"

#include <mutex>

#include "protocol/routes.h"
#include "replica/lookout.h"
#include "txn/engine.h"

namespace wharf::cluster {
namespace {

constexpr platform::Nanos lookout_max = 300 * platform::microsecond;

}  // namespace

ApplierThread::ApplierThread(txn::Engine& engine, Name host, bool may_write, std::function<void()> ring)
    : engine_(engine), host_(std::move(host)), may_write_(may_write), ring_(std::move(ring)), thread_([this] {
        run();
      }) {}

void ApplierThread::give(Packets requests) {
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(requests, std::back_inserter(requests_));
  }
  Bell(changed_).ring();
}

Forwarding::Progress ApplierThread::take_progress() {
  const std::lock_guard lock(mutex_);
  return {std::exchange(progress_.verdicts, {}), progress_.bytes_taken, progress_.failure};
}

void ApplierThread::stop() {
  {
    const std::lock_guard lock(mutex_);
    is_ending_ = true;
  }
  Bell(changed_).ring();
}

void ApplierThread::run() {
  try {
    serve();
  } catch (const std::runtime_error& error) {
    const std::lock_guard lock(mutex_);
    progress_.failure = error.what();
  }
  ring_();
  has_ended_.store(1);
}

void ApplierThread::serve() {
  txn::forward::Applier applier(engine_, host_, std::bind_front(&ApplierThread::send, this), may_write_);
  const Bell bell(changed_);
  replica::Lookout lookout(engine_.handle().log().region());
  Packets batch;
  for (platform::Nanos due = 0;; batch.clear()) {
    const uint32_t signal = bell.signal();
    uint64_t bytes = 0;
    {
      const std::lock_guard lock(mutex_);
      if (is_ending_) return;
      batch.swap(requests_);
      progress_.bytes_taken += bytes = weight_of(batch);
    }
    if (bytes >= request_window_bytes / 8) ring_();  // the parts of a large commit get no verdict
    if (const platform::Nanos now = platform::now(); batch.empty() && now < due) {
      const auto has_work = [&] { return bell.signal() != signal || platform::now() >= due; };
      if (!lookout.await(has_work, lookout_max)) bell.wait(signal, due - platform::now());
    } else {
      const platform::Nanos rest = std::min(applier.apply(batch), platform::second);
      due = platform::now() + rest;
    }
  }
}

void ApplierThread::send(std::string verdict) {
  std::unique_lock lock(mutex_);
  progress_.verdicts.push_back(std::move(verdict));
  if (progress_.verdicts.size() != 1) return;
  lock.unlock();
  ring_();
}

}  // namespace wharf::cluster
