// Short-lived credentials for S3, from the role that the host has.
//
// No address is built in, and none is asked unless WHARF_S3_ROLE names the kind of role. So a mistake in the other settings
// never sends a request to a metadata service.
#pragma once

#include <functional>
#include <string>

#include "platform/process.h"

namespace wharf::archive {

struct Credentials {
  std::string key_id;
  std::string secret;
  std::string session_token;
};

class Role {
 public:
  // Reads the environment. Errc::invalid_argument if something is lacking.
  Role(const std::string& kind, const std::string& place, const std::string& authority_file);

  // Errc::io if it has none. While their source fails, the last ones serve.
  Credentials credentials();
  void doubt();  // the server has refused them

 private:
  std::function<Credentials()> fetch_;
  Credentials last_;
  platform::Nanos renew_at_ = 0;
};

}  // namespace wharf::archive
