// An archive in an S3 bucket. No object is large enough to need an upload in parts.
#include <curl/curl.h>
#include <fmt/format.h>
#include <linux/sockios.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <strings.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <mutex>
#include <pugixml.hpp>

#include "archive/pipeline.h"
#include "archive/s3_settings.h"
#include "platform/process.h"

namespace wharf::archive {
namespace {

using platform::Nanos;

constexpr long stall_seconds = 10;
constexpr curl_off_t bytes_per_second_min = 100;
constexpr curl_off_t small_upload_bytes = 16
                                          << 10;  // a larger one that moves is not ended by an interruption
constexpr Nanos first_retry_gap = 25 * platform::millisecond;
constexpr Nanos retry_gap_max = 2 * platform::second;
constexpr Nanos grace_after_interruption =
    3 * platform::second;  // for each request, so that a stop can finish its work
constexpr size_t quoted_bytes_max = 200;

// Each attempt is signed anew, with the time and the credentials of that moment. A new bucket is redirected until its name has spread.
constexpr std::array passing_codes{"BadDigest",         "ExpiredToken",         "IncompleteBody",
                                   "OperationAborted",  "RequestTimeout",       "RequestTimeTooSkewed",
                                   "TemporaryRedirect", "TokenRefreshRequired", "XAmzContentSHA256Mismatch"};

// A file of credentials may be read while it is renewed a line at a time.
constexpr std::array credentials_codes{"InvalidAccessKeyId", "InvalidToken", "SignatureDoesNotMatch"};
constexpr uint64_t attempts_with_bad_credentials = 6;

struct Request {
  const char* method;
  std::string name{};
  std::string query{};  // sorted, which older versions of libcurl do not see to when they sign
  ByteSpan body{};

  bool is(std::string_view wanted) const { return method == wanted; }
};

struct Reply {
  long status = 0;  // 0 if there was no whole answer
  std::string body;
  std::string code{};  // S3's name for an error
  std::string trouble{};
  bool has_all_headers = false;
  bool has_etag = false;

