// Two connections in one thread, with the test carrying the bytes between them.
#include "net/connection.h"

#include <openssl/ssl.h>
#include <sys/socket.h>

#include <csignal>
#include <fstream>

#include "etcd_server.h"
#include "refusals.h"

namespace wharf::cluster::test {
namespace {

struct Wire {
  Descriptor used;
  Descriptor carried;
};

Wire make_wire() {
  std::array<int, 2> ends{-1, -1};
  socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data());
  return {{ends[0], "make sockets"}, {ends[1], "make sockets"}};
}

class Link : public testing::Test {
 protected:
  Link() { std::signal(SIGPIPE, SIG_IGN); }

  void connect(const Key& dialers_key = Key{1}) {
    dialer_.emplace(dialers_tls_.emplace(Keys{dialers_key}), std::move(near_.used), dialers_greeting_);
    acceptor_.emplace(tls_, std::move(far_.used), acceptors_greeting_);
    for (int turn = 0; turn < 10; ++turn) {
      greet(*dialer_, dialer_found_);
      carry(near_, far_);
      greet(*acceptor_, acceptor_found_);
      carry(far_, near_);
    }
  }

  // Finds the peer's name, or the cause of a refusal.
  static void greet(Connection& connection, std::string& found) {
    try {
      if (found.empty()) found = connection.greet().value_or(Greeting()).from;
    } catch (const Refused& refused) {
      found = refused.what();
    }
  }

