// What a program may do to its own process without being stopped or killed for it.
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <fstream>
#include <set>

#include "files/pending_file.h"
#include "operations/fixture.h"
#include "platform/calls.h"
#include "platform/faults.h"
#include "platform/linux/affinity.h"
#include "platform/linux/description.h"

namespace wharf::test {
namespace {

using platform::Access;
using platform::File;

class HostProgram : public testing::Test {
 protected:
  static void in_child(const std::function<void()>& body) {
    Child child(body);
    EXPECT_TRUE(child.succeeds()) << child.ending();
  }

  const TempDir dir_;
};

// A library of fibers copies a stack away, and gives its place to another.
TEST_F(HostProgram, MaySwapItsStackOutWhileAFileIsSentToTheDisk) {
  in_child([&] {
    constexpr size_t stack_bytes = 64 << 10, pieces = 32;
    void* stack = mmap(nullptr, stack_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    std::atomic<bool> is_swapped_out = false;
    std::atomic<size_t> sent = 0;
    calls.on_write_back = [&](int, off_t, unsigned flags) {
      EXPECT_TRUE(eventually([&] { return is_swapped_out.load(); }));
      if (flags == SYNC_FILE_RANGE_WRITE) ++sent;
    };
    auto* pending = new (stack) PendingFile(dir_.file(), std::span<const File* const>());
    pending->write(0, std::string(pieces * PacedWriter::piece_bytes, 'x'));
    mprotect(stack, stack_bytes, PROT_NONE);
    is_swapped_out = true;
    EXPECT_TRUE(eventually([&] { return sent == pieces; }));
    mprotect(stack, stack_bytes, PROT_READ | PROT_WRITE);
    std::destroy_at(pending);
  });
}

TEST_F(HostProgram, MayFakeItsClock) {
  in_child([] {
    calls.clock_shift = 1'000'000;
    const platform::Atomic<uint32_t> word{};
    const platform::Nanos began = platform::now();
    platform::futex_wait(word, 0, platform::millisecond);
    calls.clock_shift = -1'000'000;
    EXPECT_GT(platform::now(), began);
  });
}

TEST_F(HostProgram, IsNotTakenToHaveEndedIfAFilterRefusesTheQuestion) {
  in_child([] {
    std::array<sock_filter, 4> steps = {{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_get_robust_list, 0, 1),
                                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog filter{steps.size(), steps.data()};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter);
    EXPECT_FALSE(platform::main_thread_has_ended());
  });
}

// An increment that replaces a backup looks at every file beside it. Closing one would drop the program's lock on it.
TEST_F(HostProgram, KeepsItsLocksAndReusesABackupsNameInAnOldContainer) {
  in_child([] {
    constexpr uint32_t close_range = 436;
    std::array<sock_filter, 5> steps = {{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, close_range, 1, 0),
                                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_unshare, 0, 1),
                                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
    const sock_fprog filter{steps.size(), steps.data()};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter);
    const TempDir dir;
    write_file(dir.file("own"), std::string(1000, 'x'));
    struct flock lock {
      .l_type = F_WRLCK
    };
    const int own = open(dir.file("own").c_str(), O_RDWR);
    ASSERT_EQ(fcntl(own, F_SETLK, &lock), 0);
    Database database = Database::open(dir.file());
    for (const char* week : {"first", "second"}) {
      put_rows(database, "t", {{week, "v"}});
      backup(database, dir.file("monday"), {.since = backup(database, dir.file("sunday")).next_since});
    }
    ASSERT_EQ(fcntl(own, F_OFD_GETLK, &lock), 0);
    EXPECT_EQ(lock.l_type, F_WRLCK);
  });
}

// Whether it could be made real-time, on one core.
bool take_a_core() {
  cpu_set_t core{};
  CPU_SET(sched_getcpu(), &core);
  const sched_param lowest{.sched_priority = 1};
  return sched_setaffinity(0, sizeof core, &core) == 0 && sched_setscheduler(0, SCHED_FIFO, &lowest) == 0;
}

TEST_F(HostProgram, MayKeepACoreForARealTimeThread) {
  if (platform::count_allowed_cores() < 2 || platform::has_call_filter())
    GTEST_SKIP() << "no thread can be moved";
  if (!Child([] { _exit(take_a_core() ? 0 : 1); }).succeeds()) GTEST_SKIP() << "real time is refused here";
  in_child([] {
    ASSERT_TRUE(take_a_core());
    const platform::Thread thread([taken = sched_getcpu()] { EXPECT_NE(sched_getcpu(), taken); });
  });
}

TEST_F(HostProgram, LetsOthersUseItsCoreWhileItPollsInRealTime) {
  if (!Child([] { _exit(take_a_core() ? 0 : 1); }).succeeds()) GTEST_SKIP() << "real time is refused here";
  in_child([&] {
    Database database = Database::open(dir_.file());
    const Table table = database.table("rows");
    std::atomic<bool> may_sync = false;
    calls.on_sync = [&](int) { EXPECT_TRUE(eventually([&] { return may_sync.load(); })); };
    const Ticket ticket = database.update_deferred([&](Transaction& writer) { writer.put(table, "k", "v"); });
    const auto sleeps = [] {
      rusage usage{};
      getrusage(RUSAGE_THREAD, &usage);
      return usage.ru_nvcsw;
    };
    EXPECT_TRUE(take_a_core());
    const long before = sleeps();
    for (int poll = 0; poll < 100; ++poll) EXPECT_FALSE(database.poll(ticket));
    EXPECT_GE(sleeps() - before, 10);
    may_sync = true;
    database.close();
  });
}

uint64_t locked_kibibytes() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "VmLck:") {
  }
  uint64_t size = 0;
  status >> size;
  return size;
}

