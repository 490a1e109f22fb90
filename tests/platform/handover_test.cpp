// How the shared memory reaches a newcomer, and who does not get it.
#include "attach/handover.h"

#include <linux/capability.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <ucontext.h>

#include <deque>
#include <fstream>

#include "files/side_names.h"
#include "operations/fixture.h"
#include "platform/call_filter.h"
#include "platform/linux/at.h"
#include "platform/linux/porter.h"
#include "shared/region.h"

namespace wharf::test {
namespace {

using platform::Access;
using platform::Door;
using platform::File;

constexpr uint32_t close_range_call = 436;

class Handing : public testing::Test {
 protected:
  static constexpr int alice = 4001, bob = 4002;

  void SetUp() override {
    put_rows(open(), "t", {{"key", "first"}});
    ASSERT_EQ(chmod(dir_.path().c_str(), 0777) + chmod(path_.c_str(), 0666), 0);
  }

  Database open() const { return Database::open(path_, {.timeout = patience}); }
  void open_briefly() const { Database::open(path_, {.timeout = std::chrono::milliseconds(50)}); }
  static std::string value_in(Database database) { return contents_of(database.snapshot())["t"]["key"]; }
  static void as(int user, const std::function<void()>& body) {
    EXPECT_TRUE(Child([&] { become_user(user), body(); }).succeeds());
  }
  // Its commit is in no checkpoint. `then` runs once it has the database open.
  std::unique_ptr<Child> member(
      const std::function<void()>& first, const std::function<void()>& then = [] {}) const {
    return idle_child([&](const auto& idle) {
      first();
      const Database database = open();
      put_rows(database, "t", {{"key", "member's"}});
      then();
      idle();
    });
  }
  std::unique_ptr<Child> member(int user) const {
    return member([user] { become_user(user); });
  }
  void expect_to_join() const { EXPECT_EQ(value_in(open()), "member's"); }
  static void stop(Child& child) {
    child.signal(SIGSTOP);
    ASSERT_TRUE(child.stops());
  }
  std::string door() const { return door_path(path_); }