  bool may_pass() const {
    return status < 300 || status == 408 || status == 429 || status >= 500 ||
           std::ranges::count(passing_codes, code) != 0;
  }
};

std::string sha256_of(ByteSpan bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

// A bucket with Object Lock takes no upload without it. It guards against no attacker, so FIPS need not approve.
std::string content_md5_of(ByteSpan bytes) {
  std::array<unsigned char, 16> digest{};
  std::array<unsigned char, 25> text{};
  if (EVP_Q_digest(nullptr, "MD5", "-fips", bytes.data(), bytes.size(), digest.data(), nullptr) == 0)
    return {};
  return {text.begin(), text.begin() + EVP_EncodeBlock(text.data(), digest.data(), digest.size())};
}

bool begins_as(std::string_view text, std::string_view start) {
  return text.size() >= start.size() && strncasecmp(text.data(), start.data(), start.size()) == 0;
}

// No object begins so, since each begins with a checksum.
bool is_markup(std::string_view body) {
  body.remove_prefix(std::min(body.find_first_not_of(" \t\r\n"), body.size()));
  return std::ranges::any_of(std::array{"<?xml ", "<Error>", "<Error ", "<!doctype", "<html>", "<html "},
                             [&](const char* start) { return begins_as(body, start); });
}

// A gateway may answer 200 to what it has not done, so the rest of the answer must be that of the work too.
bool proves_success(const Request& request, const Reply& reply) {
  const bool is_blank = reply.body.find_first_not_of(" \t\r\n") == std::string::npos;
  if (request.is("PUT")) return reply.status == 200 && reply.has_etag && is_blank;
  if (request.is("DELETE")) return (reply.status == 200 || reply.status == 204) && is_blank;
  if (reply.status != 200) return false;
  if (request.query.empty()) return !is_markup(reply.body);
  return reply.body.find("<ListBucketResult") != std::string::npos;
}

// One connection, which is kept between requests.
class Connection {
 public:
  Connection(const S3Settings& settings, const std::function<bool()>& interrupted)
      : settings_(settings), interrupted_(interrupted) {
    if (!easy_) throw std::bad_alloc();
  }

  Reply send(const Request& request, const Credentials& credentials) {
    curl_easy_reset(easy_.get());
    headers_.reset();
    reply_ = {};
    moved_at_ = began_ = platform::now();
    moved_bytes_ = 0;
    describe(request);
    sign(request, credentials);
    set(CURLOPT_HTTPHEADER, headers_.get());
    listen();
    const CURLcode result = curl_easy_perform(easy_.get());
    if (result == CURLE_ABORTED_BY_CALLBACK) return {.trouble = "the server was silent or slow for too long"};
    if (result != CURLE_OK)
      return {.trouble = error_[0] != '\0' ? error_.data() : curl_easy_strerror(result)};
    // To libcurl, an answer that ends among its headers is whole and has no body. That would pass for a damaged object.
    if (!reply_.has_all_headers) return {.trouble = "the answer was cut short"};
    curl_easy_getinfo(easy_.get(), CURLINFO_RESPONSE_CODE, &reply_.status);
    if (!proves_success(request, reply_)) read_error();
    return std::move(reply_);
  }

 private:
  void set(CURLoption option, auto value) {
    if (const CURLcode result = curl_easy_setopt(easy_.get(), option, value); result != CURLE_OK)
      fail(Errc::incompatible, settings_.place, "libcurl failed: ", curl_easy_strerror(result));
  }

  void add_header(const std::string& line) {
    curl_slist* const longer = curl_slist_append(headers_.get(), line.c_str());
    if (longer == nullptr) throw std::bad_alloc();
    if (!headers_) headers_.reset(longer);
  }

  void describe(const Request& request) {
    const std::string rest = request.query.empty()
                                 ? "/" + url_encoded(settings_.prefix + request.name, "-._~/")
                                 : "?" + request.query;
    set(CURLOPT_URL, (settings_.endpoint + "/" + settings_.bucket + rest).c_str());
    set(CURLOPT_CUSTOMREQUEST, request.method);
    if (!settings_.authority_file.empty()) {
      set(CURLOPT_CAINFO, settings_.authority_file.c_str());
      set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
      set(CURLOPT_CA_CACHE_TIMEOUT, 0L);  // so each connection reads the file as it is then
    }
    if (request.body.empty()) return;
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
    set(CURLOPT_POSTFIELDS, request.body.data());
    add_header("Content-Type: application/octet-stream");
    add_header("Content-MD5: " + content_md5_of(request.body));  // libcurl leaves out an empty one
  }

  void sign(const Request& request, const Credentials& credentials) {
    set(CURLOPT_AWS_SIGV4, ("aws:amz:" + settings_.region + ":s3").c_str());
    set(CURLOPT_USERNAME, credentials.key_id.c_str());
    set(CURLOPT_PASSWORD, credentials.secret.c_str());
    add_header("x-amz-content-sha256: " + sha256_of(request.body));
    if (!credentials.session_token.empty()) add_header("x-amz-security-token: " + credentials.session_token);
  }

  void listen() {
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});  // HTTP/2 keeps a connection that has timed out
    set(CURLOPT_CONNECTTIMEOUT, stall_seconds);
    set(CURLOPT_SOCKOPTDATA, &socket_);
    set(CURLOPT_SOCKOPTFUNCTION, &note_socket);
    set(CURLOPT_BUFFERSIZE, 256L << 10);
    set(CURLOPT_ERRORBUFFER, error_.data());
    set(CURLOPT_WRITEDATA, &reply_.body);
    set(CURLOPT_WRITEFUNCTION, &collect);
    set(CURLOPT_HEADERDATA, &reply_);
    set(CURLOPT_HEADERFUNCTION, &note_header);
    set(CURLOPT_NOPROGRESS, 0L);
    set(CURLOPT_XFERINFODATA, this);
    set(CURLOPT_XFERINFOFUNCTION, &must_stop);
  }

  static size_t collect(char* bytes, size_t /*one*/, size_t size, void* body) {
    auto& text = *static_cast<std::string*>(body);
    if (text.size() + size > object_bytes_max) return 0;
    text.append(bytes, size);
    return size;
  }

