#include "encryption/envelope.h"

#include <isa-l/crc64.h>

#include <algorithm>
#include <cstring>

namespace wharf::encryption {
namespace {

constexpr uint64_t envelope_version = 1;
constexpr size_t plain_bytes_max = 256 << 10;  // of a chunk
constexpr size_t tag_bytes = crypto_secretstream_xchacha20poly1305_ABYTES;

using StreamKey = std::array<unsigned char, crypto_secretstream_xchacha20poly1305_KEYBYTES>;

// The checksums protect no secret. They let a host that has no private key find damage.
struct Header {
  std::array<char, 8> magic{};
  uint64_t version = envelope_version;
  KeyId key_id{};
  std::array<unsigned char, crypto_box_SEALBYTES + sizeof(StreamKey)> sealed_key{};
  std::array<unsigned char, crypto_secretstream_xchacha20poly1305_HEADERBYTES> stream_header{};
  uint64_t checksum = 0;

  uint64_t due_checksum() const { return checksum_of({magic.data(), offsetof(Header, checksum)}); }
};
static_assert(sizeof(Header) == 136);

struct ChunkHeader {
  uint32_t plain_bytes = 0;
  uint32_t is_last = 0;
  uint64_t checksum = 0;

  uint64_t due_checksum(Bytes chunk, uint64_t seed) const {
    return checksum_of(
        chunk, checksum_of({reinterpret_cast<const char*>(this), offsetof(ChunkHeader, checksum)}, seed));
  }
  unsigned char tag() const {
    return is_last != 0 ? crypto_secretstream_xchacha20poly1305_TAG_FINAL
                        : crypto_secretstream_xchacha20poly1305_TAG_MESSAGE;
  }
};

unsigned char* data_of(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

template <class Fields>
std::span<char> bytes_in(Fields& fields) {
  return {reinterpret_cast<char*>(&fields), sizeof fields};
}

}  // namespace

uint64_t checksum_of(Bytes bytes, uint64_t seed) {
  return crc64_ecma_refl(seed, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

size_t read_fully(const ReadBytes& input, std::span<char> into) {
  size_t filled = 0;
  for (size_t count = 1; count != 0 && filled < into.size(); filled += count)
    count = input(into.subspan(filled));
  return filled;
}

Encryptor::Encryptor(const PublicKey& key, WriteBytes output) : output_(std::move(output)) {
  Header header{.key_id = id_of(key)};
  std::ranges::copy(envelope_magic, header.magic.begin());
  StreamKey stream_key{};
  crypto_secretstream_xchacha20poly1305_keygen(stream_key.data());
  crypto_secretstream_xchacha20poly1305_init_push(&state_, header.stream_header.data(), stream_key.data());
  if (crypto_box_seal(header.sealed_key.data(), stream_key.data(), stream_key.size(), key.bytes.data()) != 0)
    throw Error(Errc::invalid_argument, "nothing can be encrypted to the key " + text_of(header.key_id));
  sodium_memzero(stream_key.data(), stream_key.size());
  checksum_ = header.checksum = header.due_checksum();
  output_({header.magic.data(), sizeof header});
}

void Encryptor::write(Bytes bytes) {
  while (!bytes.empty()) {
    if (plain_.size() == plain_bytes_max) write_chunk(false);
    const Bytes part = bytes.substr(0, plain_bytes_max - plain_.size());
    plain_ += part;
    bytes.remove_prefix(part.size());
  }
}

void Encryptor::finish() {
  write_chunk(true);
}

void Encryptor::write_chunk(bool is_last) {
  ChunkHeader header{static_cast<uint32_t>(plain_.size()), is_last ? 1U : 0U};
  chunk_.resize(sizeof header + plain_.size() + tag_bytes);
  crypto_secretstream_xchacha20poly1305_push(&state_, data_of(chunk_) + sizeof header, nullptr,
                                             data_of(plain_), plain_.size(), nullptr, 0, header.tag());
  checksum_ = header.checksum = header.due_checksum(Bytes(chunk_).substr(sizeof header), checksum_);
  std::memcpy(chunk_.data(), &header, sizeof header);
  plain_.clear();
  output_(chunk_);
}

Decryptor::Decryptor(std::span<const PrivateKey> keys, ReadBytes input, std::string name)
    : input_(std::move(input)), name_(std::move(name)) {
  Header header;
  read(bytes_in(header));
  checksum_ = header.checksum;
  if (checksum_ != header.due_checksum()) fail_damaged("its header fails its checksum");
  if (header.version != envelope_version)
    throw Error(Errc::incompatible, name_ + ": was encrypted by a later release of Wharf; upgrade this one");
  if (keys.empty()) return;

  const auto key =
      std::ranges::find(keys, header.key_id, [](const PrivateKey& each) { return id_of(each.public_key); });
  if (key == keys.end()) {
    throw Error(Errc::invalid_argument, name_ + ": is encrypted to the key " + text_of(header.key_id) +
                                            ", which --decrypt-with does not have");
  }
  StreamKey stream_key{};
  if (crypto_box_seal_open(stream_key.data(), header.sealed_key.data(), header.sealed_key.size(),
                           key->public_key.bytes.data(), key->bytes.data()) != 0)
    fail_damaged("its key has been changed");
  crypto_secretstream_xchacha20poly1305_init_pull(&state_.emplace(), header.stream_header.data(),
                                                  stream_key.data());
  sodium_memzero(stream_key.data(), stream_key.size());
}

std::optional<Bytes> Decryptor::next() {
  if (has_ended_) return std::nullopt;
  ChunkHeader header;
  read(bytes_in(header));
  if (header.plain_bytes > plain_bytes_max) fail_damaged("a chunk is too long");
  chunk_.resize(header.plain_bytes + tag_bytes);
  read(chunk_);
  checksum_ = header.due_checksum(chunk_, checksum_);
  if (checksum_ != header.checksum) fail_damaged("a chunk fails its checksum");
  if (state_) {
    plain_.resize(header.plain_bytes);
    unsigned char tag = 0;
    if (crypto_secretstream_xchacha20poly1305_pull(&*state_, data_of(plain_), nullptr, &tag, data_of(chunk_),
                                                   chunk_.size(), nullptr, 0) != 0 ||
        tag != header.tag())
      fail_damaged("it has been changed since it was encrypted");
  }
  has_ended_ = header.is_last != 0;
  return plain_;
}

void Decryptor::fail_damaged(const char* how) const {
  throw Error(Errc::corrupt, name_ + ": is damaged: " + how);
}

void Decryptor::read(std::span<char> into) const {
  if (read_fully(input_, into) != into.size()) fail_damaged("it ends too soon");
}

}  // namespace wharf::encryption
