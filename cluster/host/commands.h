// What each `wharf cluster` command does, apart from its command line. They throw Refused or Error, and those that
// change something return a sentence for the operator.
#pragma once

#include <filesystem>

#include "host/report.h"
#include "net/etcd.h"

namespace wharf::cluster {

struct Target {
  std::filesystem::path database;
  Time timeout = std::chrono::seconds(10);
};

std::string init_cluster(const Target& target, const std::string& key_file, const EtcdOptions& etcd);
HostReport report_on(const Target& target, double lag_seconds_max);
std::string promote(const Target& target, bool accepts_loss);
std::string demote(const Target& target, const Name& successor);  // which may be empty
std::string remove_member(const Target& target, const Name& name);
std::string switch_primary(const Target& target, const Name& name);
std::string vouch(const Target& target, const Name& name);
std::string leave_cluster(const Target& target);

}  // namespace wharf::cluster
