#include "feed/clock_notes.h"

#include <array>

#include "log/recorded_clocks.h"
#include "tree/catalog_rows.h"

namespace wharf::feed {
namespace {

constexpr std::string_view note_prefix = "\xFF";  // no commit's number is that high

std::string note_key(CommitNumber commit) {
  return std::string(note_prefix).append(tree::catalog_rows::key_of(commit));
}

ClockNote note_at(PageReader& pages, const tree::Cursor& cursor) {
  tree::catalog_rows::Fields fields(pages, cursor.leaf(), cursor.value());
  const ClockNote note{.commit = fields.id_in(cursor.key().substr(note_prefix.size())),
                       .clock = {fields.take<uint64_t>(), {fields.take<uint64_t>(), fields.take<uint64_t>()}},
                       .dated = fields.take<uint64_t>()};
  fields.require(fields.bytes_left() == 0);
  return note;
}

}  // namespace

bool ClockNote::covers(const ClockReading& reading) const {
  return reading.uptime.boot == clock.uptime.boot && is_among(std::array{clock.setting()}, reading.setting());
}

ClockNote find_clock_note(PageReader& pages, const tree::Volume& volume, CommitNumber commit) {
  tree::Cursor cursor(pages, volume.pieces);
  if (!cursor.seek_before(note_key(commit) + '\0') || !cursor.key().starts_with(note_prefix)) return {};
  return note_at(pages, cursor);
}

std::vector<ClockNote> list_clock_notes(PageReader& pages, const tree::Volume& volume) {
  std::vector<ClockNote> notes;
  tree::Cursor cursor(pages, volume.pieces);
  for (cursor.seek(note_prefix); cursor.valid(); cursor.next()) notes.push_back(note_at(pages, cursor));
  return notes;
}

void put_clock_note(PageEditor& pages, const tree::Volume& volume, const ClockNote& note) {
  const auto [boot, uptime] = note.clock.uptime;
  tree::Writer(pages, volume.pieces)
      .put(note_key(note.commit), pack(note.clock.time, boot, uptime, note.dated));
  tree::change_root_record(pages, [](tree::RootRecord& root) { ++root.volumes_version; });
}

}  // namespace wharf::feed
