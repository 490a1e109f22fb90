// TLS 1.3 between holders of a secret key. Each connection still makes its own keys by Diffie-Hellman, so a key
// that leaks does not open what was recorded earlier. There is no plaintext mode. Everything here throws Refused.
#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>
#include <span>

#include "net/sockets.h"

namespace wharf::cluster {

// How the refusal of a peer with another key begins.
inline constexpr const char* lacks_the_key = "it does not have this cluster's key";

// Such a refusal, of a peer that shows a certificate instead. No relay does.
struct NoRelay : Refused {
  using Refused::Refused;
};

using Key = std::array<unsigned char, 32>;

using Keys = std::vector<Key>;  // at least one

// Each line of a key file has 64 hexadecimal digits. Only its owner may read a new one, and none is ever overwritten.
void create_key_file(const std::string& path);
Keys read_key_file(const std::string& path);

class TlsContext {
 public:
  explicit TlsContext(Keys accepted);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;

  Keys keys;  // a change is for later handshakes

 private:
  friend class TlsStream;

  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
};

// The key of one handshake, and the name by which it is offered.
struct ChosenKey {
  Key key{};
  std::array<unsigned char, 32> identity{};
};

// A stream that never blocks. Reading and writing carry the handshake forward. The process must ignore SIGPIPE.
class TlsStream {
 public:
  enum class End { dialled, accepted };

  // The context must outlive the stream. An end that dials can offer only one key, so it takes them in turn by `attempt`.
  TlsStream(const TlsContext& context, Descriptor socket, End end, size_t attempt = 0);

  // How many bytes were moved, which is 0 if the socket is not ready. None once the peer has closed the stream.
  std::optional<size_t> read(std::span<char> into);
  // After a short write, the next must start with the bytes that were left.
  size_t write(std::string_view bytes);

  // After the handshake. A proof shows that its end has a key, and is worth nothing on another stream or from the other end.
  std::vector<std::string> prove_keys() const;
  // Whether the context still has the key of the handshake, or another that the peer has proven.
  bool shares_a_key(std::span<const std::string> peers_proofs) const;

  uint64_t bytes_arrived() const;     // including those of a record that is not yet whole
  uint64_t bytes_on_machine() const;  // and also those that wait in the socket
  int descriptor() const { return socket_.number(); }
  // Whether a call is held up by a socket that is full, or not yet connected.
  bool awaits_room() const { return read_awaits_room_ || write_awaits_room_; }

 private:
  int outcome_of(int result) const;
  std::string proof_of(const Key& key, bool is_by_acceptor) const;

  const TlsContext* context_;
  std::unique_ptr<ChosenKey> chosen_;
  Descriptor socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  bool read_awaits_room_ = false;
  bool write_awaits_room_ = false;
};

}  // namespace wharf::cluster
