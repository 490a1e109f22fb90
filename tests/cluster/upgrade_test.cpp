// A cluster of a release before 0.8: its keys in etcd, and its relays beside new ones.
#include <openssl/evp.h>

#include <csignal>
#include <thread>

#include "fleet.h"
#include "host/glance.h"
#include "net/connection.h"
#include "net/record_json.h"
#include "refusals.h"

namespace wharf::cluster::test {
namespace {

using testing::AllOf;
using testing::Not;

std::string to_base64(const std::string& text) {
  std::string coded(2 * text.size() + 4, '\0');
  coded.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(coded.data()),
                               reinterpret_cast<const unsigned char*>(text.data()),
                               static_cast<int>(text.size())));
  return coded;
}

std::string post(const EtcdServer& etcd, const std::string& verb, const std::string& key,
                 const std::string& more = "") {
  const std::string url = etcd.options().endpoints.front() + "/v3/kv/" + verb;
  return run({"curl", "-sS", "--noproxy", "*", url, "-d", R"({"key":")" + to_base64(key) + '"' + more + "}"})
      .output;
}

void put(const EtcdServer& etcd, const std::string& key, const std::string& value) {
  EXPECT_THAT(post(etcd, "put", key, R"(,"value":")" + to_base64(value) + '"'), HasSubstr("revision"));
}

// As release 0.7.3 wrote them, after `wharf cluster remove DB c`.
constexpr const char* old_record =
    R"({"epoch":9,"format":1,"members":{"a":{"address":"x:1","duty":"vote","session":3,"vouched":false},)"
    R"("b":{"address":"y:1","duty":"vote","session":2,"vouched":false}},"next_voters":["a","b"],)"
    R"("opened":{"digest":77,"epoch":9,"number":6},"opener":"a","preferred":"","primary":"a","reports":{},)"
    R"("sessions":4,"voters":["a","b"]})";
constexpr const char* old_removals =
    R"({"epoch":1,"format":1,"members":{"-founder":{"address":"","duty":"vote","session":0,"vouched":false},)"
    R"("c":{"address":"","duty":"vote","session":0,"vouched":false}},"next_voters":["-founder"],)"
    R"("opened":{"digest":0,"epoch":0,"number":0},"opener":"","preferred":"","primary":"","reports":{},)"
    R"("sessions":0,"voters":["-founder"]})";

TEST(Upgrade, TheFirstChangeTakesInTheRemovedHostsAndShutsOldRelaysOutOfTheRecord) {
  const EtcdServer server;
  put(server, "/wharf/yard", old_record);
  put(server, "/wharf/yard/removed", old_removals);
  Etcd etcd(server.options(), "yard");
  Record expected = etcd.read().record;
  EXPECT_EQ(expected.removed, Names{"c"});
  EXPECT_EQ(expected.voters, (Names{"a", "b"}));
  EXPECT_EQ(expected.opened, (Point{9, 6, 77}));
  EXPECT_THAT(post(server, "range", "/wharf/yard"), HasSubstr(to_base64(old_record)));

  etcd.update([](Record& record) { record.begin_run("b"); });
  expected.begin_run("b");
  EXPECT_TRUE(etcd.read().record == expected);
  EXPECT_THAT(encode_record(expected), Not(HasSubstr(R"("format":1)")));  // which is all that they read
  EXPECT_THAT(post(server, "range", "/wharf/yard"), HasSubstr(to_base64(encode_record(expected))));
  EXPECT_THAT(post(server, "range", "/wharf/yard/removed"),
              AllOf(HasSubstr("header"), Not(HasSubstr("kvs"))));
}

TEST(Upgrade, ARecordThatWasLeftInTheMiddleOfAnElectionIsRead) {
  std::string text = old_record;
  const std::string named = R"("primary":"a","reports":{})";
  text.replace(text.find(named), named.size(),
               R"("primary":"","reports":{"b":{"last":{"digest":5,"epoch":9,"number":8},"sure":true}})");
  EXPECT_TRUE(decode_record(text).reports.at("b") == (Report{{9, 8, 5}, true}));
}

// Greets whoever calls as a relay of 0.7.3 would, and calls that address too.
class OldRelay {
 public:
  OldRelay(const Site& site, const std::string& key_file, const std::string& peer)
      : process_([&] { serve(site, key_file, peer); }) {}

 private:
  [[noreturn]] static void serve(const Site& site, const std::string& key_file, const std::string& peer) {
    std::signal(SIGPIPE, SIG_IGN);
    const TlsContext tls(read_key_file(key_file));
    const Descriptor listener = listen_on("127.0.0.1:" + Address(site.address()).port);
    const Endpoint endpoint = look_up("127.0.0.1:" + Address(peer).port).front();
    std::list<Connection> connections;
    for (;; std::this_thread::sleep_for(std::chrono::milliseconds(5))) {
      Greeting greeting{.version = 2, .from = site.name()};
      if (auto socket = accept_from(listener)) connections.emplace_back(tls, std::move(*socket), greeting);
      greeting.to = the_primary;
      if (connections.empty()) connections.emplace_back(tls, dial(endpoint), greeting);
      connections.remove_if([](Connection& connection) {
        bool has_greeted = false;
        return refusal_of([&] { has_greeted = connection.greet().has_value(); }) != "(accepted)" ||
               has_greeted;
      });
    }
  }

  wharf::test::Process process_;
};

class HostByHost : public testing::TestWithParam<bool> {};

// The old hosts may have confirmed commits that the upgraded one lacks, and they look lost to it.
TEST_P(HostByHost, NoHostIsPromotedBesideARelayOfAnotherRelease) {
  const bool has_etcd = GetParam();
  std::optional<EtcdServer> etcd;
  const wharf::test::TempDir directory;
  const std::string key = directory.file("key");
  Site a("a", key), b("b", key);
  create_small(a.path()).table("rows");
  a.expect_command(has_etcd
                       ? Words{"init", "--key-out", key, "--etcd", etcd.emplace().options().endpoints.front()}
                       : Words{"init", "--key-out", key, "--lagging"},
                   0, "");
  for (Site* host : {&a, &b}) {
    host->relay_options = {"--join", a.address() + "," + b.address(), "--failover-after", "60"};
    host->start();
  }
  await("a copy", [&] { return has_database_at(b.path()); });
  for (Site* host : {&a, &b}) host->stop();
  const OldRelay old(a, key, b.address());
  b.start();
  b.await_log("it speaks version 2 of the protocol, and this node speaks 3; stop every relay");
  b.expect_command({"promote", "--accept-loss"}, 2, "another release");
  if (!has_etcd) b.expect_command({"remove", "a"}, 2, "another release");
}

INSTANTIATE_TEST_SUITE_P(Upgrade, HostByHost, testing::Bool());

}  // namespace
}  // namespace wharf::cluster::test
