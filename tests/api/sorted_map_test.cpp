#include "txn/sorted_map.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "support/random.h"
#include "txn/arena.h"

namespace wharf::txn {
namespace {

using Model = std::map<std::string, int>;

void expect_same_entries(const SortedMap<int>& map, const Model& model) {
  ASSERT_EQ(map.size(), model.size());
  auto entry = map.begin();
  for (const auto& [key, value] : model) {
    ASSERT_TRUE(entry->first == key && entry->second == value);
    ++entry;
  }
  ASSERT_TRUE(entry == map.end());
  for (auto row = model.rbegin(); row != model.rend(); ++row) ASSERT_EQ((--entry)->first, row->first);
}

TEST(SortedMap, AgreesWithAnOrderedMapThroughChangesThatAreTakenBack) {
  struct Mark {
    Model model;
    size_t steps;
    Arena::Mark memory;
  };
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    test::Random random(seed);
    Arena arena;
    SortedMap<int> map(arena.memory());
    Model model;
    std::vector<std::function<void()>> steps;
    std::vector<Mark> marks;
    const auto keep = [&](Bytes key) { return arena.copy(key); };
    const auto on_change = [&](auto step) { steps.emplace_back(step); };
    for (int round = 0; round < 200; ++round) {
      const uint64_t choice = random.below(8), stride = random.below(5) - 2;
      uint64_t number = 11'000 + random.below(20 * round + 1), count = random.below(300);
      if (choice == 0) {
        marks.push_back({model, steps.size(), arena.mark()});
      } else if (choice == 1 && !marks.empty()) {
        for (; steps.size() > marks.back().steps; steps.pop_back()) steps.back()();
        arena.rewind(marks.back().memory);
        model = marks.back().model;
        marks.pop_back();
      } else if (choice <= 3) {
        auto entry = map.upper_bound(std::to_string(number));
        for (auto row = model.upper_bound(std::to_string(number)); count-- > 0 && row != model.end();) {
          row = model.erase(row);
          entry = map.erase(entry, on_change);
        }
      } else {
        for (; count-- > 0; number += stride) {
          const std::string key = std::to_string(number);
          ASSERT_EQ(map.find(key) != nullptr, model.contains(key));
          map.assign(key, model[key] = round, keep, on_change);
        }
      }
      ASSERT_NO_FATAL_FAILURE(expect_same_entries(map, model));
    }
  }
}

}  // namespace
}  // namespace wharf::txn
