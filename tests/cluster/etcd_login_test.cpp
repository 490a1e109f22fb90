// An etcd that has users.
#include <fstream>

#include "fleet.h"
#include "net/sockets.h"
#include "refusals.h"

namespace wharf::cluster::test {
namespace {

using testing::AllOf;
using testing::Not;

class EtcdLogin : public testing::Test {
 protected:
  EtcdLogin() {
    options_.login_file = directory_.file("login");
    write_login("yard:hush:1");
    administer({"user", "add", "root:root"});
    administer({"user", "grant-role", "root", "root"});
    administer({"user", "add", "yard:hush:1"});
    administer({"role", "add", "wharf"});
    administer({"role", "grant-permission", "wharf", "--prefix=true", "readwrite", "/wharf/"});
    administer({"user", "grant-role", "yard", "wharf"});
  }

  void write_login(const std::string& line) const { std::ofstream(options_.login_file) << line << '\n'; }

  void administer(Words words) const {
    words.insert(words.begin(), {"etcdctl", "--user=root:root", "--dial-timeout=60s", "--command-timeout=60s",
                                 "--endpoints=" + options_.endpoints.front()});
    const Finished finished = run(words);
    EXPECT_EQ(finished.status, 0) << finished.output;
  }

  EtcdServer server_;
  wharf::test::TempDir directory_;
  EtcdOptions options_ = server_.options();
};

TEST_F(EtcdLogin, AClientOutlastsTheStartOfUsersARestartAndANewPassword) {
  Etcd etcd(options_, "yard");
  etcd.create(Record::found("a", "127.0.0.1:1", {}));
  const auto add = [&](const char* name) { etcd.update([&](Record& record) { record.add(name, name); }); };
  administer({"auth", "enable"});
  add("b");
  administer({"user", "delete", "yard"});
  administer({"user", "add", "yard:new"});
  administer({"user", "grant-role", "yard", "wharf"});
  write_login("yard:new");
  add("c");
  server_.kill();
  server_.start();
  await("a login", [&] { return refusal_of([&] { add("d"); }) == "(accepted)"; });
  EXPECT_EQ(etcd.read().record.peers.size(), 4U);
}

TEST_F(EtcdLogin, ARefusalSaysWhatToDoAndShowsNoPassword) {
  administer({"auth", "enable"});
  EXPECT_THAT(refusal_of([&] { Etcd(server_.options(), "yard").find(); }), HasSubstr("give --etcd-login"));
  write_login("yard:hush:2");
  EXPECT_THAT(refusal_of([&] { Etcd(options_, "yard").find(); }),
              AllOf(HasSubstr("invalid user ID or password"), Not(HasSubstr("hush"))));
  write_login("hush");
  EXPECT_THAT(refusal_of([&] { Etcd(options_, "yard").find(); }),
              AllOf(HasSubstr("USER:PASSWORD"), Not(HasSubstr("hush"))));
}

TEST_F(EtcdLogin, AMemberThatIsSlowToCheckAPasswordIsNotAskedAgain) {
  const Port port;
  const Descriptor slow = listen_on(port.address());
  options_.endpoints = {"http://" + port.address()};
  options_.timeout = std::chrono::seconds(2);
  EXPECT_THAT(refusal_of([&] { Etcd(options_, "yard").find(); }), HasSubstr("Timeout"));
  int logins = 0;
  while (accept_from(slow)) ++logins;
  EXPECT_LE(logins, 1);
}

TEST_F(EtcdLogin, AMemberThatRefusedALoginIsAskedAgainWhileAnotherIsFrozen) {
  Etcd(options_, "yard").create(Record::found("a", "127.0.0.1:1", {}));
  administer({"auth", "enable"});
  const Port port;
  std::optional<Descriptor> frozen;
  options_.endpoints.insert(options_.endpoints.begin(), "http://" + port.address());
  options_.timeout = std::chrono::hours(1);
  Etcd etcd(options_, "yard");
  std::optional<EtcdAnswer> answer;
  const auto await_answer = [&] {
    await("an answer", [&] { return (answer = etcd.take_answer()).has_value(); });
    return answer.value().stored.has_value();
  };
  etcd.start({});
  ASSERT_TRUE(await_answer());
  server_.kill();
  etcd.start({});
  ASSERT_FALSE(await_answer());  // which drops the token, and passes on to the first member

  frozen = listen_on(port.address());
  etcd.start({});
  for (int tenths = 0; tenths < 10; ++tenths, std::this_thread::sleep_for(std::chrono::milliseconds(100)))
    ASSERT_FALSE(etcd.take_answer());
  server_.start();
  EXPECT_TRUE(await_answer());
}

TEST_F(EtcdLogin, AQuorumFailsOverAndItsCommandsRememberTheLogin) {
  administer({"auth", "enable"});
  const std::string key = directory_.file("key");
  Site a("a", key), b("b", key), c("c", key);
  create_small(a.path());
  a.expect_command(
      {"init", "--key-out", key, "--etcd", options_.endpoints.front(), "--etcd-login", options_.login_file},
      0, "is a primary now");
  for (Site* host : {&a, &b, &c}) {
    host->relay_options = {"--join", a.address() + "," + b.address() + "," + c.address()};
    if (host != &a) host->relay_options.push_back("--etcd-login=" + options_.login_file);
    host->start();
  }
  for (Site* host : {&a, &b, &c}) host->await_status(0, "voters    a, b, c");
  a.kill();
  await("a primary", [&] {
    return b.open().role().role == wharf::Role::primary || c.open().role().role == wharf::Role::primary;
  });
  b.expect_command({"remove", "a"}, 0, "");
  for (Site* host : {&a, &b, &c}) {
    EXPECT_EQ(host->times_logged("hush"), 0U);
    EXPECT_THAT(host->command({"status", "--json"}).output + file_text(host->state_dir() + "/host"),
                Not(HasSubstr("hush")));
  }
}

}  // namespace
}  // namespace wharf::cluster::test
