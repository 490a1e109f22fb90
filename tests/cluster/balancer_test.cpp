// What lets a quorum run behind a balancer: answers over HTTP, the guide's HAProxy, and a change of key with no pause.
#include <fstream>
#include <list>
#include <regex>

#include "fleet.h"
#include "net/http_server.h"
#include "net/tls.h"
#include "refusals.h"

namespace wharf::cluster::test {
namespace {

// The body, and then the status.
std::string get(const std::string& address, const std::string& path, const std::string& method = "GET") {
  return run({"curl", "--silent", "--noproxy", "*", "--request", method, "--write-out", "%{http_code}",
              "http://" + address + path})
      .output;
}

class Balanced : public testing::Test {
 protected:
  struct Host : Site {
    Host(const Name& name, const std::string& key_file) : Site(name, key_file), key(key_file) {}

    void await_answer(const std::string& path, const std::string& answer) {
      await(name() + " to answer " + path + " with " + answer, [&] {
        check();
        return get(http.address(), path) == answer;
      });
    }

    std::string key;
    Port http;
  };

  Balanced() {
    create_small(a_.path()).table("rows");
    a_.expect_command({"init", "--key-out", a_.key, "--etcd", etcd_.options().endpoints.front()}, 0, "");
    for (Host* host : hosts_) {
      if (host != &a_) std::filesystem::copy(a_.key, host->key);
      host->relay_options = {"--join", a_.address(), "--http", host->http.address(), "--failover-after", "2"};
    }
  }

  void start() {
    for (Host* host : hosts_) host->start();
    for (Host* host : hosts_) host->await_status(0, "voters    a, b, c");
    a_.expect_command({"switch", "--to", "a"}, 0, "is the primary");
  }

  static void set_keys(Host& host, const std::string& text, int count) {
    const std::string line = "keys in the key file: " + std::to_string(count);
    const size_t before = host.times_logged("Z " + line);
    std::ofstream(host.key + ".new") << text;
    std::filesystem::rename(host.key + ".new", host.key);
    host.await_log("Z " + line, before + 1);
  }

  EtcdServer etcd_;
  wharf::test::TempDir directory_;
  Host a_{"a", directory_.file("a.key")};
  Host b_{"b", directory_.file("b.key")};
  Host c_{"c", directory_.file("c.key")};
  std::array<Host*, 3> hosts_{&a_, &b_, &c_};
};

TEST_F(Balanced, AHostIsReadyOnlyWhileItsFreshReadsSucceed) {
  b_.start();
  b_.await_answer("/ready", "not ready\n503");  // it has no database
  b_.stop();
  start();
  a_.await_answer("/primary", "primary\n200");
  a_.await_answer("/writable", "primary\n200");
  b_.await_answer("/ready", "standby\n200");
  b_.await_answer("/primary", "standby\n503");
  b_.await_answer("/writable", "standby\n503");
  EXPECT_THAT(get(a_.http.address(), "/metrics"), HasSubstr("\nwharf_cluster_relay_up "));
  EXPECT_THAT(get(a_.http.address(), "/yard.db"), testing::EndsWith("404"));
  EXPECT_THAT(get(a_.http.address(), "/ready", "DELETE"), testing::EndsWith("405"));

  // With no etcd, nothing tells the primary that it is one no longer.
  etcd_.kill();
  b_.kill();
  c_.kill();
  EXPECT_EQ(get(a_.http.address(), "/primary"), "not ready\n503");
  EXPECT_EQ(get(a_.http.address(), "/ready"), "not ready\n503");
  a_.stop();
}

TEST_F(Balanced, ARelayWhoseHttpAddressIsTakenSaysSo) {
  const Descriptor taken = listen_on(a_.http.address());
  const Finished finished = a_.run_relay();
  EXPECT_EQ(finished.status, 2);
  EXPECT_THAT(finished.output, HasSubstr(a_.http.address()));
}

TEST_F(Balanced, TheGuidesHaproxyFollowsThePrimaryAndLeavesOutADeadHost) {
  start();
  const std::string guide = file_text(GUIDE_FOLDER "/balancers.md");
  const size_t begin = guide.find('\n', guide.find("```haproxy"));
  std::string settings = guide.substr(begin, guide.find("```", begin) - begin);
  const auto replace = [&](const std::string& old, const std::string& text) {
    settings = std::regex_replace(settings, std::regex(old), text);
  };
  const Port any;
  const Port primary;
  replace("bind :80\n", "bind " + any.address() + "\n");
  replace("bind :81\n", "bind " + primary.address() + "\n");
  std::map<Name, Port> services;
  for (Host* host : hosts_) {
    replace(host->name() + ":8080 check port 7421",
            services[host->name()].address() + " check port " + Address(host->http.address()).port);
  }
  ASSERT_THAT(settings, testing::Not(testing::ContainsRegex(":8080 |bind :")));
  std::ofstream(directory_.file("haproxy.cfg")) << settings;
  const wharf::test::Process serving([&] {
    std::list<HttpServer> servers;
    for (const auto& each : services)
      servers.emplace_back(each.second.address(), [&](auto) {
        return HttpServer::Response{200, each.first};
      });
    pause();
  });
  const wharf::test::Process balancing([&] {
    execute_into(directory_.file("haproxy.log"), {"haproxy", "-db", "-f", directory_.file("haproxy.cfg")});
  });
  const auto await_answers = [&](const Port& port, const std::set<std::string>& wanted) {
    await("the balancer to use " + testing::PrintToString(wanted), [&] {
      std::set<std::string> answers;
      for (int request = 0; request < 6; ++request) answers.insert(get(port.address(), "/"));
      return answers == wanted;
    });
  };
  await_answers(primary, {"a200"});
  await_answers(any, {"a200"});
  a_.expect_command({"switch", "--to", "b"}, 0, "is the primary");
  await_answers(primary, {"b200"});
  await("all hosts to answer", [&] { return a_.command({"allow-writes"}).status == 0; });
  await_answers(any, {"a200", "b200", "c200"});
  b_.kill();
  await_answers(any, {"a200", "c200"});
}

TEST_F(Balanced, TheKeyChangesWithNoLostLinkAndTheOldOneIsThenRefused) {
  start();
  const std::string old_key = file_text(a_.key);
  const std::string new_key = std::string(64, 'e') + "\n";
  std::ofstream(b_.key) << "half a li";
  b_.await_log("the relay keeps its keys");
  for (Host* host : hosts_) set_keys(*host, old_key + new_key, 2);
  set_keys(b_, new_key, 1);
  set_keys(c_, new_key, 1);
  // A link is judged a second after the change.
  set_keys(c_, new_key + std::string(64, 'f'), 2);
  set_keys(c_, new_key, 1);
  EXPECT_EQ(c_.times_logged(std::string("no link to 'a': ") + lacks_the_key), 0U);

  // `a` dials, and first offers the key that the others have dropped.
  c_.kill();
  c_.start();
  for (Host* host : hosts_) host->await_status(0, "voters    a, b, c");
  set_keys(a_, new_key, 1);

  // A host that was left with the old key loses the links that it has.
  const size_t before = c_.times_logged(lacks_the_key);
  set_keys(c_, old_key, 1);
  c_.await_log(lacks_the_key, before + 1);
  c_.await_answer("/ready", "not ready\n503");
  EXPECT_NO_THROW((void)b_.open().snapshot());
}

}  // namespace
}  // namespace wharf::cluster::test
