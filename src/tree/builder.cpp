#include "tree/builder.h"

#include <deque>

#include "base/hooks.h"
#include "tree/catalog.h"
#include "tree/entries.h"
#include "tree/run_page.h"
#include "tree/value_pages.h"
#include "tree/writer.h"

namespace wharf::tree {
namespace {

// Hands out the pages of reserved runs in order.
class PageSupply {
 public:
  PageSupply(Builder::Reserve reserve, uint32_t expected_pages)
      : reserve_(std::move(reserve)), expected_pages_(expected_pages) {}

  // Between 1 and `wanted` consecutive pages.
  Run take(uint32_t wanted) {
    // Past what is expected, each request adds half to those before it, which bounds both their number and
    // the unused share.
    constexpr uint32_t request_pages_min = 16;
    if (current_.count == 0) {
      const uint32_t ahead = reserved_pages_ < expected_pages_ ? expected_pages_ - reserved_pages_
                                                               : (reserved_pages_ - expected_pages_) / 2;
      current_ = reserve_(std::max({wanted, request_pages_min, ahead}));
      reserved_pages_ += current_.count;
    }
    const Run run{current_.first, std::min(wanted, current_.count)};
    current_ = {run.first + run.count, current_.count - run.count};
    return run;
  }

  std::vector<Run> unused() const { return current_.count > 0 ? std::vector{current_} : std::vector<Run>(); }

 private:
  Builder::Reserve reserve_;
  uint32_t expected_pages_;
  Run current_;
  uint32_t reserved_pages_ = 0;
};

// The node that is being filled at one level.
struct OpenNode {
  OpenNode(uint32_t body_bytes, uint32_t level) : entries(body_bytes, level) {}

  // Returns the bytes that the node now needs.
  uint32_t add(std::string_view key, const Payload& payload) {
    const uint32_t index = entries.size();
    entries.insert(index, key, payload);
    if (index >= entries.unkeyed()) measure.include(entries.all(), index);
    return measure.bytes();
  }

  Entries entries;
  Measure measure;
  std::string lower_bound;
};

}  // namespace

class Builder::State {
 public:
  State(const PageReader& pages, DirectPages& sink, Reserve reserve, uint32_t expected_pages)
      : pages_(pages), sink_(sink), supply_(std::move(reserve), expected_pages), body_(pages.body_bytes()) {
    open_.emplace_back(pages.body_bytes(), 0);
  }

  void add_row(std::string_view key, std::string_view bytes, bool flag) {
    check_row_size(pages_, key.size(), bytes.size());
    const std::span<const Entry> rows = open_[0].entries.all();
    if (!rows.empty() && key <= rows.back().key_piece(0)) {
      fail(Errc::invalid_argument, pages_.path(),
           "a key of the bulk load is not greater than the one before it; sort the rows and remove "
           "duplicates");
    }
    usable_ = false;
    add(0, key, Payload(write_value(key.size(), bytes, flag)));
    usable_ = true;
  }

  bool usable() const { return usable_; }

  BuiltTree finish() {
    for (uint32_t level = 0; level + 1 < open_.size(); ++level) close(level, open_[level].entries.size());
    const Entries& top = open_.back().entries;
    const PageId root = write_node(top, top.size(), root_flags_);
    return {root, supply_.unused()};
  }

 private:
  Value write_value(size_t key_bytes, std::string_view bytes, bool flag) {
    const uint32_t paged_bytes = paged_bytes_for(body_.size(), key_bytes, bytes.size());
    Value value{.local = bytes.substr(paged_bytes), .paged_bytes = paged_bytes, .flag = flag};
    if (!value.is_large()) return value;
    root_flags_ = NodeHeader::has_large_values;
    std::vector<Run> runs;
    for (std::string_view rest = bytes.substr(0, paged_bytes); !rest.empty();) {
      const Run run = supply_.take(pages_for(rest.size(), body_.size()));
      for (PageId id = run.first; id < run.end(); ++id) {
        const std::string_view piece = rest.substr(0, body_.size());
        sink_.write(id, piece);
        rest.remove_prefix(piece.size());
      }
      append_run(runs, run);
    }
    value.indexed = runs.size() > 1;
    value.page = value.indexed ? write_run_pages(runs) : runs[0].first;
    return value;
  }

