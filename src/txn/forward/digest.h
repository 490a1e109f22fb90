// SipHash-2-4 with 128 bits of output. Whoever chooses the rows of a database does not know the key, and so cannot find two
// that pass for each other.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace wharf::txn::forward {

using Digest = std::array<uint64_t, 2>;
using DigestKey = std::array<uint64_t, 2>;

class Hasher {
 public:
  explicit Hasher(const DigestKey& key);

  void add(std::string_view bytes);
  void add_field(std::string_view bytes);  // with its length, so that fields cannot run into each other
  Digest finish();

 private:
  void mix(int rounds);
  void absorb(uint64_t word);

  std::array<uint64_t, 4> state_;
  uint64_t tail_ = 0;  // the bytes that do not fill a word yet
  uint64_t length_ = 0;
};

}  // namespace wharf::txn::forward
