#include "etcd_server.h"
#include "refusals.h"

namespace wharf::cluster::test {
namespace {

Record founded() {
  return Record::found("a", "127.0.0.1:1", {3, 40, UINT64_MAX});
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
  EXPECT_EQ(theirs.read().record.members.size(), 3U);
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

TEST(Etcd, HttpsChecksBothSides) {
  const Certificate certificate;
  const Certificate other;
  const EtcdServer server(&certificate);
  Etcd(server.options(), "yard").create(founded());
  EXPECT_TRUE(Etcd(server.options(), "yard").read().record == founded());

  EtcdOptions distrustful = server.options();
  distrustful.authority_file = other.file();
  EXPECT_THAT(refusal_of([&] { Etcd(distrustful, "yard").read(); }), HasSubstr("SSL"));
  EtcdOptions nameless = server.options();
  nameless.certificate_file = nameless.key_file = "";
  EXPECT_THAT(refusal_of([&] { Etcd(nameless, "yard").read(); }), HasSubstr("etcd at https://"));
}

}  // namespace
}  // namespace wharf::cluster::test
