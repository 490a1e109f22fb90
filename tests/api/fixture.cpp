#include "api/fixture.h"

#include <pthread.h>

#include "handle/handle.h"
#include "tree/catalog.h"
#include "tree/check.h"

namespace wharf::test {
namespace {

// The engine's own threads reach steps too, so a fork must wait until none of them holds this.
std::mutex steps_mutex;
[[maybe_unused]] const int is_held_through_forks =
    pthread_atfork([] { steps_mutex.lock(); }, [] { steps_mutex.unlock(); }, [] { steps_mutex.unlock(); });

}  // namespace

std::string key_of(uint64_t number) {
  const std::string digits = std::to_string(number);
  return "key" + std::string(8 - digits.size(), '0') + digits;
}

std::string counter(int64_t value) {
  return {bytes_of(value).data(), sizeof value};
}

int64_t counter_in(Snapshot& snapshot, Table table, Bytes key) {
  const auto value = snapshot.peek(table, key);
  return value ? wharf::load<int64_t>(value->data()) : 0;
}

std::string patterned(size_t size, uint64_t seed) {
  std::string bytes(round_up(size, sizeof seed), '\0');
  for (size_t i = 0; i < bytes.size(); i += sizeof seed)
    store(&bytes[i], (seed * 1000003 + i + 1) * 0x9E3779B97F4A7C15);
  bytes.resize(size);
  return bytes;
}

Rows numbered_rows(uint64_t count, size_t value_bytes, uint64_t seed) {
  Rows rows;
  for (uint64_t i = 0; i < count; ++i)
    rows.emplace_hint(rows.end(), key_of(i), patterned(value_bytes, seed + i));
  return rows;
}

Rows rows_of(Snapshot& snapshot, Table table, const Range& range) {
  Rows rows;
  for (auto [key, value] : snapshot.scan(table, range)) rows.emplace_hint(rows.end(), key, value);
  return rows;
}

void put_all(Transaction& transaction, Table table, const Rows& rows) {
  for (const auto& [key, value] : rows) transaction.put(table, key, value);
}

Options tiny_options() {
  return {.geometry = Geometry::tiny()};
}

bool works(const std::function<void()>& action) {
  try {
    action();
    return true;
  } catch (const Error& error) {
    EXPECT_THAT(error.code(), testing::AnyOf(Errc::corrupt, Errc::incompatible)) << error.what();
    return false;
  }
}

Api::Api(Options options) : options_(std::move(options)) {
  instrumented::on_step([this](std::string_view step) { on_step(step); });
  reopen();
  table_ = db().table("main");
}

Api::~Api() {
  database_.reset();
  instrumented::on_step(nullptr);
  instrumented::take_unusual_paths(0);
  instrumented::always_choose(nullptr);
}

void Api::TearDown() {
  if (HasFailure()) return;
  db().checkpoint();
  EXPECT_EQ(hidden_trees(), 0);
}

void Api::reopen() {
  database_.reset();
  database_ = Database::open(path(), options_);
}

void Api::load(const Rows& rows) {
  db().update([&](Transaction& transaction) { put_all(transaction, table_, rows); });
}

void Api::put(Bytes key, Bytes value) {
  db().update([&](Transaction& transaction) { transaction.put(table_, key, value); });
}

Rows Api::rows() {
  Snapshot snapshot = db().snapshot();
  return rows_of(snapshot, table_);
}

size_t Api::hidden_trees() {
  Handle handle(path(), options_);
  const Handle::LanePtr lane = handle.lane();
  lane->pin(Start::ordered);
  for (const tree::Damage& damage : tree::check(*lane).damage) {
    ADD_FAILURE() << "page " << damage.page << " of " << damage.owner << ": " << damage.cause;
  }
  return tree::list_hidden(*lane).size();
}

// Only the steps that tests ask about count.
void Api::on_step(std::string_view step) {
  if (!step.starts_with("txn.") && !step.starts_with("locks.") && !step.starts_with("exclusive.") &&
      !step.starts_with("feed.") && !step.starts_with("restore.") && !step.starts_with("checksum_sets.") &&
      step != "read.mid_copy" && step != "flush.before_sync" && step != "log.mapped" &&
      step != "commit.rehearsed" && step != "commit.after_order" && step != "commit.part_kept" &&
      step != "versions.short_cut" && step != "read.image_among_many" && step != "interactive.awaits_flush")
    return;
  std::unique_lock lock(steps_mutex);
  ++reached_[step];
  const auto found = actions_.find(step);
  if (found == actions_.end()) return;
  const auto action = actions_.extract(found);
  lock.unlock();
  action.mapped()();
}

uint64_t Api::times_reached(const std::string& step) {
  const std::lock_guard lock(steps_mutex);
  const auto found = reached_.find(step);
  return found == reached_.end() ? 0 : found->second;
}

void Api::at_step(const std::string& step, std::function<void()> action) {
  const std::lock_guard lock(steps_mutex);
  actions_[step] = std::move(action);
}

std::unique_ptr<Child> Api::stopped_at(const std::string& step, const std::function<void()>& body) {
  auto child = std::make_unique<Child>([&] {
    at_step(step, [] { raise(SIGSTOP); });
    body();
  });
  if (!child->stops()) throw std::runtime_error("the child never reached " + step);
  return child;
}

}  // namespace wharf::test
