#include "ops/compact/mover.h"

#include "base/hooks.h"
#include "ops/compact/brief_snapshot.h"
#include "tree/cursor.h"
#include "tree/node_editor.h"
#include "tree/remains.h"
#include "tree/value_pages.h"
#include "tree/writer.h"
#include "txn/large/unpublished_pages.h"

namespace wharf::ops {
namespace {

// Other committers wait while a commit is built, so each moves few pages.
constexpr uint32_t pages_per_commit = 8;
constexpr uint32_t short_value_pages_max = 4;
constexpr uint32_t nodes_per_snapshot = 64;

// Validation takes a read to hold while its leaf is unchanged. Later writes will go to the copy, so the old
// leaf is changed too, and whoever read it looks again.
PageId move_node(PageEditor& pages, PageId id) {
  tree::HeldNode old = tree::read_node(pages, id);
  const PageId moved = tree::allocate_page(pages);
  tree::copy_without_remains(old.node, {pages.create(moved), pages.body_bytes()});
  if (old.node.is_leaf()) tree::NodeEditor(pages, old.node).retire();
  tree::free_run(pages, {id, 1});
  return moved;
}

bool is_short(const PageReader& pages, const tree::Value& value) {
  return tree::pages_for(value.paged_bytes, pages.body_bytes()) <= short_value_pages_max;
}

// Counts each page as it is written, so that even one long value keeps to the pace and can be interrupted.
class CountedPages final : public txn::UnpublishedPages {
 public:
  using UnpublishedPages::UnpublishedPages;
  void write(PageId id, ByteSpan body) override {
    UnpublishedPages::write(id, body);
    on_page();
  }
  std::function<void()> on_page;
};

}  // namespace

Mover::Mover(txn::Engine& engine, Lane& lane, Meter& meter, Omissions& omissions, PageId ceiling)
    : engine_(engine),
      lane_(lane),
      chunker_(engine.handle()),
      meter_(meter),
      omissions_(omissions),
      ceiling_(ceiling) {}

uint64_t Mover::run() {
  for (const tree::ListedTree& listed : in_snapshot(lane_, tree::list_trees)) {
    tree_ = listed;
    for (std::optional<std::string> next = ""; next && !stopped_;) {
      meter_.check_interrupted();
      Stretch stretch = survey(*next);
      for (const std::vector<Stray>& batch : stretch.batches) omissions_.spare([&] { move_batch(batch); });
      for (const std::string& key : stretch.long_values) {
        if (!stopped_) omissions_.spare([&] { move_long_value(key); });
      }
      next = std::move(stretch.end);
    }
  }
  return moved_;
}

Mover::Stretch Mover::survey(const std::string& begin) {
  return in_snapshot(lane_, [&](PageReader& pages) {
    Stretch stretch{.begin = begin};
    const PageId root = tree_.root(pages);
    if (root == 0) return stretch;
    omissions_.spare([&] {
      const tree::HeldNode held = tree::read_node(pages, root);
      stretch.has_large_values = (held.node.header().root_flags & tree::NodeHeader::has_large_values) != 0;
      visit(held.node, "", stretch);
    });
    return stretch;
  });
}

void Mover::visit(const tree::Node& node, const std::string& lower_bound, Stretch& stretch) {
  ++stretch.nodes_read;
  if (node.id() >= ceiling_) stretch.add({lower_bound, false}, 1);
  if (node.is_leaf()) return visit_values(node, stretch);
  for (uint32_t index = node.child_index(stretch.begin); index <= node.count() && !stretch.end; ++index) {
    if (node.level() == 1 && !stretch.has_large_values && node.child(index) < ceiling_) continue;
    const std::string bound = index == 0 ? lower_bound : node.key(index - 1);
    if (stretch.nodes_read >= nodes_per_snapshot && bound > stretch.begin) {
      stretch.end = bound;
    } else {
      omissions_.spare([&] { visit(tree::read_child(lane_, node, index).node, bound, stretch); });
    }
  }
}

void Mover::visit_values(const tree::Node& leaf, Stretch& stretch) {
  for (uint32_t index = 0; index < leaf.count(); ++index) {
    const tree::Value value = leaf.value(index);
    const uint32_t above = pages_above(lane_, value);
    if (above == 0) continue;
    const uint32_t pages = tree::pages_for(value.paged_bytes, lane_.body_bytes());
    if (above < pages) straddling_pages_ = std::max(straddling_pages_, pages);
    if (is_short(lane_, value)) {
      stretch.add({leaf.key(index), true}, pages);
    } else {
      stretch.long_values.push_back(leaf.key(index));
    }
  }
}

uint32_t Mover::pages_above(PageReader& pages, const tree::Value& value) const {
  if (!value.is_large()) return 0;
  uint32_t above = 0;
  const auto note = [&](tree::Run run) {
    above += std::max<uint64_t>(run.end(), ceiling_) - std::max(run.first, ceiling_);
  };
  tree::walk_value(pages, value, note, [&](PageId id) { note({id, 1}); });
  return above;
}

void Mover::Stretch::add(Stray stray, uint32_t pages) {
  batches.back().push_back(std::move(stray));
  if ((pages_in_last_batch += pages) < pages_per_commit) return;
  batches.emplace_back();
  pages_in_last_batch = 0;
}

void Mover::move_batch(const std::vector<Stray>& strays) {
  std::string buffer;
  for (size_t done = 0; done < strays.size() && !stopped_;) {
    in_snapshot(lane_, [&](PageReader& pages) {  // to do the cold reads before the turn
      const PageId root = tree_.root(pages);
      for (size_t index = done; root != 0 && index < strays.size(); ++index) {
        const tree::Found found = tree::find(pages, root, strays[index].key);
        if (strays[index].value_too && found.value && is_short(pages, *found.value))
          tree::read_value(pages, *found.value, buffer);
      }
    });

    size_t next = done;
    uint64_t moved = 0;
    chunker_.commit(lane_, [&](txn::Chunk& pages) {
      next = done;
      moved = 0;
      do {
        stopped_ = tree::read_root_record(pages).ceiling != ceiling_;
        if (!stopped_) moved += move(pages, strays[next]);
      } while (!stopped_ && ++next < strays.size() && pages.pages_left() > 0);
    });
    reached("compact.moved");
    done = next;
    count(moved);
  }
}

uint64_t Mover::move(PageEditor& pages, const Stray& stray) const {
  PageId root = tree_.root(pages);
  if (root == 0) return 0;
  uint64_t moved = 0;
  if (root >= ceiling_) {
    tree_.set_root(pages, root = move_node(pages, root));
    ++moved;
  }
  for (tree::HeldNode held = tree::read_node(pages, root); !held.node.is_leaf();) {
    const uint32_t index = held.node.child_index(stray.key);
    if (const PageId child = held.node.child(index); child >= ceiling_) {
      tree::NodeEditor(pages, held.node).set_child(index, move_node(pages, child));
      ++moved;
    }
    held = tree::read_child(pages, held.node, index);
  }
  if (!stray.value_too) return moved;

  tree::Writer writer(pages, root);
  const std::optional<tree::Value> value = writer.find(stray.key);
  if (!value || !is_short(pages, *value) || pages_above(pages, *value) == 0) return moved;
  std::string bytes;
  tree::read_value(pages, *value, bytes);
  writer.put(stray.key, bytes, value->flag);
  return moved + tree::pages_for(value->paged_bytes, pages.body_bytes());
}

// The copy takes the original's place only if that is still the same, which its first page's stamp proves.
void Mover::move_long_value(const std::string& key) {
  std::string bytes;
  LogPosition stamp{};
  const tree::Found original = in_snapshot(lane_, [&](PageReader& pages) {
    const PageId root = tree_.root(pages);
    tree::Found found = root == 0 ? tree::Found{} : tree::find(pages, root, key);
    if (!found.value || pages_above(pages, *found.value) == 0) return tree::Found{};
    tree::read_value(pages, *found.value, bytes);
    stamp = pages.read(found.value->page).stamp();
    return found;
  });
  if (!original.value) return;
  reached("compact.long_value");
  const tree::Value& value = *original.value;
  const uint32_t body_bytes = lane_.body_bytes();

  CountedPages unpublished(engine_, lane_, chunker_, tree::pages_for(value.paged_bytes, body_bytes));
  unpublished.on_page = [this] { count(1); };
  const tree::Value copy = tree::write_value(unpublished, body_bytes, key.size(), bytes, value.flag);
  unpublished.sync();
  unpublished.finish([&](PageEditor& pages) {
    stopped_ = tree::read_root_record(pages).ceiling != ceiling_;
    const PageId root = stopped_ ? 0 : tree_.root(pages);
    const tree::Found now = root == 0 ? tree::Found{} : tree::find(pages, root, key);
    const bool same = now.value && now.value->page == value.page &&
                      now.value->paged_bytes == value.paged_bytes && now.value->local == value.local &&
                      pages.read(value.page).stamp() == stamp;
    if (!same) return tree::free_value(pages, copy);
    tree::Writer(pages, root).adopt(key, copy);
  });
}

void Mover::count(uint64_t pages) {
  moved_ += pages;
  meter_.add(pages * lane_.page_bytes());
}

}  // namespace wharf::ops
