// A bucket on loopback that takes a call and never answers. Relays that start later use it for any `s3://` place.
#pragma once

#include "fleet.h"
#include "net/sockets.h"

namespace wharf::cluster::test {

class SilentBucket {
 public:
  SilentBucket() {
    for (const char* name : {"AWS_ENDPOINT_URL_S3", "AWS_MAX_ATTEMPTS", "AWS_PROFILE"}) unsetenv(name);
    setenv("AWS_ENDPOINT_URL", ("http://" + port_.address()).c_str(), 1);
    for (const char* name : {"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"}) setenv(name, "tester", 1);
    setenv("no_proxy", "*", 1);
  }

  void await_call() {
    await("a call to the bucket", [&] { return (call_ = accept_from(listener_)).has_value(); });
  }

 private:
  Port port_;
  Descriptor listener_ = listen_on(port_.address());
  std::optional<Descriptor> call_;
};

}  // namespace wharf::cluster::test