  // It is given trailers too.
  static size_t note_header(char* bytes, size_t /*one*/, size_t size, void* of_reply) {
    Reply& reply = *static_cast<Reply*>(of_reply);
    const std::string_view line(bytes, size);
    if (line == "\r\n" || line.starts_with("HTTP/")) reply.has_all_headers = line == "\r\n";
    if (begins_as(line, "ETag:")) reply.has_etag = true;
    return size;
  }

  static int note_socket(void* noted, curl_socket_t socket, curlsocktype /*purpose*/) {
    *static_cast<curl_socket_t*>(noted) = socket;
    return CURL_SOCKOPT_OK;
  }

  // To libcurl, bytes are sent once the kernel has them. Those in the server's own buffer cannot be seen at all, so an upload
  // gets as long again as it has taken.
  static int must_stop(void* connection, curl_off_t /*to_get*/, curl_off_t got, curl_off_t /*to_send*/,
                       curl_off_t sent) {
    Connection& self = *static_cast<Connection*>(connection);
    int queued = 0;
    if (ioctl(self.socket_, SIOCOUTQ, &queued) != 0) queued = 0;
    const Nanos now = platform::now();
    if (const curl_off_t moved = got + sent - queued; moved > self.moved_bytes_) {
      self.moved_bytes_ = moved;
      self.moved_at_ = now;
    }
    const bool is_uploading = sent != 0 && got == 0;
    const Nanos silence = now - self.moved_at_ - (is_uploading ? self.moved_at_ - self.began_ : 0);
    const Nanos behind = now - self.began_ - self.moved_bytes_ * platform::second / bytes_per_second_min;
    if (std::max(silence, behind) > stall_seconds * platform::second) return 1;
    const bool is_large = sent > small_upload_bytes && self.moved_bytes_ > small_upload_bytes;
    return !is_large && now - self.began_ > grace_after_interruption && self.interrupted_() ? 1 : 0;
  }

  void read_error() {
    pugi::xml_document document;
    document.load_buffer(reply_.body.data(), reply_.body.size());
    const pugi::xml_node error = document.child("Error");
    reply_.code = error.child_value("Code");
    reply_.trouble = concat("the server answers ", reply_.status);
    if (reply_.status / 100 == 2) reply_.trouble += ", but not as S3 does when it has done the work";
    if (!reply_.code.empty())
      reply_.trouble +=
          concat(" ", reply_.code, ": ", error.child_value("Message")).substr(0, quoted_bytes_max);
    if (const pugi::xml_node endpoint = error.child("Endpoint"))
      reply_.trouble += concat(" It names ", endpoint.child_value()).substr(0, quoted_bytes_max);
  }

  const S3Settings& settings_;
  const std::function<bool()>& interrupted_;
  std::array<char, CURL_ERROR_SIZE> error_{};
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{nullptr, curl_slist_free_all};
  Reply reply_;
  Nanos began_ = 0;
  Nanos moved_at_ = 0;
  curl_off_t moved_bytes_ = 0;
  curl_socket_t socket_ = CURL_SOCKET_BAD;
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> easy_{curl_easy_init(), curl_easy_cleanup};
};

class Bucket final : public Store {
 public:
  Bucket(S3Settings settings, std::function<bool()> interrupted)
      : Store(settings.place), settings_(std::move(settings)), interrupted_(std::move(interrupted)) {}

  std::string full_name() const override { return place() + " at " + settings_.endpoint; }

  void put(const std::string& name, ByteSpan bytes) override {
    send({.method = "PUT", .name = name, .body = bytes});
  }

  std::optional<std::string> get(const std::string& name) override {
    Reply reply = send({"GET", name});
    return reply.status == 404 ? std::nullopt : std::optional(std::move(reply.body));
  }

  void remove(const std::vector<std::string>& names) override {
    Pipeline<Reply> removals(requests_at_once, [](const Reply& /*reply*/) {});
    for (const std::string& name : names) removals.add([this, &name] { return send({"DELETE", name}); });
    removals.finish();
  }

