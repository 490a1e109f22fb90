#include "tree/epochs.h"

#include <algorithm>

#include "base/hooks.h"
#include "base/page_image.h"
#include "base/plain_reader.h"
#include "tree/catalog_rows.h"
#include "tree/leaks.h"
#include "tree/nonces.h"
#include "tree/space.h"

namespace wharf::tree {
namespace {

// A row takes about 40 bytes. One is kept for each page of the database, within these bounds.
constexpr uint32_t epochs_kept_min = 1 << 16;
constexpr uint32_t epochs_kept_max = 1 << 20;

Epoch epoch_at(PageReader& pages, const Cursor& cursor) {
  catalog_rows::Fields fields(pages, cursor.leaf(), cursor.value());
  const Epoch epoch{.tag = fields.take<uint64_t>(),
                    .first = fields.id_in(cursor.key()),
                    .last = fields.take<CommitNumber>(),
                    .begin = fields.take<LogPosition>(),
                    .end = fields.take<LogPosition>()};
  fields.require(epoch.first <= epoch.last && epoch.begin <= epoch.end);
  return epoch;
}

std::optional<Epoch> epoch_with(PageReader& pages, PageId root, CommitNumber commit) {
  Cursor cursor(pages, root);
  if (!cursor.seek_before(catalog_rows::key_of(commit) + '\0')) return std::nullopt;
  const Epoch epoch = epoch_at(pages, cursor);
  return commit <= epoch.last ? std::optional(epoch) : std::nullopt;
}

void forget_oldest_epochs(PageEditor& pages, uint64_t count) {
  const PageId root = read_root_record(pages).epochs_root;
  for (; count > 0; --count) {
    Cursor oldest(pages, root);
    if (!oldest.first()) return;
    Writer(pages, root).erase(oldest.key());
    change_root_record(pages, [](RootRecord& record) { --record.ended_epochs; });
  }
}

bool is_list_unreadable(PageReader& pages) {
  const auto read_all = [&] { search_ended_epochs(pages, [](const Epoch& /*epoch*/) { return false; }); };
  return caught(read_all, Errc::corrupt, Errc::io).has_value();
}

}  // namespace

std::optional<Epoch> newest_epoch(PageReader& pages, LogPoint end) {
  const RootRecord root = read_root_record(pages);
  if (root.epoch_tag == 0) return std::nullopt;
  return Epoch{root.epoch_tag, root.epoch_first, end.commit, root.epoch_begin, end.position};
}

void set_newest_epoch(PageEditor& pages, const Epoch& epoch) {
  change_root_record(pages, [&](RootRecord& root) {
    root.epoch_tag = root.nonces_tag = epoch.tag;
    root.epoch_first = epoch.first;
    root.epoch_begin = epoch.begin;
  });
}

std::optional<Epoch> find_ended_epoch(PageReader& pages, CommitNumber commit) {
  const PageId root = read_root_record(pages).epochs_root;
  return root == 0 ? std::nullopt : epoch_with(pages, root, commit);
}

std::optional<Epoch> search_ended_epochs(PageReader& pages,
                                         const std::function<bool(const Epoch&)>& is_wanted) {
  const PageId root = read_root_record(pages).epochs_root;
  if (root == 0) return std::nullopt;
  Cursor cursor(pages, root);
  for (cursor.last(); cursor.valid(); cursor.previous()) {
    if (const Epoch epoch = epoch_at(pages, cursor); is_wanted(epoch)) return epoch;
  }
  return std::nullopt;
}

bool lists_ended_commit(ByteSpan page, uint64_t tag, CommitNumber commit) {
  const std::string high_bytes = pack(tag).substr(nonce_bits / 8);
  if (std::string_view(page.data(), page.size()).find(high_bytes) == std::string_view::npos) return false;
  const PageId leaf = header_of(page).id;
  const auto build = [&](PageId id, MutableBytes into) {
    if (id != leaf) throw Error(Errc::corrupt, "it is no leaf");
    std::ranges::copy(page, into.begin());
  };
  PlainReader pages(page.size(), "", build, [](PageId /*first*/, uint32_t /*count*/) {});
  std::optional<Epoch> epoch;
  unrecorded(
      "the page may be of any other kind", [&] { epoch = epoch_with(pages, leaf, commit); }, Errc::corrupt);
  return epoch && is_same_epoch(epoch->tag, tag);
}

void add_ended_epoch(PageEditor& pages, const Epoch& epoch) {
  if (epoch.first > epoch.last || epoch.begin > epoch.end)
    fail_damaged(pages, root_page, "its epoch begins after the last commit");
  catalog_rows::writer_of(pages, &RootRecord::epochs_root)
      .put(catalog_rows::key_of(epoch.first), pack(epoch.tag, epoch.last, epoch.begin, epoch.end));
  change_root_record(pages, [](RootRecord& root) { ++root.ended_epochs; });
  // Two go for each that comes, so that the tree shrinks after the database has.
  if (read_root_record(pages).ended_epochs >
      std::clamp(page_count(pages), epochs_kept_min, epochs_kept_max) + 1)
    forget_oldest_epochs(pages, 2);
}

// That frees the first leaf, or half of the only one.
void make_room_for_epoch(PageEditor& pages) {
  const RootRecord root = read_root_record(pages);
  if (root.epochs_root == 0) return;
  uint64_t in_first_leaf = 0;
  if (Cursor oldest(pages, root.epochs_root); oldest.first())
    in_first_leaf = read_node(pages, oldest.leaf().id()).node.count();
  forget_oldest_epochs(pages, std::min(in_first_leaf, root.ended_epochs / 2 + 1));
}

bool has_unreadable_epochs(PageReader& pages) {
  return is_list_unreadable(pages) || has_unreadable_nonces(pages);
}

void forget_unreadable_epochs(PageEditor& pages) {
  if (has_unreadable_nonces(pages)) forget_nonces(pages);
  if (!is_list_unreadable(pages)) return;
  reached("tree.forgot_epochs");
  change_root_record(pages, [](RootRecord& root) { root.ended_epochs = root.epochs_root = 0; });
  note_leaks(pages);
}

}  // namespace wharf::tree
