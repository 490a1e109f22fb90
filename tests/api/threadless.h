// Tests in a process that may start no more threads.
#pragma once

#include <sys/resource.h>

#include <filesystem>

#include "api/fixture.h"
#include "platform/process.h"

namespace wharf::test {

class Threadless : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::permissions(dir_.path(), std::filesystem::perms::all);
    if (!Child(forbid_threads).succeeds()) GTEST_SKIP() << "threads cannot be forbidden here";
  }

  static void without_threads(const std::function<void()>& body) {
    EXPECT_TRUE(Child([&] {
                  forbid_threads();
                  body();
                }).succeeds());
  }

  void without_threads(const Options& options, const std::function<void(Database&, Table)>& body) {
    without_threads([&] {
      Database database = Database::open(dir_.file(), options);
      body(database, database.table("rows"));
    });
  }

  TempDir dir_;

 private:
  static void forbid_threads() {
    constexpr uid_t nobody = 65534;
    const rlimit none{};
    if (geteuid() == 0 && setuid(nobody) != 0) _exit(1);  // the limit does not bind root
    if (setrlimit(RLIMIT_NPROC, &none) != 0) _exit(1);
    try {
      const platform::Thread thread([] {});
    } catch (const Error&) {
      return;
    }
    _exit(1);
  }
};

}  // namespace wharf::test
