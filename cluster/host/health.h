// What a balancer or a monitor may ask a relay over HTTP. No answer has a row's data.
//
// A host is ready if a fresh read succeeds there, so each check makes one. That needs no rules for elections, copies, lost links
// or a loop that is busy, and is right while only the fallback sender runs.
#pragma once

#include <atomic>
#include <filesystem>

#include "handle/handle.h"
#include "net/http_server.h"
#include "protocol/context.h"

namespace wharf::cluster {

class Health {
 public:
  // A check waits for at most `patience`. Throws Refused.
  Health(const std::string& address, std::filesystem::path database, Time patience);

  // Call it about once a tick. The handle must outlive this object.
  void note(const Handle& handle, bool forwards);

 private:
  HttpServer::Response answer(std::string_view path) const;
  bool is_ready() const;

  const std::filesystem::path database_;
  const Time patience_;
  std::atomic<const Handle*> handle_ = nullptr;
  std::atomic<bool> forwards_ = false;
  HttpServer server_;
};

}  // namespace wharf::cluster
