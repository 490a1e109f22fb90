// Bytes that are encrypted to a public key: libsodium's secret stream, whose key is in a sealed box.
// docs/internals/format.md has the layout.
#pragma once

#include <sodium.h>

#include "encryption/keys.h"
#include "wharf/operations.h"

namespace wharf::encryption {

inline constexpr Bytes envelope_magic = "WharfEnc";

class Encryptor {
 public:
  Encryptor(const PublicKey& key, WriteBytes output);

  void write(Bytes bytes);
  void finish();

 private:
  void write_chunk(bool is_last);

  WriteBytes output_;
  crypto_secretstream_xchacha20poly1305_state state_{};
  uint64_t checksum_ = 0;  // of the header or the last chunk, which seeds the next
  std::string plain_;
  std::string chunk_;
};

// It reads nothing past the envelope's end. Damage is Errc::corrupt, and the lack of the key Errc::invalid_argument.
class Decryptor {
 public:
  // With no keys it only checks the chunks' checksums, and gives no bytes. `name` is for errors.
  Decryptor(std::span<const PrivateKey> keys, ReadBytes input, std::string name);

  // Nullopt at the end. The bytes are authentic, and last until the next call.
  std::optional<Bytes> next();

 private:
  [[noreturn]] void fail_damaged(const char* how) const;
  void read(std::span<char> into) const;

  ReadBytes input_;
  std::string name_;
  std::optional<crypto_secretstream_xchacha20poly1305_state> state_;
  uint64_t checksum_ = 0;
  bool has_ended_ = false;
  std::string chunk_;
  std::string plain_;
};

uint64_t checksum_of(Bytes bytes, uint64_t seed = 0);
size_t read_fully(const ReadBytes& input, std::span<char> into);  // it is short only at the end

}  // namespace wharf::encryption
