// Pages that pass their checksum and are wrong all the same.
#include <gmock/gmock.h>

#include "one_table.h"
#include "tree/run_page.h"

namespace wharf::tree {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Field;
using testing::HasSubstr;

// A database with every kind of page: a deep tree, scattered values, a long free list and a reservation.
class Damaged : public testing::Test, public OneTable {
 protected:
  Damaged() : OneTable(512) {
    for (uint64_t row = 0; row < 600; ++row)
      put(key(row), random.bytes(row % 2 == 0 ? 480 : random.below(30)));
    for (uint64_t row = 0; row < 600; row += 4) erase(key(row));
    put_in_pieces(key(301), random.bytes(32'000));
    reserve_for_hidden(pages, add_hidden(pages, 0, 1).id, 5);
    pages.commit();
    expect_sound(pages);
  }

  static std::string key(uint64_t row) {
    return number_key(row / 20) + std::string(row % 3 * 20, 'k') + number_key(row);
  }

  PageId any_page() {
    if (random.one_in(8)) return root_page + random.below(5);
    for (;;) {
      const PageId id = first_user_page + random.below(page_count_);
      if (!pages.is_written(id)) continue;
      const auto kind = load<PageKind>(pages.body_to_damage(id));
      if (kind == PageKind::node || kind == PageKind::runs) return id;
    }
  }

  void mutate(char* body) {
    const uint32_t size = pages.body_bytes();
    const uint32_t offset = random.below(random.one_in(2) ? 48 : size);
    switch (random.below(6)) {
      case 0:
        std::memmove(body, pages.body_to_damage(any_page()), size);
        break;
      case 1:
        store(body + offset / 4 * 4, any_page());
        break;
      case 2:
        store(body + offset / 2 * 2, static_cast<uint16_t>(random.below(size + 8)));
        break;
      case 3:
        std::memmove(body + offset / 8 * 8, body + random.below(12) * 8, 8);
        break;
      default:
        body[offset] = static_cast<char>(body[offset] ^ 1 << random.below(8));
    }
  }

  // Returns whether the action ended in an error.
  template <class Action>
  bool survives(const Action& action) {
    std::optional<Errc> error;
    try {
      error = error_of(action);
    } catch (const EditorFull&) {
    }
    pages.roll_back();
    // A damaged page count or table count looks like a full database.
    EXPECT_THAT(error, testing::AnyOf(std::nullopt, Errc::corrupt, Errc::no_space, Errc::limit_exceeded));
    return error == Errc::corrupt;
  }

  void read_everything() {
    Cursor cursor(pages, record.root);
    std::string buffer;
    for (cursor.first(); cursor.valid(); cursor.next()) {
      if (cursor.value().size() < 1 << 20) read_value(pages, cursor.value(), buffer);
    }
    for (cursor.last(); cursor.valid();) cursor.previous();
    for (int reads = 0; reads < 20; ++reads) find(pages, record.root, key(random.below(600)));
    list_tables(pages);
    list_hidden(pages);
  }

  void change_rows() {
    Writer changes = writer();
    const uint64_t erase_percent = random.below(100);
    for (int count = 0; count < 200; ++count) {
      const std::string row = key(random.below(600));
      if (random.below(100) < erase_percent) {
        changes.erase(row);
      } else {
        changes.put(row, random.one_in(4) ? filler_ + filler_ : filler_.substr(random.below(600)));
      }
    }
  }

  Random random{1};

 private:
  const uint32_t page_count_ = 700;
  const std::string filler_ = std::string(600, 'f');
};

TEST_F(Damaged, RandomChangesToPagesNeverCrashOrHang) {
  // Set this for a longer search.
  const char* trials_wanted = std::getenv("WHARF_TREE_MUTATIONS");
  const int trials = trials_wanted == nullptr ? 2000 : std::stoi(trials_wanted);
  int noticed = 0;
  for (int trial = 0; trial < trials; ++trial) {
    SCOPED_TRACE(trial);
    char* body = pages.body_to_damage(any_page());
    const std::string original(body, pages.body_bytes());
    do {
      mutate(body);
    } while (random.one_in(2));

    const bool read_failed = survives([&] { read_everything(); });
    survives([&] { change_rows(); });
    survives([&] { writer().erase_range(key(random.below(300)), std::nullopt); });
    survives([&] { destroy_chunk(pages, record.root, UINT32_MAX); });
    survives([&] { create_table(pages, "another", 2), free_hidden_chunk(pages, 1); });
    const bool reported = !check(pages).damage.empty();
    EXPECT_TRUE(reported || !read_failed);
    noticed += reported ? 1 : 0;
    copy_bytes(body, original);
  }
  EXPECT_GT(noticed, trials / 2);
  expect_sound(pages);
}

TEST_F(Damaged, BranchesThatShareAChildCannotMakeAScanRepeat) {
  char* root = pages.body_to_damage(record.root);
  store(root + offsetof(NodeHeader, first_child), read_node(pages, record.root).node.child(1));
  EXPECT_EQ(error_of([&] { rows(); }), Errc::corrupt);
}

TEST_F(Damaged, ARootThatIsItsOwnChildIsRefused) {
  store(pages.body_to_damage(record.root) + offsetof(NodeHeader, first_child), record.root);
  EXPECT_EQ(error_of([&] { get(""); }), Errc::corrupt);
}

auto lists(PageId page, const std::string& owner, const std::string& cause) {
  return Contains(AllOf(Field(&Damage::page, page), Field(&Damage::owner, HasSubstr(owner)),
                        Field(&Damage::cause, HasSubstr(cause))));
}

TEST_F(Damaged, TheCheckNamesTheTableAndThePage) {
  const PageId leaf = find(pages, record.root, key(101)).leaf.id();
  store(pages.body_to_damage(leaf), PageKind::runs);
  EXPECT_THAT(check(pages).damage, lists(leaf, "table \"rows\"", "not part of a tree"));
}

TEST_F(Damaged, TheCheckFindsALostPage) {
  const PageId lost = allocate_page(pages);
  EXPECT_THAT(check(pages).damage, lists(lost, "nothing", "neither free nor reachable"));
}

TEST_F(Damaged, TheCheckDoesNotCallThePagesBehindDamageLost) {
  store(pages.body_to_damage(record.root), PageKind::runs);
  EXPECT_THAT(check(pages).damage, testing::ElementsAre(Field(&Damage::page, record.root)));
}

TEST_F(Damaged, TheCheckFindsAFreePageThatIsInUse) {
  free_run(pages, {record.root, 1});
  EXPECT_THAT(check(pages).damage, lists(space_page, "free list", "two owners"));
}

}  // namespace
}  // namespace wharf::tree
