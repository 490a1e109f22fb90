#include "tree/nonces.h"

#include <algorithm>
#include <bit>

#include "base/hooks.h"
#include "tree/catalog_rows.h"
#include "tree/leaks.h"
#include "tree/space.h"

namespace wharf::tree {
namespace {

// A page of nonces is kept for every 32 of the database, within these bounds.
constexpr uint32_t share_kept = 32;
constexpr uint64_t bytes_kept_min = 16 << 10;
constexpr uint64_t bytes_kept_max = 128 << 20;

struct Item {
  LogPosition begin;
  Nonce nonce;
  uint32_t commit;  // counted from its page's first
};

// What follows the page in a row's value.
struct Summary {
  LogPosition begin;  // of the first item
  uint64_t serial;    // counts the rows, so that the root page need not
};

struct Row {
  CommitNumber first;
  PageId page;
  Summary summary;
};

Row row_in(PageReader& pages, const Node& leaf, uint32_t index) {
  const Value value = leaf.value(index);
  const std::string key = leaf.key(index);
  if (key.size() != sizeof(CommitNumber) || value.paged_bytes != pages.body_bytes() || value.indexed ||
      value.local.size() != sizeof(Summary) || !is_within({value.page, 1}, limits::pages_max))
    leaf.damaged("a row of nonces is malformed");
  return {__builtin_bswap64(load<uint64_t>(key.data())), value.page, load<Summary>(value.local.data())};
}

// Walks back through the rows.
class Rows {
 public:
  // From the one that has that commit.
  Rows(PageReader& pages, PageId root, CommitNumber commit) : pages_(pages), path_(pages, root) {
    if (commit == UINT64_MAX) {
      path_.seek_start(Direction::backward);
    } else {
      path_.seek(catalog_rows::key_of(commit + 1));
    }
  }

  std::optional<Row> next() {
    while (path_.leaf().index == 0) {
      if (!path_.step_leaf(Direction::backward)) return std::nullopt;
    }
    return row_in(pages_, path_.leaf().node, --path_.leaf().index);
  }
  const PageRef& leaf() const { return path_.leaf().page; }

