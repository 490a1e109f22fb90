#include "operations/fixture.h"

#include <grp.h>
#include <sched.h>
#include <sys/fsuid.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <cstring>
#include <fstream>
#include <random>

#include "attach/handover.h"
#include "base/scope_exit.h"
#include "checkpoint/headroom.h"
#include "handle/handle.h"
#include "log/second_copy.h"

namespace wharf::test {
namespace {

constexpr uint64_t accounts = 50;

bool try_private_mounts() {
  return unshare(CLONE_NEWNS) == 0 && mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0;
}

bool try_become_user(int id) {
  return setgroups(0, nullptr) == 0 && setgid(id) == 0 && setuid(id) == 0;
}

}  // namespace

Contents contents_of(Snapshot snapshot) {
  Contents contents;
  for (const std::string& name : snapshot.table_names()) {
    contents[name] = rows_of(snapshot, snapshot.find_table(name).value_or(Table{}));
  }
  return contents;
}

Contents contents_of(const std::string& path, const Options& options) {
  return contents_of(Database::open(path, options).snapshot());
}

void put_rows(Database database, const std::string& table, const Rows& rows) {
  database.update(
      [&](Transaction& transaction) { put_all(transaction, transaction.create_table(table), rows); });
}

void expect_sound(Database database) {
  for (const Damage& damage : check(database, full_speed).damage) ADD_FAILURE() << damage.cause;
}

uint64_t less_headroom(uint64_t file_bytes, const std::string& path) {
  const Handle handle(path, {.read_only = true, .read_alone_if_full = true});
  return file_bytes - std::min(file_bytes, headroom_bytes(handle.log().region()));
}

std::string read_file(const std::string& path) {
  std::string bytes(fs::file_size(path), 0);
  std::ifstream(path, std::ios::binary).read(bytes.data(), std::ssize(bytes));
  return bytes;
}

void write_file(const std::string& path, const std::string& bytes) {
  std::ofstream(path, std::ios::binary) << bytes;
}

void overwrite(const std::string& path, uint64_t offset, const std::string& bytes) {
  std::fstream(path, std::ios::binary | std::ios::in | std::ios::out).seekp(static_cast<int64_t>(offset))
      << bytes;
}

void spoil_every(const std::string& path, const std::string& text) {
  const std::string bytes = read_file(path);
  ASSERT_NE(bytes.find(text), std::string::npos) << path << " lacks " << text;
  for (size_t at = bytes.find(text); at != std::string::npos; at = bytes.find(text, at + 1))
    overwrite(path, at, {static_cast<char>(~text[0])});
}

void tear_log_at(const std::string& log, uint64_t offset, uint32_t segment_bytes) {
  for (const uint64_t place : {offset, other_copy(offset, segment_bytes)})
    overwrite(log, place - place % disk_sector_bytes, std::string(disk_sector_bytes, 0));
}

// A handle that is open may finish a checkpoint in the background, and then reuse log that the copy needs.
void copy_database(const std::string& from, const std::string& to) {
  ASSERT_TRUE(eventually([&] {
    for (const char* suffix :
         {"-note", "", "-commits"}) {  // so that no file knows of more than the log holds
      fs::remove(to + suffix);
      if (fs::exists(from + suffix)) write_file(to + suffix, read_file(from + suffix));
    }
    return !fs::exists(from) || read_file(from) == read_file(to);
  }));
}

std::string memory_path(const std::string& path) {
  const platform::File main = platform::File::open(path, platform::Access::read).value();
  const platform::Holder holder =
      Handover(main, std::nullopt, false).find_holder([](auto /*any*/) { return true; }).value();
  return concat("/proc/", holder.process, "/fd/", holder.descriptor);
}

// Root gives up its rights to files, on this thread alone. Any other user takes them away from the file.
Database open_as_onlooker(const std::string& path, Options options) {
  constexpr uid_t nobody = 65'534;
  const bool is_root = geteuid() == 0;
  const fs::perms mode = fs::status(path).permissions();
  fs::permissions(fs::path(path).parent_path(), fs::perms{0055}, fs::perm_options::add);
  is_root ? void(setfsuid(nobody)) : fs::permissions(path, mode & ~fs::perms{0222});
  const ScopeExit undo([&]() noexcept { is_root ? void(setfsuid(0)) : fs::permissions(path, mode); });
  options.read_only = true;
  return Database::open(path, options);
}

void crash_after(const std::string& path, const Options& options,
                 const std::function<void(Database&)>& body) {
  Child child([&] {
    Database database = Database::open(path, options);
    body(database);
    _exit(testing::Test::HasFailure() ? 1 : 0);
  });
  ASSERT_TRUE(child.succeeds());
}

std::unique_ptr<Child> idle_child(const std::function<void(const std::function<void()>&)>& body) {
  const Shared<std::atomic<bool>> is_idle;
  auto child = std::make_unique<Child>([&] {
    sigset_t resumed;
    sigemptyset(&resumed);
    sigaddset(&resumed, SIGCONT);
    pthread_sigmask(SIG_BLOCK, &resumed, nullptr);
    body([&] {
      *is_idle = true;
      int number = 0;
      sigwait(&resumed, &number);
    });
  });
  if (!eventually([&] { return *is_idle || child->poll(); }) || !*is_idle)
    throw std::runtime_error("the child never came to idle");
  return child;
}

std::unique_ptr<Child> stop_child_at(const std::string& step, const std::function<void()>& body) {
  auto child = std::make_unique<Child>([&] {
    static std::atomic_flag has_stopped;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    instrumented::on_step([step](std::string_view reached) {
      if (reached == step && !has_stopped.test_and_set()) raise(SIGSTOP);
    });
    body();
  });
  if (!child->stops()) throw std::runtime_error("the child never reached " + step);
  return child;
}

BusyWriter::BusyWriter(const std::string& path, const Options& options, uint64_t seed)
    : child_([&] {
        prctl(PR_SET_PDEATHSIG, SIGKILL);
        Database database = Database::open(path, options);
        const Table money = database.table("money");
        const Table notes = database.table("notes");
        for (std::mt19937_64 random(seed);; std::this_thread::sleep_for(std::chrono::microseconds(100))) {
          const std::array keys = {key_of(random() % accounts), key_of(random() % accounts)};
          const std::string note = patterned(random() % (random() % 8 == 0 ? 9000 : 100), seed);
          database.update([&](Transaction& transaction) {
            transaction.put(money, keys[0], counter(counter_in(transaction, money, keys[0]) - 1));
            transaction.put(money, keys[1], counter(counter_in(transaction, money, keys[1]) + 1));
            transaction.put(notes, keys[0], note);
          });
        }
      }) {}

void BusyWriter::expect_balanced(const Contents& contents) {
  int64_t sum = 0;
  for (const auto& [key, value] : contents.at("money")) {
    int64_t balance = 0;
    std::memcpy(&balance, value.data(), sizeof balance);
    sum += balance;
  }
  EXPECT_EQ(sum, 0);
}

void await_commits(Database& database, uint64_t count) {
  const uint64_t wanted = database.stats().commits + count;
  while (database.stats().commits < wanted) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

bool may_mount() {
  const TempDir dir;
  return Child([&] {
           _exit(try_private_mounts() && mount("none", dir.path().c_str(), "tmpfs", 0, nullptr) == 0 ? 0 : 1);
         })
      .succeeds();
}

bool may_change_user() {
  return Child([] { _exit(geteuid() == 0 && try_become_user(4001) ? 0 : 1); }).succeeds();
}

void enter_private_mounts() {
  if (!try_private_mounts()) throw std::runtime_error("cannot have mounts of its own");
}

void become_user(int id) {
  if (!try_become_user(id)) throw std::runtime_error("cannot become another user");
}

}  // namespace wharf::test