  TempDir dir_;
  std::string path_ = dir_.file("db");
};

// As a salvage does, or a reader who saw the file before its upgrade, just before it finds the session and gives way.
TEST_F(Handing, OneWhoIsPausedAsItTriesToFreezeALiveDatabaseKeepsNobodyOut) {
  const auto running = member([] {});
  const File freezer = File::open(path_, Access::read).value();
  constexpr uint64_t frozen_byte = (uint64_t{1} << 61) + 1;
  ASSERT_TRUE(freezer.try_lock(frozen_byte, 1, platform::LockKind::shared));
  expect_to_join();
}

// Between users, only the door leads to the memory.
class HandingBetweenUsers : public Handing {
 protected:
  void SetUp() override {
    if (!may_change_user()) GTEST_SKIP() << "this process cannot become another user";
    Handing::SetUp();
  }
};

TEST_F(Handing, NoFileBesideTheDatabaseHasANameThatOtherProgramsDeleteOrIsASocketThatAGlobMatches) {
  Database database = open();
  put_rows(database, "t", {{"key", "second"}});
  std::vector<std::string> names;
  for (const auto& entry : fs::directory_iterator(dir_.path())) names.push_back(entry.path().filename());
  EXPECT_THAT(names, testing::UnorderedElementsAre("db", "db-commits", "db-note", ".db-door"));
  EXPECT_TRUE(fs::is_socket(door()));
  database.close();
  EXPECT_EQ(std::distance(fs::directory_iterator(dir_.path()), {}), 1);
}

TEST_F(Handing, APausedMemberHoldsUpNoNewcomerOfItsOwnUser) {
  const auto paused = member([] {});
  stop(*paused);
  expect_to_join();
}

// Linux passes no descriptor for a user who has more of them in sockets' queues than a process may open. The queue's length and
// the limit here are those that systemd sets.
TEST_F(HandingBetweenUsers, RequestsThatAPausedMemberLeavesInItsSocketKeepNobodyOut) {
  const auto lengthen_queues = [] {
    return unshare(CLONE_NEWNET) == 0 && (std::ofstream("/proc/sys/net/unix/max_dgram_qlen") << 512).flush();
  };
  if (!Child([&] { _exit(lengthen_queues() ? 0 : 1); }).succeeds())
    GTEST_SKIP() << "this process cannot have a network of its own";
  const int user = 100'000 + getpid();  // whom no other test shares
  const auto paused = member([&] { lengthen_queues(), become_user(user), prctl(PR_SET_DUMPABLE, 1); });
  stop(*paused);
  as(user, [&] {
    const File main = File::open(path_, Access::write).value();
    for (int opens = 0; opens < 600; ++opens) Door(main, door()).knock(0);
  });
  const auto running = member([&] {
    const rlimit usual{1024, 1024};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
    become_user(user);
  });
  as(bob, [&] { expect_to_join(); });
}

TEST_F(Handing, ASocketThatNobodyReadsIsSentNoDescriptor) {
  const platform::Socket unread = platform::bind_to(platform::resolve_path(door()));
  const File main = File::open(path_, Access::write).value();
  Door knocker(main, door());
  const auto descriptors_after_knocks = [&] {
    for (int knocks = 0; knocks < 3; ++knocks) knocker.knock(0);
    int count = 0;
    while (const auto message = platform::receive_message(unread->descriptor()))
      count += message->files[0].number() >= 0 ? 1 : 0;
    return count;
  };
  EXPECT_EQ(descriptors_after_knocks(), 0);
  EXPECT_EQ(descriptors_after_knocks(), 1) << "once it has been read, however late";
}

TEST_F(HandingBetweenUsers, AUserWithMoreDescriptorsInQueuesThanTheSoftLimitStillAnswers) {
  std::array<platform::Socket, 2> unread;
  const auto running = member([&] {
    const rlimit low{100, 1024};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low), 0);
    become_user(100'000 + getpid());  // whom no other test shares
    unread = platform::socket_pair(SOCK_SEQPACKET);
    for (int sent = 0; sent < 40; ++sent)
      platform::send_message(unread[0]->descriptor(), 0, {STDERR_FILENO, STDERR_FILENO, STDERR_FILENO});
  });
  as(bob, [&] { expect_to_join(); });
}

TEST_F(HandingBetweenUsers, APausedMemberIsNamedToAnotherUserWhoGetsInOnceItRuns) {
  const auto alices = member(alice);
  stop(*alices);
  as(bob, [&] {
    EXPECT_THAT([&] { open_briefly(); },
                FailsWith(Errc::busy, concat("process ", alices->id(), " to hand over")));
  });
  alices->signal(SIGCONT);
  as(bob, [&] { expect_to_join(); });
}

TEST_F(HandingBetweenUsers, ANewcomerThatSleepsWithAnEarlierSessionsMemoryIsNotNamedInPlaceOfAMember) {
  const auto first = member([] {});
  const auto sleeper = stop_child_at("open.joining", [&] { open(); });
  first->kill();
  const auto paused = member([] {});
  stop(*paused);
  as(bob, [&] {
    EXPECT_THAT([&] { open_briefly(); },
                FailsWith(Errc::busy, concat("process ", paused->id(), " to hand over")));
  });
}

// The mender joins through /proc, and so has no socket until it has replaced the one that a crash has left.
TEST_F(HandingBetweenUsers, AMenderThatIsPausedBeforeItsRemovalTakesAwayNoLaterSocket) {
  member([] {})->kill();
  const auto first = idle_child([&](const auto& idle) {
    const Database database = Database::open(path_, {.use_socket = false});
    idle();
  });
  const auto mender = stop_child_at("door.before_removal", [&] {
    const Database database = open();
    pause();
  });
  const auto second = member([] {});
  as(bob, [&] { expect_to_join(); });
  ASSERT_TRUE(fs::remove(door()));  // as the mender does next
  as(bob, [&] { Database::open(path_, {.timeout = std::chrono::milliseconds(300)}); });
}

TEST_F(HandingBetweenUsers, AMenderLeavesAPausedMemberItsSocket) {
  const auto first = idle_child([&](const auto& idle) {
    const Database database = open();
    put_rows(database, "t", {{"key", "member's"}});
    idle();
    pause();
  });
  stop(*first);
  const auto inode_of_door = [&] {
    struct stat status {};
    EXPECT_EQ(stat(door().c_str(), &status), 0);
    return status.st_ino;
  };
  const ino_t firsts = inode_of_door();
  const auto mender = stop_child_at("door.mended", [&] {
    const Database database = open();
    pause();
  });
  EXPECT_EQ(inode_of_door(), firsts);
  first->signal(SIGCONT);
  as(bob, [&] { expect_to_join(); });
}

TEST_F(Handing, ALastCloserThatIsPausedBeforeItsRemovalLeavesTheNextSessionsSocket) {
  for (const char* step : {"close.locked_side_files", "door.before_removal"}) {
    const auto closer = stop_child_at(step, [&] { open().close(); });
    const auto next = member([] {});
    stop(*next);  // so that it mends nothing
    closer->resume();
    EXPECT_TRUE(closer->succeeds());
    EXPECT_EQ(std::ranges::count_if(fs::directory_iterator(dir_.path()),
                                    [](auto& entry) { return entry.is_socket(); }),
              1)
        << step;
    next->kill();
    open().close();
  }
}

TEST_F(Handing, TheLastCloseRemovesAnEarlierLogOfWhichAPowerCutLeftOnlyZeros) {
  const std::string zeros(8192, '\0');
  write_file(log_path(path_), "a torn header" + zeros);
  member([] {})->kill();
  write_file(log_path(path_), zeros);
  open().close();
  EXPECT_EQ(std::distance(fs::directory_iterator(dir_.path()), {}), 1);
}

TEST_F(HandingBetweenUsers, OneMemberThatRunsIsEnoughEvenIfItCameWhileAllWerePaused) {
  const auto first = member([] { become_user(alice), prctl(PR_SET_DUMPABLE, 1); });  // as after an exec
  stop(*first);
  const auto second = member(alice);
  as(bob, [&] { expect_to_join(); });
}

TEST_F(HandingBetweenUsers, TheDoorOutlivesItsMaker) {
  const auto first = member(alice), second = member(bob);
  first->kill();
  as(alice, [&] { EXPECT_EQ(open().attachments().size(), 2U); });
}

TEST_F(HandingBetweenUsers, DoorsThatCrashesLeftInAStickyDirectoryKeepNobodyOut) {
  constexpr int carol = 4003;
  ASSERT_EQ(chmod(dir_.path().c_str(), 01777), 0);
  for (const int user : {alice, bob}) member(user)->kill();
  const auto carols = member([] { become_user(carol), umask(077); });
  for (const int user : {alice, bob}) as(user, [&] { expect_to_join(); });
  carols->kill();
  open().close();
  for (const auto& entry : fs::directory_iterator(dir_.path())) EXPECT_FALSE(entry.is_socket()) << entry;
}

TEST_F(HandingBetweenUsers, TheHandlesOfAProcessShareOneThreadThatOutlivesTheFirstOfThem) {
  const auto alices = idle_child([&](const auto& idle) {
    become_user(alice);
    const auto threads = [] { return std::distance(fs::directory_iterator("/proc/self/task"), {}); };
    std::vector<Database> handles{open()};
    const auto before = threads();
    while (handles.size() <= 10) handles.push_back(open());
    EXPECT_TRUE(eventually([&] { return threads() <= before; }));
    handles.erase(handles.begin(), handles.end() - 1);
    idle();
  });
  as(bob, [&] { EXPECT_EQ(open().attachments().size(), 2U); });
  alices->resume();
  EXPECT_TRUE(alices->succeeds());
}

TEST_F(HandingBetweenUsers, ADoorThatWasDeletedComesBack) {
  const auto alices = member(alice);
  ASSERT_TRUE(fs::remove(door()));
  as(bob, [&] { expect_to_join(); });
}

TEST_F(HandingBetweenUsers, ALongPathAndALongNameAreNoObstacle) {
  const fs::path deep = dir_.file(std::string(200, 'd'));
  fs::create_directory(deep);
  fs::permissions(deep, fs::perms::all);
  const std::string short_path = std::exchange(path_, deep / std::string(240, 'n'));
  fs::rename(short_path, path_);
  const auto alices = member(alice);
  as(bob, [&] { expect_to_join(); });
}

TEST_F(HandingBetweenUsers, AKernelThatGivesNoThreadItsOwnDescriptorsIsNoObstacle) {
  const auto alices = member([] {
    become_user(alice);
    ASSERT_TRUE(filter_calls({close_range_call}, SECCOMP_RET_ERRNO | ENOSYS));
  });
  as(bob, [&] { expect_to_join(); });
  alices->resume();
  EXPECT_TRUE(alices->succeeds());
}

TEST_F(HandingBetweenUsers, ARootThatMayGiveFilesAwayButNotChangeThemThenLetsTheGroupIn) {
  ASSERT_EQ(chown(path_.c_str(), alice, bob) + chmod(path_.c_str(), 0660), 0);
  const auto roots = member([] {
    __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
    constexpr uint32_t kept = 1 << CAP_CHOWN | 1 << CAP_DAC_OVERRIDE;
    std::array<__user_cap_data_struct, 2> rights{{{kept, kept, 0}, {}}};
    ASSERT_EQ(syscall(SYS_capset, &header, rights.data()), 0);
  });
  as(bob, [&] { expect_to_join(); });
}

TEST_F(HandingBetweenUsers, TheDoorAndTheMemoryFollowTheRightsOfTheMainFile) {
  ASSERT_EQ(chown(path_.c_str(), alice, alice) + chmod(path_.c_str(), 0644), 0);
  const auto alices = member(alice);
  const auto have = [&](int door_mode, int memory_mode) {
    return fs::status(door()).permissions() == static_cast<fs::perms>(door_mode) &&
           fs::status(memory_path(path_)).permissions() == static_cast<fs::perms>(memory_mode);
  };
  EXPECT_TRUE(have(0200, 0644));
  ASSERT_EQ(chmod(path_.c_str(), 0666), 0);
  EXPECT_TRUE(eventually([&] { return have(0222, 0666); }));
  ASSERT_EQ(chmod(path_.c_str(), 0600), 0);
  EXPECT_TRUE(eventually([&] { return have(0200, 0600); }));
}

// Requests are answered in order, so the one that is answered shows that those before it were turned down.
TEST_F(Handing, OnlyACallerWhoseLockShowsWriteAccessGetsTheMemory) {
  const Database database = open();
  platform::Description node;
  ASSERT_TRUE(node.open([&] { return ::open(door().c_str(), O_PATH); }));
  const platform::Socket out = platform::connect_to(node, door());
  const File main = File::open(path_, Access::write).value();
  const auto knock = [&](std::optional<platform::LockKind> kind) {
    std::array<platform::Socket, 2> ends = platform::socket_pair(SOCK_SEQPACKET);
    EXPECT_TRUE(!kind || main.try_lock(platform::proof_byte(ends[1]->descriptor()).value(), 1, *kind));
    EXPECT_TRUE(platform::send_message(out->descriptor(), 0, {ends[1]->descriptor()}));
    return ends;
  };
  const auto strangers = knock(std::nullopt), readers = knock(platform::LockKind::shared);
  EXPECT_EQ(send(out->descriptor(), "", 0, 0), 0);
  const auto writers = knock(platform::LockKind::exclusive);
  ASSERT_TRUE(eventually([&] { return platform::receive_message(writers[0]->descriptor()).has_value(); }));
  EXPECT_FALSE(platform::receive_message(strangers[0]->descriptor()));
  EXPECT_FALSE(platform::receive_message(readers[0]->descriptor()));
}

// It has a true copy of a session's memory, a door that answers, and every lock that a reader can take.
TEST_F(Handing, ASessionThatAReaderFeignsIsNotJoined) {
  const File memory = Door::make_memory(path_);
  {
    const Database database = open();
    memory.write(0, read_file(memory_path(path_)));
  }
  const File main = File::open(platform::resolve_path(path_), Access::read).value();
  const uint64_t first_byte =
      Region::lock_byte(Incarnation{read_session_header(memory).value().session} << 32);
  for (const platform::ByteRange bytes :
       {platform::ByteRange{uint64_t{1} << 61, 1}, {first_byte + 1, 1}, {Door::proof_bytes.end(), 0}})
    ASSERT_TRUE(main.try_lock(bytes.offset, bytes.size, platform::LockKind::shared));
  const File for_the_name = File::open(main.path(), Access::write).value();  // a reader would just bind it
  const platform::Tripwire tripwire(main);
  Door feigned(for_the_name, door_path(main.path()));
  ASSERT_TRUE(feigned.make_socket(memory));
  feigned.answer(memory, tripwire);
  EXPECT_THAT([&] { open_briefly(); }, FailsWith(Errc::busy));
}

// Each newcomer stops a little further on, with the memory of a session whose only member is then killed.
TEST_F(Handing, ANewcomerThatSleepsThroughLaterSessionsHoldsUpNobodyAndSeesTheirCommits) {
  for (const std::string step : {"open.accepts_memory", "open.joining", "open.vouched", "open.present"}) {
    SCOPED_TRACE(step);
    const auto first = member([] {});
    const auto sleeper = stop_child_at(step, [&] {
      const Database database = open();
      EXPECT_EQ(value_in(database), step);
      put_rows(database, "t", {{"key", "sleeper's"}});
    });
    first->kill();
    put_rows(open(), "t", {{"key", step}});
    sleeper->resume();
    EXPECT_TRUE(sleeper->succeeds());
    EXPECT_EQ(value_in(open()), "sleeper's");
  }
}

class HandingInACrowd : public Handing {
 protected:
  void SetUp() override {
    Handing::SetUp();
    instrumented::take_unusual_paths(0);
    if (!File::open(path_, Access::read)->mappings_keep_locks())
      GTEST_SKIP() << "here locks cannot be parked";
  }

