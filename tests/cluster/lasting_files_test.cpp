// A file's name outlasts a power cut only once its directory has been synced.
#include <sched.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>

#include "etcd_server.h"
#include "host/state_directory.h"
#include "net/tls.h"
#include "refusals.h"

namespace {

namespace fs = std::filesystem;

thread_local std::vector<std::string>* synced_paths = nullptr;

}  // namespace

// In place of the C library's.
extern "C" int fsync(int fd) {
  if (synced_paths != nullptr)
    synced_paths->push_back(fs::read_symlink("/proc/self/fd/" + std::to_string(fd)));
  return static_cast<int>(syscall(SYS_fsync, fd));
}

extern "C" int fdatasync(int fildes) {
  return fsync(fildes);
}

namespace wharf::cluster::test {
namespace {

using testing::ElementsAre;

class LastingFiles : public testing::Test {
 protected:
  static std::vector<std::string> synced_by(const std::function<void()>& work) {
    std::vector<std::string> paths;
    synced_paths = &paths;
    EXPECT_NO_THROW(work());
    synced_paths = nullptr;
    return paths;
  }

  wharf::test::TempDir directory_;
  std::string folder_ = fs::canonical(directory_.path());
  std::string key_ = folder_ + "/key";
};

TEST_F(LastingFiles, AKeyFileIsSyncedWithItsName) {
  EXPECT_THAT(synced_by([&] { create_key_file(key_); }), ElementsAre(key_, folder_));
}

TEST_F(LastingFiles, AKeyFileThatCannotBeWrittenDoesNotKeepItsName) {
  wharf::test::Process child([&] {
    std::signal(SIGXFSZ, SIG_IGN);
    const rlimit ten_bytes{10, 10};
    setrlimit(RLIMIT_FSIZE, &ten_bytes);
    _exit(refusal_of([&] { create_key_file(key_); }).find("File too large") != std::string::npos ? 0 : 1);
  });
  child.join();
  EXPECT_TRUE(child.has_succeeded());
  EXPECT_FALSE(fs::exists(key_));
}

TEST_F(LastingFiles, ARelaysFolderIsSyncedWithItsNameAndAfterARemoval) {
  StateDirectory state_dir(folder_ + "/yard.db");
  EXPECT_THAT(synced_by([&] { EXPECT_TRUE(state_dir.try_lock()); }), ElementsAre(folder_));
  state_dir.claim_name("a", "a:1");
  std::ofstream(state_dir.directory() / "standby-b") << "b:1";
  EXPECT_THAT(synced_by([&] { state_dir.claim_name("a", "a:1"); }), ElementsAre(state_dir.directory()));
}

// A copy of a mounted disk's image is what a power cut would leave. The journal is written only when a sync asks for it.
class PowerCut : public LastingFiles {
 protected:
  static bool runs(const std::string& command) { return std::system(command.c_str()) == 0; }

  bool mount_disk() const {
    return unshare(CLONE_NEWNS) == 0 && mount("", "/", "", MS_REC | MS_PRIVATE, nullptr) == 0 &&
           chdir(folder_.c_str()) == 0 &&
           runs(
               "mkdir -p disk left && mkfs.ext4 -qF image 16M >/dev/null && mount -o loop,commit=600 image "
               "disk");
  }

  // `work` changes disk/, and `is_kept` looks at left/.
  void expect_to_outlast_cut(const std::function<void()>& work, const std::function<bool()>& is_kept) const {
    const auto holds_in_child = [](const std::function<bool()>& test) {
      wharf::test::Process child([&] { _exit(test() ? 0 : 1); });
      child.join();
      return child.has_succeeded();
    };
    if (!holds_in_child([&] { return mount_disk() && runs("umount disk && rm image"); }))
      GTEST_SKIP() << "ext4 cannot be mounted here";
    EXPECT_TRUE(holds_in_child([&] {
      if (!mount_disk()) return false;
      work();
      return runs("cp image copy && mount -o loop copy left") && is_kept();
    }));
  }
};

TEST_F(PowerCut, LeavesANewKeyFileWhole) {
  expect_to_outlast_cut([] { create_key_file("disk/key"); }, [] { return runs("cmp disk/key left/key"); });
}

TEST_F(PowerCut, LeavesARelaysNewFolder) {
  expect_to_outlast_cut([] { std::ignore = StateDirectory("disk/db").try_lock(); },
                        [] { return fs::is_directory(StateDirectory("left/db").directory()); });
}

TEST_F(PowerCut, BringsBackNoFileThatARelayRemoved) {
  const auto work = [] {
    StateDirectory state_dir("disk/db");
    std::ignore = state_dir.try_lock();
    std::ofstream(state_dir.directory() / "standby-b") << "b:1";
    std::ignore = runs("sync -f disk");
    state_dir.claim_name("a", "a:1");
  };
  expect_to_outlast_cut(work, [] {
    const StateDirectory state_dir("left/db");
    return state_dir.record().get().old_hosts.contains("b") &&
           !fs::exists(state_dir.directory() / "standby-b");
  });
}

}  // namespace
}  // namespace wharf::cluster::test
