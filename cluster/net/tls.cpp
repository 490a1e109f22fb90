#include "net/tls.h"

#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "platform/output.h"

namespace wharf::cluster {
namespace {

constexpr size_t keys_max = 8;
constexpr std::string_view proof_label = "EXPERIMENTAL wharf key proof";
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

ChosenKey choose(const Key& key) {
  ChosenKey chosen{key};
  const std::string named = "wharf key identity" + std::string(key.begin(), key.end());
  SHA256(reinterpret_cast<const unsigned char*>(named.data()), named.size(), chosen.identity.data());
  return chosen;
}

ChosenKey& chosen_for(SSL* ssl) {
  return *static_cast<ChosenKey*>(SSL_get_app_data(ssl));
}

// OpenSSL takes a pre-shared key in the form of a session.
int give_key(SSL* ssl, SSL_SESSION** session) {
  const Key& key = chosen_for(ssl).key;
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
  *identity = chosen_for(ssl).identity.data();
  *size = chosen_for(ssl).identity.size();
  return give_key(ssl, session);
}

// Releases before 0.9 offer one identity for every key, and take any. So one that is not known stands for the first key.
int find_key(SSL* ssl, const unsigned char* identity, size_t size, SSL_SESSION** session) {
  for (const Key& key : *static_cast<const Keys*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)))) {
    const ChosenKey own = choose(key);
    if (std::ranges::equal(own.identity, std::span(identity, size))) chosen_for(ssl) = own;
  }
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

Keys read_key_file(const std::string& path) {
  const std::string attempt = "read the key file " + path;
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC), attempt);
  std::string text(2 * keys_max * key_digits, '\0');
  const ssize_t size = read(file.number(), text.data(), text.size());
  if (size < 0) refuse_with_errno(attempt);
  bool is_sound = size < std::ssize(text);
  Keys keys;
  std::istringstream words(text.substr(0, size));
  for (std::string word; words >> word;) {
    size_t bytes = 0;
    is_sound &=
        OPENSSL_hexstr2buf_ex(keys.emplace_back().data(), sizeof(Key), &bytes, word.c_str(), '\0') == 1 &&
        bytes == sizeof(Key);
  }
  if (!is_sound || keys.empty() || keys.size() > keys_max)
    throw Refused(path +
                  " is not a key file, which has 1 to 8 lines of 64 hexadecimal digits and nothing else");
  return keys;
}

TlsContext::TlsContext(Keys accepted)
    : keys(std::move(accepted)), context_(SSL_CTX_new(TLS_method()), SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  require(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
          SSL_CTX_set_ciphersuites(context, cipher_name) == 1 && SSL_CTX_set_num_tickets(context, 0) == 1 &&
          SSL_CTX_set_app_data(context, &keys) == 1);
  SSL_CTX_set_psk_use_session_callback(context, offer_key);
  SSL_CTX_set_psk_find_session_callback(context, find_key);
  // Frames carry their lengths, so a cut stream needs no alert to be noticed.
  SSL_CTX_set_options(context, SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_read_ahead(context, 1);  // one system call for a record, not two
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
}

TlsStream::TlsStream(const TlsContext& context, Descriptor socket, End end, size_t attempt)
    : context_(&context),
      chosen_(std::make_unique<ChosenKey>(choose(context.keys.at(attempt % context.keys.size())))),
      socket_(std::move(socket)),
      ssl_(SSL_new(context.context_.get()), SSL_free) {
  require(ssl_ && SSL_set_fd(ssl_.get(), socket_.number()) == 1 &&
          SSL_set_app_data(ssl_.get(), chosen_.get()) == 1);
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

std::vector<std::string> TlsStream::prove_keys() const {
  std::vector<std::string> proofs;
  for (const Key& key : context_->keys) proofs.push_back(proof_of(key, SSL_is_server(ssl_.get()) == 1));
  return proofs;
}

bool TlsStream::shares_a_key(std::span<const std::string> peers_proofs) const {
  return std::ranges::any_of(context_->keys, [&](const Key& key) {
    return key == chosen_->key ||
           std::ranges::count(peers_proofs, proof_of(key, SSL_is_server(ssl_.get()) != 1)) != 0;
  });
}

std::string TlsStream::proof_of(const Key& key, bool is_by_acceptor) const {
  std::vector<unsigned char> subject(key.begin(), key.end());
  subject.push_back(is_by_acceptor ? 1 : 0);
  std::string proof(sizeof key, '\0');
  require(SSL_export_keying_material(ssl_.get(), reinterpret_cast<unsigned char*>(proof.data()), proof.size(),
                                     proof_label.data(), proof_label.size(), subject.data(), subject.size(),
                                     1) == 1);
  return proof;
}

uint64_t TlsStream::bytes_arrived() const {
  return BIO_number_read(SSL_get_rbio(ssl_.get()));
}

uint64_t TlsStream::bytes_on_machine() const {
  int waiting = 0;
  if (ioctl(socket_.number(), FIONREAD, &waiting) != 0) refuse_with_errno("look at its socket");
  return bytes_arrived() + waiting;
}

int TlsStream::outcome_of(int result) const {
  const int outcome = SSL_get_error(ssl_.get(), result);
  if (outcome == SSL_ERROR_SSL && ERR_GET_REASON(ERR_peek_error()) == SSL_R_CERTIFICATE_VERIFY_FAILED)
    throw NoRelay(tls_failure().what());
  if (outcome == SSL_ERROR_SSL) throw tls_failure();
  if (outcome == SSL_ERROR_SYSCALL) refuse_with_errno("reach it");
  return outcome;
}

}  // namespace wharf::cluster
