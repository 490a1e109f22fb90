#include "feed/feed_store.h"

#include <array>

#include "base/hooks.h"
#include "feed/ages.h"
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

Volume add_volume(PageEditor& pages, const FeedMark& after, const ClockNote& clock,
                  std::span<const Reading> carried) {
  const Volume volume{after, tree::create_tree(pages), tree::create_tree(pages)};
  tree::put_volume(pages, volume);
  if (clock.clock.uptime.boot != 0) put_clock_note(pages, volume, clock);
  for (const Reading& reading : carried) put_reading(pages, volume, reading.commit, reading);
  return volume;
}

void discard_volume(PageEditor& pages, const Volume& volume) {
  reached("feed.discarded_volume");
  tree::remove_volume(pages, volume);
  for (const PageId root : {volume.commits, volume.pieces}) tree::discard_tree(pages, root);
}

// How many of the oldest volumes must go, if the feed is to grow to `bytes`. The newest is never among them.
size_t count_expired(std::span<const Volume> volumes, const Settings& settings, uint64_t bytes,
                     CommitNumber last_too_old) {
  size_t count = volumes.size() - 1;
  while (count > 0 && bytes - volumes[count - 1].after.bytes <= settings.keep_bytes &&
         volumes[count].after.number > last_too_old)
    --count;
  return count;
}

CommitNumber last_past_limits(PageReader& pages, const ClockReading& now) {
  std::vector<Volume> volumes = tree::list_volumes(pages);
  if (volumes.empty()) return 0;
  const FeedMark last = last_mark(pages, volumes.back());
  const Settings settings = Settings::read(pages);
  const CommitNumber last_too_old = last_older_than(pages, volumes, settings.keep_milliseconds, now);
  if (last.number != volumes.back().after.number) volumes.push_back({last});
  const size_t count = count_expired(volumes, settings, last.bytes, last_too_old);
  return count == 0 ? 0 : volumes[count].after.number;
}

// It makes room for all that the new volume may get, so the feed stays within its size without a look at each commit.
Volume turn_volume(PageEditor& pages, const FeedStore& feed_store, const FeedMark& last,
                   uint64_t coming_bytes, const ClockReading& now) {
  const Volume newest =
      last.number == feed_store.newest.after.number
          ? feed_store.newest
          : add_volume(pages, last, feed_store.clock, readings_to_carry(pages, feed_store.newest));
  const std::vector<Volume> volumes = tree::list_volumes(pages);
  const uint64_t bytes =
      last.bytes + std::max(coming_bytes, feed_store.settings.keep_bytes / volumes_per_limit);
  const CommitNumber last_too_old =
      last_older_than(pages, volumes, feed_store.settings.keep_milliseconds, now);
  for (const Volume& volume :
       std::span(volumes).first(count_expired(volumes, feed_store.settings, bytes, last_too_old)))
    discard_volume(pages, volume);
  return newest;
}

// With no commit in this boot, a chore must note from when its uptime counts.
std::optional<CommitNumber> reading_to_store(PageReader& pages, const ClockReading& now) {
  const std::vector<Volume> volumes = tree::list_volumes(pages);
  if (volumes.empty() || last_mark(pages, volumes.back()).number == volumes.front().after.number)
    return std::nullopt;
  return missing_reading(pages, volumes.back(), now.uptime.boot);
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

  // After the clock was set back the dates stand still, so the uptime turns the volumes.
  const uint64_t volume_milliseconds = feed_store.settings.keep_milliseconds / volumes_per_limit;
  const bool is_time_hidden = mark.time >= clock.time + clock_step_min;
  const Uptime noted = feed_store.clock.clock.uptime;
  const bool is_note_old =
      is_time_hidden && (noted.boot != clock.uptime.boot ||
                         clock.uptime.milliseconds - noted.milliseconds > volume_milliseconds);

  Volume volume = feed_store.newest;
  if (mark.bytes - volume.after.bytes > feed_store.settings.keep_bytes / volumes_per_limit ||
      mark.time - volume.after.time > volume_milliseconds || is_note_old ||
      sometimes("feed.turns_volume_early")) {
    volume = turn_volume(pages, feed_store, last, bytes, clock);
    edge.emplace(pages, volume.commits);
  }
  const size_t pieces = rest.before.size() + (rest.events.empty() ? 0 : 1) + rest.after.size();
  append_row(*edge, mark, pieces, signature.label, in_row);
  if (pieces != 0) add_pieces(pages, volume, mark.number, rest);
  if (is_note_old || !feed_store.clock.covers(clock)) {
    reached("feed.noted_clock");
    put_clock_note(pages, volume, {mark.number, clock, mark.time});
  } else if (is_time_hidden) {
    put_reading(pages, volume, feed_store.clock.commit, {mark.number, clock});
  }
}

void start_after(PageEditor& pages, const Signature& signature) {
  const std::vector<Volume> volumes = tree::list_volumes(pages);
  const FeedMark last = volumes.empty() ? FeedMark{} : last_mark(pages, volumes.back());
  const std::vector<Reading> carried =
      volumes.empty() ? std::vector<Reading>() : readings_to_carry(pages, volumes.back());
  for (const Volume& volume : volumes) discard_volume(pages, volume);
  const ClockReading clock = read_clock(signature.clock.uptime.boot);
  const FeedMark mark{signature.point.number, signature.point.epoch, std::max(clock.time, last.time),
                      last.bytes};
  add_volume(pages, mark, {mark.number, clock, mark.time}, carried);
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
  return last_past_limits(pages, now) != 0 || reading_to_store(pages, now);
}

CommitNumber last_to_expire(PageReader& pages, const ClockReading& now) {
  const CommitNumber number = last_past_limits(pages, now);
  return number != 0 && number == last_mark(pages, FeedStore::read(pages).newest).number ? number - 1
                                                                                         : number;
}

void trim(PageEditor& pages, const ClockReading& now) {
  if (last_past_limits(pages, now) != 0) {
    const FeedStore feed_store = FeedStore::read(pages);
    turn_volume(pages, feed_store, last_mark(pages, feed_store.newest), 0, now);
  }
  if (const std::optional<CommitNumber> number = reading_to_store(pages, now))
    put_reading(pages, FeedStore::read(pages).newest, *number, {*number, now});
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
    const std::vector<Reading> carried = readings_to_carry(pages, kept);
    is_all ? discard_volume(pages, kept) : tree::remove_volume(pages, kept);
    kept.after = mark;
    is_all ? void(add_volume(pages, mark, clock, carried)) : tree::put_volume(pages, kept);
    return is_all;
  }
  const std::string end = commit_key(kept.after.number + 1);
  return !tree::Writer(pages, kept.commits).erase_range("", end) &&
         !tree::Writer(pages, kept.pieces).erase_range("", end);
}

}  // namespace wharf::feed