  std::vector<Listed> list(const std::string& folder) override {
    const std::string prefix = settings_.prefix + folder + "/";
    std::vector<Listed> found;
    for (std::string token;;) {
      const std::string resumption = token.empty() ? "" : "continuation-token=" + url_encoded(token) + "&";
      const Reply reply =
          send({"GET", folder, resumption + "list-type=2&max-keys=1000&prefix=" + url_encoded(prefix)});
      pugi::xml_document document;
      const bool is_whole = document.load_buffer(reply.body.data(), reply.body.size());
      const pugi::xml_node page = document.child("ListBucketResult");
      const std::string_view is_truncated = page.child_value("IsTruncated");
      const pugi::xml_node listed = page.child("Prefix");
      if (!is_whole || (is_truncated != "true" && is_truncated != "false") ||
          (listed && listed.child_value() != prefix && listed.child_value() != url_encoded(prefix, "-._~/")))
        fail(Errc::io, place_of(folder), "the server's answer is no whole listing of it; check the endpoint");
      for (const pugi::xml_node object : page.children("Contents")) {
        if (const std::string key = object.child_value("Key"); key.starts_with(prefix))
          found.push_back({key.substr(settings_.prefix.size()), object.child("Size").text().as_ullong()});
      }
      if (is_truncated == "false") return found;
      const std::string last = std::exchange(token, page.child_value("NextContinuationToken"));
      if (token.empty() || token == last)
        fail(Errc::io, place_of(folder), "the server's listing does not go on");
    }
  }

 private:
  // A reply that is returned is a success, or says that there is no such object.
  Reply send(const Request& request) {
    Nanos gap = first_retry_gap;
    for (uint64_t attempt = 1;; ++attempt, gap = std::min(2 * gap, retry_gap_max)) {
      Reply reply = send_once(request);
      if (reply.trouble.empty() || (reply.status == 404 && reply.code == "NoSuchKey" && request.body.empty()))
        return reply;
      if (reply.code == "InvalidObjectState") {
        ++failed_reads_;
        fail(Errc::corrupt, place_of(request.name),
             "is in cold storage, and cannot be read until it is brought back");
      }
      const bool may_be_half_renewed =
          attempt <= attempts_with_bad_credentials && std::ranges::count(credentials_codes, reply.code) != 0;
      if (!(reply.may_pass() || may_be_half_renewed) || attempt == settings_.attempts) {
        const Errc code = reply.may_pass()      ? Errc::io
                          : reply.status == 403 ? Errc::read_only
                          : reply.status == 404 ? Errc::not_found
                                                : Errc::invalid_argument;
        fail(code, place_of(request.name), request.method, " at ", settings_.endpoint,
             " failed: ", reply.trouble);
      }
      if (attempt > 3 && interrupted_())
        fail(Errc::interrupted, place(), "interrupted after this: ", reply.trouble);
      platform::sleep_for(gap / 2 + static_cast<Nanos>(platform::random_u64() % gap));
    }
  }

  Reply send_once(const Request& request) {
    std::unique_lock lock(mutex_);
    Credentials credentials;
    if (const auto error = caught([&] { credentials = settings_.renew_credentials(); }, Errc::io))
      return {.trouble = error->what()};
    if (idle_.empty()) idle_.push_back(std::make_unique<Connection>(settings_, interrupted_));
    std::unique_ptr<Connection> connection = std::move(idle_.back());
    idle_.pop_back();
    lock.unlock();
    Reply reply = connection->send(request, credentials);
    lock.lock();
    idle_.push_back(std::move(connection));
    if (settings_.role &&
        (reply.code.find("Token") != std::string::npos || reply.code == "InvalidAccessKeyId"))
      settings_.role->doubt();
    return reply;
  }

  S3Settings settings_;
  const std::function<bool()> interrupted_;
  std::mutex mutex_;  // for the credentials and `idle_`
  std::vector<std::unique_ptr<Connection>> idle_;
};

}  // namespace

std::unique_ptr<Store> open_s3(const StoreOptions& options) {
  S3Settings settings(options);
  if (!settings.role) settings.renew_credentials();
  return std::make_unique<Bucket>(std::move(settings), options.interrupted);
}

}  // namespace wharf::archive
