#include "net/tls.h"

#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <unistd.h>

#include "platform/output.h"

namespace wharf::cluster {
namespace {

constexpr std::array<unsigned char, 5> key_identity{'w', 'h', 'a', 'r', 'f'};
constexpr const char* cipher_name = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> cipher_id{0x13, 0x01};
constexpr size_t key_digits = 2 * sizeof(Key);

Refused tls_failure() {
  const unsigned long error = ERR_peek_error();
  const char* text = ERR_reason_error_string(error);
  const std::string detail = std::string(" (") + (text == nullptr ? "no reason is given" : text) + ")";
  switch (ERR_GET_REASON(error)) {
    case SSL_R_BINDER_DOES_NOT_VERIFY:
    case SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER:  // which of these two alerts says so depends on the peer's OpenSSL
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
    case SSL_R_CERTIFICATE_VERIFY_FAILED:
      return Refused(lacks_the_key + detail);
    case SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC:
    case SSL_R_SSLV3_ALERT_BAD_RECORD_MAC:
      return Refused("bytes were damaged on the way" + detail);
    default:
      return Refused("TLS failed" + detail);
  }
}

void require(bool succeeded) {
  if (!succeeded) throw tls_failure();
}

// OpenSSL takes a pre-shared key in the form of a session.
int give_key(SSL* ssl, SSL_SESSION** session) {
  const auto& key = *static_cast<const Key*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  std::unique_ptr<SSL_SESSION, decltype(&SSL_SESSION_free)> made(SSL_SESSION_new(), SSL_SESSION_free);
  if (!made || SSL_SESSION_set1_master_key(made.get(), key.data(), key.size()) != 1 ||
      SSL_SESSION_set_cipher(made.get(), SSL_CIPHER_find(ssl, cipher_id.data())) != 1 ||
      SSL_SESSION_set_protocol_version(made.get(), TLS1_3_VERSION) != 1)
    return 0;
  *session = made.release();
  return 1;
}

int offer_key(SSL* ssl, const EVP_MD* /*hash*/, const unsigned char** identity, size_t* size,
              SSL_SESSION** session) {
  *identity = key_identity.data();
  *size = key_identity.size();
  return give_key(ssl, session);
}

int find_key(SSL* ssl, const unsigned char* /*identity*/, size_t /*size*/, SSL_SESSION** session) {
  return give_key(ssl, session);
}

}  // namespace

void create_key_file(const std::string& path) try {
  Key key;
  std::array<char, key_digits + 1> line{};
  require(RAND_priv_bytes(key.data(), sizeof key) == 1 &&
          OPENSSL_buf2hexstr_ex(line.data(), line.size(), nullptr, key.data(), key.size(), '\0') == 1);
  line.back() = '\n';
  const platform::Path place = platform::resolve_output(path);
  const std::optional<platform::File> file = platform::File::create_for(place, place, {});
  if (!file) fail(Errc::invalid_argument, path, "File exists");
  try {
    file->write(0, line);
    file->sync();
  } catch (const Error&) {
    platform::remove_file(place);  // or the next attempt would be refused, and told to use this key
    throw;
  }
  file->sync_directory(place);
} catch (const Error& error) {
  throw Refused(std::string("cannot create the key file ") + error.what());
}

Key read_key_file(const std::string& path) {
  const std::string attempt = "read the key file " + path;
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC), attempt);
  std::string text(2 * key_digits, '\0');
  const ssize_t size = read(file.number(), text.data(), text.size());
  if (size < 0) refuse_with_errno(attempt);
  text.resize(size);
  text.erase(text.find_last_not_of(" \t\r\n") + 1);
  Key key;
  size_t bytes = 0;
  if (OPENSSL_hexstr2buf_ex(key.data(), key.size(), &bytes, text.c_str(), '\0') != 1 || bytes != key.size())
    throw Refused(path + " is not a key file, which has 64 hexadecimal digits and nothing else");
  return key;
}

TlsContext::TlsContext(const Key& key) : key_(key), context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  require(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
          SSL_CTX_set_ciphersuites(context, cipher_name) == 1 && SSL_CTX_set_num_tickets(context, 0) == 1 &&
          SSL_CTX_set_app_data(context, &key_) == 1);
  SSL_CTX_set_psk_use_session_callback(context, offer_key);
  SSL_CTX_set_psk_find_session_callback(context, find_key);
  // Frames carry their lengths, so a cut stream needs no alert to be noticed.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_read_ahead(context, 1);  // one system call for a record, not two
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
}

TlsStream::TlsStream(const TlsContext& context, Descriptor socket, End end)
    : socket_(std::move(socket)), ssl_(SSL_new(context.context_.get()), SSL_free) {
  require(ssl_ && SSL_set_fd(ssl_.get(), socket_.number()) == 1);
  (end == End::dialled ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
  // A server may decline the key and show a certificate. No authority is trusted, so that always fails.
  if (end == End::dialled) SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
}

std::optional<size_t> TlsStream::read(std::span<char> into) {
  size_t moved = 0;
  ERR_clear_error();
  const int outcome = outcome_of(SSL_read_ex(ssl_.get(), into.data(), into.size(), &moved));
  read_awaits_room_ = outcome == SSL_ERROR_WANT_WRITE;
  if (outcome == SSL_ERROR_ZERO_RETURN) return std::nullopt;
  return moved;
}

size_t TlsStream::write(std::string_view bytes) {
  size_t moved = 0;
  ERR_clear_error();
  const int outcome = outcome_of(SSL_write_ex(ssl_.get(), bytes.data(), bytes.size(), &moved));
  write_awaits_room_ = outcome == SSL_ERROR_WANT_WRITE;
  if (outcome == SSL_ERROR_ZERO_RETURN) throw Refused("it closed the connection");
  return moved;
}

uint64_t TlsStream::bytes_arrived() const {
  return BIO_number_read(SSL_get_rbio(ssl_.get()));
}

int TlsStream::outcome_of(int result) const {
  const int outcome = SSL_get_error(ssl_.get(), result);
  if (outcome == SSL_ERROR_SSL) throw tls_failure();
  if (outcome == SSL_ERROR_SYSCALL) refuse_with_errno("reach it");
  return outcome;
}

}  // namespace wharf::cluster
