#include "txn/request.h"

#include "tree/writer.h"

namespace wharf::txn {
namespace {

constexpr size_t value_bytes_max = 512;
constexpr size_t seen_bytes_max = 2048;

// Its first key, its end and what it saw follow.
struct ReadStep {
  PageId root;
  std::array<PageId, 3> leaves;  // then zeros
  uint16_t begin_bytes, end_bytes, seen_bytes;
  Read::Kind kind;
};

// Its key and its value follow.
struct WriteStep {
  PageId root;
  PageId leaf;  // where a value of the same size was at the snapshot, or 0
  uint16_t key_bytes, value_bytes;
  Write::Kind kind;
};

// Writes out the rows that a read covers. False if they are too large.
bool describe(PageReader& pages, PageId root, Read::Kind kind, Bytes begin, Bytes end, std::string& out) {
  out.clear();
  const auto add = [&](Bytes key, const tree::Value& value) {
    const std::array<uint16_t, 2> sizes{static_cast<uint16_t>(key.size()),
                                        static_cast<uint16_t>(value.local.size())};
    out.append(bytes_of(sizes).data(), sizeof sizes).append(key).append(value.local);
    return !value.is_large() && out.size() <= seen_bytes_max;
  };
  if (kind == Read::Kind::point) {
    const tree::Found found = tree::find(pages, root, begin);
    return !found.value || add("", *found.value);
  }
  tree::Cursor rows(pages, root);
  for (rows.seek(begin); rows.valid() && (kind == Read::Kind::unbounded || rows.key() < end); rows.next()) {
    if (!add(rows.key(), rows.value())) return false;
  }
  return true;
}

class Text {
 public:
  explicit Text(const char* at) : at_(at) {}
  template <class Step>
  Step step() {
    return load<Step>(bytes(sizeof(Step)).data());
  }
  Bytes bytes(size_t size) { return {std::exchange(at_, at_ + size), size}; }

 private:
  const char* at_;
};

}  // namespace

bool Request::fill(Workspace& workspace, std::string& scratch) {
  const View view = workspace.view();
  const ReadSet& read_set = workspace.reads();
  const WriteSet& write_set = workspace.writes();
  if (view.catalog.has_batches() || !read_set.names.empty() || read_set.listing ||
      !write_set.names().empty() || read_set.keys.size() > steps_max || write_set.row_count() > steps_max) {
    return false;
  }
  snapshot = workspace.position();
  catalog_stamp = view.catalog.stamp();
  reads = writes = pages = text_bytes = 0;
  const auto append = [&](const auto& step, std::initializer_list<Bytes> parts) {
    const auto add = [&](Bytes part) {
      if (text_bytes + part.size() > text.size()) return false;
      std::copy(part.begin(), part.end(), text.begin() + text_bytes);
      text_bytes += part.size();
      return true;
    };
    return add({bytes_of(step).data(), sizeof step}) && std::ranges::all_of(parts, add);
  };

  std::array<PageId, steps_max> same_size_in{};  // for each point read, with the size in `sizes`
  std::array<size_t, steps_max> sizes{};
  for (const Read& read : read_set.keys) {
    ReadStep step{.root = view.shape(read.table).base, .leaves = {}};
    if (read.kind == Read::Kind::counter || read.leaves.empty() || read.leaves.size() > step.leaves.size() ||
        !describe(view.pages, step.root, read.kind, read.begin, read.end, scratch)) {
      return false;
    }
    std::ranges::copy(read.leaves, step.leaves.begin());
    step.begin_bytes = read.begin.size();
    step.end_bytes = read.end.size();
    step.seen_bytes = scratch.size();
    step.kind = read.kind;
    if (!append(step, {read.begin, read.end, scratch})) return false;
    if (read.is_point() && !scratch.empty()) {
      same_size_in[reads] = read.leaves[0];
      sizes[reads] = scratch.size() - 2 * sizeof(uint16_t);
    }
    ++reads;
    if (pages < leaves.size()) workspace.lane().export_page(read.leaves[0], leaves[pages++]);
  }

  for (const auto& [id, table] : write_set.tables()) {
    if (table.created || table.dropped || !table.erased.empty()) return false;
    for (const auto& [key, write] : table.rows) {
      if (write.kind == Write::Kind::add || write.value.size() > value_bytes_max) return false;
      WriteStep step{view.shape(id).base, 0, static_cast<uint16_t>(key.size()),
                     static_cast<uint16_t>(write.value.size()), write.kind};
      for (size_t index = 0; index < reads && write.kind == Write::Kind::put; ++index) {
        const Read& read = read_set.keys[index];
        if (read.table == id && read.begin == key && sizes[index] == write.value.size())
          step.leaf = same_size_in[index];
      }
      if (!append(step, {key, write.value})) return false;
      ++writes;
    }
  }
  return true;
}

void Request::import_leaves(Lane& lane) const {
  for (size_t index = 0; index < pages; ++index) lane.import_page(leaves[index], snapshot);
}

bool Request::holds(Lane& lane, PageEditor& editor, std::string& scratch) const {
  const auto unchanged = [&](PageId leaf) {
    return leaf == 0 || (!lane.edited(leaf) && lane.unchanged_since(leaf, snapshot));
  };
  Text rest(text.data());
  for (size_t index = 0; index < reads; ++index) {
    const auto step = rest.step<ReadStep>();
    const Bytes begin = rest.bytes(step.begin_bytes);
    const Bytes end = rest.bytes(step.end_bytes);
    const Bytes seen = rest.bytes(step.seen_bytes);
    if (std::ranges::all_of(step.leaves, unchanged)) continue;
    if (!describe(editor, step.root, step.kind, begin, end, scratch) || scratch != seen) return false;
  }
  return true;
}

void Request::apply(Lane& lane, PageEditor& editor) const {
  Text rest(text.data());
  for (size_t index = 0; index < reads; ++index) {
    const auto step = rest.step<ReadStep>();
    rest.bytes(step.begin_bytes + step.end_bytes + step.seen_bytes);
  }
  for (size_t index = 0; index < writes; ++index) {
    const auto step = rest.step<WriteStep>();
    const Bytes key = rest.bytes(step.key_bytes);
    const Bytes value = rest.bytes(step.value_bytes);
    // An overwrite in place needs none of the branches, which we may not have.
    const bool direct =
        step.leaf != 0 && !lane.edited(step.leaf) && lane.unchanged_since(step.leaf, snapshot);
    tree::Writer writer(editor, direct ? step.leaf : step.root);
    if (step.kind == Write::Kind::put) {
      writer.put(key, value);
    } else {
      writer.erase(key);
    }
  }
}

}  // namespace wharf::txn
