#include "fleet.h"

#include <fcntl.h>

#include <fstream>
#include <iostream>

#include "net/tls.h"
#include "refusals.h"

namespace wharf::cluster::test {

std::string file_text(const std::string& path) {
  std::ifstream file(path);
  return {std::istreambuf_iterator<char>(file), {}};
}

void spoil_text_in(const std::string& path, const std::string& text) {
  std::string bytes = file_text(path);
  for (size_t at = 0; (at = bytes.find(text)) != std::string::npos;) bytes[at] ^= 1;
  std::fstream(path) << bytes;
}

void execute_into(const std::string& log, const Words& words) {
  const int file = open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (file < 0 || dup2(file, STDOUT_FILENO) < 0 || dup2(file, STDERR_FILENO) < 0)
    refuse_with_errno("open " + log);
  execute(words);
}

Finished run(const Words& words) {
  const wharf::test::TempDir directory;
  wharf::test::Process process([&] { execute_into(directory.file("output"), words); });
  process.join();
  const int status = process.wait_status();
  return {WIFEXITED(status) ? WEXITSTATUS(status) : -1, file_text(directory.file("output"))};
}

Site::~Site() {
  if (testing::Test::HasFailure() || std::uncaught_exceptions() > 0 ||
      std::getenv("WHARF_SHOW_LOGS") != nullptr)
    std::cerr << "The log of " << name_ << ":\n" << file_text(directory_.file("log"));
}

std::string Site::address() const {
  return "localhost:" + Address(port_.address()).port;
}

Database Site::open() const {
  return Database::open(path(), {.create = false, .timeout = std::chrono::minutes(2)});
}

void Site::remove_database() const {
  for (const char* suffix : {"", "-commits", "-note"}) std::filesystem::remove(path() + suffix);
}

Finished Site::command(Words words) const {
  words.insert(words.begin() + 1, {path(), "--timeout", "120"});
  words.insert(words.begin(), {WHARF_COMMAND, "cluster"});
  return run(words);
}

void Site::expect_command(const Words& words, int status, const std::string& says) const {
  const Finished finished = command(words);
  EXPECT_EQ(finished.status, status) << words.front() << " on " << name_ << ": " << finished.output;
  EXPECT_THAT(finished.output, HasSubstr(says));
}

void Site::await_status(int status, const std::string& says, const Words& options) {
  Words words{"status"};
  words.insert(words.end(), options.begin(), options.end());
  Finished last{};
  try {
    await("the status of " + name_ + " to say: " + says, [&] {
      check();
      last = command(words);
      return last.status == status && last.output.find(says) != std::string::npos;
    });
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(error.what() + ("\n" + last.output));
  }
}

Words Site::relay_words() const {
  Words words{WHARF_RELAY, path(), "--key", key_file_, "--listen", port_.address()};
  if (std::ranges::count(relay_options, "--name") == 0) words.insert(words.end(), {"--name", name_});
  words.insert(words.end(), relay_options.begin(), relay_options.end());
  return words;
}

Finished Site::run_relay() const {
  return run(relay_words());
}

void Site::start() {
  relay_.emplace([&] { execute_into(directory_.file("log"), relay_words()); });
}

void Site::stop() {
  check();
  relay_.value().signal(SIGTERM);
  relay_->join();
  EXPECT_TRUE(relay_->has_succeeded()) << relay_->ending();
  relay_.reset();
}

void Site::kill() {
  check();
  relay_.reset();
}

// Another key keeps callers out, and the module keeps the relay in.
void Site::start_cut_off(const std::string& etcd_url) {
  const std::string key_file = std::exchange(key_file_, directory_.file("another key"));
  if (!std::filesystem::exists(key_file_)) create_key_file(key_file_);
  relay_.emplace([&] {
    const char* const options = std::getenv("ASAN_OPTIONS");
    setenv("ASAN_OPTIONS",
           (std::string(options == nullptr ? "" : options) + ":verify_asan_link_order=0").c_str(), 1);
    setenv("LD_PRELOAD", CUT_LINKS, 1);
    setenv("WHARF_REACHABLE_PORT", etcd_url.substr(etcd_url.rfind(':') + 1).c_str(), 1);
    execute_into(directory_.file("log"), relay_words());
  });
  key_file_ = key_file;
}

void Site::promote_while_cut_off() {
  start_cut_off();
  await_status(1, "relay     " + name_ + " at");
  expect_command({"promote", "--accept-loss"}, 0, "is the primary now");
  stop();
}

void Site::signal(int number) const {
  signal_relay(number);
  if (const std::optional<pid_t> id = fallback()) ::kill(*id, number);
}

void Site::check() {
  if (!relay_) return;
  relay_->poll();
  if (relay_->has_ended()) throw std::runtime_error("the relay of " + name_ + " " + relay_->ending());
}

size_t Site::times_logged(const std::string& words) const {
  const std::string log = file_text(directory_.file("log"));
  size_t times = 0;
  for (size_t at = 0; (at = log.find(words, at)) != std::string::npos; ++at) ++times;
  return times;
}

void Site::await_log(const std::string& words, size_t times) {
  await(name_ + " to log: " + words, [&] {
    check();
    return times_logged(words) >= times;
  });
}

void Workload::write(Database& database, int count) {
  const auto note_state = [&] {
    Snapshot snapshot = database.snapshot();
    states_.push_back(digest_of_rows(snapshot));
  };
  note_state();
  for (; count > 0; --count) {
    write_once(database);
    note_state();
  }
}

void Workload::write_once(Database& database) {
  const auto key = [&] { return std::to_string(1000 + random_.below(400)); };
  std::optional<Table> loaded = database.snapshot().find_table("loaded");
  if (loaded && !database.snapshot().scan(*loaded).first()) {
    BulkLoader loader = database.bulk_load(*loaded);
    for (int row = 1000; row < 1400; ++row) loader.append(std::to_string(row), random_.bytes(200));
    loader.commit();
    return;
  }
  Transaction transaction = database.begin();
  const Table rows = transaction.create_table("rows");
  transaction.add(transaction.create_table("counts"), "writes", 1);
  const uint64_t kind = random_.below(40);
  if (kind == 0) {
    loaded ? transaction.drop_table(*loaded) : void(transaction.create_table("loaded"));
  } else if (kind == 1) {
    const std::string first = key();
    transaction.erase(rows, Range{first, first.substr(0, 3) + "9"});
  } else if (kind == 2) {
    for (int row = 0; row < 200; ++row)
      transaction.put(rows, key(), random_.bytes(300));  // too large for one record
  } else {
    for (int row = 0; row < 3; ++row) transaction.put(rows, key(), random_.bytes(random_.scaled(1, 5000)));
  }
  transaction.commit();
}

size_t Workload::state_of(Snapshot& snapshot, size_t from) const {
  const auto found =
      std::find(states_.begin() + static_cast<ptrdiff_t>(from), states_.end(), digest_of_rows(snapshot));
  if (found != states_.end()) return found - states_.begin();
  throw std::runtime_error("commit " + std::to_string(snapshot.point().number) +
                           " has rows that the primary never had, or had before state " +
                           std::to_string(from));
}

void Workload::await_newest(Site& standby) const {
  await(standby.name() + " to be copied", [&] {
    standby.check();
    return std::filesystem::exists(standby.path());
  });
  Database database = standby.open();
  size_t state = 0;
  await(standby.name() + " to catch up", [&] {
    standby.check();
    Snapshot snapshot =
        database.role().by_quorum ? database.snapshot() : database.snapshot(Freshness::local());
    state = state_of(snapshot, state);
    return states_[state] == states_.back();
  });
}

uint64_t digest_of_rows(Snapshot& snapshot) {
  const std::hash<std::string_view> hash;
  uint64_t digest = 0;
  for (const std::string& name : snapshot.table_names()) {
    digest = wharf::test::mix(digest, hash(name));
    for (const auto [key, value] : snapshot.scan(snapshot.find_table(name).value()))
      digest = wharf::test::mix(digest, hash(key), hash(value));
  }
  return digest;
}

Database create_small(const std::string& path) {
  return Database::open(path, {.timeout = std::chrono::minutes(2), .geometry = Geometry::tiny()});
}

}  // namespace wharf::cluster::test
