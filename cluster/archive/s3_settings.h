// Where an S3 server is and how to sign for it, from the environment variables and the file that AWS's own tools read.
#pragma once

#include "archive/s3_role.h"
#include "archive/store.h"

namespace wharf::archive {

std::string first_set(std::initializer_list<const char*> variables, const std::string& otherwise = {});
std::string url_encoded(std::string_view text, std::string_view plain = "-._~");

// These throw Errc::invalid_argument if something is lacking.
struct S3Settings {
  explicit S3Settings(const StoreOptions& options);

  // The file is read each time, so that whoever renews short-lived credentials need not restart the archiver. While it
  // has none, as when it is being rewritten, the last ones serve.
  Credentials renew_credentials();

  std::string place;
  std::string endpoint;
  std::string bucket;
  std::string prefix;  // empty, or it ends with a slash
  std::string region;
  std::string authority_file;
  uint64_t attempts = 10;
  std::optional<Role> role;  // which then gives the credentials

 private:
  Credentials from_environment_;
  Credentials last_;
  std::string credentials_file_;
  std::string profile_;
};

}  // namespace wharf::archive
