#include "ops/backup/branch_mender.h"

#include <list>
#include <set>

#include "base/hooks.h"
#include "ops/backup/separators.h"
#include "ops/page_runs.h"
#include "tree/entries.h"
#include "tree/listed_trees.h"

namespace wharf::ops {
namespace {

using tree::Direction;

// False, with `body` unchanged, unless they fit.
bool try_write_branch(const PageReader& pages, const tree::Node& branch,
                      std::span<const std::string> separators, MutableBytes body) {
  const auto scratch = std::make_unique_for_overwrite<Scratch>();
  tree::Entries entries(pages.body_bytes(), branch.level(), *scratch);
  for (uint32_t index = 0; index <= branch.count(); ++index)
    entries.insert(index, index == 0 ? std::string_view() : separators[index - 1],
                   tree::Payload(branch.child(index)));
  if (entries.reach_forward(0) != entries.size()) return false;
  std::ranges::fill(body, '\0');
  store(body.data() + offsetof(tree::NodeHeader, root_flags), branch.header().root_flags);
  entries.write(0, entries.size(), body.data());
  return true;
}

size_t common_bytes(std::string_view one, std::string_view other) {
  return std::ranges::mismatch(one, other).in1 - one.begin();
}

// The pages of the file that is being made.
class NewPages final : public PageReader {
 public:
  NewPages(WholeFile& file, uint32_t page_bytes, const BackupChain& chain, std::string_view path)
      : PageReader(page_bytes - sizeof(PageHeader), path), file_(file), chain_(chain) {}

  PageRef read(PageId id) override {
    if (!chain_.has(id)) tree::fail_damaged(*this, id, "the backups lack it");
    auto copy = std::ranges::find_if(copies_, [](const Copy& each) { return each.frame.pins == 0; });
    if (copy == copies_.end())
      copy = copies_.insert(copy, Copy{std::vector<char>(page_bytes() + Frame::slack_bytes)});
    copy->frame.bytes = copy->bytes.data();
    file_.get(id, {copy->bytes.data(), page_bytes()});
    return PageRef(copy->frame);
  }
  void read_into(PageId id, MutableBytes body) override {
    std::copy_n(read(id).body(), body.size(), body.data());
  }
  void prefetch(PageId first, uint32_t count) override { file_.prefetch(first, count); }

 private:
  struct Copy {
    std::vector<char> bytes;
    Frame frame{};
  };

  WholeFile& file_;
  const BackupChain& chain_;
  std::list<Copy> copies_;
};

class Mender {
 public:
  Mender(WholeFile& file, const BackupChain& chain, const std::string& path, Meter& meter)
      : file_(file),
        chain_(chain),
        pages_(file, chain.last().value().page_bytes, chain, path),
        meter_(meter) {}

  // The catalogue's trees come first, since the others are looked up in them.
  void run() {
    tree::RootRecord record{};
    if (caught([&] { record = tree::read_root_record(pages_); }, Errc::corrupt)) return;
    std::set<PageId> done{0};
    const auto mend_tree = [&](PageId root) {
      if (done.insert(root).second) mend_or_blank(root, [&] { return tree::read_node(pages_, root); });
    };
    for (const auto field : tree::catalogue_roots) mend_tree(record.*field);
    std::vector<PageId> roots;
    if (caught([&] { roots = all_roots(pages_); }, Errc::corrupt)) {
      for (const auto field : tree::catalogue_roots) blank(record.*field);
    }
    std::ranges::for_each(roots, mend_tree);
  }

 private:
  // Whether the increments have changed the way to the first and the last key below a node.
  struct Edges {
    bool first;
    bool last;
  };

  // The keys on either side of one separator.
  struct Gap {
    std::string below;
    std::string above;

    std::string shortest() const { return above.substr(0, common_bytes(below, above) + 1); }
  };

  // The source's trees may be wrong in pages that are intact. The rest is still worth restoring, but a branch that cannot be
  // mended would give wrong answers. A blank one gives `corrupt`, and salvage finds what lay below it.
  Edges mend_or_blank(PageId id, const auto& read) {
    Edges edges{true, true};
    if (caught([&] { edges = mend(read()); }, Errc::corrupt)) blank(id);
    return edges;
  }

  void blank(PageId id) {
    if (id >= tree::first_allocated_page && chain_.has(id)) file_.blank(id);
  }

