// The record as etcd stores it: JSON, so that an operator can read it with etcdctl.
#pragma once

#include <string_view>

#include "protocol/record.h"

namespace wharf::cluster {

// Both throw Refused for a record that is not sound.
std::string encode_record(const Record& record);
Record decode_record(std::string_view text);

}  // namespace wharf::cluster
