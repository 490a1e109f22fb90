#include "ops/backup/page_copier.h"

#include "ops/backup/branch_mender.h"
#include "ops/backup/separators.h"
#include "tree/page_use.h"
#include "tree/remains.h"

namespace wharf::ops {
namespace {

constexpr uint32_t read_ahead_pages = 256;

enum class Branches { with_separators, bare };

class PageCopier {
 public:
  PageCopier(PageReader& pages, NodeFinder nodes, Branches branches, BackupWriter& writer)
      : pages_(pages), nodes_(std::move(nodes)), branches_(branches), writer_(writer) {}

  void copy(const PageRef& page) { writer_.add_stored(without_remains(page)); }

  // A branch above a damaged page keeps its separators, since new ones would come from that page.
  void copy_or_mark_lost(PageId id, Omissions& omissions) {
    PageRef page;
    if (!omissions.spare_after_retries([&] { page = pages_.read(id); })) {
      has_lost_any_ = true;
      mark_lost(image_, id);
      return writer_.add_stored(image_);
    }
    ByteSpan bytes = bytes_in(page);
    omissions.spare_after_retries([&] { bytes = without_remains(page); });
    writer_.add_stored(bytes);
  }

  bool has_lost_any() const { return has_lost_any_; }

 private:
  ByteSpan bytes_in(const PageRef& page) const { return {page.body() - sizeof(PageHeader), image_.size()}; }

  ByteSpan without_remains(const PageRef& page) {
    const ByteSpan original = bytes_in(page);
    if (!nodes_.is_node(page)) return original;
    const tree::Node node(pages_, page.id(), page.body());
    const MutableBytes body = body_of(MutableBytes(image_));
    if (!node.is_leaf() && branches_ == Branches::bare) {
      copy_bare(pages_, node, body);
    } else {
      tree::copy_without_remains(node, body);
      if (!node.is_leaf()) replace_stale_separators(pages_, node, body);
    }
    if (std::memcmp(body.data(), page.body(), body.size()) == 0) return original;
    stamp_page(image_, page.id(), page.stamp());
    return image_;
  }

  PageReader& pages_;
  NodeFinder nodes_;
  Branches branches_;
  BackupWriter& writer_;
  bool has_lost_any_ = false;
  std::vector<char> image_ = std::vector<char>(pages_.page_bytes());
};

// The pages in use that may have changed.
std::vector<tree::Run> runs_to_read(const std::vector<tree::Run>& runs, const ChangedPages& changed) {
  std::vector<tree::Run> both;
  std::optional<PageId> id = changed.first_from(0);
  for (const tree::Run& run : runs) {
    if (id && *id < run.first) id = changed.first_from(run.first);
    for (; id && *id < run.end(); id = changed.first_from(*id + 1)) tree::append_run(both, {*id, 1});
  }
  return both;
}

// Asks for the pages of those runs some way ahead of the one that is being read.
class ReadAhead {
 public:
  ReadAhead(PageReader& pages, std::span<const tree::Run> runs) : pages_(pages), runs_(runs) {}

  void before_page() {
    while (ahead_ < read_ahead_pages && !runs_.empty()) {
      const uint32_t count = std::min(runs_.front().count - asked_, read_ahead_pages);
      pages_.prefetch(runs_.front().first + asked_, count);
      ahead_ += count;
      if ((asked_ += count) != runs_.front().count) continue;
      runs_ = runs_.subspan(1);
      asked_ = 0;
    }
    --ahead_;
  }

 private:
  PageReader& pages_;
  std::span<const tree::Run> runs_;
  uint32_t asked_ = 0;  // of the first of those
  uint32_t ahead_ = 0;
};

}  // namespace

void copy_all_pages(PageReader& pages, const std::vector<tree::Run>& runs, BackupWriter& writer, Meter& meter,
                    Omissions* omissions) {
  const uint64_t count = tree::pages_in(runs);
  meter.begin("copying", count * pages.page_bytes());
  PageCopier copier(pages, NodeFinder(pages, meter, count, count, omissions), Branches::with_separators,
                    writer);
  PageId hinted = 0;
  for (const tree::Run& run : runs) {
    for (PageId id = run.first; id < run.end(); ++id) {
      if (hinted < id + read_ahead_pages) {
        hinted = std::max(hinted, id);
        pages.prefetch(std::exchange(hinted, hinted + read_ahead_pages), read_ahead_pages);
      }
      omissions != nullptr ? copier.copy_or_mark_lost(id, *omissions) : copier.copy(pages.read(id));
      meter.add(pages.page_bytes());
    }
  }
  // The nodes around a failed read were stored as they are. With no lost page, nothing else would tell anyone of that.
  if (omissions == nullptr || copier.has_lost_any()) return;
  if (const std::optional<Error>& error = omissions->first()) {
    throw Error(error->code(),
                concat(error->what(), ". No page is lost, but erased rows could not be kept out ",
                       "of the backup; try again, and salvage the database if this lasts"));
  }
}

void copy_changed_pages(PageReader& pages, const std::vector<tree::Run>& runs, const ChangedPages& changed,
                        LogPosition since, BackupWriter& writer, Meter& meter) {
  const std::vector<tree::Run> to_read = runs_to_read(runs, changed);
  meter.begin("copying", tree::pages_in(to_read) * pages.page_bytes());
  PageCopier copier(pages, NodeFinder(pages, meter, tree::pages_in(runs), tree::pages_in(to_read)),
                    Branches::bare, writer);
  ReadAhead read_ahead(pages, to_read);
  auto next = to_read.begin();
  for (const tree::Run& run : runs) {
    PageId id = run.first;
    for (; next != to_read.end() && next->first < run.end(); ++next) {
      writer.add_unchanged({id, next->first - id});
      for (id = next->first; id < next->end(); ++id) {
        read_ahead.before_page();
        const PageRef page = pages.read(id);
        page.stamp() >= since ? copier.copy(page) : writer.add_unchanged({id, 1});
        meter.add(pages.page_bytes());
      }
    }
    writer.add_unchanged({id, static_cast<uint32_t>(run.end() - id)});
  }
}

}  // namespace wharf::ops
