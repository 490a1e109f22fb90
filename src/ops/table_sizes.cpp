// No page counts the rows below it, since every commit would then edit a whole path. So a table's size is estimated from
// a sample of each level of its tree (journal/diagnostics.md).
#include <cmath>

#include "api/state.h"
#include "tree/node.h"
#include "wharf/diagnostics.h"

namespace wharf {
namespace {

// Of one level: in one table, and in all together.
constexpr size_t sampled_pages_min = 16;
constexpr size_t sampled_pages_max = 1024;
constexpr size_t sampled_pages_in_all = 64 * sampled_pages_max;
constexpr size_t pages_asked_for_at_once = 64;

class Census {
 public:
  Census(txn::Workspace& workspace, size_t sample_size)
      : workspace_(workspace), pages_(workspace.lane()), sample_size_(sample_size) {}

  TableSize measure(const std::string& name) && {
    const Table table = workspace_.find_table(name).value();
    const txn::Shape shape = workspace_.open(table);
    add_tree(shape.base);
    for (const txn::Layer& layer : shape.newest_first()) add_tree(layer.rows);
    // The rows of a large transaction that is still being merged may be new ones or may replace others.
    const uint64_t rows =
        is_exact_ && shape.layer_count != 0 ? count_by_scan(table) : std::llround(std::max(rows_, 0.0));
    return {name, rows, std::llround(page_count_) * (pages_.body_bytes() + sizeof(PageHeader)), is_exact_};
  }

 private:
  void add_tree(PageId root) {
    std::vector<PageId> sample{root};
    double weight = 1;  // the pages that each of the sample stands for
    for (uint32_t level = tree::read_node(pages_, root).node.level(); !sample.empty(); --level) {
      std::vector<PageId> children;
      for_each_node(sample, [&](const tree::Node& node) {
        if (node.level() != level) node.damaged("its level does not follow its parent's");
        page_count_ += weight;
        if (node.is_leaf()) return add_leaf(node, weight);
        for (uint32_t index = 0; index <= node.count(); ++index) children.push_back(node.child(index));
      });
      if (children.size() > sample_size_) {
        weight *= static_cast<double>(children.size()) / static_cast<double>(sample_size_);
        children = thinned(children);
        is_exact_ = false;
      }
      std::ranges::sort(children);
      if (const auto twice = std::ranges::adjacent_find(children); twice != children.end())
        tree::fail_damaged(pages_, *twice, "two branches lead to it");
      sample = std::move(children);
    }
  }

  // One from each of equal stretches. A fixed step could fall in with a pattern in the keys.
  std::vector<PageId> thinned(const std::vector<PageId>& pages) const {
    std::vector<PageId> sample;
    for (size_t stretch = 0; stretch < sample_size_; ++stretch) {
      const uint64_t within = checksum(bytes_of(stretch)) % pages.size();
      const size_t begin = stretch * pages.size() / sample_size_,
                   end = (stretch + 1) * pages.size() / sample_size_;
      sample.push_back(pages[begin + within % (end - begin)]);
    }
    return sample;
  }

  void for_each_node(std::span<const PageId> ids, const std::function<void(const tree::Node&)>& visit) {
    while (!ids.empty()) {
      const std::span<const PageId> next = ids.first(std::min(ids.size(), pages_asked_for_at_once));
      deadline_.check_interrupted(pages_.path(), "the tables to be measured");
      for (const PageId id : next) pages_.prefetch(id, 1);
      for (const PageId id : next) visit(tree::read_node(pages_, id).node);
      ids = ids.subspan(next.size());
    }
  }

  void add_leaf(const tree::Node& leaf, double weight) {
    for (uint32_t index = 0; index < leaf.count(); ++index) {
      const tree::Value value = leaf.value(index);
      rows_ += value.flag ? -weight : weight;  // a layer's tombstone
      page_count_ += weight * std::ceil(static_cast<double>(value.paged_bytes) / pages_.body_bytes());
    }
  }

  uint64_t count_by_scan(Table table) {
    uint64_t rows = 0;
    txn::WorkspaceCursor cursor(workspace_, table, {});
    for (bool found = cursor.seek(""); found; found = cursor.step(tree::Direction::forward)) ++rows;
    return rows;
  }

  txn::Workspace& workspace_;
  PageReader& pages_;
  size_t sample_size_;
  Deadline deadline_ = workspace_.handle().deadline();
  double rows_ = 0;
  double page_count_ = 0;
  bool is_exact_ = true;
};

}  // namespace

std::vector<TableSize> table_sizes(Database& database, Counting counting) {
  const txn::Engine::WorkspacePtr workspace =
      Database::State::engine_behind(database).begin(txn::Mode::reading, Fresh::usual);
  const std::vector<std::string> names = workspace->table_names();
  std::vector<TableSize> sizes;
  for (const std::string& name : names) {
    const size_t sample_size = counting == Counting::exact ? SIZE_MAX
                                                           : std::clamp(sampled_pages_in_all / names.size(),
                                                                        sampled_pages_min, sampled_pages_max);
    if (caught([&] { sizes.push_back(Census(*workspace, sample_size).measure(name)); }, Errc::corrupt,
               Errc::io))
      sizes.push_back({.name = name, .exact = false, .damaged = true});
  }
  return sizes;
}

}  // namespace wharf
