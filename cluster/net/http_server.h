// Answers GET, HEAD and OPTIONS in plain text, with libmicrohttpd. Each connection has a thread, so an answer may wait.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

struct MHD_Daemon;

namespace wharf::cluster {

class HttpServer {
 public:
  struct Response {
    unsigned status = 200;
    std::string text;
  };
  using Answer = std::function<Response(std::string_view path)>;

  HttpServer(const std::string& address, Answer answer);  // throws Refused
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;

 private:
  Answer answer_;
  std::unique_ptr<MHD_Daemon, void (*)(MHD_Daemon*)> daemon_;  // whose end waits for the answers under way
};

}  // namespace wharf::cluster
