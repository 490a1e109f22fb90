// The handle's interfaces over memory. It is as strict as they allow: an edit copies its page, so that old
// references go stale, and a page's stamp moves only if it is created or its bytes change.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "base/fail.h"
#include "base/page.h"

namespace wharf::tree {

class MemoryPages final : public PageEditor {
 public:
  struct Counts {
    uint64_t reads = 0;
    uint64_t prefetched = 0;
    uint64_t waits = 0;           // for pages in `on_disk`
    uint64_t edited = 0;          // pages, summed over commits
    uint64_t edited_in_vain = 0;  // of those, the ones whose bytes ended up the same
    uint64_t changed_bytes = 0;   // in 8-byte words that differ
  };

  explicit MemoryPages(uint32_t page_bytes = 4096, uint32_t commit_pages_max = 512)
      : PageEditor(page_bytes - sizeof(PageHeader), "memory"), commit_pages_max_(commit_pages_max) {
    write(first_user_page, {});
  }

  PageRef read(PageId id) override {
    ++counts.reads;
    if (on_disk.erase(id) != 0) ++counts.waits;
    return PageRef(existing(id).frame);
  }
  void read_into(PageId id, MutableBytes body) override {
    ++counts.reads;
    INVARIANT(body.size() <= body_bytes());
    std::memcpy(body.data(), existing(id).body(), body.size());
  }
  void prefetch(PageId first, uint32_t count) override {
    counts.prefetched += count;
    on_disk.erase(on_disk.lower_bound(first), on_disk.lower_bound(first + count));
  }
  bool waits_for_disk() const override { return counts.waits != 0; }

  char* edit(PageId id) override {
    Page& old = existing(id);
    if (old.edited) return old.body();
    char* body = replace(id);
    std::memcpy(body, old.body(), body_bytes());
    return body;
  }
  char* create(PageId id) override {
    char* body = is_written(id) && pages_[id]->edited ? pages_[id]->body() : replace(id);
    pages_[id]->created = true;
    return static_cast<char*>(std::memset(body, 0, body_bytes()));
  }
  uint32_t pages_left() const override { return commit_pages_max_ - replaced_.size(); }
  uint32_t pages_edited() const { return replaced_.size(); }

  void write(PageId id, ByteSpan body) {
    INVARIANT(!is_written(id) && body.size() <= body_bytes());
    std::copy(body.begin(), body.end(), (slot(id) = blank(id))->body());
  }

  void commit() {
    position_ = position_ + 1;
    for (auto& [id, old] : replaced_) {
      Page& page = *pages_[id];
      const uint64_t changed = changed_bytes(page, old ? *old : *blank(id));
      const LogPosition stamp = changed == 0 && !page.created ? PageRef(old->frame).stamp() : position_;
      store(page.frame.bytes + offsetof(PageHeader, stamp), stamp);
      page.edited = page.created = false;
      ++counts.edited;
      counts.edited_in_vain += changed == 0 ? 1 : 0;
      counts.changed_bytes += changed;
    }
    end_commit();
  }
  void roll_back() {
    for (auto& [id, old] : replaced_) std::swap(pages_[id], old);
    end_commit();
  }

  bool is_written(PageId id) const { return id < pages_.size() && pages_[id]; }
  char* body_to_damage(PageId id) { return existing(id).body(); }

  Counts counts;
  PageId unreadable = 0;
  std::set<PageId> on_disk;  // until they are read or prefetched

 private:
  struct Page {
    std::vector<char> bytes;
    Frame frame;
    bool edited = false;
    bool created = false;

    char* body() { return bytes.data() + sizeof(PageHeader); }
  };
  static constexpr PageId pages_max = 1 << 22;

  std::unique_ptr<Page> blank(PageId id) const {
    auto page = std::make_unique<Page>();
    page->bytes.resize(sizeof(PageHeader) + body_bytes());  // with no slack, for the address sanitizer
    page->frame.bytes = page->bytes.data();
    store(page->frame.bytes, PageHeader{.id = id});
    return page;
  }

  Page& existing(PageId id) {
    if (id != 0 && id == unreadable) fail(Errc::io, path(), "page ", id, " cannot be read");
    if (!is_written(id)) fail(Errc::corrupt, path(), "page ", id, " was never written");
    return *pages_[id];
  }

  std::unique_ptr<Page>& slot(PageId id) {
    INVARIANT(id >= first_user_page);
    if (id >= pages_max) fail(Errc::no_space, path(), "page ", id, " is beyond what a test needs");
    if (id >= pages_.size()) pages_.resize(id + 1);
    return pages_[id];
  }

  char* replace(PageId id) {
    if (pages_left() == 0) throw EditorFull{};
    replaced_.emplace_back(id, std::exchange(slot(id), blank(id)));
    pages_[id]->edited = true;
    return pages_[id]->body();
  }

  uint64_t changed_bytes(Page& one, Page& other) const {
    uint64_t bytes = 0;
    for (uint32_t at = 0; at < body_bytes(); at += sizeof(uint64_t)) {
      bytes += load<uint64_t>(one.body() + at) != load<uint64_t>(other.body() + at) ? sizeof(uint64_t) : 0;
    }
    return bytes;
  }

  void end_commit() {
    for (auto& [id, page] : replaced_) {
      if (page) retired_.push_back(std::move(page));
    }
    replaced_.clear();
    std::erase_if(retired_, [](const std::unique_ptr<Page>& page) { return page->frame.pins == 0; });
  }

  uint32_t commit_pages_max_;
  LogPosition position_{};
  std::vector<std::unique_ptr<Page>> pages_;
  std::vector<std::pair<PageId, std::unique_ptr<Page>>> replaced_;  // the versions before this commit
  std::vector<std::unique_ptr<Page>> retired_;                      // until nothing refers to them
};

}  // namespace wharf::tree
