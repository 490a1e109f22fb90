#include "tree/check.h"

#include <bit>
#include <map>
#include <optional>

#include "tree/catalog.h"
#include "tree/leaks.h"
#include "tree/run_page.h"
#include "tree/value_pages.h"
#include "tree/volumes.h"

namespace wharf::tree {
namespace {

// Every byte from the first cell on belongs to one cell or is counted as dead.
void check_cells(const Node& node) {
  const NodeHeader header = node.header();
  std::vector<std::pair<uint32_t, uint32_t>> stretches;  // start and size
  uint32_t total = header.dead_bytes;
  for (uint32_t index = 0; index < node.count(); ++index) {
    const CellPointer pointer = node.pointer(index);
    if (pointer.suffix_bytes < head_bytes && pointer.head << (8 * pointer.suffix_bytes) != 0) {
      node.damaged("a key's head is not padded with zeros");
    }
    stretches.emplace_back(pointer.offset, rest_bytes(pointer.suffix_bytes) + node.payload(index).size());
    total += stretches.back().second;
  }
  if (header.hole_bytes != 0) stretches.emplace_back(header.hole_offset, header.hole_bytes);
  std::ranges::sort(stretches);
  uint32_t end = header.cells_start;
  for (const auto& [start, size] : stretches) {
    if (start < end) node.damaged("its cells overlap");
    end = start + size;
  }
  const uint32_t body_bytes = node.capacity() + sizeof(NodeHeader);
  if (end > body_bytes || header.cells_start + total != body_bytes) {
    node.damaged("its free space is recorded wrongly");
  }
}

class Checker {
 public:
  explicit Checker(PageReader& pages) : pages_(pages), buffer_(pages.body_bytes()) {}

  CheckReport run() && {
    RootRecord root{};
    owner_ = "the root of the database";
    const bool has_root = guarded(root_page, [&] { root = read_root_record(pages_); }) &&
                          guarded(space_page, [&] { report_.page_count = page_count(pages_); });
    if (!has_root) return std::move(report_);
    owned_.resize(pages_for(report_.page_count, word_bits));

    check_tree("the catalogue's names", root.names_root);
    const uint64_t names = root.names_root == 0 ? 0 : report_.trees.back().rows;
    check_tree("the catalogue's tables", root.tables_root);
    check_tree("the catalogue's hidden trees", root.hidden_root);
    check_tree("the history's epochs", root.epochs_root);
    check_tables(root, names);
    check_hidden_trees(root);
    check_feed(root);
    if (root.has_space_page != 0) {
      for (const PageId head : {space_page, root.unsorted, root.parked}) check_free_list(head);
    }
    report_unowned(may_have_leaks(root));
    for (const auto& [owner, listed] : listed_) {
      if (listed.left_out != 0)
        report_.damage[listed.last].cause +=
            concat(". ", listed.left_out, " more places in it are not listed");
    }
    return std::move(report_);
  }

 private:
  static constexpr uint32_t word_bits = 64;

  struct Listed {
    size_t last = 0;  // in the report
    uint64_t left_out = 0;
  };

  void report(PageId page, std::string cause) {
    const auto [entry, is_new] = listed_.try_emplace(owner_);
    if (is_new || report_.damage.size() < CheckReport::damage_max) {
      entry->second.last = report_.damage.size();
      report_.damage.push_back({page, owner_, std::move(cause)});
    } else {
      ++entry->second.left_out;
    }
  }

  // Runs a step of the walk, and blames any damage that it finds on `page`.
  template <class Action>
  bool guarded(PageId page, const Action& action) {
    const std::optional<Error> error = caught(action, Errc::corrupt);
    if (error) report(page, error->what());
    return !error;
  }

  // Since no page can have two owners, the walk ends whatever the pages say.
  void own(Run run) {
    if (!is_within(run, report_.page_count)) fail_damaged(pages_, run.first, "it lies outside the file");
    for (PageId id = run.first; id < run.end(); ++id) {
      if (is_owned(id)) fail_damaged(pages_, id, "it has two owners");
      owned_[id / word_bits] |= uint64_t{1} << (id % word_bits);
    }
  }

  bool is_owned(PageId id) const { return (owned_[id / word_bits] >> (id % word_bits) & 1) != 0; }

  void check_tables(const RootRecord& root, uint64_t names) {
    std::vector<TableRecord> tables;
    owner_ = "the catalogue";
    guarded(root.tables_root, [&] {
      tables = list_tables(pages_);
      if (tables.size() != root.table_count || tables.size() != names) {
        fail_damaged(pages_, root_page, "the catalogue's counts of tables differ");
      }
      for (const TableRecord& table : tables) {
        if (find_table_id(pages_, table.name) != table.id) {
          fail_damaged(pages_, root.names_root, "a table's name does not lead to it");
        }
      }
    });
    for (const TableRecord& table : tables) check_tree(owner_of_table(table.name), table.root, table.id);
  }

  void check_hidden_trees(const RootRecord& root) {
    std::vector<HiddenTree> trees;
    owner_ = "the catalogue";
    guarded(root.hidden_root, [&] { trees = list_hidden(pages_); });
    for (const HiddenTree& hidden : trees) {
      check_tree(owner_of_hidden(hidden.id), hidden.root);
      for (const Run& run : hidden.reserved) {
        if (guarded(run.first, [&] { own(run); })) report_.reserved_pages += run.count;
      }
    }
  }

  void check_feed(const RootRecord& root) {
    check_tree(owner_of_feed, root.fed_tables_root);
    check_tree(owner_of_feed, root.volumes_root);
    std::vector<Volume> volumes;
    guarded(root.volumes_root, [&] { volumes = list_volumes(pages_); });
    for (const Volume& volume : volumes) {
      for (const PageId tree : {volume.commits, volume.pieces}) check_tree(owner_of_feed, tree);
    }
  }

