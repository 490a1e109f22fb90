#include "net/url_host.h"

#include <arpa/inet.h>
#include <curl/curl.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <memory>

#include "net/dialer.h"

namespace wharf::cluster {
namespace {

constexpr std::chrono::seconds answer_lasts{10};

std::string part_of(const std::string& url, CURLUPart part) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  char* text = nullptr;
  CURLUcode result = curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0);
  if (result == CURLUE_OK) result = curl_url_get(parsed.get(), part, &text, CURLU_DEFAULT_PORT);
  if (result != CURLUE_OK)
    throw Refused("'" + without_password(url) + "' is no URL: " + curl_url_strerror(result));
  return std::unique_ptr<char, decltype(&curl_free)>(text, curl_free).get();
}

std::vector<std::string> numbers_of(const std::vector<Endpoint>& endpoints) {
  std::vector<std::string> numbers;
  for (const Endpoint& endpoint : endpoints) {
    std::array<char, NI_MAXHOST> number{};
    if (getnameinfo(reinterpret_cast<const sockaddr*>(&endpoint.place), endpoint.size, number.data(),
                    number.size(), nullptr, 0, NI_NUMERICHOST) != 0)
      continue;
    const std::string text =
        endpoint.place.ss_family == AF_INET6 ? std::string("[") + number.data() + "]" : number.data();
    if (std::ranges::count(numbers, text) == 0) numbers.push_back(text);
  }
  return numbers;
}

// The last '@' between `start` and the next URL's scheme, or `start` if there is none.
size_t end_of_login(std::string_view text, size_t start) {
  const size_t at = text.substr(0, text.find("://", start)).rfind('@');
  return at != std::string_view::npos && at > start ? at : start;
}

}  // namespace

// It must serve a URL that libcurl cannot parse too.
std::string without_password(const std::string& url) {
  const size_t end = url.rfind('@');
  if (end == std::string::npos) return url;
  const size_t scheme = url.find("://");
  return url.substr(0, scheme < end ? scheme + 3 : 0) + "***" + url.substr(end);
}

std::vector<std::string> split_urls(const std::string& list) {
  std::vector<std::string> urls;
  for (size_t start = 0, end = 0; start < list.size(); start = end + 1) {
    const size_t scheme = list.find("://", start);
    const size_t login = scheme < list.find(',', start) ? scheme + 3 : start;
    end = std::min(list.find(',', end_of_login(list, login)), list.size());
    if (end != start) urls.push_back(list.substr(start, end - start));
  }
  return urls;
}

void blot_out_passwords(std::span<char> text) {
  const std::string_view view(text.data(), text.size());
  for (size_t at = 0; (at = view.find("://", at)) != std::string_view::npos;) {
    at += 3;
    std::ranges::fill(text.subspan(at, end_of_login(view, at) - at), '*');
  }
}

UrlHost::UrlHost(const std::string& url) {
  const std::string host = part_of(url, CURLUPART_HOST);
  if (in_addr number{}; !host.starts_with('[') && inet_pton(AF_INET, host.c_str(), &number) != 1)
    address_ = host + ":" + part_of(url, CURLUPART_PORT);
}

void UrlHost::refresh() {
  take_answer();
  if (is_a_name() && !answer_.valid() && (numbers_.empty() || Clock::now() >= stale_at_))
    answer_ = start_look_up(address_);
}

void UrlHost::await_first_answer(Clock::time_point until) const {
  if (numbers_.empty() && answer_.valid()) answer_.wait_until(until);
}

const std::vector<std::string>& UrlHost::addresses() {
  take_answer();
  return numbers_;
}

void UrlHost::take_answer() try {
  if (!answer_.valid() || answer_.wait_for(Clock::duration()) != std::future_status::ready) return;
  stale_at_ = Clock::now() + answer_lasts;
  numbers_ = numbers_of(answer_.get());
} catch (const Refused&) {
  // An older answer outlasts a name server that fails. With none, each request says that the name was not resolved.
}

}  // namespace wharf::cluster
