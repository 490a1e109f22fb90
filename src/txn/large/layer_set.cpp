#include "txn/large/layer_set.h"

namespace wharf::txn {

void fail_layer_set_damaged(const PageReader& pages) {
  fail(Errc::corrupt, pages.path(),
       "the directory of a large transaction is damaged; restore the file from a backup");
}

DirectoryKey DirectoryKey::parse(const PageReader& pages, Bytes stored) {
  DirectoryKey key(Kind::layer, 0);
  if (stored.size() != key.bytes_.size()) fail_layer_set_damaged(pages);
  stored.copy(key.bytes_.data(), stored.size());
  return key;
}

LayerEntry LayerEntry::parse(const PageReader& pages, Bytes stored) {
  if (stored.size() < sizeof(LayerEntry)) fail_layer_set_damaged(pages);
  return load<LayerEntry>(stored.data());
}

KeyRange erased_range_at(PageReader& pages, const tree::Cursor& ranges, std::string& buffer) {
  const tree::Value end = ranges.value();
  if (end.flag) return {ranges.key(), std::nullopt};
  return {ranges.key(), tree::read_value(pages, end, buffer)};
}

bool erases_everything(PageReader& pages, PageId erased_root) {
  if (erased_root == 0) return false;
  const tree::Found found = tree::find(pages, erased_root, "");
  return found.value && found.value->flag;
}

}  // namespace wharf::txn
