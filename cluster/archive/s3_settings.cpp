#include "archive/s3_settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "formats/points.h"

namespace wharf::archive {
namespace {

std::string trimmed(const std::string& text, const char* blanks = " \t\r") {
  const size_t begin = text.find_first_not_of(blanks);
  return begin == std::string::npos ? "" : text.substr(begin, text.find_last_not_of(blanks) + 1 - begin);
}

bool is_made_of(const std::string& text, std::string_view signs) {
  const auto is_allowed = [&](unsigned char letter) {
    return std::isalnum(letter) != 0 || signs.find(static_cast<char>(letter)) != std::string_view::npos;
  };
  return !text.empty() && std::ranges::all_of(text, is_allowed);
}

// A secret may have any letters, so only the id shows that the values were quoted or pasted badly.
bool has_stray_letters(const std::string& key_id) {
  return std::ranges::any_of(key_id, [](unsigned char letter) {
    return letter <= ' ' || letter > '~' || letter == '"' || letter == '\'';
  });
}

// As in https://s3.eu-west-1.example.com or s3.fr-par.example.com, but not s3.my-company.com. Servers that have no regions take the other.
std::string region_in(const std::string& endpoint) {
  std::istringstream words(endpoint.substr(std::min(endpoint.find("://s3"), endpoint.size())));
  for (std::string word; std::getline(words, word, '.');) {
    if (word == "://s3" || word == "://s3-fips" || word == "dualstack") continue;
    const bool is_city = word.find('-') == 2 && word.size() <= 6;
    if ((is_city || std::ranges::count(word, '-') >= 2) && is_made_of(word, "-")) return word;
    break;
  }
  return "us-east-1";
}

}  // namespace

std::string first_set(std::initializer_list<const char*> variables, const std::string& otherwise) {
  for (const char* variable : variables) {
    if (const char* value = std::getenv(variable); value != nullptr && *value != '\0') return value;
  }
  return otherwise;
}

std::string url_encoded(std::string_view text, std::string_view plain) {
  std::string encoded;
  for (const char letter : text) {
    const auto byte = static_cast<unsigned char>(letter);
    const bool is_plain = std::isalnum(byte) != 0 || plain.find(letter) != std::string_view::npos;
    encoded += is_plain ? std::string(1, letter) : fmt::format("%{:02X}", byte);
  }
  return encoded;
}

S3Settings::S3Settings(const StoreOptions& options)
    : place(trimmed(options.place, "/")),
      endpoint(trimmed(options.endpoint.empty() ? first_set({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"})
                                                : options.endpoint,
                       "/")),
      region(first_set({"AWS_REGION", "AWS_DEFAULT_REGION"}, region_in(endpoint))),
      authority_file(first_set({"AWS_CA_BUNDLE"})),
      from_environment_{first_set({"AWS_ACCESS_KEY_ID"}), first_set({"AWS_SECRET_ACCESS_KEY"}),
                        first_set({"AWS_SESSION_TOKEN"})},
      credentials_file_(
          first_set({"AWS_SHARED_CREDENTIALS_FILE"}, first_set({"HOME"}) + "/.aws/credentials")),
      profile_(first_set({"AWS_PROFILE"}, "default")) {
  const auto require = [&](bool holds, const char* otherwise) {
    if (!holds) fail(Errc::invalid_argument, options.place, otherwise);
  };
  const std::string path = (place + "/").substr(std::min(place.size(), std::string_view("s3://").size()));
  bucket = path.substr(0, path.find('/'));
  prefix = path.substr(bucket.size() + 1);
  require(is_made_of(bucket, "-._"), "names no bucket; write s3://BUCKET/PREFIX");
  for (const char* odd : {"//", "/./", "/../"})
    require(("/" + path).find(odd) == std::string::npos, "has a part that is empty or only dots");
  require(!endpoint.empty(),
          "needs its server's address, such as https://s3.REGION.amazonaws.com; give --endpoint, or set "
          "AWS_ENDPOINT_URL");
  require((endpoint.starts_with("https://") || endpoint.starts_with("http://")) &&
              is_made_of(endpoint, "-._:/[]"),
          "has an endpoint that is not like https://HOST:PORT");
  require(is_made_of(region, "-_"), "has a region that is not like eu-west-1; check AWS_REGION");
  attempts = cli::parse_whole(first_set({"AWS_MAX_ATTEMPTS"}, std::to_string(attempts)), 10).value_or(0);
  require(attempts != 0, "needs AWS_MAX_ATTEMPTS to be 1 or more");
  if (const std::string kind = first_set({"WHARF_S3_ROLE"}); !kind.empty())
    role.emplace(kind, options.place, authority_file);
}

Credentials S3Settings::renew_credentials() {
  if (role) return role->credentials();
  Credentials found = from_environment_;
  if (found.key_id.empty()) {
    found = {};
    std::ifstream file(credentials_file_);
    for (std::string line, section; std::getline(file, line);) {
      line = trimmed(line);
      if (line.starts_with('[')) section = trimmed(line.substr(1, line.find(']') - 1));
      const size_t equals = line.find_first_of("=:");
      std::string key = trimmed(line.substr(0, equals));
      std::ranges::transform(key, key.begin(), [](unsigned char letter) { return std::tolower(letter); });
      const std::string value = trimmed(line.substr(equals + 1));
      if (section != profile_) continue;
      if (key == "aws_access_key_id") found.key_id = value;
      if (key == "aws_secret_access_key") found.secret = value;
      if (key == "aws_session_token") found.session_token = value;
    }
    if (!found.key_id.empty() && last_.key_id.empty() && has_stray_letters(found.key_id)) {
      fail(Errc::invalid_argument, credentials_file_, "the aws_access_key_id under [", profile_,
           "] has a quote, a blank or a letter that is not ASCII; give each value bare, with no comment "
           "after it");
    }
  }
  if (!found.key_id.empty() && !found.secret.empty()) last_ = found;
  if (last_.key_id.empty()) {
    fail(Errc::invalid_argument, place,
         "needs credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or put them under [", profile_,
         "] in ", credentials_file_, ", or set WHARF_S3_ROLE");
  }
  return last_;
}

}  // namespace wharf::archive
