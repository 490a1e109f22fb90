#include "feed/feed_store.h"

#include <array>

#include "base/hooks.h"
#include "tree/hidden.h"
#include "tree/leaks.h"
#include "tree/right_edge.h"
#include "tree/value_pages.h"
#include "tree/writer.h"

namespace wharf::feed {
namespace {

constexpr uint64_t volumes_per_limit = 16;
constexpr uint32_t cell_overhead_bytes = 8;

// The label and the first events follow.
struct CommitHeader {
  uint64_t epoch;
  uint64_t bytes;
  uint64_t time : 48;
  uint64_t pieces : 16;
};
constexpr size_t label_offset = sizeof(CommitHeader) + 1;  // after its size

[[noreturn]] void fail_feed_damaged(const PageReader& pages) {
  fail(Errc::corrupt, pages.path(), "its feed is damaged; disable the feed, and enable it again");
}

uint64_t disk_bytes(const PageReader& pages, uint64_t key_bytes, uint64_t value_bytes) {
  const uint32_t paged = tree::paged_bytes_for(pages.body_bytes(), key_bytes, value_bytes);
  const uint64_t rows_per_leaf =
      tree::node_capacity(pages.body_bytes()) / (cell_overhead_bytes + key_bytes + value_bytes - paged);
  return uint64_t{tree::pages_for(paged, pages.body_bytes())} * pages.page_bytes() +
         pages.page_bytes() / std::max<uint64_t>(rows_per_leaf, 1);
}

Volume add_volume(PageEditor& pages, const FeedMark& after, const ClockNote& clock) {
  const Volume volume{after, tree::create_tree(pages), tree::create_tree(pages)};
  tree::put_volume(pages, volume);
  if (clock.clock.uptime.boot != 0) put_clock_note(pages, volume, clock);
  return volume;
}

void discard_volume(PageEditor& pages, const Volume& volume) {
  reached("feed.discarded_volume");
  tree::remove_volume(pages, volume);
  for (const PageId root : {volume.commits, volume.pieces}) tree::discard_tree(pages, root);
}

// How far the clock has been set ahead in this boot since that commit, which the first of the volumes has.
uint64_t leap_since(PageReader& pages, std::span<const Volume> volumes, CommitNumber commit,
                    const ClockReading& now) {
  ClockNote note = find_clock_note(pages, volumes.front(), commit);
  for (const Volume& volume : volumes) {
    if (note.clock.uptime.boot == now.uptime.boot || volume.pieces == 0) break;
    for (const ClockNote& later : list_clock_notes(pages, volume)) {
      if (later.commit > commit && note.clock.uptime.boot != now.uptime.boot) note = later;
    }
  }
  if (note.clock.uptime.boot != now.uptime.boot || note.covers(now)) return 0;
  return now.setting() > note.clock.setting() ? now.setting() - note.clock.setting() : 0;
}

// Of the first of at least two volumes.
bool is_too_old(PageReader& pages, std::span<const Volume> volumes, const Settings& settings,
                const ClockReading& now) {
  const FeedMark& last = volumes[1].after;
  if (now.time <= last.time || now.time - last.time <= settings.keep_milliseconds) return false;
  uint64_t leap = 0;
  unrecorded(
      "damage must not hold up expiry, and a check reports it",
      [&] { leap = leap_since(pages, volumes, last.number, now); }, Errc::corrupt, Errc::io);
  return now.time - last.time - settings.keep_milliseconds > leap;
}

// How many of the oldest volumes must go, if the feed is to grow to `bytes`. The newest is never among them.
size_t count_expired(PageReader& pages, std::span<const Volume> volumes, const Settings& settings,
                     uint64_t bytes, const ClockReading& now) {
  size_t count = volumes.size() - 1;
  while (count > 0 && bytes - volumes[count - 1].after.bytes <= settings.keep_bytes &&
         !is_too_old(pages, volumes.subspan(count - 1), settings, now))
    --count;
  return count;
}

CommitNumber last_past_limits(PageReader& pages, const ClockReading& now) {
  std::vector<Volume> volumes = tree::list_volumes(pages);
  if (volumes.empty()) return 0;
  const FeedMark last = last_mark(pages, volumes.back());
  if (last.number != volumes.back().after.number) volumes.push_back({last});
  const size_t count = count_expired(pages, volumes, Settings::read(pages), last.bytes, now);
  return count == 0 ? 0 : volumes[count].after.number;
}

// It makes room for all that the new volume may get, so the feed stays within its size without a look at each commit.
Volume turn_volume(PageEditor& pages, const FeedStore& feed_store, const FeedMark& last,
                   uint64_t coming_bytes, const ClockReading& now) {
  const Volume newest = last.number == feed_store.newest.after.number
                            ? feed_store.newest
                            : add_volume(pages, last, feed_store.clock);
  const std::vector<Volume> volumes = tree::list_volumes(pages);
  const uint64_t bytes =
      last.bytes + std::max(coming_bytes, feed_store.settings.keep_bytes / volumes_per_limit);
  for (const Volume& volume :
       std::span(volumes).first(count_expired(pages, volumes, feed_store.settings, bytes, now)))
    discard_volume(pages, volume);
  return newest;
}

void append_row(tree::RightEdge& edge, const FeedMark& mark, size_t pieces, Bytes label, Bytes events) {
  const CommitHeader header{mark.epoch, mark.bytes, mark.time, pieces};
  std::string row;
  row.reserve(label_offset + label.size() + events.size());
  row.append(bytes_of(header).data(), sizeof header).append(1, static_cast<char>(label.size()));
  edge.append(commit_key(mark.number), row.append(label).append(events));
}

void add_pieces(PageEditor& pages, const Volume& volume, CommitNumber number, const Stream& stream) {
  tree::Writer writer(pages, volume.pieces);
  uint32_t piece = 0;
  for (const tree::Value& value : stream.before) writer.adopt(piece_key(number, piece++), value);
  if (!stream.events.empty()) writer.put(piece_key(number, piece++), stream.events);
  for (const tree::Value& value : stream.after) writer.adopt(piece_key(number, piece++), value);
}

}  // namespace

std::string commit_key(CommitNumber number) {
  return pack(__builtin_bswap64(number));
}

std::string piece_key(CommitNumber number, uint32_t piece) {
  return pack(__builtin_bswap64(number), __builtin_bswap32(piece));
}

StoredCommit StoredCommit::parse(const PageReader& pages, Bytes key, Bytes value) {
  if (key.size() != sizeof(CommitNumber) || value.size() < label_offset) fail_feed_damaged(pages);
  const auto header = load<CommitHeader>(value.data());
  const size_t label_bytes = static_cast<uint8_t>(value[sizeof header]);
  if (value.size() < label_offset + label_bytes) fail_feed_damaged(pages);
  return {.mark = {__builtin_bswap64(load<uint64_t>(key.data())), header.epoch, header.time, header.bytes},
          .pieces = static_cast<uint32_t>(header.pieces),
          .label = value.substr(label_offset, label_bytes),
          .events = value.substr(label_offset + label_bytes)};
}

FeedMark last_mark(PageReader& pages, const Volume& volume, CommitNumber number) {
  tree::Cursor commits(pages, volume.commits);
  if (!commits.seek_before(commit_key(number) + '\0')) return volume.after;
  const FeedMark mark = StoredCommit::at(pages, commits).mark;
  return mark.number > volume.after.number ? mark : volume.after;  // earlier commits have expired
}

FeedStore FeedStore::read(PageReader& pages) {
  const std::optional<Volume> newest = tree::find_volume_after(pages, UINT64_MAX);
  if (!newest) fail_feed_damaged(pages);
  FeedStore feed_store{Settings::read(pages), *newest, {}};
  if (caught([&] { feed_store.clock = find_clock_note(pages, *newest); }, Errc::corrupt))
    fail_feed_damaged(pages);
  return feed_store;
}

void append(PageEditor& pages, const FeedStore& feed_store, const Signature& signature,
            const Stream& stream) {
  std::optional<tree::RightEdge> edge;
  if (caught([&] { edge.emplace(pages, feed_store.newest.commits); }, Errc::corrupt))
    fail_feed_damaged(pages);
  const FeedMark last = edge->empty()
                            ? feed_store.newest.after
                            : StoredCommit::parse(pages, edge->last_key(), edge->last_value().local).mark;

  const size_t head_bytes = label_offset + signature.label.size();
  const bool fits = stream.before.empty() && sizeof(CommitNumber) + head_bytes + stream.events.size() <=
                                                 tree::row_bytes_max(pages.body_bytes());
  const Bytes in_row = fits ? stream.events : Bytes();
  const Stream rest{stream.before, stream.events.substr(in_row.size()), stream.after};
  uint64_t bytes = disk_bytes(pages, sizeof(CommitNumber), head_bytes + in_row.size());
  if (!rest.events.empty()) bytes += disk_bytes(pages, piece_key_bytes, rest.events.size());
  for (const std::span<const tree::Value> values : {rest.before, rest.after}) {
    for (const tree::Value& value : values) bytes += disk_bytes(pages, piece_key_bytes, value.size());
  }
  const ClockReading clock =
      feed_store.clock.covers(signature.clock) ? signature.clock : read_clock(signature.clock.uptime.boot);
  const FeedMark mark{signature.point.number, signature.point.epoch, std::max(clock.time, last.time),
                      last.bytes + bytes};

  Volume volume = feed_store.newest;
  if (mark.bytes - volume.after.bytes > feed_store.settings.keep_bytes / volumes_per_limit ||
      mark.time - volume.after.time > feed_store.settings.keep_milliseconds / volumes_per_limit ||
      sometimes("feed.turns_volume_early")) {
    volume = turn_volume(pages, feed_store, last, bytes, clock);
    edge.emplace(pages, volume.commits);
  }
  const size_t pieces = rest.before.size() + (rest.events.empty() ? 0 : 1) + rest.after.size();
  append_row(*edge, mark, pieces, signature.label, in_row);
  if (pieces != 0) add_pieces(pages, volume, mark.number, rest);
  if (feed_store.clock.covers(clock)) return;
  reached("feed.noted_clock");
  put_clock_note(pages, volume, {mark.number, clock, mark.time});
}

void start_after(PageEditor& pages, const Signature& signature) {
  const std::vector<Volume> volumes = tree::list_volumes(pages);
  const FeedMark last = volumes.empty() ? FeedMark{} : last_mark(pages, volumes.back());
  for (const Volume& volume : volumes) discard_volume(pages, volume);
  const ClockReading clock = read_clock(signature.clock.uptime.boot);
  const FeedMark mark{signature.point.number, signature.point.epoch, std::max(clock.time, last.time),
                      last.bytes};
  add_volume(pages, mark, {mark.number, clock, mark.time});
}

// Volumes that cannot be listed are let go of, since this is the cure for a damaged feed.
void remove(PageEditor& pages, const std::function<void(PageId root)>& discard) {
  std::vector<Volume> volumes;
  if (caught([&] { volumes = tree::list_volumes(pages); }, Errc::corrupt)) tree::note_leaks(pages);
  std::array<PageId, 2> lists{};
  tree::change_root_record(pages, [&](tree::RootRecord& root) {
    lists = {std::exchange(root.volumes_root, 0), std::exchange(root.fed_tables_root, 0)};
  });
  Settings{.version = Settings::read(pages).version}.write(pages);
  for (const Volume& volume : volumes) {
    for (const PageId root : {volume.commits, volume.pieces}) discard(root);
  }
  for (const PageId root : lists) {
    if (root != 0) discard(root);
  }
}

bool needs_trimming(PageReader& pages, const ClockReading& now) {
  return last_past_limits(pages, now) != 0;
}

CommitNumber last_to_expire(PageReader& pages, const ClockReading& now) {
  const CommitNumber number = last_past_limits(pages, now);
  return number != 0 && number == last_mark(pages, FeedStore::read(pages).newest).number ? number - 1
                                                                                         : number;
}

void trim(PageEditor& pages, const ClockReading& now) {
  if (!needs_trimming(pages, now)) return;
  const FeedStore feed_store = FeedStore::read(pages);
  turn_volume(pages, feed_store, last_mark(pages, feed_store.newest), 0, now);
}

// The rows that a volume has up to its own mark are out of sight. Only the oldest can have any.
bool expire_through(PageEditor& pages, CommitNumber number) {
  const std::vector<Volume> volumes = tree::list_volumes(pages);
  if (volumes.empty()) return true;
  Volume kept = tree::find_volume_after(pages, number).value_or(volumes.front());
  for (const Volume& volume : volumes) {
    if (volume.after.number < kept.after.number) discard_volume(pages, volume);
  }
  if (const FeedMark mark = last_mark(pages, kept, number); mark.number != kept.after.number) {
    const bool is_all = mark.number == last_mark(pages, kept).number;
    ClockNote clock;
    unrecorded(
        "expiring is a cure for damage, and a time with no note is refused",
        [&] { clock = find_clock_note(pages, kept); }, Errc::corrupt);
    is_all ? discard_volume(pages, kept) : tree::remove_volume(pages, kept);
    kept.after = mark;
    is_all ? void(add_volume(pages, mark, clock)) : tree::put_volume(pages, kept);
    return is_all;
  }
  const std::string end = commit_key(kept.after.number + 1);
  return !tree::Writer(pages, kept.commits).erase_range("", end) &&
         !tree::Writer(pages, kept.pieces).erase_range("", end);
}

}  // namespace wharf::feed
