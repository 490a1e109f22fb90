// What the adapters for Wharf's C++ calls share.
#pragma once

#include <wharf/wharf.h>

#include "engines/adapter.h"

namespace bench {

wharf::Database open_wharf(const Store& store, Access access);

auto refusing_when_busy(const auto& call) {
  try {
    return call();
  } catch (const wharf::Error& error) {
    if (error.code() == wharf::Errc::busy) throw Refused(error.what());
    throw;
  }
}

}  // namespace bench
