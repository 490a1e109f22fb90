// The process in which a primary's fallback sender runs (protocol/fallback_sender.h). It is this same program under another name.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <future>

#include "net/relay.h"

namespace wharf::cluster {

// The relay's side. The fallback sender dies with the relay.
class FallbackProcess {
 public:
  explicit FallbackProcess(std::filesystem::path database) : database_(std::move(database)) {}
  FallbackProcess(const FallbackProcess&) = delete;
  FallbackProcess& operator=(const FallbackProcess&) = delete;
  ~FallbackProcess() { end(); }

  // Starts one if this host leads other voters and has none. Throws Refused.
  void tend(Relay& relay, Time now);
  // Returns once it is dead.
  void end() noexcept;

 private:
  struct Start {
    Descriptor ours, theirs;
    std::future<pid_t> id;
  };

  void start(const RelayOptions& options);
  void back_off(Time now);

  std::filesystem::path database_;
  std::optional<Start> start_;  // of one that has no link yet, and so can do nothing
  std::optional<pid_t> id_;
  Time start_at_{};
  Time failed_at_{};
  Time rest_{};  // after that failure
};

// The fallback sender's side, for a program that was started under that name. It returns once the relay has hung up.
inline constexpr const char* fallback_program = "wharf-spare";
void run_fallback(std::span<char*> arguments, const std::function<void(const std::string&)>& log);

}  // namespace wharf::cluster