 private:
  PageReader& pages_;
  Path path_;
};

// Visits the nonces from that commit's backwards, until `is_last` accepts one. It begins at the first that `is_later` refuses.
// Returns whether it ran out at the very first that the database had.
bool walk_back(PageReader& pages, PageId root, CommitNumber commit, const auto& is_later,
               const auto& is_last) {
  bool is_at_first = false, has_begun = false;
  for (Rows rows(pages, root, commit); const std::optional<Row> row = rows.next();) {
    is_at_first = row->summary.serial == 0;
    if (!has_begun && is_later(row->first, row->summary.begin)) continue;
    const PageRef page = pages.read(row->page);
    for (uint32_t index = count_list_items(page.body(), pages.body_bytes()); index-- > 0;) {
      const auto item = load<Item>(page.body() + index * sizeof(Item));
      const CommitNumber number = row->first + item.commit;
      has_begun = has_begun || (number <= commit && !is_later(number, item.begin));
      if (has_begun && is_last(item)) return false;
    }
  }
  return is_at_first;
}

void forget_oldest(PageEditor& pages, PageId root, uint64_t count) {
  std::optional<std::string> end;
  if (Cursor cursor(pages, root); cursor.first()) {
    while (count > 0 && cursor.next()) --count;
    if (cursor.valid()) end = cursor.key();
  }
  reached("tree.forgets_nonces");
  Writer(pages, root).erase_range("", end);
}

// One more goes than comes, so that the tree shrinks after the database has.
void trim(PageEditor& pages, PageId root, const Row& newest) {
  Path oldest(pages, root);
  oldest.seek_start(Direction::forward);
  if (oldest.leaf().node.count() == 0) return;
  const uint64_t count = newest.summary.serial - row_in(pages, oldest.leaf().node, 0).summary.serial;
  const uint64_t wanted =
      std::clamp<uint64_t>(page_count(pages) / share_kept, bytes_kept_min / pages.page_bytes(),
                           bytes_kept_max / pages.page_bytes());
  if (count >= wanted) forget_oldest(pages, root, count > wanted ? 2 : 1);
}

bool still_holds(const PageEditor& pages, const NoncesEnd& end) {
  return end.found_at != no_position && pages.is_unchanged_since(root_page, end.found_at) &&
         pages.is_unchanged_since(end.leaf, end.found_at);
}

NoncesEnd find_end(PageEditor& pages, LogPosition at) {
  const PageId root = read_root_record(pages).nonces_root;
  if (root == 0) return {};
  Rows rows(pages, root, UINT64_MAX);
  const std::optional<Row> newest = rows.next();
  if (!newest) return {};
  NoncesEnd end{at, rows.leaf().id(), newest->page, newest->first};
  if (!still_holds(pages, end)) end.found_at = no_position;
  return end;
}

}  // namespace

std::optional<Nonce> nonce_of(PageReader& pages, CommitNumber commit) {
  std::optional<Nonce> nonce;
  const auto read = [&] {
    const RootRecord root = read_root_record(pages);
    if (root.nonces_from == 0 || commit < root.nonces_from) {
      nonce = 0;
    } else if (root.nonces_root != 0) {
      const auto never = [](CommitNumber /*number*/, LogPosition /*begin*/) { return false; };
      walk_back(pages, root.nonces_root, commit, never, [&](const Item& item) {
        nonce = item.nonce;
        return true;
      });
    }
  };
  unrecorded("the commit is then known by its epoch alone", read, Errc::corrupt, Errc::io);
  return nonce;
}

NoncePair nonces_at(PageReader& pages, LogPosition position, CommitNumber first, CommitNumber last) {
  const RootRecord root = read_root_record(pages);
  if (root.nonces_from == 0 || last < root.nonces_from) return {0, 0};
  if (root.nonces_root == 0) return {};
  NoncePair pair;
  size_t found = 0;
  const auto is_later = [&](CommitNumber number, LogPosition begin) {
    return number >= first && begin >= position;
  };
  const bool is_at_first = walk_back(pages, root.nonces_root, last, is_later, [&](const Item& item) {
    pair.at(found++) = item.nonce;
    return found == pair.size();
  });
  if (is_at_first && found == 1) pair[1] = 0;
  return pair;
}

void add_nonce(PageEditor& pages, CommitNumber commit, LogPosition begin, Nonce nonce, NoncesEnd& end) {
  if (!still_holds(pages, end)) end = find_end(pages, begin);
  const Item item{begin, nonce, static_cast<uint32_t>(commit - end.first)};
  if (end.page != 0 && end.first + item.commit == commit &&
      pages.try_append(end.page, std::bit_cast<ListItem>(item)))
    return;

  const RootRecord record = read_root_record(pages);
  if (record.nonces_from == 0)
    change_root_record(pages, [&](RootRecord& root) { root.nonces_from = commit; });
  Summary summary{begin, record.nonces_from == 0 ? 0U : 1U};
  if (end.page != 0) {
    const Row newest = Rows(pages, record.nonces_root, UINT64_MAX).next().value();
    summary.serial = newest.summary.serial + 1;
    trim(pages, record.nonces_root, newest);
  }
  reached("tree.begins_page_of_nonces");
  std::string value = pack(Item{begin, nonce, 0});
  value.resize(pages.body_bytes());
  catalog_rows::writer_of(pages, &RootRecord::nonces_root)
      .put(catalog_rows::key_of(commit), value + pack(summary));
}

void make_room_for_nonce(PageEditor& pages) {
  const PageId root = read_root_record(pages).nonces_root;
  if (root == 0) return;
  Path oldest(pages, root);
  oldest.seek_start(Direction::forward);
  forget_oldest(pages, root, oldest.leaf().node.count());
}

bool has_unreadable_nonces(PageReader& pages) {
  Item first{};
  const auto read_all = [&] {
    const PageId root = read_root_record(pages).nonces_root;
    if (root == 0) return;
    for (Rows rows(pages, root, UINT64_MAX); const std::optional<Row> row = rows.next();)
      pages.read_into(row->page, mutable_bytes_of(first));
  };
  return caught(read_all, Errc::corrupt, Errc::io).has_value();
}

void forget_nonces(PageEditor& pages) {
  reached("tree.forgot_nonces");
  change_root_record(pages, [](RootRecord& root) { root.nonces_root = 0; });
  note_leaks(pages);
}

}  // namespace wharf::tree