  static void carry(const Wire& from, const Wire& to, const std::function<void(std::string&)>& meddle = {}) {
    std::string bytes(30'000, '\0');
    bytes.resize(std::max<ssize_t>(0, recv(from.carried.number(), bytes.data(), bytes.size(), 0)));
    if (meddle) meddle(bytes);
    ASSERT_EQ(send(to.carried.number(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
  }

  Wire near_ = make_wire();
  Wire far_ = make_wire();
  Greeting dialers_greeting_{.database = "yard", .page_format = "3/4096", .from = "a", .to = "b"};
  Greeting acceptors_greeting_{.database = "yard", .page_format = "3/4096", .from = "b"};
  TlsContext tls_{Keys{Key{1}}};
  std::optional<TlsContext> dialers_tls_;
  std::optional<Connection> dialer_;
  std::optional<Connection> acceptor_;
  std::string dialer_found_;
  std::string acceptor_found_;
};

TEST_F(Link, CarriesMoreThanASocketHoldsInOrderAndEncrypted) {
  connect();
  ASSERT_EQ(dialer_found_ + acceptor_found_, "ba");
  std::vector<Message> sent;
  std::vector<Message> received;
  bool was_full = false;
  for (size_t turn = 0; turn < 1000; ++turn) {
    if (turn < 20) dialer_->send(sent.emplace_back(Refusal{std::string(turn * 20'011, 's')}));
    dialer_->flush();
    was_full |= dialer_->stream().awaits_room();
    carry(near_, far_, [](std::string& bytes) { EXPECT_EQ(bytes.find("ssssssssssss"), std::string::npos); });
    while (auto message = acceptor_->receive()) received.push_back(*message);
  }
  EXPECT_TRUE(was_full);
  EXPECT_FALSE(dialer_->stream().awaits_room());
  EXPECT_TRUE(received == sent);
}

TEST_F(Link, APeerIsSentOnlyTheKindsOfMessageThatItKnows) {
  acceptors_greeting_.message_kinds = Message(Capacity()).index();
  connect();
  dialer_->send(Capacity{1});
  dialer_->send(Refusal{"known"});
  dialer_->flush();
  carry(near_, far_);
  EXPECT_TRUE(acceptor_->receive() == Message(Refusal{"known"}));
}

TEST_F(Link, BothEndsAreToldOfAWrongKey) {
  connect(Key{2});
  EXPECT_THAT(dialer_found_, HasSubstr("does not have this cluster's key"));
  EXPECT_THAT(acceptor_found_, HasSubstr("does not have this cluster's key"));
}

TEST_F(Link, BothEndsAreToldOfAnotherDatabase) {
  dialers_greeting_.database = "quay";
  connect();
  EXPECT_EQ(dialer_found_, "it serves the database 'yard', not 'quay'");
  EXPECT_EQ(acceptor_found_, "it serves the database 'quay', not 'yard'");
}

TEST_F(Link, BothEndsAreToldOfAnotherPageFormat) {
  dialers_greeting_.page_format = "3/8192";
  connect();
  EXPECT_THAT(dialer_found_, HasSubstr("format '3/4096'"));
  EXPECT_THAT(acceptor_found_, HasSubstr("format '3/8192'"));
}

TEST_F(Link, BothEndsAreToldOfAWrongAddress) {
  dialers_greeting_.to = "c";
  connect();
  EXPECT_EQ(dialer_found_, "it is named 'b', not 'c'");
  EXPECT_EQ(acceptor_found_, "it wants to reach 'c', not 'b'");
}

TEST_F(Link, ANodeDoesNotTalkToItself) {
  acceptors_greeting_.from = dialers_greeting_.to = "a";
  connect();
  EXPECT_THAT(dialer_found_, HasSubstr("this node's own"));
  EXPECT_THAT(acceptor_found_, HasSubstr("this node's own"));
}

TEST_F(Link, AChangedBitIsRefused) {
  connect();
  dialer_->send(Pulse());
  dialer_->flush();
  carry(near_, far_, [](std::string& bytes) { bytes.at(20) ^= 1; });
  EXPECT_THAT(refusal_of([&] { acceptor_->receive(); }), HasSubstr("damaged on the way"));
}

TEST_F(Link, ACutFrameIsRefused) {
  connect();
  dialer_->send(Refusal{std::string(50'000, 's')});
  dialer_->flush();
  carry(near_, far_);
  shutdown(far_.carried.number(), SHUT_WR);
  EXPECT_THAT(refusal_of([&] { acceptor_->receive(); }), HasSubstr("cut inside a frame"));
}

TEST_F(Link, PlainTextIsRefused) {
  Connection acceptor(tls_, std::move(far_.used), acceptors_greeting_);
  std::string frame;
  append_frame(frame, dialers_greeting_);
  send(far_.carried.number(), frame.data(), frame.size(), 0);
  EXPECT_THAT(refusal_of([&] { acceptor.greet(); }), HasSubstr("TLS failed"));
}

TEST_F(Link, ACertificateDoesNotStandInForTheKey) {
  const Certificate certificate;
  const std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  ASSERT_EQ(SSL_CTX_use_certificate_chain_file(context.get(), certificate.file().c_str()), 1);
  ASSERT_EQ(SSL_CTX_use_PrivateKey_file(context.get(), certificate.key_file().c_str(), SSL_FILETYPE_PEM), 1);
  for (const bool dials : {true, false}) {
    Wire wire = make_wire();
    const std::unique_ptr<SSL, void (*)(SSL*)> keyless(SSL_new(context.get()), SSL_free);
    SSL_set_fd(keyless.get(), wire.carried.number());
    Connection ours(tls_, std::move(wire.used), dials ? dialers_greeting_ : acceptors_greeting_);
    std::string found;
    for (int turn = 0; turn < 10; ++turn) {
      greet(ours, found);
      EXPECT_NE((dials ? SSL_accept : SSL_connect)(keyless.get()), 1);
    }
    EXPECT_THAT(found, HasSubstr(dials ? "does not have this cluster's key" : "TLS failed"));
  }
}

TEST_F(Link, LastsWhileItsEndsHaveAKeyInCommon) {
  tls_.keys = {Key{2}, Key{1}};
  connect();
  ASSERT_EQ(acceptor_found_, "a");
  const TlsStream& dialer = dialer_->stream();
  const TlsStream& acceptor = acceptor_->stream();
  EXPECT_TRUE(acceptor.shares_a_key({}));
  tls_.keys = {Key{2}};
  EXPECT_FALSE(acceptor.shares_a_key(dialer.prove_keys()));
  EXPECT_FALSE(acceptor.shares_a_key(acceptor.prove_keys())) << "its own proof was sent back to it";
  dialers_tls_->keys = {Key{3}, Key{2}};
  EXPECT_TRUE(acceptor.shares_a_key(dialer.prove_keys()));
  EXPECT_TRUE(dialer.shares_a_key(acceptor.prove_keys()));
}

TEST(KeyFile, IsRandomPrivateAndNeverOverwritten) {
  const wharf::test::TempDir directory;
  const std::string path = directory.file("key");
  create_key_file(path);
  create_key_file(directory.file("other"));
  const Keys key = read_key_file(path);
  EXPECT_NE(key, read_key_file(directory.file("other")));
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms(0600));
  EXPECT_THAT(refusal_of([&] { create_key_file(path); }), HasSubstr("File exists"));
  EXPECT_EQ(read_key_file(path), key);

  for (const std::string& text : {std::string(), std::string(62, 'a'), std::string(66, 'a'),
                                  std::string(64, 'z'), std::string(64, 'a') + "\nb"}) {
    std::ofstream(path) << text;
    EXPECT_THAT(refusal_of([&] { read_key_file(path); }), HasSubstr("is not a key file"));
  }
  EXPECT_THAT(refusal_of([&] { read_key_file(directory.file("none")); }), HasSubstr("No such file"));
}

TEST(Address, ABadOrBusyOneIsRefused) {
  for (const char* address :
       {"", "127.0.0.1", "127.0.0.1:", "127.0.0.1:70000", "127.0.0.1:7x", "::1:7420", ":7420"})
    EXPECT_THAT(refusal_of([&] { listen_on(address); }), HasSubstr("not a host and a port"));
  const Port port;
  const Descriptor first = listen_on(port.address());
  EXPECT_THAT(refusal_of([&] { listen_on(port.address()); }), HasSubstr("already in use"));
}

}  // namespace
}  // namespace wharf::cluster::test
