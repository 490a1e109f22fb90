// Appending to a list page without reading it. Its newest entry says where its last item is, and has its checksum. So a
// page that every commit changes costs each of them one short entry, and nobody has to keep up with it.
#include "base/hooks.h"
#include "commit/draft.h"
#include "log/delta.h"

namespace wharf {
namespace {

struct [[gnu::packed]] ItemDelta {
  ChangedWords run;
  uint64_t words[2];
};
static_assert(sizeof(ItemDelta) == sizeof(ChangedWords) + sizeof(ListItem));

// Where the item ends that this delta has appended. Any other change to a list page takes items away, or replaces them all.
std::optional<uint32_t> end_of_item(ByteSpan delta) {
  if (delta.size() != sizeof(ItemDelta)) return std::nullopt;
  const auto found = load<ItemDelta>(delta.data());
  const uint32_t begin = found.run.first_word * delta_word_bytes;
  if (begin % sizeof(ListItem) != 0 || found.words[0] == 0 || found.words[1] == 0) return std::nullopt;
  return begin + sizeof(ListItem);
}

}  // namespace

// If that entry is newer than the draft, the head has moved, and the draft will not be ordered.
std::optional<Draft::ListEnd> Draft::find_list_end(PageId id) {
  const Reset reset = log_.reset();
  const Link newest = log_.newest_entry(id, reset.horizon_position(), scratch_);
  if (reset.has_passed(newest.position) || reset.has_forgotten_since(newest.position)) return std::nullopt;
  if (newest.position == own_list_end_.stamp) return own_list_end_;
  scratch_.clear();
  const Entry last = log_.read_entry(newest, scratch_);
  const std::optional<uint32_t> used_bytes = end_of_item(last.delta(scratch_));
  if (!used_bytes) return std::nullopt;
  return ListEnd{last.position, last.header.page_checksum, last.header.lineage(last.position), *used_bytes};
}

bool Draft::try_append(PageId id, const ListItem& item) {
  last_list_ = id;
  const bool must_read = appended_.id != 0 || edited(id) != nullptr || sometimes("editor.reads_to_append");
  const std::optional<ListEnd> end = must_read ? std::nullopt : find_list_end(id);
  if (!end) return PageEditor::try_append(id, item);
  if (end->used_bytes + sizeof item > body_bytes()) return false;
  reached("editor.appends_unread");
  appended_ = {.id = id, .item = item, .before = *end};
  return true;
}

// The page is never logged whole, since it is full after a few hundred entries, and is seldom read.
void Draft::encode_appended(Buffer& record, LogPosition position, StagedAt staged) {
  const ListEnd& before = appended_.before;
  const LogPosition stamp = position + record.size();
  const uint32_t used_bytes = before.used_bytes + sizeof(ListItem);
  EntryHeader entry{};
  find_links(appended_.id, log_.reset().horizon_position(), record, position, entry);
  const Lineage lineage = entry.previous.position == no_position ? Lineage{.depth = 1} : before.lineage;
  entry.base = lineage.base;
  entry.depth = lineage.depth;
  PageChange change(page_bytes());
  change.add(before.used_bytes, bytes_of(ListItem{}).data(), bytes_of(appended_.item));
  entry.page_checksum = change.checksum_after(before.checksum, before.stamp, stamp);
  appended_.after = {stamp, entry.page_checksum, entry.lineage(stamp), used_bytes};
  const ItemDelta delta{{static_cast<uint16_t>(before.used_bytes / delta_word_bytes), 2},
                        {appended_.item[0], appended_.item[1]}};
  put_entry(entry, bytes_of(delta), record, position, staged);
}

}  // namespace wharf
