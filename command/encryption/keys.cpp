#include "encryption/keys.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sodium.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "wharf/error.h"

namespace wharf::encryption {
namespace {

using namespace std::string_view_literals;

constexpr size_t file_bytes_max = 1 << 16;

// By RFC 8410, these come before the key's own bytes.
constexpr auto public_prefix = "\x30\x2a\x30\x05\x06\x03\x2b\x65\x6e\x03\x21\x00"sv;
constexpr auto private_prefix = "\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x6e\x04\x22\x04\x20"sv;

[[noreturn]] void refuse(const std::string& file, const std::string& cause) {
  throw Error(Errc::invalid_argument, file + ": " + cause);
}

// Every use of the library begins with a key, so this also starts it.
std::string text_in(const std::string& file) {
  if (sodium_init() < 0) throw Error(Errc::io, "libsodium cannot start");
  std::ifstream stream(file);
  std::string text(file_bytes_max, '\0');
  stream.read(text.data(), static_cast<std::streamsize>(text.size()));
  if (!stream.is_open() || stream.bad())
    refuse(file, "cannot be read: " + std::generic_category().message(errno));
  if (!stream.eof()) refuse(file, "is too large for a file of keys");
  text.resize(stream.gcount());
  return text;
}

std::vector<KeyBytes> keys_in(const std::string& file, std::string_view text, const std::string& kind,
                              std::string_view prefix) {
  const std::string begin = "-----BEGIN " + kind + " KEY-----";
  std::vector<KeyBytes> keys;
  for (size_t at = 0; (at = text.find(begin)) != std::string_view::npos;) {
    text.remove_prefix(at + begin.size());
    const std::string_view coded = text.substr(0, text.find('-'));
    std::array<unsigned char, 64> der{};
    size_t size = 0;
    if (sodium_base642bin(der.data(), der.size(), coded.data(), coded.size(), " \t\r\n", &size, nullptr,
                          sodium_base64_VARIANT_ORIGINAL) != 0 ||
        size != prefix.size() + sizeof(KeyBytes) ||
        std::memcmp(der.data(), prefix.data(), prefix.size()) != 0)
      refuse(file,
             "has a key that is damaged or is not X25519; make one with `openssl genpkey -algorithm X25519`");
    std::memcpy(keys.emplace_back().data(), &der[prefix.size()], sizeof(KeyBytes));
  }
  return keys;
}

}  // namespace

PublicKey PublicKey::read(const std::string& file) {
  const std::string text = text_in(file);
  const std::vector<KeyBytes> keys = keys_in(file, text, "PUBLIC", public_prefix);
  if (keys.size() != 1 || text.find("PRIVATE KEY") != std::string::npos)
    refuse(file, "must have one public key and no private one, as `openssl pkey -in PRIVATE -pubout` gives");
  if (KeyBytes product; crypto_scalarmult(product.data(), keys[0].data(), keys[0].data()) != 0)
    refuse(file, "has a key that would keep nothing secret; make another");
  return {keys[0]};
}

std::vector<PrivateKey> PrivateKey::read_all(const std::string& file) {
  std::vector<PrivateKey> keys;
  for (const KeyBytes& secret : keys_in(file, text_in(file), "PRIVATE", private_prefix))
    crypto_scalarmult_base(keys.emplace_back(PrivateKey{secret}).public_key.bytes.data(), secret.data());
  if (keys.empty())
    refuse(file,
           "has no private key, or only one with a passphrase, which `openssl pkey -in FILE` takes off");
  return keys;
}

KeyId id_of(const PublicKey& key) {
  std::vector<unsigned char> der(public_prefix.begin(), public_prefix.end());
  std::ranges::copy(key.bytes, std::back_inserter(der));
  std::array<unsigned char, crypto_hash_sha256_BYTES> digest{};
  crypto_hash_sha256(digest.data(), der.data(), der.size());
  KeyId id{};
  std::memcpy(id.data(), digest.data(), id.size());
  return id;
}

std::string text_of(const KeyId& id) {
  return fmt::format("{:02x}", fmt::join(id, ""));
}

}  // namespace wharf::encryption
