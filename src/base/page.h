// Pages as the layers above the handle see them: numbered blocks of bytes that never change while held.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/fail.h"
#include "base/position.h"

namespace wharf {

// Pages 0 and 1 are the handle's own. Page 2 is where the layers above start: in a new database its body
// is all zeros. They allocate every higher number themselves.
using PageId = uint32_t;
inline constexpr PageId first_user_page = 2;
inline constexpr uint32_t page_bytes_min = 512;
inline constexpr uint32_t page_bytes_max = 16384;
inline constexpr uint32_t segment_pages_min = 32;  // so every segment starts at a multiple of this many pages

// The start of every page. The handle fills it in; the rest of the page is the body.
struct PageHeader {
  uint32_t older;  // 0 in a sound page. Format 1 linked old versions here
  PageId id;
  uint64_t checksum;  // of the page from `stamp` on, seeded with `id`
  LogPosition stamp;  // of the last change. Equal id and stamp mean equal bytes
};
static_assert(sizeof(PageHeader) == 24);

// A page image in this process's memory.
struct Frame {
  static constexpr size_t slack_bytes = 32;
  char* bytes = nullptr;  // 8-byte aligned, and followed by at least slack_bytes readable ones
  uint32_t pins = 0;      // while above 0, its owner neither changes nor reuses the frame
};

// Keeps one version of one page in memory. It must not outlive the reader that it came from.
class PageRef {
 public:
  PageRef() = default;
  explicit PageRef(Frame& frame) : frame_(&frame) { ++frame.pins; }
  PageRef(const PageRef& other) : frame_(other.frame_) {
    if (frame_ != nullptr) ++frame_->pins;
  }
  PageRef(PageRef&& other) noexcept : frame_(std::exchange(other.frame_, nullptr)) {}
  PageRef& operator=(PageRef other) noexcept {
    std::swap(frame_, other.frame_);
    return *this;
  }
  ~PageRef() {
    if (frame_ != nullptr) --frame_->pins;
  }

  explicit operator bool() const { return frame_ != nullptr; }
  const char* body() const { return frame_->bytes + sizeof(PageHeader); }
  PageId id() const { return load<PageId>(frame_->bytes + offsetof(PageHeader, id)); }
  uint64_t checksum() const { return load<uint64_t>(frame_->bytes + offsetof(PageHeader, checksum)); }
  LogPosition stamp() const { return load<LogPosition>(frame_->bytes + offsetof(PageHeader, stamp)); }

 private:
  Frame* frame_ = nullptr;
};

// Fetches and verifies the rest of a page that was only skimmed.
class PartialPage {
 public:
  virtual void need(uint32_t offset, uint32_t size) = 0;  // call it before looking at those bytes of the body

 protected:
  ~PartialPage() = default;
};

// Samples of a cached node, with which a search fetches a few of its cache lines and not dozens (tree/node.cpp).
struct SearchGuide {
  static constexpr uint32_t parts = 16;

  bool is_made = false;                   // the cache clears it when the page changes
  std::array<uint16_t, parts + 1> cells;  // the offsets of the cells at the parts' edges
  std::array<uint32_t, parts - 1> heads;  // the last of each part
};

struct SkimmedPage {
  PageRef page;
  PartialPage* rest =
      nullptr;  // null if it is whole. Otherwise it has no stamp, and this lasts until the next read
  SearchGuide* guide = nullptr;
};

// All pages as of one position.
class PageReader {
 public:
  virtual ~PageReader() = default;

  // The page, with its checksum verified. One that was never written is Errc::corrupt.
  virtual PageRef read(PageId id) = 0;
  // The same for one who needs little of it, and runs none of the program's code meanwhile.
  virtual SkimmedPage skim(PageId id, bool /*is_leaf*/) { return {read(id)}; }
  // Copies the start of the page's body, bypassing the cache: for pages that are read once.
  virtual void read_into(PageId id, MutableBytes body) = 0;
  // The same for consecutive pages, if there is a quicker way for the first few. Returns how many bytes it has filled.
  virtual size_t try_read_many_into(PageId /*first*/, MutableBytes /*bodies*/) { return 0; }
  // A hint that these pages will be read soon.
  virtual void prefetch(PageId first, uint32_t count) = 0;
  // Whether reads have lately waited for the disk, so that such hints pay even for single pages.
  virtual bool waits_for_disk() const { return false; }
  // Where the newest epoch in these pages ends, if the session cannot tell, as an onlooker's cannot (history/history.h).
  virtual std::optional<LogPoint> history_end() const { return std::nullopt; }
  virtual LogPoint snapshot_end() const { return {}; }  // if these pages are a lane's snapshot

