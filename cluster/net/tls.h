// TLS 1.3 between holders of one secret key. Each connection still makes its own keys by Diffie-Hellman, so a key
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

using Key = std::array<unsigned char, 32>;

// A key file has 64 hexadecimal digits, and only its owner may read a new one. None is ever overwritten.
void create_key_file(const std::string& path);
Key read_key_file(const std::string& path);

class TlsContext {
 public:
  explicit TlsContext(const Key& key);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;

 private:
  friend class TlsStream;

  Key key_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_;
};

// A stream that never blocks. Reading and writing carry the handshake forward. The process must ignore SIGPIPE.
class TlsStream {
 public:
  enum class End { dialled, accepted };

  // The context must outlive the stream.
  TlsStream(const TlsContext& context, Descriptor socket, End end);

  // How many bytes were moved, which is 0 if the socket is not ready. None once the peer has closed the stream.
  std::optional<size_t> read(std::span<char> into);
  // After a short write, the next must start with the bytes that were left.
  size_t write(std::string_view bytes);

  uint64_t bytes_arrived() const;  // including those of a record that is not yet whole
  int descriptor() const { return socket_.number(); }
  // Whether a call is held up by a socket that is full, or not yet connected.
  bool awaits_room() const { return read_awaits_room_ || write_awaits_room_; }

 private:
  int outcome_of(int result) const;

  Descriptor socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  bool read_awaits_room_ = false;
  bool write_awaits_room_ = false;
};

}  // namespace wharf::cluster
