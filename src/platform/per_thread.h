#pragma once

#include <array>

#include "platform/process.h"

namespace wharf::platform {

// Several of a thing, each in cache lines of its own, so that threads seldom use the same one. They may, though.
template <class T>
class PerThread {
 public:
  T& own() { return places_[thread_number() % places_.size()].value; }
  void for_each(const auto& visit) {
    for (Place& place : places_) visit(place.value);
  }

 private:
  struct alignas(128) Place {
    T value{};
  };
  std::array<Place, 32> places_;
};

}  // namespace wharf::platform
