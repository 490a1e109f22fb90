#include "archive/s3_role.h"

#include <curl/curl.h>

#include <fstream>
#include <memory>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>

#include "archive/s3_settings.h"

namespace wharf::archive {
namespace {

// Every source gives credentials that last at least five minutes, so no clock need be compared with theirs.
constexpr platform::Nanos renewal_gap = 60 * platform::second;
constexpr long timeout_seconds = 5;
constexpr size_t answer_bytes_max = 1 << 16;

// Errors quote nothing that it sends, nor anything but an error's code that it gets.
struct Source {
  std::string ask(const char* method, const std::string& path, const std::string& header = {},
                  const std::string& form = {}) const {
    const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> easy(curl_easy_init(), curl_easy_cleanup);
    const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
        curl_slist_append(nullptr, header.empty() ? "Accept: */*" : header.c_str()), curl_slist_free_all);
    if (!easy || !headers) throw std::bad_alloc();
    const auto check = [&](CURLcode result) {
      if (result != CURLE_OK) fail_with(curl_easy_strerror(result));
    };
    const auto set = [&](CURLoption option, auto value) {
      check(curl_easy_setopt(easy.get(), option, value));
    };
    std::string answer;
    set(CURLOPT_URL, (url + path).c_str());
    set(CURLOPT_CUSTOMREQUEST, method);
    set(CURLOPT_HTTPHEADER, headers.get());
    if (std::string_view(method) != "GET") set(CURLOPT_POSTFIELDS, form.c_str());
    if (url.starts_with("http://")) set(CURLOPT_PROXY, "");  // which would see the secrets
    if (!authority_file.empty()) set(CURLOPT_CAINFO, authority_file.c_str());
    if (!authority_file.empty()) set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_TIMEOUT, timeout_seconds);
    set(CURLOPT_WRITEDATA, &answer);
    set(CURLOPT_WRITEFUNCTION, &collect);
    check(curl_easy_perform(easy.get()));
    long status = 0;
    curl_easy_getinfo(easy.get(), CURLINFO_RESPONSE_CODE, &status);
    if (status == 200) return answer;
    pugi::xml_document document;
    document.load_string(answer.c_str());
    fail_with(concat("it answers ", status, " ",
                     document.child("ErrorResponse").child("Error").child_value("Code")));
  }

  static size_t collect(char* bytes, size_t /*one*/, size_t size, void* answer) {
    auto& text = *static_cast<std::string*>(answer);
    return text.append(bytes, size).size() <= answer_bytes_max ? size : 0;
  }

  // It is read each time, since whoever issues such a token renews it.
  std::string token_in(const std::string& file) const {
    std::string token;
    if (!std::getline(std::ifstream(file), token)) fail_with(file + " cannot be read, or is empty");
    return first_line_of(token);
  }

  static std::string first_line_of(const std::string& text) {
    return text.substr(0, text.find_first_of("\r\n"));
  }

  Credentials from_fields(const std::function<std::string(const char*)>& field,
                          const char* token_name) const {
    const auto line = [&](const char* name) {
      std::string text = first_line_of(field(name));
      if (text.empty()) fail_with(concat("its answer has no ", name));
      return text;
    };
    return {line("AccessKeyId"), line("SecretAccessKey"), line(token_name)};
  }

  Credentials from_json(const std::string& text) const {
    const nlohmann::json json = nlohmann::json::parse(text, nullptr, false);
    return from_fields(
        [&](const char* name) {
          return json.contains(name) && json[name].is_string() ? json[name].get<std::string>() : "";
        },
        "Token");
  }

  [[noreturn]] void fail_with(const std::string& cause) const {
    throw Error(Errc::io, concat("the role's credentials cannot be had from ", url, ": ", cause));
  }

  std::string url;
  std::string authority_file;
};

Credentials ask_instance(const Source& source) {
  const std::string roles = "/latest/meta-data/iam/security-credentials/";
  const std::string header = "X-aws-ec2-metadata-token: " +
                             Source::first_line_of(source.ask("PUT", "/latest/api/token",
                                                              "X-aws-ec2-metadata-token-ttl-seconds: 60"));
  const std::string role = Source::first_line_of(source.ask("GET", roles, header));
  return source.from_json(source.ask("GET", roles + url_encoded(role, "-._~+=,@"), header));
}

Credentials ask_container(const Source& source, const std::string& token_file,
                          const std::string& fixed_token) {
  const std::string token =
      token_file.empty() ? Source::first_line_of(fixed_token) : source.token_in(token_file);
  return source.from_json(source.ask("GET", "", token.empty() ? "" : "Authorization: " + token));
}

Credentials ask_sts(const Source& source, const std::string& form, const std::string& token_file) {
  pugi::xml_document document;
  document.load_string(source.ask("POST", "/", "", form + url_encoded(source.token_in(token_file))).c_str());
  const pugi::xml_node fields = document.first_element_by_path(
      "AssumeRoleWithWebIdentityResponse/AssumeRoleWithWebIdentityResult/Credentials");
  return source.from_fields([&](const char* name) { return fields.child_value(name); }, "SessionToken");
}

}  // namespace

Role::Role(const std::string& kind, const std::string& place, const std::string& authority_file) {
  const auto needed = [&](const char* variable) {
    std::string value = first_set({variable});
    if (value.empty())
      fail(Errc::invalid_argument, place, "needs ", variable, ", since WHARF_S3_ROLE is ", kind);
    return value;
  };
  const auto source_at = [&](const char* variable, const char* to_trim) {
    const std::string url = needed(variable);
    if ((!url.starts_with("http://") && !url.starts_with("https://")) || url.find('@') != std::string::npos)
      fail(Errc::invalid_argument, place, "needs ", variable, " to be like http://HOST:PORT");
    return Source{url.substr(0, url.find_last_not_of(to_trim) + 1), authority_file};
  };
  if (kind == "instance") {
    fetch_ = std::bind_front(ask_instance, source_at("AWS_EC2_METADATA_SERVICE_ENDPOINT", "/"));
  } else if (kind == "container") {
    fetch_ = std::bind_front(ask_container, source_at("AWS_CONTAINER_CREDENTIALS_FULL_URI", ""),
                             first_set({"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"}),
                             first_set({"AWS_CONTAINER_AUTHORIZATION_TOKEN"}));
  } else if (kind == "web-identity") {
    const Source source = source_at("AWS_ENDPOINT_URL_STS", "/");
    const std::string form = concat(
        "Action=AssumeRoleWithWebIdentity&Version=2011-06-15&RoleArn=", url_encoded(needed("AWS_ROLE_ARN")),
        "&RoleSessionName=", url_encoded(first_set({"AWS_ROLE_SESSION_NAME"}, "wharf")),
        "&WebIdentityToken=");
    fetch_ = std::bind_front(ask_sts, source, form, needed("AWS_WEB_IDENTITY_TOKEN_FILE"));
  } else {
    fail(Errc::invalid_argument, place, "needs WHARF_S3_ROLE to be instance, container or web-identity");
  }
}

Credentials Role::credentials() {
  if (platform::now() < renew_at_) return last_;
  const std::optional<Error> error = caught([&] { last_ = fetch_(); }, Errc::io);
  if (error && last_.key_id.empty()) throw Error(*error);
  renew_at_ = platform::now() + renewal_gap;
  return last_;
}

void Role::doubt() {
  last_ = {};
  renew_at_ = 0;
}

}  // namespace wharf::archive
