#include "host/health.h"

#include "handle/freshness.h"
#include "handle/standby.h"
#include "host/commands.h"

namespace wharf::cluster {
namespace {

constexpr unsigned ok = 200;
constexpr unsigned not_found = 404;
constexpr unsigned unavailable = 503;

}  // namespace

Health::Health(const std::string& address, std::filesystem::path database, Time patience)
    : database_(std::move(database)),
      patience_(patience),
      server_(address, std::bind_front(&Health::answer, this)) {}

void Health::note(const Handle& handle, bool forwards) {
  handle_ = &handle;
  forwards_ = forwards;
}

HttpServer::Response Health::answer(std::string_view path) const {
  if (path == "/metrics") return {ok, as_prometheus(report_on({database_}, usual_lag_seconds_max))};
  if (path != "/ready" && path != "/primary" && path != "/writable")
    return {not_found, "ask for /ready, /writable, /primary or /metrics\n"};
  if (!is_ready()) return {unavailable, "not ready\n"};
  if (role_of(handle_.load()->log()).role == wharf::Role::primary) return {ok, "primary\n"};
  const bool suits = path == "/ready" || (path == "/writable" && forwards_);
  return {suits ? ok : unavailable, "standby\n"};
}

bool Health::is_ready() const try {
  const Handle* handle = handle_;
  if (handle == nullptr) return false;
  await_latest(*handle, Deadline(std::chrono::nanoseconds(patience_).count()));
  return true;
} catch (const Error&) {
  return false;  // which a program would be told too
}

}  // namespace wharf::cluster