  // It has only a share in the locks of one who has gone. A handle whose own thread takes its requests gets none.
  std::unique_ptr<Child> borrower() const {
    for (int tries = 1;; ++tries) {
      auto lender = member([] {});
      auto child = member([] { instrumented::always_choose("open.borrows_locks"); });
      lender.reset();
      if (!has_holder() || tries == 10) return child;
    }
  }
  bool has_holder() const {
    const auto any = [](auto /*holder*/) { return true; };
    return Handover(File::open(path_, Access::read).value(), std::nullopt, false)
        .find_holder(any)
        .has_value();
  }
  static int count_locks(const std::string& path) {
    const File file = File::open(path, Access::read).value();
    const std::string label = concat(":", file.status().identity.inode, " ");
    std::ifstream all("/proc/locks");
    int count = 0;
    for (std::string line; std::getline(all, line);) count += line.find(label) != std::string::npos ? 1 : 0;
    return count;
  }
};

// The list of locks is not read in one step, and other tests change it.
TEST_F(HandingInACrowd, MoreHandlesAddNoLocksToTheFilesAndTheLastOfThemClosesTheDatabase) {
#ifdef __SANITIZE_THREAD__  // whose own thread would count as the program's
  std::thread([] {}).join();
  for (const fs::directory_entry& thread : fs::directory_iterator("/proc/self/task")) {
    if (thread.path().filename() != concat(gettid())) std::ofstream(thread.path() / "comm") << "wharf:engine";
  }
#endif
  fs::remove(path_);
  Database::open(path_, {.geometry = {.segment_bytes = 256 << 10}}).close();  // for less address space
  std::deque<Database> handles;
  while (handles.size() < 300) handles.push_back(open());
  put_rows(handles.back(), "t", {{"key", "last"}});
  EXPECT_LT(count_locks(path_) + count_locks(log_path(path_)), 600);  // each had eight
  EXPECT_EQ(handles.back().attachments().size(), 300U);
  for (; handles.size() > 1; handles.pop_front()) handles.front().close();
  EXPECT_TRUE(fs::exists(log_path(path_).text()));
  handles.back().close();
  EXPECT_EQ(std::distance(fs::directory_iterator(dir_.path()), {}), 1);
  EXPECT_EQ(value_in(open()), "last");
}

TEST_F(HandingInACrowd, APausedBorrowerKeepsItsSessionAndHoldsUpNoNewcomer) {
  const auto paused = borrower();
  stop(*paused);
  ASSERT_FALSE(has_holder());
  EXPECT_EQ(open().attachments().size(), 2U);
  EXPECT_TRUE(fs::exists(log_path(path_).text()));
  paused->resume();
  EXPECT_TRUE(paused->succeeds());
  EXPECT_EQ(std::distance(fs::directory_iterator(dir_.path()), {}), 1);
}

TEST_F(HandingInACrowd, SharedLocksGoWithTheirLastHolder) {
  borrower()->kill();
  EXPECT_TRUE(eventually([&] { return !File::open(path_, Access::read)->locked_by_another(0, INT64_MAX); }));
  EXPECT_FALSE(File::open(log_path(path_), Access::read)->locked_by_another(0, INT64_MAX));
  expect_to_join();
}

TEST_F(Handing, NoThreadHasAFileOfTheDatabaseInPlaceOfAStandardStream) {
  const Database database = open();
  for (const fs::directory_entry& thread : fs::directory_iterator("/proc/self/task")) {
    for (const char* stream : {"fd/0", "fd/1", "fd/2"}) {
      std::error_code is_closed;
      const std::string target = fs::read_symlink(thread.path() / stream, is_closed);
      EXPECT_THAT(target,
                  testing::Not(testing::AnyOf(testing::HasSubstr(path_), testing::HasSubstr("wharf-state"))));
    }
  }
}

TEST_F(Handing, AFileOfTheUsersUnderTheDoorsNameIsLeftAlone) {
  write_file(door(), "the user's");
  {
    const auto first = member([] {});
    expect_to_join();
  }
  open().close();
  EXPECT_EQ(read_file(door()), "the user's");
}

TEST_F(Handing, WithoutTheSocketASandboxMayKillForEverySocketCall) {
  const auto first = member([] {});
  const auto work = [&] {
    ASSERT_TRUE(filter_calls({SYS_socket, SYS_socketpair, SYS_bind, SYS_connect, SYS_sendmsg, SYS_recvmsg,
                              SYS_getsockopt, close_range_call},
                             SECCOMP_RET_KILL_PROCESS));
    Database database = Database::open(path_, {.use_socket = false});
    EXPECT_EQ(value_in(database), "member's");
    put_rows(Database::open(path_, {.use_socket = false}), "u", {});
    database.close();
  };
  EXPECT_TRUE(Child(work).succeeds());
  first->kill();
  EXPECT_TRUE(Child(work).succeeds());
  EXPECT_FALSE(fs::exists(door()));
}

TEST_F(Handing, ASandboxThatOnlyRefusesSocketsNeedsNoOption) {
  const auto forbid = [] { ASSERT_TRUE(filter_calls({SYS_socket}, SECCOMP_RET_ERRNO | EAFNOSUPPORT)); };
  const auto first = member(forbid);
  EXPECT_TRUE(Child([&] { forbid(), expect_to_join(); }).succeeds());
}

TEST_F(Handing, ASandboxThatRefusesOnlyMessagesHoldsUpNoCall) {
  for (const uint32_t call : {SYS_sendmsg, SYS_recvmsg}) {
    const auto work = [&] {
      alarm(25);
      ASSERT_TRUE(filter_calls({call}, SECCOMP_RET_ERRNO | EPERM));
      const Database first = open();
      put_rows(open(), "u", {});
    };
    EXPECT_TRUE(Child(work).succeeds());
  }
  const auto filter_late = [&] {
    alarm(25);
    const Database database = open();
    ASSERT_TRUE(filter_calls({SYS_sendmsg}, SECCOMP_RET_ERRNO | EPERM));
  };
  EXPECT_TRUE(Child(filter_late).succeeds());
}

TEST_F(Handing, ASandboxThatRefusesUnameCostsOnlyTheHostName) {
  EXPECT_TRUE(Child([&] {
                ASSERT_TRUE(filter_calls({SYS_uname}, SECCOMP_RET_ERRNO | EPERM));
                EXPECT_EQ(open().attachments().at(0).host, "");
              }).succeeds());
}

TEST_F(Handing, ASandboxThatForbidsSharedMemoryIsNamed) {
  EXPECT_TRUE(Child([&] {
                ASSERT_TRUE(filter_calls({SYS_memfd_create}, SECCOMP_RET_ERRNO | EPERM));
                EXPECT_THAT([&] { open(); }, FailsWith(Errc::incompatible, "memfd_create"));
              }).succeeds());
  EXPECT_EQ(std::distance(fs::directory_iterator(dir_.path()), {}), 1);
}

// The sanitizers need /proc, have threads of their own, or take a main thread that ends for a fault.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
TEST_F(HandingBetweenUsers, ContainersNeedShareNothingButTheDirectory) {
  if (!may_mount()) GTEST_SKIP() << "this process cannot have namespaces";
  const auto contain = [](int user) {
    enter_private_mounts();
    ASSERT_EQ(unshare(CLONE_NEWNET | CLONE_NEWIPC) + mount("none", "/proc", "tmpfs", 0, nullptr), 0);
    umask(0);
    become_user(user);
  };
  const auto alices = member([&] { contain(alice); });
  EXPECT_TRUE(Child([&] { contain(bob), expect_to_join(); }).succeeds());
}

TEST_F(HandingBetweenUsers, AWorkerThatIsForkedAfterAChrootGetsIn) {
  fs::create_directory(dir_.file("empty"));
  EXPECT_TRUE(Child([&] {
                const Database database = open();
                ASSERT_EQ(chroot(dir_.file("empty").c_str()), 0);
                EXPECT_TRUE(Child([&] { put_rows(database, "t", {{"key", "worker's"}}); }).succeeds());
                EXPECT_EQ(value_in(database), "worker's");
              }).succeeds());
}

TEST_F(HandingBetweenUsers, AProgramWhoseMainThreadHasEndedAnswersAndThenExitsWithItsOwnDescriptors) {
  struct Board {
    std::atomic<int> rounds;
    std::atomic<bool> may_end;
  };
  const Shared<Board> shared;
  Board* const board = &*shared;
  Child program([&] {
    become_user(alice);
    instrumented::on_step([board](std::string_view step) { board->rounds += step == "tend.round" ? 1 : 0; });
    on_exit([](int /*status*/, void* /*database*/) { _exit(fcntl(STDERR_FILENO, F_GETFD) >= 0 ? 0 : 1); },
            new Database(open()));
    std::thread([board] { std::ignore = eventually([&] { return board->may_end.load(); }); }).detach();
    std::vector<char> stack(1 << 20);  // so that it unwinds none of the test's
    ucontext_t context{};
    getcontext(&context);
    context.uc_stack = {.ss_sp = stack.data(), .ss_flags = 0, .ss_size = stack.size()};
    makecontext(
        &context, [] { pthread_exit(nullptr); }, 0);
    setcontext(&context);
  });
  ASSERT_TRUE(eventually([&] { return board->rounds >= 2; }));
  as(bob, [&] { EXPECT_EQ(open().attachments().size(), 2U); });
  board->may_end = true;
  EXPECT_TRUE(program.succeeds());
}
#endif

}  // namespace
}  // namespace wharf::test
