// A file's name outlasts a power cut only once its directory has been synced.
#include <sys/resource.h>
#include <sys/syscall.h>

#include <csignal>

#include "etcd_server.h"
#include "host/home.h"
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
  Home home(folder_ + "/yard.db");
  EXPECT_THAT(synced_by([&] { EXPECT_TRUE(home.try_lock()); }), ElementsAre(folder_));
  home.replace("etcd", "text");
  EXPECT_THAT(synced_by([&] { home.remove("etcd"); }), ElementsAre(home.directory()));
}

}  // namespace
}  // namespace wharf::cluster::test
