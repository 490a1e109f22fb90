#include "ops/mover.h"

#include "base/hooks.h"
#include "tree/cursor.h"
#include "tree/node_editor.h"
#include "tree/remains.h"
#include "tree/value_pages.h"
#include "tree/writer.h"
#include "txn/large/aside.h"

namespace wharf::ops {
namespace {

// Other committers wait while a commit is built, so each moves few pages.
constexpr uint32_t pages_per_commit = 8;
constexpr uint32_t short_value_pages_max = 4;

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
class CountedAside final : public txn::Aside {
 public:
  using Aside::Aside;
  void write(PageId id, ByteSpan body) override {
    Aside::write(id, body);
    on_page();
  }
  std::function<void()> on_page;
};

}  // namespace

Mover::Mover(txn::Engine& engine, Lane& lane, Meter& meter, PageId ceiling)
    : engine_(engine),
      lane_(lane),
      snapshot_(engine.pager().lane()),
      chunker_(engine.pager()),
      meter_(meter),
      ceiling_(ceiling) {}

uint64_t Mover::run() {
  snapshot_->pin(Start::ordered);
  for (const tree::ListedTree& next : tree::list_trees(*snapshot_)) {
    tree_ = next;
    const PageId root = tree_.root(*snapshot_);
    if (root == 0 || stopped_) continue;
    const tree::HeldNode held = tree::read_node(*snapshot_, root);
    visit(held.node, "", (held.node.header().root_flags & tree::NodeHeader::has_large_values) != 0);
    flush();
  }
  snapshot_->unpin();
  return moved_;
}

void Mover::visit(const tree::Node& node, const std::string& lower_bound, bool has_large_values) {
  meter_.check_interrupted();
  if (node.id() >= ceiling_) add({lower_bound, false}, 1);
  if (node.is_leaf()) return visit_values(node);
  for (uint32_t index = 0; index <= node.count() && !stopped_; ++index) {
    if (node.level() == 1 && !has_large_values && node.child(index) < ceiling_) continue;
    visit(tree::read_child(*snapshot_, node, index).node, index == 0 ? lower_bound : node.key(index - 1),
          has_large_values);
  }
}

void Mover::visit_values(const tree::Node& leaf) {
  for (uint32_t index = 0; index < leaf.count() && !stopped_; ++index) {
    const tree::Value value = leaf.value(index);
    if (!is_high(*snapshot_, value)) continue;
    if (is_short(*snapshot_, value)) {
      add({leaf.key(index), true}, tree::pages_for(value.paged_bytes, snapshot_->body_bytes()));
    } else {
      move_long_value(leaf.key(index), value);
    }
  }
}

bool Mover::is_high(PageReader& pages, const tree::Value& value) const {
  if (!value.is_large()) return false;
  bool high = false;
  const auto note = [&](tree::Run run) { high = high || run.end() > ceiling_; };
  tree::walk_value(pages, value, note, [&](PageId id) { note({id, 1}); });
  return high;
}

void Mover::add(Stray stray, uint32_t pages) {
  strays_.push_back(std::move(stray));
  if ((stray_pages_ += pages) >= pages_per_commit) flush();
}

void Mover::flush() {
  std::string buffer;
  for (size_t done = 0; done < strays_.size() && !stopped_;) {
    lane_.pin(Start::ordered);  // to do the cold reads before the turn
    const PageId root = tree_.root(lane_);
    for (size_t index = done; root != 0 && index < strays_.size(); ++index) {
      const tree::Found found = tree::find(lane_, root, strays_[index].key);
      if (strays_[index].value_too && found.value && is_short(lane_, *found.value)) {
        tree::read_value(lane_, *found.value, buffer);
      }
    }
    lane_.unpin();

    size_t next = done;
    uint64_t moved = 0;
    chunker_.commit(lane_, [&](txn::Chunk& pages) {
      next = done;
      moved = 0;
      do {
        stopped_ = tree::read_root_record(pages).ceiling != ceiling_;
        if (!stopped_) moved += move(pages, strays_[next]);
      } while (!stopped_ && ++next < strays_.size() && pages.pages_left() > 0);
    });
    reached("compact.moved");
    done = next;
    count(moved);
  }
  strays_.clear();
  stray_pages_ = 0;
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
  if (!value || !is_short(pages, *value) || !is_high(pages, *value)) return moved;
  std::string bytes;
  tree::read_value(pages, *value, bytes);
  writer.put(stray.key, bytes, value->flag);
  return moved + tree::pages_for(value->paged_bytes, pages.body_bytes());
}

// The copy takes the original's place only if that is still the same, which its first page's stamp proves.
void Mover::move_long_value(const std::string& key, const tree::Value& value) {
  reached("compact.long_value");
  std::string bytes;
  tree::read_value(*snapshot_, value, bytes);
  const LogPosition stamp = snapshot_->read(value.page).stamp();
  const uint32_t body_bytes = snapshot_->body_bytes();

  CountedAside aside(engine_, lane_, chunker_, tree::pages_for(value.paged_bytes, body_bytes));
  aside.on_page = [this] { count(1); };
  const tree::Value copy = tree::write_value(aside, body_bytes, key.size(), bytes, value.flag);
  aside.sync();
  aside.finish([&](PageEditor& pages) {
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
