// Seeded random changes, compared with std::map.
#include "one_table.h"

namespace wharf::tree {
namespace {

enum class Shape { tiny_rows, numbers, series, shared_prefixes, longest_keys, mixed_values };

struct ModelRow {
  std::string value;
  bool flag = false;
};

class ModelRun {
 public:
  ModelRun(uint32_t page_bytes, Shape shape, uint64_t seed)
      : table_(page_bytes), pages_(table_.pages), shape_(shape), random_(seed) {}

  // The table grows, churns, and shrinks to nothing.
  void run(int commits_per_phase) {
    const uint64_t pages_when_empty = pages_in_use(pages_);
    for (const uint64_t erase_percent : {10, 50, 85}) {
      for (int commit = 0; commit < commits_per_phase && !testing::Test::HasFailure(); ++commit) {
        commit_changes(erase_percent);
        compare_some_reads();
        if (commit % 50 == 0) compare_all();
      }
      compare_all();
    }
    while (!model_.empty()) {
      table_.erase(model_.extract(near_existing_key()).key());
    }
    EXPECT_EQ(pages_in_use(pages_), pages_when_empty);
  }

 private:
  using Model = std::map<std::string, ModelRow>;

  std::string letters(size_t size, std::string_view alphabet) {
    std::string text(size, '\0');
    for (char& letter : text) letter = alphabet[random_.below(alphabet.size())];
    return text;
  }