  void check_tree(std::string owner, PageId root, uint64_t table_id = 0) {
    owner_ = std::move(owner);
    if (root == 0) return;
    report_.trees.push_back({.owner = owner_, .table_id = table_id, .root = root});
    guarded(root, [&] {
      own({root, 1});
      const HeldNode held = read_node(pages_, root);
      report_.trees.back().depth = held.node.level() + 1;
      root_flags_ = held.node.header().root_flags;
      check_node(held.node, {});
    });
  }

  void check_node(const Node& node, Bounds bounds) {
    check_cells(node);
    const std::vector<std::string> keys = checked_keys(pages_, node, bounds);
    if (node.is_leaf()) return check_leaf(node, keys);
    ++report_.trees.back().branch_pages;
    if (keys.empty() && (root_flags_ & NodeHeader::being_destroyed) == 0) {
      node.damaged("it is a branch with a single child");
    }
    for (uint32_t index = 0; index <= keys.size(); ++index) {
      const PageId id = node.child(index);
      guarded(id, [&] {
        own({id, 1});
        const HeldNode child = read_child(pages_, node, index);
        if (child.node.is_leaf() && child.node.count() == 0)
          child.node.damaged("it is an empty leaf below a branch");
        check_node(child.node, {index == 0 ? bounds.lower : keys[index - 1],
                                index == keys.size() ? bounds.upper : keys[index]});
      });
    }
  }

  void check_leaf(const Node& leaf, const std::vector<std::string>& keys) {
    TreeSummary& tree = report_.trees.back();
    ++tree.leaf_pages;
    tree.leaf_used_bytes += leaf.used_bytes();
    for (uint32_t index = 0; index < keys.size(); ++index) {
      if (keys[index].size() + leaf.payload(index).size() - sizeof(Tag) >
          row_bytes_max(pages_.body_bytes())) {
        leaf.damaged("a row is too large");
      }
      const Value value = leaf.value(index);
      ++tree.rows;
      tree.key_bytes += keys[index].size();
      tree.value_bytes += value.size();
      if (!value.is_large()) continue;
      if ((root_flags_ & NodeHeader::has_large_values) == 0)
        leaf.damaged("its root denies having large values");
      guarded(value.page, [&] { check_value(value); });
    }
  }

  void check_value(const Value& value) {
    const auto take = [&](Run run) {
      own(run);
      report_.trees.back().value_pages += run.count;
    };
    const auto take_and_read = [&](Run run) {
      take(run);
      for (PageId id = run.first; id < run.end(); ++id) guarded(id, [&] { pages_.read_into(id, buffer_); });
    };
    walk_value(pages_, value, take_and_read, [&](PageId id) { take({id, 1}); });
  }

  void check_free_list(PageId head) {
    owner_ = "the free list";
    const auto take = [&](Run run) {
      own(run);
      report_.free_pages += run.count;
    };
    for (PageId next = head; next != 0;) {
      const PageId id = std::exchange(next, 0);
      guarded(id, [&] {
        if (id != space_page) take({id, 1});
        const HeldRunPage list(pages_, id);
        next = list.header().next;
        for (uint32_t index = 0; index < list.count(); ++index) take(list.run(index));
      });
    }
  }

  // The first page from `id` on that is owned, or that is not.
  uint64_t find_page(uint64_t id, bool owned) const {
    while (id < report_.page_count) {
      const uint64_t word = owned ? owned_[id / word_bits] : ~owned_[id / word_bits];
      if (const uint64_t ahead = word >> (id % word_bits); ahead != 0) {
        return std::min(id + std::countr_zero(ahead), report_.page_count);
      }
      id = round_up(id + 1, word_bits);
    }
    return report_.page_count;
  }

  void report_unowned(bool are_leaks) {
    // A walk that met damage has not seen what lies behind it, so it cannot say that nothing leads to a page.
    if (!are_leaks && !report_.damage.empty()) return;
    owner_ = "nothing";
    for (uint64_t id = find_page(first_allocated_page, false); id < report_.page_count;) {
      const uint64_t end = find_page(id, true);
      if (are_leaks) {
        report_.leaks.push_back({static_cast<PageId>(id), static_cast<uint32_t>(end - id)});
      } else {
        report(id, concat("pages ", id, " to ", end - 1, " are neither free nor reachable"));
      }
      id = find_page(end, false);
    }
  }

  PageReader& pages_;
  std::vector<char> buffer_;
  std::vector<uint64_t> owned_;
  CheckReport report_;
  std::map<std::string, Listed> listed_;  // by the owner of the damage
  std::string owner_;                     // of the pages being walked
  uint8_t root_flags_ = 0;                // of the tree being walked
};

}  // namespace

std::vector<std::string> checked_keys(const PageReader& pages, const Node& node, Bounds bounds) {
  std::vector<std::string> keys;
  for (uint32_t index = 0; index < node.count(); ++index) {
    keys.push_back(node.key(index));
    if (keys.back().size() > key_bytes_max(pages.body_bytes())) node.damaged("a key is too long");
    if (index > 0 && keys[index - 1] >= keys[index]) node.damaged("its keys are out of order");
  }
  if (!keys.empty() && (keys.front() < bounds.lower || (bounds.upper && keys.back() >= *bounds.upper))) {
    node.damaged("its keys are outside the range that its parent gives it");
  }
  return keys;
}

CheckReport check(PageReader& pages) {
  return Checker(pages).run();
}

}  // namespace wharf::tree