  // Returns the first of them.
  PageId write_run_pages(std::span<const Run> runs) {
    reached("tree.built_value_indexed");
    const uint32_t runs_each = runs_max(body_.size());
    std::vector<PageId> ids(pages_for(runs.size(), runs_each));
    for (PageId& id : ids) id = supply_.take(1).first;
    for (size_t i = 0; i < ids.size(); ++i) {
      const auto listed = runs.first(std::min<size_t>(runs.size(), runs_each));
      runs = runs.subspan(listed.size());
      store(body_.data(), RunPageHeader{.kind = PageKind::runs,
                                        .count = static_cast<uint16_t>(listed.size()),
                                        .next = runs.empty() ? 0 : ids[i + 1],
                                        .last = i == 0 ? ids.back() : 0});
      std::memcpy(body_.data() + sizeof(RunPageHeader), listed.data(), listed.size_bytes());
      sink_.write(ids[i], ByteSpan(body_).first(sizeof(RunPageHeader) + listed.size_bytes()));
    }
    return ids[0];
  }

  void add(uint32_t level, std::string_view key, const Payload& payload) {
    if (level == open_.size()) open_.emplace_back(body_.size(), level);
    OpenNode& node = open_[level];
    if (node.add(key, payload) <= node_capacity(body_.size())) return;

    // A branch holds its last child back for the next, which thus has two even if no more come.
    const uint32_t end = node.entries.size() - 1 - node.entries.unkeyed();
    close(level, end);
    node.lower_bound = node.entries.separator(end);
    const PageId held_back = level == 0 ? 0 : load<PageId>(node.entries.all()[end].payload().data());
    node.entries.reset(level);
    node.measure = {};
    if (level > 0) node.add({}, Payload(held_back));
    node.add(key, payload);
  }

  void close(uint32_t level, uint32_t end) {
    add(level + 1, open_[level].lower_bound, Payload(write_node(open_[level].entries, end, 0)));
  }

  PageId write_node(const Entries& entries, uint32_t end, uint8_t root_flags) {
    std::ranges::fill(body_, 0);
    store(body_.data() + offsetof(NodeHeader, root_flags), root_flags);
    entries.write(0, end, body_.data());
    const PageId id = supply_.take(1).first;
    sink_.write(id, body_);
    return id;
  }

  const PageReader& pages_;
  DirectPages& sink_;
  PageSupply supply_;
  std::vector<char> body_;
  std::deque<OpenNode> open_;  // by level; a deque, since they cannot move
  uint8_t root_flags_ = 0;
  bool usable_ = true;
};

Builder::Builder(const PageReader& pages, DirectPages& sink, Reserve reserve, uint32_t expected_pages)
    : state_(std::make_unique<State>(pages, sink, std::move(reserve), expected_pages)) {}

Builder::~Builder() = default;

void Builder::add(std::string_view key, std::string_view value, bool flag) {
  state_->add_row(key, value, flag);
}

BuiltTree Builder::finish() {
  return state_->finish();
}

bool Builder::usable() const {
  return state_->usable();
}

// Lent pages must stay below the page count, since all those above it count as never used.
bool take_built_tree(PageEditor& pages, uint64_t hidden_id, const BuiltTree& built) {
  const std::vector<Run> reserved = find_hidden(pages, hidden_id).value().reserved;
  for (const Run& run : built.unused) {
    if (contains(reserved, run.first)) {
      unreserve_run(pages, run);
    } else {
      free_run(pages, run);
    }
  }
  return spend_hidden(pages, hidden_id);
}

}  // namespace wharf::tree
