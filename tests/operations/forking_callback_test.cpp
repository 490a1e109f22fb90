// A child that is forked in a callback may return from it or throw, and the parent's call goes on.
#include <sys/wait.h>

#include "operations/fixture.h"

namespace wharf::test {
namespace {

class ForkingCallback : public Api {
 protected:
  struct NoHelper {};
  using Call = std::function<void(const std::function<void()>& callback)>;

  ForkingCallback() {
    load(numbered_rows(200, 500));
    backup(db(), fs::path(backup_), {.pace = full_speed});
  }

  // Forks in every run of the callback.
  static void expect_survives(
      const Call& call, const std::function<void()>& check = [] {}) {
    for (const bool throws : {false, true}) {
      const pid_t parent = getpid();
      int forks = 0;
      const auto callback = [&] {
        const pid_t child = fork();
        ASSERT_GE(child, 0);
        if (child == 0) {
          alarm(patience.count());
          if (throws) throw NoHelper{};
          return;
        }
        int status = 0;
        waitpid(child, &status, 0);
        EXPECT_TRUE(WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) << "the child's status is " << status;
        ++forks;
      };
      bool is_right = false;
      try {
        call(callback);
      } catch (const NoHelper&) {
        is_right = true;
      } catch (const Error& error) {
        if (getpid() == parent) throw;
        is_right = !throws && error.code() == Errc::invalid_argument;
      }
      if (getpid() != parent) raise(is_right ? SIGKILL : SIGTERM);
      EXPECT_GT(forks, 0);
      check();
    }
  }

  static OnProgress progress(const std::function<void()>& callback) {
    return [&](const Progress&) { callback(); };
  }

  ReadBytes reader(const std::function<void()>& callback) const {
    return [&, rest = read_file(backup_)](std::span<char> buffer) mutable {
      callback();
      const size_t size = rest.copy(buffer.data(), buffer.size());
      rest.erase(0, size);
      return size;
    };
  }

  const std::string backup_ = path() + ".backup", copy_ = path() + ".copy";
  const std::function<void()> check_copy_ = [this] {
    EXPECT_EQ(contents_of(copy_), contents_of(db().snapshot()));
    fs::remove(copy_);
  };
};

TEST_F(ForkingCallback, InABackup) {
  expect_survives(
      [&](auto& callback) {
        backup(db(), fs::path(backup_), {.pace = {0, progress(callback)}});
      },
      [&] { verify_backup(fs::path(backup_)); });
  expect_survives([&](auto& callback) { backup(db(), [&](Bytes) { callback(); }, {.pace = full_speed}); });
}

TEST_F(ForkingCallback, InASalvage) {
  expect_survives([&](auto& callback) { salvage(path(), copy_, progress(callback)); }, check_copy_);
}

TEST_F(ForkingCallback, InARestore) {
  expect_survives([&](auto& callback) { restore({backup_}, copy_, {.on_progress = progress(callback)}); },
                  check_copy_);
  expect_survives([&](auto& callback) { restore(reader(callback), copy_); }, check_copy_);
}

TEST_F(ForkingCallback, InAVerification) {
  expect_survives([&](auto& callback) { verify_backup(fs::path(backup_), progress(callback)); });
  expect_survives([&](auto& callback) { verify_backup(reader(callback)); });
}

TEST_F(ForkingCallback, InACompaction) {
  const Rows before = rows();
  expect_survives(
      [&](auto& callback) {
        compact(db(), {.pace = {0, progress(callback)}});
      },
      [&] { EXPECT_EQ(rows(), before); });
}

TEST_F(ForkingCallback, InACheck) {
  expect_survives([&](auto& callback) { EXPECT_EQ(check(db(), {0, progress(callback)}).rows, 200); });
}

}  // namespace
}  // namespace wharf::test
