// For tests that count pages. The nonces' own pages would lie among those that are counted.
#pragma once

#include "platform/instrumented/hooks.h"

namespace wharf::test {

struct WithoutNonces {
  WithoutNonces() { instrumented::always_choose("commit.no_nonce"); }
  WithoutNonces(const WithoutNonces&) = delete;
  WithoutNonces& operator=(const WithoutNonces&) = delete;
  ~WithoutNonces() { instrumented::always_choose(nullptr); }
};

}  // namespace wharf::test
