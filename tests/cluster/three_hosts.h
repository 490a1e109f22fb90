// The fixture of tests that run three hosts beside a real etcd.
#pragma once

#include <gtest/gtest.h>

#include <span>

#include "fleet.h"

namespace wharf::cluster::test {

class ThreeHosts : public testing::Test {
 protected:
  const std::string& url() const { return etcd_.options().endpoints.front(); }
  std::string all_addresses() const { return a_.address() + "," + b_.address() + "," + c_.address(); }

  // From the database of `a_`, with each host's own options.
  void found_quorum() {
    a_.expect_command({"init", "--key-out", key_, "--etcd", url()}, 0, "is a primary now");
    for (Site* host : hosts_) host->start();
    await_voters();
  }

  void await_voters() {
    for (Site* host : hosts_) host->await_status(0, "voters    a, b, c");
  }

  // The one of them that was the primary a moment ago.
  static Site& await_primary_among(std::span<Site* const> hosts) {
    Site* found = nullptr;
    await("a primary", [&] {
      for (Site* host : hosts) {
        host->check();
        if (host->open().role().role == wharf::Role::primary) found = host;
      }
      return found != nullptr;
    });
    return *found;
  }

  EtcdServer etcd_;
  wharf::test::TempDir directory_;
  std::string key_ = directory_.file("key");
  Site a_{"a", key_};
  Site b_{"b", key_};
  Site c_{"c", key_};
  std::array<Site*, 3> hosts_{&a_, &b_, &c_};
};

}  // namespace wharf::cluster::test
