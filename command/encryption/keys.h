// The X25519 keys that backups and archives are encrypted to, in the PEM files that `openssl genpkey` and `openssl pkey` write.
#pragma once

#include <array>
#include <string>
#include <vector>

namespace wharf::encryption {

using KeyBytes = std::array<unsigned char, 32>;

struct PublicKey {
  // Errc::invalid_argument unless the file has one public key, and no private one.
  static PublicKey read(const std::string& file);

  KeyBytes bytes{};
};

struct PrivateKey {
  // A file may have several, as after a change of key. Errc::invalid_argument if it has none.
  static std::vector<PrivateKey> read_all(const std::string& file);

  KeyBytes bytes{};
  PublicKey public_key;
};

// Names a key in what is encrypted to it: the start of the SHA-256 of its DER form.
using KeyId = std::array<unsigned char, 8>;
KeyId id_of(const PublicKey& key);
std::string text_of(const KeyId& id);

}  // namespace wharf::encryption
