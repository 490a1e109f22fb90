// The bytes behind the history's keys and digests.
#pragma once

#include <string>
#include <vector>

#include "plan.h"
#include "wharf/wharf.h"

namespace wharf::sim {

class KeySpace {
 public:
  explicit KeySpace(const Plan& plan);

  Key size() const { return static_cast<Key>(keys_.size()); }
  const std::string& bytes(Key key) const { return keys_.at(key); }
  Key rank(Bytes bytes) const;  // no_key if it is not one of them
  Range range(Key begin, Key end) const;

  // These hold only 8-byte numbers, so that any add to them is valid.
  static bool is_counter(Key key) { return key % 8 == 1; }

 private:
  std::vector<std::string> keys_;
};

std::string random_value(Random& random, size_t size);
Digest digest(Bytes value);
std::string table_name(int table);

}  // namespace wharf::sim