  std::string new_key() {
    const uint32_t longest = key_bytes_max(pages_.body_bytes());
    switch (shape_) {
      case Shape::tiny_rows:
        return letters(random_.below(10), {"\0\1\xff", 3});
      case Shape::series:
        ++series_;
        return series_ / 400 % 3 == 2
                   ? "down" + number_key(~series_)
                   : "up" + number_key(series_ * 64 + random_.below(1 + series_ / 400 % 3 * 999));
      case Shape::shared_prefixes:
        return std::string((longest - 6) >> random_.below(4) * 2, "ab"[random_.below(2)]) +
               letters(random_.below(7), "abcd");
      case Shape::longest_keys:
        return letters(random_.below(3), "ab")
                   .append(longest - 8 - random_.below(2) * random_.below(longest - 8), 'a') +
               letters(6, "abcd");
      default:
        return number_key(random_.below(100'000));
    }
  }

  std::string new_value() {
    if (shape_ == Shape::tiny_rows || shape_ == Shape::shared_prefixes)
      return random_.bytes(random_.below(3));
    const uint32_t body = pages_.body_bytes();
    if (shape_ == Shape::numbers || shape_ == Shape::series) return random_.bytes(random_.below(body / 12));
    if (random_.one_in(8)) return random_.bytes(body / 2 * (1 + random_.below(6)) - 48 + random_.below(50));
    return random_.bytes(random_.below(1 + (4 * body >> random_.below(10))));
  }

  Model::iterator near_existing_key() {
    const auto found = model_.lower_bound(random_.one_in(2) ? new_key() : last_key_);
    return found == model_.end() ? model_.begin() : found;
  }

  std::string any_key(uint64_t existing_percent) {
    last_key_ =
        !model_.empty() && random_.below(100) < existing_percent ? near_existing_key()->first : new_key();
    return last_key_;
  }

  // What a reader saw, and the leaf that proves it.
  struct Witness {
    std::string key;
    std::optional<std::string> value;
    PageId leaf;
    LogPosition stamp;
  };

  Witness witness(const std::string& key) {
    const PageRef leaf = find(pages_, table_.record.root, key).leaf;
    return {key, table_.get(key), leaf.id(), leaf.stamp()};
  }

  void commit_changes(uint64_t erase_percent) {
    std::vector<Witness> witnesses{witness(last_key_), witness(last_key_ + '\0'), witness(new_key())};
    if (!model_.empty()) witnesses.push_back(witness(near_existing_key()->first));
    {
      Writer writer = table_.writer();
      for (uint64_t changes = 1 + random_.below(random_.one_in(2) ? 2 : 24); changes > 0; --changes) {
        change(writer, erase_percent);
      }
    }
    pages_.commit();
    for (const Witness& before : witnesses) {
      if (pages_.read(before.leaf).stamp() != before.stamp) continue;
      const Witness after = witness(before.key);
      EXPECT_EQ(after.leaf, before.leaf);
      EXPECT_EQ(after.value, before.value);
    }
  }

  void change(Writer& writer, uint64_t erase_percent) {
    const uint32_t edited_before = pages_.pages_edited();
    uint32_t pages_max = writer.erase_pages_max();
    if (random_.below(100) < erase_percent) {
      if (erase_percent > 10 && random_.one_in(60)) return erase_range(writer);
      const std::string key = any_key(90);
      EXPECT_EQ(writer.erase(key), model_.erase(key) == 1);
    } else {
      const std::string key = any_key(shape_ == Shape::series ? 1 : 20);
      const auto old = model_.find(key);
      EXPECT_EQ(writer.find(key).has_value(), old != model_.end());
      const bool same_size = old != model_.end() && random_.one_in(2);
      const ModelRow row{same_size ? random_.bytes(old->second.value.size()) : new_value(),
                         random_.one_in(4)};
      pages_max = put_pages_max(writer, pages_.body_bytes(), row.value.size());
      writer.put(key, row.value, row.flag);
      model_[key] = row;
    }
    EXPECT_LE(pages_.pages_edited() - edited_before, pages_max);
  }

  void erase_range(Writer& writer) {
    const std::string begin = any_key(50);
    const auto first = model_.lower_bound(begin);
    auto last = first;
    for (uint64_t rows = random_.below(60); rows > 0 && last != model_.end(); --rows) ++last;
    const std::optional<std::string> end = last == model_.end() ? std::nullopt : std::optional(last->first);
    EXPECT_EQ(writer.erase_range(begin, end), std::nullopt);
    model_.erase(first, last);
  }

  void expect_at(const Cursor& cursor, Model::const_iterator row) {
    ASSERT_EQ(cursor.valid(), row != model_.end());
    if (!cursor.valid()) return;
    ASSERT_EQ(cursor.key(), row->first);
    ASSERT_EQ(read_value(pages_, cursor.value(), buffer_), row->second.value);
    ASSERT_EQ(cursor.value().flag, row->second.flag);
  }

  Model::const_iterator before(Model::const_iterator row) const {
    return row == model_.begin() ? model_.end() : std::prev(row);
  }

  void compare_some_reads() {
    Cursor cursor(pages_, table_.record.root);
    for (int seeks = 0; seeks < 3; ++seeks) {
      std::string key = any_key(50);
      if (random_.one_in(4)) key.resize(random_.below(key.size() + 2));
      Model::const_iterator row = model_.lower_bound(key);
      EXPECT_EQ(table_.get(key).has_value(), model_.contains(key));
      if (random_.one_in(2)) {
        cursor.seek(key);
      } else {
        cursor.seek_before(key);
        row = before(row);
      }
      expect_at(cursor, row);
      for (int steps = 0; steps < 6 && row != model_.end(); ++steps) {
        const bool forward = random_.one_in(2);
        row = forward ? std::next(row) : before(row);
        EXPECT_EQ(forward ? cursor.next() : cursor.previous(), row != model_.end());
        expect_at(cursor, row);
      }
    }
  }

  void compare_all() {
    EXPECT_EQ(table_.summary().rows, model_.size());
    Cursor cursor(pages_, table_.record.root);
    const bool forward = random_.one_in(2);
    forward ? cursor.first() : cursor.last();
    for (auto row = forward ? model_.begin() : before(model_.end()); row != model_.end();) {
      ASSERT_NO_FATAL_FAILURE(expect_at(cursor, row));
      forward ? cursor.next() : cursor.previous();
      row = forward ? std::next(row) : before(row);
    }
    EXPECT_FALSE(cursor.valid());
  }

  OneTable table_;
  MemoryPages& pages_;
  Shape shape_;
  Random random_;
  Model model_;
  std::string last_key_;
  std::string buffer_;
  uint64_t series_ = 0;
};

class TreeModel : public testing::TestWithParam<std::tuple<uint32_t, Shape>> {};

// Set WHARF_TREE_SEEDS to search further.
TEST_P(TreeModel, AgreesWithAnOrderedMapAndLosesNoPage) {
  const auto [page_bytes, shape] = GetParam();
  const char* seeds = std::getenv("WHARF_TREE_SEEDS");
  for (uint64_t seed = 1; seed <= (seeds == nullptr ? 2 : std::stoull(seeds)) && !HasFailure(); ++seed) {
    SCOPED_TRACE(concat("seed ", seed));
    ModelRun(page_bytes, shape, seed).run(seed % 2 == 0 ? 100 : 700);
  }
}

std::string name_of(const testing::TestParamInfo<TreeModel::ParamType>& info) {
  constexpr std::array names{"TinyRows", "Numbers", "Series", "SharedPrefixes", "LongestKeys", "MixedValues"};
  return concat(names.at(static_cast<size_t>(std::get<Shape>(info.param))), std::get<uint32_t>(info.param));
}

INSTANTIATE_TEST_SUITE_P(Shapes, TreeModel,
                         testing::Combine(testing::Values(512U, 1024U, 4096U, 16384U),
                                          testing::Values(Shape::tiny_rows, Shape::numbers, Shape::series,
                                                          Shape::shared_prefixes, Shape::longest_keys,
                                                          Shape::mixed_values)),
                         name_of);

}  // namespace
}  // namespace wharf::tree