  Edges mend(const tree::HeldNode& held) {
    const tree::Node& node = held.node;
    const bool is_new = chain_.is_from_increment(node.id());
    if (node.is_leaf()) return {is_new, is_new};
    if (++branches_ > chain_.page_limit()) node.damaged("it has two owners");
    meter_.add(pages_.page_bytes());
    std::vector<Edges> children;
    for (uint32_t index = 0; node.level() > 1 && index <= node.count(); ++index)
      pages_.prefetch(node.child(index), 1);
    for (uint32_t index = 0; index <= node.count(); ++index) {
      const bool has_changed = chain_.is_from_increment(node.child(index));
      children.push_back(node.level() == 1 ? Edges{has_changed, has_changed}
                                           : mend_or_blank(node.child(index), [&] {
                                               return tree::read_child(pages_, node, index);
                                             }));
    }
    std::vector<bool> in_doubt(node.count());
    for (uint32_t index = 0; index < node.count(); ++index)
      in_doubt[index] = is_new || children[index].last || children[index + 1].first;
    if (std::ranges::count(in_doubt, true) != 0) renew(held, in_doubt);
    return {is_new || children.front().first, is_new || children.back().last};
  }

  Gap gap_at(const tree::Node& branch, uint32_t index) {
    std::optional<std::string> below = edge_key(pages_, branch, index, Direction::backward);
    std::optional<std::string> above = edge_key(pages_, branch, index + 1, Direction::forward);
    if (!below || !above || *below >= *above) branch.damaged("its children's keys are out of order");
    return {*std::move(below), *std::move(above)};
  }

  void renew(const tree::HeldNode& held, const std::vector<bool>& in_doubt) {
    const tree::Node& branch = held.node;
    for (uint32_t index = 0; index <= branch.count(); ++index) {
      if ((index < branch.count() && in_doubt[index]) || (index > 0 && in_doubt[index - 1]))
        pages_.prefetch(branch.child(index), 1);
    }
    std::vector<std::string> separators;
    bool is_same = true;
    for (uint32_t index = 0; index < branch.count(); ++index) {
      separators.push_back(in_doubt[index] ? gap_at(branch, index).shortest() : branch.key(index));
      is_same = is_same && branch.compare(index, separators.back()) == 0;
    }
    if (is_same) return;
    reached("restore.mends_branch");
    std::vector<char> page(pages_.page_bytes());
    const MutableBytes body = body_of(MutableBytes(page));
    if (sometimes("restore.packs_branch") || !try_write_branch(pages_, branch, separators, body))
      pack_tightly(branch, body);
    stamp_page(page, branch.id(), held.page.stamp());
    file_.put(page);
  }

  // The branch did fit, with some prefix. Only its first and last separators can be longer for having one, so this makes
  // those two as short as each prefix allows, and the others as short as can be.
  void pack_tightly(const tree::Node& branch, MutableBytes body) {
    std::vector<std::string> separators;
    for (uint32_t index = 0; index < branch.count(); ++index)
      separators.push_back(gap_at(branch, index).shortest());
    const Gap first = gap_at(branch, 0), last = gap_at(branch, branch.count() - 1);
    const size_t longest = branch.count() == 1 ? 0 : common_bytes(first.above, last.below);
    for (size_t prefix = 0; prefix <= longest; ++prefix) {
      if (separators.front().size() < prefix) separators.front() = first.above.substr(0, prefix);
      if (common_bytes(last.below, last.above) < prefix)
        separators.back() = separator_above(last.below, prefix);
      if (separators.back().size() <= tree::key_bytes_max(pages_.body_bytes()) &&
          try_write_branch(pages_, branch, separators, body))
        return;
      reached("restore.lengthens_prefix");
    }
    branch.damaged("its children's keys do not fit it");
  }

  WholeFile& file_;
  const BackupChain& chain_;
  NewPages pages_;
  Meter& meter_;
  uint64_t branches_ = 0;
};

}  // namespace

void copy_bare(const PageReader& pages, const tree::Node& branch, MutableBytes body) {
  std::vector<std::string> numbers;
  for (uint32_t index = 0; index < branch.count(); ++index) numbers.push_back(pack(__builtin_bswap16(index)));
  if (!try_write_branch(pages, branch, numbers, body)) branch.damaged("it has too many children");
}

void mend_branches(WholeFile& file, const BackupChain& chain, const std::string& path, Meter& meter) {
  meter.begin("mending branches", 0);
  Mender(file, chain, path, meter).run();
}

}  // namespace wharf::ops
