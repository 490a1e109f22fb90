// What each `wharf cluster` command does, apart from its command line. They throw Refused or Error, and those that
// change something return a sentence for the operator.
#pragma once

#include <filesystem>

#include "host/report.h"
#include "net/etcd.h"

namespace wharf::cluster {

inline constexpr double usual_lag_seconds_max = 10;

struct Target {
  std::filesystem::path database;
  Time timeout = std::chrono::seconds(10);
};

std::string init_cluster(const Target& target, const std::string& key_file, const EtcdOptions& etcd);
HostReport report_on(const Target& target, double lag_seconds_max);
std::string promote(const Target& target, bool accepts_loss);
std::string demote(const Target& target, const Name& successor);  // which may be empty
std::string remove_peer(const Target& target, const Name& name);
std::string switch_primary(const Target& target, const Name& name);
std::string vouch(const Target& target, const Name& name);
// For both, no name means every host.
std::string allow_writes(const Target& target, const Names& names);
std::string deny_writes(const Target& target, const Names& names);
std::string leave_cluster(const Target& target);

// What they share.
std::string text_of_answer(const std::string& answer);  // of a relay. Throws if that refuses
// False if the time is up first.
bool await_record(const Target& target, Etcd& etcd, const std::function<bool(const Record&)>& is_done);
bool is_led_by(const Record& record, const Name& name);

}  // namespace wharf::cluster
