#include "workload/data.h"

#include <algorithm>
#include <set>

#include "base/checksum.h"
#include "base/fail.h"

namespace wharf::sim {

// Keys often extend a part of another key, so that separators are long and some keys are prefixes of
// others. The empty key is among them.
KeySpace::KeySpace(const Plan& plan) {
  Random random(plan.seed);
  std::set<std::string> keys{""};
  std::string key;
  while (keys.size() < static_cast<size_t>(plan.keys)) {
    key.resize(random.below(key.size() + 1));
    for (const size_t size = random.between(1, plan.key_bytes_max); key.size() < size;) {
      key += random.pick({'\0', 'a', 'b', 'c', '\x80', '\xff'});
    }
    keys.insert(key);
  }
  keys_.assign(keys.begin(), keys.end());
}

Key KeySpace::rank(Bytes bytes) const {
  const auto found = std::lower_bound(keys_.begin(), keys_.end(), bytes);
  return found != keys_.end() && *found == bytes ? static_cast<Key>(found - keys_.begin()) : no_key;
}

Range KeySpace::range(Key begin, Key end) const {
  return {bytes(begin), end == size() ? std::nullopt : std::optional(bytes(end))};
}

std::string random_value(Random& random, size_t size) {
  std::string value(round_up(size, sizeof(uint64_t)), '\0');
  for (size_t at = 0; at < size; at += sizeof(uint64_t)) store(&value[at], random.next() >> 1);
  value.resize(size);
  return value;
}

Digest digest(Bytes value) {
  if (value.size() == sizeof(uint64_t)) return zero_counter ^ load<uint64_t>(value.data());
  return checksum(value) >> 24 | 2;
}

std::string table_name(int table) {
  return concat("t", table);
}

}  // namespace wharf::sim
