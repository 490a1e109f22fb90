#include "fixture.h"

#include <fstream>
#include <iostream>
#include <nlohmann/json.hpp>
#include <thread>

#include "api/state.h"
#include "formats/points.h"
#include "formats/times.h"
#include "wharf/operations.h"

namespace wharf::archive::test {
namespace {

using namespace std::chrono_literals;

// After all that has happened, and before whatever the caller does next.
std::string mark_time() {
  const FeedTime time = std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now()) + 1ms;
  std::this_thread::sleep_until(time);
  return cli::time_text(time);
}

}  // namespace

std::string expect_command(const Words& words, int status, const std::string& says) {
  Words all{WHARF_COMMAND};
  all.insert(all.end(), words.begin(), words.end());
  const Finished finished = run(all);
  EXPECT_EQ(finished.status, status) << testing::PrintToString(words) << ": " << finished.output;
  EXPECT_THAT(finished.output, HasSubstr(says));
  return finished.output;
}

namespace {

std::string bare_point_of(Database& database) {
  const Handle::LanePtr lane = Database::State::engine_behind(database).handle().lane();
  lane->pin(Start::durable);
  return cli::point_text(lane->point());
}

}  // namespace

State::State(Database& database) {
  for (Point before, after{0, 1}; before != after;) {  // a handle tidies up after large work by itself
    before = database.snapshot().point();
    time = mark_time();
    const Position ordered = database.stats().ordered;
    await("a flush", [&] { return database.snapshot().position() >= ordered; });
    Snapshot snapshot = database.snapshot();
    point = cli::point_text(snapshot.point());
    bare_point = bare_point_of(database);
    after = database.snapshot().point();
    position = snapshot.position();
    rows = digest_of_rows(snapshot);
  }
}

Relay::Relay(const std::string& database, const std::string& place, const Words& options)
    : process_([&] {
        Words words{WHARF_RELAY, database, "--archive", place};
        if (std::ranges::count(options, "--archive-every") == 0) words.emplace_back("--archive-every=20ms");
        words.insert(words.end(), options.begin(), options.end());
        execute_into(directory_.file("log"), words);
      }) {}

Relay::~Relay() {
  if (testing::Test::HasFailure() || std::uncaught_exceptions() > 0)
    std::cerr << "An archiver's log:\n" << log();
}

void Relay::stop() {
  await("the archiver to start", [&] { return !log().empty(); });
  process_.signal(SIGTERM);
  process_.join();
  EXPECT_TRUE(process_.has_succeeded()) << process_.ending();
}

Database& Archive::database() {
  return database_ ? *database_ : database_.emplace(create_small(path_));
}

State Archive::write(int count) {
  workload_.write(database(), count);
  return State(database());
}

void Archive::await_status(const std::string& says, int status) const {
  await("the status to say: " + says, [&] {
    const Finished finished = run({WHARF_COMMAND, "archive", "status", path_});
    return finished.status == status && finished.output.find(says) != std::string::npos;
  });
}

void Archive::await_archived() const {
  const std::string time = mark_time();
  await("the archive to reach " + time, [&] {
    const Finished finished = run({WHARF_COMMAND, "archive", "status", path_, "--json"});
    return finished.status == 0 && nlohmann::json::parse(finished.output)["archives"][0]["time"] >= time;
  });
}

Words Archive::restoring(const std::string& until) const {
  Words words{"restore", restored_, "--replace", "--archive", place_, "--until", until};
  words.insert(words.end(), restore_options_.begin(), restore_options_.end());
  return words;
}

void Archive::expect_restores(const std::string& until, const State& state) const {
  fs::remove(restored_);
  expect_command(restoring(until), 0, state.point);
  Database restored = Database::open(restored_, {.read_only = true});
  Snapshot snapshot = restored.snapshot();
  EXPECT_EQ(cli::point_text(snapshot.point()), state.point) << until;
  EXPECT_EQ(digest_of_rows(snapshot), state.rows) << until;
  EXPECT_EQ(check(restored, {.bytes_per_second = 0}).damage.size(), 0U) << until;
}

void Archive::expect_restores(const State& state) const {
  expect_restores(state.time, state);
  expect_restores(state.point, state);
}

std::vector<std::string> Archive::files_in(const std::string& folder) const {
  std::vector<std::string> files;
  std::error_code absent;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(place_ + "/" + folder, absent)) {
    if (entry.is_regular_file()) files.push_back(entry.path());
  }
  std::ranges::sort(files);
  return files;
}

void spoil(const std::string& file) {
  std::string bytes = file_text(file);
  bytes.at(bytes.size() / 2) ^= 1;
  std::ofstream(file) << bytes;
}

}  // namespace wharf::archive::test
