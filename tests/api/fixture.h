// What the API's tests share.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <csignal>
#include <functional>
#include <map>
#include <memory_resource>
#include <mutex>
#include <string>

#include "platform/instrumented/hooks.h"
#include "support/child.h"
#include "support/temp_dir.h"
#include "wharf/wharf.h"

namespace wharf::test {

using Rows = std::map<std::string, std::string>;

std::string key_of(uint64_t number);  // in numeric order
std::string counter(int64_t value);
int64_t counter_in(Snapshot& snapshot, Table table, Bytes key);  // 0 if absent
std::string patterned(size_t size, uint64_t seed);
Rows numbered_rows(uint64_t count, size_t value_bytes, uint64_t seed = 0);
Rows rows_of(Snapshot& snapshot, Table table, const Range& range = {});
void put_all(Transaction& transaction, Table table, const Rows& rows);
Options tiny_options();

// Matches a callable that throws an Error with that code, and with `text` in its message.
inline auto FailsWith(Errc code, const std::string& text = "") {
  return testing::Throws<Error>(testing::AllOf(testing::Property(&Error::code, code),
                                               testing::Property(&Error::what, testing::HasSubstr(text))));
}

// Whether `action` returned. It may instead be refused or meet damage; any other error fails the test.
bool works(const std::function<void()>& action);

// A new database with one table. Afterwards, every page must be accounted for and no hidden tree left.
class Api : public testing::Test {
 protected:
  explicit Api(Options options = {});
  ~Api() override;
  void TearDown() override;

  Database& db() { return database_.value(); }
  std::string path() const { return dir_.file(); }
  void reopen();
  void load(const Rows& rows);
  void put(Bytes key, Bytes value);
  Rows rows();
  size_t hidden_trees();  // after checking the whole file

  uint64_t times_reached(const std::string& step);
  // Calls `action` once, when this process next reaches the step.
  void at_step(const std::string& step, std::function<void()> action);
  // A child that has run `body` up to the step and is stopped there.
  std::unique_ptr<Child> stopped_at(const std::string& step, const std::function<void()>& body);

  Options options_;
  Table table_;

 private:
  void on_step(std::string_view step);

  TempDir dir_;
  // Counting a step must not call operator new, which some tests make fail. Steps are named by literals.
  std::array<std::byte, 1 << 14> counts_bytes_{};
  std::pmr::monotonic_buffer_resource counts_memory_{counts_bytes_.data(), counts_bytes_.size()};
  std::pmr::map<std::string_view, uint64_t> reached_{&counts_memory_};
  std::map<std::string, std::function<void()>, std::less<>> actions_;
  std::optional<Database> database_;
};

class TinyApi : public Api {
 protected:
  TinyApi() : Api(tiny_options()) {}
};

}  // namespace wharf::test
