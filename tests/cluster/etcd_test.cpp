#include <dlfcn.h>
#include <linux/filter.h>
#include <netdb.h>

#include <atomic>
#include <filesystem>
#include <thread>

#include "etcd_server.h"
#include "refusals.h"

namespace {

std::atomic<bool> name_server_is_silent;
std::atomic<int> look_ups_begun, look_ups_ended;

}  // namespace

// In place of the C library's. "etcd.test" stands for this host, by a name server that can stay silent for 20 s.
// "pair.test" has two addresses.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** found) {
  if (name != nullptr && std::string_view(name) == "pair.test") {
    const int error = getaddrinfo("127.0.0.2", service, hints, found);
    return error != 0 ? error : getaddrinfo("127.0.0.1", service, hints, &(*found)->ai_next);
  }
  if (name != nullptr && std::string_view(name) == "etcd.test") {
    ++look_ups_begun;
    for (int naps = 0; name_server_is_silent && naps < 2000; ++naps)
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    ++look_ups_ended;
    name = "127.0.0.1";
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints,
                                                                                   found);
}

namespace wharf::cluster::test {
namespace {

Record founded() {
  return Record::found("a", "127.0.0.1:1", {3, 40, UINT64_MAX});
}

EtcdAnswer answer_to(Etcd& etcd, const EtcdRequest& request) {
  etcd.start(request);
  std::optional<EtcdAnswer> answer;
  await("an answer", [&] { return (answer = etcd.take_answer()).has_value(); });
  return answer.value();
}

TEST(Etcd, AChangeIsStoredOnlyOverTheRecordThatItWasMadeFrom) {
  const EtcdServer server;
  Etcd ours(server.options(), "yard");
  Etcd theirs(server.options(), "yard");
  EXPECT_THAT(refusal_of([&] { ours.read(); }), HasSubstr("no record /wharf/yard"));
  ours.create(founded());
  EXPECT_THAT(refusal_of([&] { theirs.create(Record::found("z", "z", {})); }), HasSubstr("already has"));
  EXPECT_TRUE(theirs.read().record == founded());

  int attempts = 0;
  ours.update([&](Record& record) {
    if (++attempts == 1) theirs.update([](Record& other) { other.add("b", "b"); });
    record.add("c", "c");
  });
  EXPECT_EQ(attempts, 2);
  EXPECT_EQ(theirs.read().record.peers.size(), 3U);
}

TEST(Etcd, ADeadEndpointIsPassedOverAndASilentOneTimesOut) {
  const EtcdServer server;
  Etcd(server.options(), "yard").create(founded());
  const Port port;
  const std::string url = "http://" + port.address();
  EtcdOptions options = server.options();
  options.endpoints = {url, options.endpoints.front() + "/"};
  EXPECT_TRUE(Etcd(options, "yard").read().record == founded());

  const Descriptor silent = listen_on(port.address());
  Etcd waiting({.endpoints = {url}, .timeout = std::chrono::milliseconds(20)}, "yard");
  EXPECT_THAT(refusal_of([&] { waiting.read(); }), HasSubstr(url + ": Timeout"));
  EXPECT_THAT(refusal_of([&] { waiting.create(founded()); }), HasSubstr("whether the change was made"));
  EXPECT_THAT(refusal_of([] { Etcd({}, "yard").read(); }), HasSubstr("no URL"));
  EXPECT_THAT(refusal_of([&] { Etcd({.endpoints = {port.address()}}, "yard").read(); }),
              HasSubstr("neither http"));
}

TEST(Etcd, ARelayDoesNotWaitOutAFrozenMember) {
  const EtcdServer server;
  const Port port;
  const Descriptor frozen = listen_on(port.address());
  Etcd etcd({.endpoints = {"http://" + port.address(), server.options().endpoints.front()},
             .timeout = std::chrono::hours(1)},
            "yard");
  etcd.start({.change = founded()});
  std::optional<EtcdAnswer> answer;
  await("an answer", [&] { return (answer = etcd.take_answer()).has_value(); });
  EXPECT_TRUE(answer.value().stored.value().record == founded());
  EXPECT_TRUE(etcd.read().record == founded());  // from the member that answered
}

TEST(Etcd, ASurveyAsksAgainAMemberThatFailedWhileAnotherIsFrozen) {
  EtcdServer server;
  Etcd(server.options(), "yard").create(founded());
  server.kill();
  const Port port;
  const Descriptor frozen = listen_on(port.address());
  Etcd etcd({.endpoints = {"http://" + port.address(), server.options().endpoints.front()},
             .timeout = std::chrono::hours(1)},
            "yard");
  etcd.start({});
  for (int tenths = 0; tenths < 5; ++tenths, std::this_thread::sleep_for(std::chrono::milliseconds(100)))
    ASSERT_FALSE(etcd.take_answer());
  server.start();
  std::optional<EtcdAnswer> answer;
  await("an answer", [&] { return (answer = etcd.take_answer()).has_value(); });
  EXPECT_TRUE(answer.value().stored);
}

// The loop that calls these also carries every commit to the standbys.
TEST(Etcd, ARelayDoesNotWaitOutASilentNameServerAndUsesItsLateAnswer) {
  const EtcdServer server;
  Etcd(server.options(), "yard").create(founded());
  const std::string& url = server.options().endpoints.front();
  const std::string by_name = "http://etcd.test" + url.substr(url.rfind(':'));
  Etcd etcd({.endpoints = {by_name}, .timeout = std::chrono::milliseconds(200)}, "yard");
  const auto ask = [&] { return answer_to(etcd, {}); };
  look_ups_begun = look_ups_ended = 0;
  name_server_is_silent = true;
  for (int requests = 0; requests < 3; ++requests) {
    EXPECT_THAT(ask().failure, HasSubstr(by_name));
    ASSERT_EQ(look_ups_ended, 0);
  }
  name_server_is_silent = false;
  await("the record", [&] { return ask().stored.has_value(); });
  EXPECT_EQ(look_ups_begun, 1);
  EXPECT_TRUE(Etcd({.endpoints = {by_name}, .timeout = server.options().timeout}, "yard").find());
}

TEST(Etcd, HttpsChecksBothSides) {
  const Certificate certificate;
  const Certificate other;
  const EtcdServer server(&certificate);
  Etcd(server.options(), "yard").create(founded());
  EXPECT_TRUE(Etcd(server.options(), "yard").read().record == founded());

  EtcdOptions by_name = server.options();
  std::string& url = by_name.endpoints.front();
  url = "https://etcd.test" + url.substr(url.rfind(':'));
  EXPECT_TRUE(Etcd(by_name, "yard").find());
  url = "https://localhost" + url.substr(url.rfind(':'));  // which is not in the certificate
  EXPECT_THAT(refusal_of([&] { Etcd(by_name, "yard").read(); }), HasSubstr("SSL"));

  EtcdOptions distrustful = server.options();
  distrustful.authority_file = other.file();
  EXPECT_THAT(refusal_of([&] { Etcd(distrustful, "yard").read(); }), HasSubstr("SSL"));
  EtcdOptions nameless = server.options();
  nameless.certificate_file = nameless.key_file = "";
  EXPECT_THAT(refusal_of([&] { Etcd(nameless, "yard").read(); }), HasSubstr("etcd at https://"));
}

TEST(Etcd, EachAddressOfANameIsAsked) {
  const EtcdServer server;
  const std::string& url = server.options().endpoints.front();
  const std::string port = url.substr(url.rfind(':'));
  const Descriptor frozen = listen_on("127.0.0.2" + port);
  const EtcdOptions options{.endpoints = {"http://pair.test" + port}, .timeout = server.options().timeout};
  Etcd relays(options, "yard");
  ASSERT_TRUE(answer_to(relays, {.change = founded()}).stored);
  EXPECT_TRUE(Etcd(options, "yard").find());
}

TEST(Etcd, AMemberThatIsBehindAndAloneIsPassedOver) {
  const EtcdServer behind, current;
  Record later = founded();
  later.raise_term();
  Etcd(behind.options(), "yard").create(founded());
  Etcd(current.options(), "yard").create(later);
  EtcdOptions options = behind.options();
  options.endpoints.insert(options.endpoints.end(), 2, current.options().endpoints.front());
  EXPECT_TRUE(Etcd(options, "yard").read().record == later);
  Etcd relays(options, "yard");
  EXPECT_TRUE(answer_to(relays, {}).stored.value().record == later);
}

TEST(Etcd, ARelayLeavesAnOutdatedMemberOnceTheOthersAnswerAgain) {
  EtcdServer behind, current;
  Record later = founded();
  later.raise_term();
  Etcd(behind.options(), "yard").create(founded());
  Etcd(current.options(), "yard").create(later);
  EtcdOptions options = behind.options();
  options.endpoints.insert(options.endpoints.end(), 2, current.options().endpoints.front());
  Etcd running(options, "yard"), started_meanwhile(options, "yard");
  const auto await_record = [](Etcd& etcd, const Record& record) {
    await("a record", [&] { return answer_to(etcd, {}).stored.value_or(StoredRecord()).record == record; });
  };
  await_record(running, later);
  current.kill();
  for (Etcd* etcd : {&running, &started_meanwhile}) await_record(*etcd, founded());
  current.start();
  for (Etcd* etcd : {&running, &started_meanwhile}) await_record(*etcd, later);
}

TEST(Etcd, ANewConnectionUsesTheAuthorityThatTheFileHasThen) {
  const Certificate certificate, other;
  const EtcdServer server(&certificate);
  Etcd(server.options(), "yard").create(founded());
  EtcdOptions options = server.options();
  options.authority_file = other.file();
  Etcd etcd(options, "yard");
  EXPECT_THAT(answer_to(etcd, {}).failure, HasSubstr("SSL"));
  std::filesystem::copy(certificate.file(), other.file(), std::filesystem::copy_options::overwrite_existing);
  EXPECT_EQ(answer_to(etcd, {}).failure, "");
}

// A machine that is restored believes that no time has passed, and that its connection is sound.
TEST(Etcd, ALinkEndsWithItsConnectionOrAfterASilence) {
  EtcdServer server;
  Etcd etcd(server.options(), "yard");
  etcd.create(founded());
  const auto is_on_same_link = [&] { return answer_to(etcd, {}).is_on_same_link; };
  await("a link", is_on_same_link);
  std::this_thread::sleep_for(std::chrono::seconds(2));
  EXPECT_FALSE(is_on_same_link());
  await("a link", is_on_same_link);
  server.kill();
  server.start();
  EXPECT_FALSE(is_on_same_link());
}

TEST(Etcd, ASlowAnswerCounts) {
  const EtcdServer server;
  Etcd(server.options(), "yard").create(founded());
  Etcd etcd({.endpoints = server.options().endpoints}, "yard");
  server.signal(SIGSTOP);
  const std::jthread waker([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(1300));
    server.signal(SIGCONT);
  });
  EXPECT_EQ(answer_to(etcd, {}).failure, "");
}

TEST(Etcd, ARepeatLeavesAConnectionThatHasGoneDead) {
  const Certificate certificate;
  const EtcdServer server(&certificate);
  EtcdOptions options = server.options();
  options.timeout = EtcdOptions().timeout;  // later, etcd itself would end the connection
  Etcd etcd(options, "yard");
  etcd.create(founded());
  // From now on, this process's open connections drop whatever arrives.
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop};
  int deafened = 0;
  for (int number = STDERR_FILENO + 1; number < FD_SETSIZE; ++number) {
    sockaddr peer{};
    socklen_t size = sizeof peer;
    if (getpeername(number, &peer, &size) != 0 || peer.sa_family != AF_INET) continue;
    if (setsockopt(number, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) != 0)
      GTEST_SKIP() << "this kernel has no socket filters";
    ++deafened;
  }
  ASSERT_GT(deafened, 0);
  EXPECT_EQ(answer_to(etcd, {}).failure, "");
}

}  // namespace
}  // namespace wharf::cluster::test