TEST_F(HostProgram, MayLockItsMemoryWithoutPinningAFileOrWhatReplacesIt) {
  in_child([&] {
    constexpr size_t size = 256 << 20;
    const File file = File::open(dir_.file(), Access::create).value();
    file.truncate(size);
    ASSERT_EQ(syscall(SYS_mlockall, MCL_FUTURE | MCL_ONFAULT), 0);  // a sanitizer's own does nothing
    const platform::Mapping memory = file.map(size, Access::write), guarded = file.map(size, Access::read);
    EXPECT_LT(locked_kibibytes() << 10, size / 2);
    memory.data()[1] = 'x';
    std::array<char, 2> bytes{};
    file.read(0, bytes);
    EXPECT_EQ(bytes[1], 'x');
    file.truncate(0);
    for (size_t at = 0; at < size; at += 1 << 20)
      EXPECT_EQ(guarded.data()[at], 0);  // so that all of it is replaced
    EXPECT_LT(locked_kibibytes() << 10, size / 2);
  });
}

TEST_F(HostProgram, GetsItsDescriptorsBackFromAFileSystemThatHasFailed) {
  in_child([&] {
    const auto count_descriptors = [] { return std::distance(fs::directory_iterator("/proc/self/fd"), {}); };
    const auto before = count_descriptors();
    Database database = Database::open(dir_.file());
    put_rows(database, "rows", numbered_rows(1, 1));
    calls.status_error = EIO;
    unrecorded("an error is as good an answer as any", [&] { database.close(); });
    EXPECT_THAT([&] { Database::open(dir_.file()); }, FailsWith(Errc::io));
    EXPECT_EQ(count_descriptors(), before);
  });
}

