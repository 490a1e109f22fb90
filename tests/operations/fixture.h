// What the tests of operations and of everyday trouble share.
#pragma once

#include <filesystem>
#include <thread>

#include "api/fixture.h"
#include "wharf/operations.h"

namespace wharf::test {

namespace fs = std::filesystem;

using Contents = std::map<std::string, Rows>;  // by table

inline const Pace full_speed{.bytes_per_second = 0};

Contents contents_of(Snapshot snapshot);
Contents contents_of(const std::string& path, const Options& options = {.read_only = true});
void put_rows(Database database, const std::string& table, const Rows& rows);
void expect_sound(Database database);
// A length of that database's main file, without what it keeps for its log (checkpoint/headroom.h).
uint64_t less_headroom(uint64_t file_bytes, const std::string& path);

std::string read_file(const std::string& path);
void write_file(const std::string& path, const std::string& bytes);
void overwrite(const std::string& path, uint64_t offset, const std::string& bytes);
// Overwrites the start of `text` wherever the file has it, so in both copies of a log.
void spoil_every(const std::string& path, const std::string& text);
// Puts zeros in that sector of both copies of a log, as a torn write leaves them in a new segment.
void tear_log_at(const std::string& log, uint64_t offset, uint32_t segment_bytes);
void copy_database(const std::string& from, const std::string& to);  // with its side files
// Leads to the shared memory of a database that is open.
std::string memory_path(const std::string& path);

// Runs `body` on a database in a child that then exits without closing it.
void crash_after(const std::string& path, const Options& options, const std::function<void(Database&)>& body);
// A child that has run `body` up to a named step, and is stopped there.
std::unique_ptr<Child> stop_child_at(const std::string& step, const std::function<void()>& body);
// A child that has run `body` up to its call of `idle`, which lasts until it is resumed. Its other threads go on.
std::unique_ptr<Child> idle_child(const std::function<void(const std::function<void()>& idle)>& body);

// A child that moves money between accounts and rewrites values of all sizes until it is destroyed.
class BusyWriter {
 public:
  BusyWriter(const std::string& path, const Options& options, uint64_t seed);

  static void expect_balanced(const Contents& contents);

 private:
  Child child_;
};

void await_commits(Database& database, uint64_t count);

// A read-only handle that is refused write access to the files.
Database open_as_onlooker(const std::string& path, Options options = {});

// Whether this process may have mounts of its own, and may become another user.
bool may_mount();
bool may_change_user();
// In a child only.
void enter_private_mounts();
void become_user(int id);

}  // namespace wharf::test
