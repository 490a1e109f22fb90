#pragma once

#include <unordered_map>

#include "node/js.h"

namespace wharf::node {

// Objects that JavaScript knows by number. A number is never used again, so one that has ended is safe to pass.
template <class Object>
class Registry {
 public:
  explicit Registry(const char* what) : what_(what) {}

  uint64_t add(Object object) {
    objects_.emplace(++last_, std::move(object));
    return last_;
  }
  Object& at(uint64_t number) {
    const auto found = objects_.find(number);
    if (found == objects_.end())
      throw Failure(WHARF_INVALID_ARGUMENT, std::string("this ") + what_ + " has ended");
    return found->second;
  }
  void remove(uint64_t number) { objects_.erase(number); }
  void clear() { objects_.clear(); }

 private:
  const char* what_;
  uint64_t last_ = 0;
  std::unordered_map<uint64_t, Object> objects_;
};

}  // namespace wharf::node