  uint32_t body_bytes() const { return body_bytes_; }
  uint32_t page_bytes() const { return body_bytes_ + sizeof(PageHeader); }
  std::string_view path() const { return path_; }  // for error messages

 protected:
  PageReader(uint32_t body_bytes, std::string_view path) : body_bytes_(body_bytes), path_(path) {}

 private:
  uint32_t body_bytes_;
  std::string_view path_;
};

// Working memory for laying out a node, which is too much for a caller's stack. It has room for any one node of a
// 4096-byte page, so that compacting it takes nothing from the heap.
struct Scratch {
  alignas(8) std::array<char, 24 << 10> entries;
  alignas(8) std::array<char, 8 << 10> cells;
};

// See PageEditor::try_append. Neither word is 0, and zeros follow the last item of a page.
using ListItem = std::array<uint64_t, 2>;

inline uint32_t count_list_items(const char* body, uint32_t body_bytes) {
  uint32_t low = 0;
  for (uint32_t high = body_bytes / sizeof(ListItem); low < high;) {
    const uint32_t middle = (low + high) / 2;
    load<uint64_t>(body + middle * sizeof(ListItem)) != 0 ? low = middle + 1 : high = middle;
  }
  return low;
}

// The same, with changes on top. Only the 8-byte words that change are logged, so move few bytes.
// A body returned here stays at its address until the editor ends. Later reads see it as it changes;
// a PageRef taken before the page's first edit keeps the old version.
class PageEditor : public PageReader {
 public:
  virtual char* edit(PageId id) = 0;
  // A body of zeros, whatever the page held before and even if it was never written.
  virtual char* create(PageId id) = 0;
  // For a *list page*: one that was created with an item, and since then has only gained items by this call. It puts the item
  // after the last, or returns false if the page is full. The commit must then leave the page alone.
  virtual bool try_append(PageId id, const ListItem& item) {
    const uint32_t count = count_list_items(read(id).body(), body_bytes());
    if (count == body_bytes() / sizeof item) return false;
    store(edit(id) + count * sizeof item, item);
    return true;
  }
  // Whether it is known, without reading it, that neither this commit nor any from that position on has changed the page.
  virtual bool is_unchanged_since(PageId /*id*/, LogPosition /*position*/) const { return false; }
  // A hint: whether reading the page would probably need no disk.
  virtual bool is_at_hand(PageId /*id*/) const { return true; }
  // How many more pages this commit can take. Going past it throws EditorFull.
  virtual uint32_t pages_left() const = 0;
  // Page numbers can be reserved and never used, and then need disk space when they are. Once a commit has been
  // refused that, this tells how many such pages start at `id`. Otherwise it gives 0.
  virtual uint32_t lacking_room(PageId /*id*/) { return 0; }
  // No page can be created while the disk cannot read its part of the map. This gives the page after the last such part
  // that these pages touch, or else `first`.
  virtual PageId storable_from(PageId first, uint32_t /*count*/) { return first; }
  bool can_store(PageId first, uint32_t count = 1) { return storable_from(first, count) == first; }
  // A commit may be built several times. The edits between these two calls must depend only on `name`, on the
  // first user page and on the pages that they touch. False if an earlier build's edits still hold, and are in
  // place again: then skip them, and end_part too.
  virtual bool begin_part(uint64_t /*name*/) { return true; }
  virtual void end_part() {}
  virtual Scratch& scratch() {
    if (!scratch_) scratch_ = std::make_unique_for_overwrite<Scratch>();
    return *scratch_;
  }

 protected:
  using PageReader::PageReader;

 private:
  std::unique_ptr<Scratch> scratch_;
};

struct EditorFull {};

[[noreturn]] inline void fail_unreadable_map(std::string_view path, PageId id) {
  fail(Errc::io, path, "both copies of the map of page ", id,
       " are unreadable; check the disk, and salvage the database if this lasts");
}

}  // namespace wharf
