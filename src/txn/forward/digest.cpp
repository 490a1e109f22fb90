#include "txn/forward/digest.h"

#include "base/bytes.h"

namespace wharf::txn::forward {

Hasher::Hasher(const DigestKey& key)
    : state_{key[0] ^ 0x736f6d6570736575, key[1] ^ 0x646f72616e646f6d ^ 0xee, key[0] ^ 0x6c7967656e657261,
             key[1] ^ 0x7465646279746573} {}

void Hasher::mix(int rounds) {
  auto [a, b, c, d] = state_;
  for (; rounds > 0; --rounds) {
    a += b, b = std::rotl(b, 13) ^ a, a = std::rotl(a, 32);
    c += d, d = std::rotl(d, 16) ^ c;
    a += d, d = std::rotl(d, 21) ^ a;
    c += b, b = std::rotl(b, 17) ^ c, c = std::rotl(c, 32);
  }
  state_ = {a, b, c, d};
}

void Hasher::absorb(uint64_t word) {
  state_[3] ^= word;
  mix(2);
  state_[0] ^= word;
}

void Hasher::add(std::string_view bytes) {
  const uint64_t shift = length_ % 8 * 8;
  length_ += bytes.size();
  for (; bytes.size() >= 8; bytes.remove_prefix(8)) {
    const auto word = load<uint64_t>(bytes.data());
    absorb(tail_ | word << shift);
    tail_ = shift == 0 ? 0 : word >> (64 - shift);
  }
  uint64_t rest = 0;
  bytes.copy(reinterpret_cast<char*>(&rest), bytes.size());
  tail_ |= rest << shift;
  if (shift + bytes.size() * 8 < 64) return;
  absorb(tail_);
  tail_ = rest >> (64 - shift);
}

void Hasher::add_field(std::string_view bytes) {
  const uint64_t size = bytes.size();
  add({bytes_of(size).data(), sizeof size});
  add(bytes);
}

Digest Hasher::finish() {
  const auto squeeze = [&](uint64_t& word, uint64_t constant) {
    word ^= constant;
    mix(4);
    return state_[0] ^ state_[1] ^ state_[2] ^ state_[3];
  };
  absorb(tail_ | length_ << 56);
  const uint64_t first = squeeze(state_[2], 0xee);
  return {first, squeeze(state_[1], 0xdd)};
}

}  // namespace wharf::txn::forward