TEST_F(HostProgram, UsesOtherDatabasesWhileAnOpenIsStalledAndAForkWaitsForIt) {
  in_child([&] {
    std::atomic<bool> is_stalled = false, may_go_on = false;
    platform::Description stalled;
    const std::jthread opener([&] {
      stalled.open([&] {
        const int descriptor = open("/dev/null", O_RDONLY);
        is_stalled = true;
        EXPECT_TRUE(eventually([&] { return may_go_on.load(); }));
        return descriptor;
      });
    });
    ASSERT_TRUE(eventually([&] { return is_stalled.load(); }));
    const std::jthread forker([&] {
      EXPECT_TRUE(
          Child([&] { raise(stalled.is_open() && stalled.is_lost() ? SIGKILL : SIGTERM); }).is_killed());
    });
    put_rows(Database::open(dir_.file()), "rows", numbered_rows(1, 1));
    may_go_on = true;
  });
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
// The system calls that the committing thread makes for every commit. Taking the fewest leaves out periodic work. Also left out
// are those that start and watch the write to a quick disk, since they depend on timing.
std::optional<std::vector<uint64_t>> calls_for_a_commit(const std::string& path, bool queues) {
  const pid_t child = fork();
  if (child < 0) throw std::system_error(errno, std::generic_category(), "fork");
  if (child == 0) {
    umask(S_IWGRP | S_IWOTH);
    Database database = Database::open(path);
    const Table table = database.table("t");
    const auto body = [&](Transaction& change) {
      change.put(table, "n", counter(counter_in(change, table, "n") + 1));
    };
    for (int round = 0; round < 100; ++round) database.update(body);
    instrumented::on_step([&](std::string_view step) {
      if (queues && step == "flush.before_write" && gettid() != getpid()) sleep_forever();
    });
    if (ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) != 0 || raise(SIGSTOP) != 0) _exit(1);
    for (int round = 0; round < 21; ++round, syscall(SYS_getpgid, 0))
      queues ? database.update_deferred(body).position : database.update(body);
    _exit(0);
  }
  constexpr uint64_t cachestat = 451;
  const std::set<uint64_t> left_out = {SYS_clock_gettime, SYS_sync_file_range, SYS_prctl, cachestat};
  std::vector<std::vector<uint64_t>> rounds(1);
  for (int status = 0; waitpid(child, &status, 0) == child && WIFSTOPPED(status);) {
    ptrace(PTRACE_SETOPTIONS, child, nullptr, PTRACE_O_TRACESYSGOOD);
    __ptrace_syscall_info call{};
    ptrace(PTRACE_GET_SYSCALL_INFO, child, sizeof call, &call);
    if (call.op == PTRACE_SYSCALL_INFO_ENTRY && !left_out.contains(call.entry.nr))
      call.entry.nr == SYS_getpgid ? void(rounds.emplace_back()) : rounds.back().push_back(call.entry.nr);
    ptrace(PTRACE_SYSCALL, child, nullptr, nullptr);
  }
  rounds.pop_back();  // its exit
  return rounds.empty() ? std::nullopt : std::optional(std::ranges::min(rounds, {}, std::ranges::size));
}

TEST_F(HostProgram, ACommitThatSharesAFlushMakesNoSystemCallAndALoneOneFew) {
  const auto shared = calls_for_a_commit(dir_.file("shared"), true);
  if (!shared) GTEST_SKIP() << "tracing is not permitted here";
  EXPECT_THAT(*shared, testing::IsEmpty());
  using Numbers = std::vector<uint64_t>;
  const Numbers names = {SYS_statx, SYS_statx};  // only after a pause, which tracing may make
  const Numbers write = {SYS_prlimit64, SYS_statx, SYS_pwrite64};  // of one copy of the log, with its guards
  const Numbers look = {SYS_statx,     SYS_pread64,  SYS_pread64,  // the log is whole
                        SYS_futex,     SYS_pread64,  SYS_pread64,
                        SYS_statx,                             // the main file is still the session's own
                        SYS_fgetxattr, SYS_fgetxattr};         // their access lists
  const Numbers sync = {SYS_rt_sigaction, SYS_rt_sigprocmask,  // the note can be stored through its mapping
                        SYS_fcntl, SYS_fdatasync};
  // The look comes before a quick sync, after a slow one, and both before and after one that was expected to be quick.
  const std::vector<std::vector<Numbers>> flushes = {
      {write, write, look, sync}, {write, write, sync, look}, {write, write, look, sync, look}};
  std::vector<Numbers> expected;
  for (const std::vector<Numbers>& stages : flushes) {
    for (Numbers all : {Numbers(), names}) {
      for (const Numbers& stage : stages) all.insert(all.end(), stage.begin(), stage.end());
      expected.push_back(all);
    }
  }
  EXPECT_THAT(calls_for_a_commit(dir_.file("lone"), false).value(), testing::AnyOfArray(expected));
}
#endif

}  // namespace
}  // namespace wharf::test
