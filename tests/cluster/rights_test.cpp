// Who can reach a relay, who can read a first copy, and where etcd's password shows.
#include "host/rights.h"

#include <grp.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/xattr.h>

#include <fstream>

#include "fleet.h"
#include "host/admin_socket.h"
#include "net/url_host.h"
#include "refusals.h"
#include "support/child.h"

namespace wharf::cluster::test {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::Not;

constexpr uid_t alice = 4001, bob = 4002, eve = 4003;
constexpr gid_t team = 4000;   // of Alice and Bob
constexpr gid_t users = 4010;  // everyone's first group

class HostRights : public testing::Test {
 protected:
  void SetUp() override {
    if (!wharf::test::Child([] { _exit(setgroups(0, nullptr) != 0 || setuid(eve) != 0); }).succeeds())
      GTEST_SKIP() << "becoming another user is not permitted here";
    give(dir_.path(), 0, 0, 0755);
    for (const fs::path& file : {primary_, copy_}) {
      fs::create_directory(file.parent_path());
      give(file.parent_path(), alice, users, 0755);
      std::ofstream(file).close();
      give(file, alice, users, 0600);
    }
  }

  static void give(const std::string& path, uid_t owner, gid_t group, mode_t mode) {
    ASSERT_EQ(chown(path.c_str(), owner, group) + chmod(path.c_str(), mode), 0);
  }
  static bool holds_for(uid_t user, const std::function<bool()>& condition) {
    return wharf::test::Child([&] {
             umask(022);
             const bool has_changed =
                 setgroups(user == eve ? 0 : 1, &team) + setgid(users) + setuid(user) == 0;
             _exit(has_changed && condition() ? 0 : 1);
           })
        .succeeds();
  }
  static bool may(uid_t user, const fs::path& path, int how) {
    return holds_for(user, [&] { return access(path.c_str(), how) == 0; });
  }
  void copy_from(uint32_t peers_rights) const {
    EXPECT_TRUE(holds_for(alice, [&] {
      return give_peers_rights(copy_, copy_, {{"a", {peers_rights}}}), true;
    }));
  }

  const wharf::test::TempDir dir_;
  const fs::path primary_ = dir_.file("a/db"), copy_ = dir_.file("b/db");
};

TEST_F(HostRights, AFirstCopyIsOpenOnlyToThePrimarysGroup) {
  give(primary_, alice, team, 0640);
  copy_from(describe_rights(primary_));
  EXPECT_TRUE(may(bob, copy_, R_OK));
  EXPECT_FALSE(may(eve, copy_, R_OK));

  give(primary_, alice, 4020, 0640);  // which Alice is not in
  for (const uint32_t rights : {describe_rights(primary_), 0640U /* as release 0.8 says */}) {
    copy_from(rights);
    EXPECT_EQ(fs::status(copy_).permissions(), fs::perms(0600));
  }
}

TEST_F(HostRights, AFirstCopyIsClosedToThoseWhomThePrimarysFolderKeepsOut) {
  give(primary_, alice, users, 0644);
  copy_from(describe_rights(primary_));
  EXPECT_TRUE(may(eve, copy_, R_OK));
  give(primary_.parent_path(), alice, users, 0700);
  copy_from(describe_rights(primary_));
  EXPECT_FALSE(may(eve, copy_, R_OK));

  // The mode then shows the mask in the group's place.
  const struct {
    posix_acl_xattr_header header;
    std::array<posix_acl_xattr_entry, 5> entries;
  } list{{POSIX_ACL_XATTR_VERSION},
         {{{ACL_USER_OBJ, 7, 0},
           {ACL_USER, 5, bob},
           {ACL_GROUP_OBJ, 0, 0},
           {ACL_MASK, 5, 0},
           {ACL_OTHER, 0, 0}}}};
  if (setxattr(primary_.parent_path().c_str(), "system.posix_acl_access", &list, sizeof list, 0) != 0)
    GTEST_SKIP() << "this file system has no access lists";
  copy_from(describe_rights(primary_));
  EXPECT_FALSE(may(eve, copy_, R_OK));
}

TEST_F(HostRights, OnlyTheDatabasesReadersReachTheRelay) {
  give(primary_, 0, team, 0640);
  StateDirectory state_dir(primary_);
  ASSERT_TRUE(state_dir.try_lock());
  AdminSocket admin(state_dir);
  const platform::File main = platform::File::open(primary_.string(), platform::Access::read).value();
  admin.open_to_readers_of(main);
  EXPECT_TRUE(may(bob, state_dir.directory() / "socket", W_OK));
  EXPECT_FALSE(may(eve, state_dir.directory() / "socket", W_OK));
  give(primary_, 0, team, 0600);
  admin.open_to_readers_of(main);
  EXPECT_FALSE(may(bob, state_dir.directory() / "socket", W_OK));
}

TEST(AdminSocket, ItsOwnerIsAnsweredThoughTheReadersQueueIsFull) {
  const wharf::test::TempDir dir;
  StateDirectory state_dir(dir.file());
  ASSERT_TRUE(state_dir.try_lock());
  AdminSocket admin(state_dir);
  sockaddr_un address{.sun_family = AF_UNIX};
  (state_dir.directory() / "socket").string().copy(address.sun_path, sizeof address.sun_path - 1);
  std::vector<Descriptor> idle;
  while (idle.size() < 100) {
    const Descriptor& one =
        idle.emplace_back(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0), "make a socket");
    ASSERT_EQ(connect(one.number(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  }
  auto answer =
      std::async(std::launch::async, [&] { return ask_relay(state_dir, "word", wharf::test::patience); });
  // The clock stands still, so no idle visitor is sent away.
  while (answer.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready)
    admin.serve([](const std::string& request, bool /*is_trusted*/) { return request; }, Time());
  EXPECT_EQ(answer.get().text, "word");
}

TEST(EtcdUrls, ACommaInAPasswordEndsNoUrl) {
  EXPECT_THAT(split_urls("http://a:1,https://u:p,w@b:2,http://c,d"),
              ElementsAre("http://a:1", "https://u:p,w@b:2", "http://c", "d"));
}

TEST(EtcdUrls, NoErrorOrCommandLineShowsAPassword) {
  const wharf::test::TempDir dir;
  const Port silent;
  const std::string url = "http://yard:hush,hush@" + silent.address();
  Site host("a", dir.file("key"));
  create_small(host.path());
  for (const char* option : {"--etcd", "--mistyped"})
    EXPECT_THAT(host.command({"init", option, url}).output,
                testing::AllOf(HasSubstr("***@"), Not(HasSubstr("hush"))));
  host.expect_command({"init", "--lagging", "--key-out", dir.file("key")}, 0, "");
  host.relay_options = {"--etcd", url};
  host.start();
  host.await_log("listens on");
  EXPECT_THAT(file_text(concat("/proc/", host.relay_id(), "/cmdline")),
              testing::AllOf(HasSubstr("***@"), Not(HasSubstr("hush"))));
}

}  // namespace
}  // namespace wharf::cluster::test
