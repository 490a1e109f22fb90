#include "net/http_server.h"

#include <microhttpd.h>

#include "net/sockets.h"

namespace wharf::cluster {
namespace {

constexpr unsigned connections_max = 64;
constexpr unsigned connections_from_one_address_max = 32;
constexpr unsigned idle_seconds_max = 5;

HttpServer::Response respond(const HttpServer::Answer& answer, std::string_view method,
                             const char* path) try {
  if (method != "GET" && method != "HEAD" && method != "OPTIONS")
    return {MHD_HTTP_METHOD_NOT_ALLOWED, "only GET, HEAD and OPTIONS are answered\n"};
  return answer(path);
} catch (const std::exception&) {
  return {MHD_HTTP_INTERNAL_SERVER_ERROR, "the relay cannot tell; see `wharf cluster status`\n"};
}

// It answers as soon as it has the headers, so no body is read, and the connection then closes.
MHD_Result handle(void* answer, MHD_Connection* connection, const char* path, const char* method,
                  const char* /*version*/, const char* /*body*/, size_t* /*body_bytes*/, void** /*state*/) {
  auto [status, text] = respond(*static_cast<const HttpServer::Answer*>(answer), method, path);
  const std::unique_ptr<MHD_Response, void (*)(MHD_Response*)> response(
      MHD_create_response_from_buffer(text.size(), text.data(), MHD_RESPMEM_MUST_COPY), MHD_destroy_response);
  if (!response) return MHD_NO;
  for (const auto& [name, value] :
       {std::pair("Content-Type", "text/plain; version=0.0.4; charset=utf-8"),
        std::pair("Cache-Control", "no-store"), std::pair("Allow", "GET, HEAD, OPTIONS")}) {
    if (MHD_add_response_header(response.get(), name, value) != MHD_YES) return MHD_NO;
  }
  return MHD_queue_response(connection, status, response.get());
}

}  // namespace

HttpServer::HttpServer(const std::string& address, Answer answer)
    : answer_(std::move(answer)), daemon_(nullptr, MHD_stop_daemon) {
  Descriptor listener = listen_on(address);
  daemon_.reset(MHD_start_daemon(MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_THREAD_PER_CONNECTION | MHD_USE_ITC,
                                 0, nullptr, nullptr, handle, &answer_, MHD_OPTION_LISTEN_SOCKET,
                                 listener.release(), MHD_OPTION_CONNECTION_LIMIT, connections_max,
                                 MHD_OPTION_PER_IP_CONNECTION_LIMIT, connections_from_one_address_max,
                                 MHD_OPTION_CONNECTION_TIMEOUT, idle_seconds_max, MHD_OPTION_END));
  if (!daemon_) refuse_with_errno("serve HTTP on " + address);
}

}  // namespace wharf::cluster
