// Looks up a URL's host in libcurl's place. Once libcurl has begun a look-up, it waits for the end of that whenever a transfer
// times out or is removed. A silent name server would so stop the relay's loop, and with it every commit.
#pragma once

#include <chrono>
#include <future>
#include <span>

#include "net/sockets.h"

namespace wharf::cluster {

// For messages.
std::string without_password(const std::string& url);
// At its commas, but for those in a password.
std::vector<std::string> split_urls(const std::string& list);
// Writes stars over the user and password of each URL in the text, which keeps its length.
void blot_out_passwords(std::span<char> text);

class UrlHost {
 public:
  using Clock = std::chrono::steady_clock;

  explicit UrlHost(const std::string& url);  // throws Refused

  bool is_a_name() const { return !address_.empty(); }
  // Begins a look-up, unless one is under way or the last answer is recent.
  void refresh();
  void await_first_answer(Clock::time_point until) const;
  // The last answer, as a URL would have them. Empty if there has been none.
  const std::vector<std::string>& addresses();

 private:
  void take_answer();

  std::string address_;
  std::future<std::vector<Endpoint>> answer_;
  std::vector<std::string> numbers_;
  Clock::time_point stale_at_;
};

}  // namespace wharf::cluster
