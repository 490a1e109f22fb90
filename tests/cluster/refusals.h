#pragma once

#include <gmock/gmock.h>

#include <functional>

#include "protocol/point.h"

namespace wharf::cluster::test {

using testing::HasSubstr;

// The cause with which `work` is refused.
inline std::string refusal_of(const std::function<void()>& work) {
  try {
    work();
    return "(accepted)";
  } catch (const Refused& refused) {
    return refused.what();
  }
}

}  // namespace wharf::cluster::test
