#include "tree/volumes.h"

#include "tree/catalog_rows.h"

namespace wharf::tree {
namespace {

Volume volume_at(PageReader& pages, const Cursor& cursor) {
  catalog_rows::Fields fields(pages, cursor.leaf(), cursor.value());
  const Volume volume{.after = {.number = fields.id_in(cursor.key()),
                                .epoch = fields.take<uint64_t>(),
                                .time = fields.take<uint64_t>(),
                                .bytes = fields.take<uint64_t>()},
                      .commits = fields.take_root(),
                      .pieces = fields.take_root()};
  fields.require(fields.bytes_left() == 0 && volume.commits != 0 && volume.pieces != 0);
  return volume;
}

Writer edit_volumes(PageEditor& pages) {
  change_root_record(pages, [](RootRecord& root) { ++root.volumes_version; });
  return catalog_rows::writer_of(pages, &RootRecord::volumes_root);
}

}  // namespace

std::vector<Volume> list_volumes(PageReader& pages) {
  std::vector<Volume> volumes;
  const PageId root = read_root_record(pages).volumes_root;
  if (root == 0) return volumes;
  Cursor cursor(pages, root);
  for (cursor.first(); cursor.valid(); cursor.next()) volumes.push_back(volume_at(pages, cursor));
  return volumes;
}

std::optional<Volume> find_volume_after(PageReader& pages, CommitNumber number) {
  const PageId root = read_root_record(pages).volumes_root;
  if (root == 0) return std::nullopt;
  Cursor cursor(pages, root);
  if (!cursor.seek_before(catalog_rows::key_of(number) + '\0')) return std::nullopt;
  return volume_at(pages, cursor);
}

void put_volume(PageEditor& pages, const Volume& volume) {
  const FeedMark& after = volume.after;
  edit_volumes(pages).put(catalog_rows::key_of(after.number),
                          pack(after.epoch, after.time, after.bytes, volume.commits, volume.pieces));
}

void remove_volume(PageEditor& pages, const Volume& volume) {
  edit_volumes(pages).erase(catalog_rows::key_of(volume.after.number));
}

}  // namespace wharf::tree
