#include "node/connection.h"

#include <algorithm>
#include <utility>

#include "api/for_bindings.h"
#include "c/handles.h"

namespace wharf::node {

using Shared = std::shared_ptr<Connection>;

// The loop's callbacks keep it until it is detached, and JavaScript until it has forgotten it.
napi_value Connection::wrap(const Js& js, std::shared_ptr<Handle> handle, napi_value receiver) {
  int descriptor = -1;
  check(wharf_notifier_descriptor(handle->notifier.get(), &descriptor));
  const Shared self = std::make_shared<Connection>(js, std::move(handle));
  const auto on_exit = [self] {
    self->handle_->is_abandoned = true;
    const std::shared_ptr<Handle> last = self->detach();
    // Its close may wait for the disk. Nobody is left to hear what a quorum says.
    last->is_abandoned = awaits_quorum(*last->db);
  };
  self->loop_ = new Loop(js, descriptor, receiver, {[self] { self->take_events(); }, on_exit});
  const auto forget = [](napi_env /*env*/, void* data, void* /*hint*/) { delete static_cast<Shared*>(data); };
  return js.get(napi_create_external, new Shared(self), +forget, nullptr);
}

Connection& Connection::of(const Call& call) {
  Connection& self = **static_cast<Shared*>(call.get<void*>(napi_get_value_external, call[0]));
  if (self.loop_ == nullptr) throw Failure(WHARF_INVALID_ARGUMENT, "this database is closed; open it again");
  return self;
}

std::shared_ptr<Handle> Connection::detach() {
  running_body_.reset();
  views.clear();
  records.clear();
  feeds.clear();
  writer_.stop();
  for (Helper& helper : helpers_) helper.thread.stop();
  std::exchange(loop_, nullptr)->close();
  return std::move(handle_);
}

uint64_t Connection::begin_wait(uint64_t call,
                                const std::function<wharf_status(wharf_notifier*, uint64_t*)>& expect) {
  const std::lock_guard lock(waits_mutex_);
  uint64_t wait = 0;
  check(expect(handle_->notifier.get(), &wait));
  calls_by_wait_.emplace(wait, call);
  return wait;
}

void Connection::cancel_wait(uint64_t wait) {
  const std::lock_guard lock(waits_mutex_);
  check(wharf_notifier_cancel(handle_->notifier.get(), wait));
  calls_by_wait_.erase(wait);
}

// What settling one sets off may close the database, or keep ending new waits.
void Connection::take_events() {
  constexpr int events_per_turn = 1024;
  for (int count = 0; count < events_per_turn && loop_ != nullptr; ++count) {
    uint64_t wait = 0;
    wharf_position position = 0;
    int certain = 0;
    const wharf_status status = wharf_notifier_next(handle_->notifier.get(), &wait, &position, &certain);
    if (wait == 0) return void(check(status));
    napi_value error = status == WHARF_OK
                           ? js_.undefined()
                           : js_.error(std::make_exception_ptr(Failure(status, wharf_error_message())));
    std::unique_lock lock(waits_mutex_);
    const uint64_t call = calls_by_wait_.extract(wait).mapped();
    lock.unlock();
    loop_->call("settle", {js_.number(call), error, js_.bigint(position), js_.boolean(certain != 0)});
  }
}

void Connection::commit(uint64_t call, std::function<wharf_status(wharf_ticket*)> order) {
  writer_.add([this, call, order = std::move(order), queued_at = std::chrono::steady_clock::now()] {
    wharf_ticket ticket = 0;
    try {
      if (queued_at < timed_out_.began_at) throw Failure(WHARF_BUSY, timed_out_.message);
      const auto began_at = std::chrono::steady_clock::now();
      const wharf_status status = order(&ticket);
      if (status == WHARF_BUSY) timed_out_ = {began_at, wharf_error_message()};
      check(status);
      try {
        begin_wait(call,
                   [&](auto* notifier, auto* wait) { return wharf_expect_durable(notifier, ticket, wait); });
      } catch (const std::exception& error) {  // any other code would say that nothing was committed
        throw Failure(WHARF_OUTCOME_UNKNOWN, std::string("the commit was ordered, but ") + error.what());
      }
    } catch (const std::exception&) {
      loop_->post([this, call, failure = std::current_exception()] {
        loop_->call("settle", {js_.number(call), js_.error(failure)});
      });
    }
  });
}

napi_value Connection::in_own_thread(const Call& call, std::function<Finish()> work) {
  Connection& self = of(call);
  Helper& helper = *std::ranges::min_element(self.helpers_, {}, &Helper::jobs);
  const auto settle = [&self, &helper, number = call.count(call[1])](const Finish& finish) {
    --helper.jobs;
    napi_value error = self.js_.undefined();
    napi_value result = error;
    try {
      result = finish(self.js_);
    } catch (const std::exception&) {
      error = self.js_.error(std::current_exception());
    }
    self.loop_->call("settleWith", {self.js_.number(number), error, result});
  };
  helper.thread.add([&self, settle, work = std::move(work)] {
    Finish finish;
    try {
      finish = work();
    } catch (const std::exception&) {
      finish = [failure = std::current_exception()](const Js& /*js*/) -> napi_value {
        std::rethrow_exception(failure);
      };
    }
    self.loop_->post([settle, finish = std::move(finish)] { settle(finish); });
  });
  ++helper.jobs;
  return nullptr;
}

void Connection::update(uint64_t call) {
  commit(call, [this, call](wharf_ticket* ticket) {
    bool has_run = false;
    auto body = [&](wharf_txn* txn) -> wharf_status {
      loop_->post(
          [this, call, txn, is_rerun = std::exchange(has_run, true)] { run_body(call, txn, is_rerun); });
      return writer_.await_return() && body_threw_.has_value() ? WHARF_OK : WHARF_INTERRUPTED;
    };
    const auto enter = [](void* context, wharf_txn* txn) {
      return (*static_cast<decltype(body)*>(context))(txn);
    };
    return wharf_update_deferred(db(), enter, &body, ticket);
  });
}

bool Connection::is_in_body() const {
  return wharf::is_in_body(*db());
}

void Connection::end_body(bool threw) {
  running_body_.reset();
  body_threw_ = threw;
}

// Only `end_body` says how a body ended, since the call also runs the program's queued ticks and throws what they throw.
// A body that is cut short, as in a worker that is terminated, rolls back and fails its update.
void Connection::run_body(uint64_t call, wharf_txn* txn, bool is_rerun) {
  std::optional<uint64_t> view;
  body_threw_.reset();
  const auto give_back = [&] {
    running_body_.reset();
    if (view) views.remove(*view);
    if (body_threw_.value_or(true)) wharf_end(txn);
    if (writer_.give_back()) loop_->stay_awake(hand_over_wait());
  };
  try {
    view = views.add({txn});
    running_body_ = enter_lent_body(*db(), is_rerun);
    loop_->call("runBody", {js_.number(call), js_.number(*view)});
  } catch (const std::exception&) {
    give_back();
    throw;
  }
  give_back();
}

}  // namespace wharf::node
