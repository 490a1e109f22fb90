#include "sqlite_rows/store/entries.h"

#include <algorithm>

#include "sqlite_rows/store/keys.h"
#include "sqlite_rows/store/refusal.h"

namespace wharf::sqlite_rows {
namespace {

constexpr size_t long_key_bytes = 1984;  // and more. The hash then fits in the engine's longest key
static_assert(long_key_bytes + 2 * sizeof(uint64_t) <= limits::key_bytes_max);

bool is_long(Bytes key) {
  return key.size() >= long_key_bytes;
}

Bytes start_of(Bytes key) {
  return key.substr(0, long_key_bytes);
}

// The hash is FNV-1a, of 128 bits.
std::string stored_key(Bytes key) {
  std::string stored(start_of(key));
  if (!is_long(key)) return stored;
  using Hash = unsigned __int128;
  constexpr Hash prime = Hash{1} << 88 | 0x13b;
  Hash hash = Hash{0x6c62272e07bb0142} << 64 | 0x62b821756295c58d;
  for (const char byte : key) hash = (hash ^ static_cast<uint8_t>(byte)) * prime;
  append_big_endian(stored, static_cast<uint64_t>(hash >> 64), sizeof(uint64_t));
  append_big_endian(stored, static_cast<uint64_t>(hash), sizeof(uint64_t));
  return stored;
}

// An index's entry has an empty value if its key spells its record. No record is empty.
std::string record_in(Bytes key, Bytes value, const KeyMaker& make_key) {
  return make_key && value.empty() ? record_of_key(key) : std::string(value);
}

Range range_of(Bytes prefix) {
  return prefix.empty() ? all_entries() : Range::prefix(start_of(prefix));
}

}  // namespace

Range all_entries() {
  return {.begin = "\x01"};
}

std::optional<std::string> find_record(Snapshot& view, Table table, Bytes key, const KeyMaker& make_key) {
  const std::optional<Bytes> value = view.peek(table, stored_key(key));
  if (!value || (is_long(key) && make_key(*value) != key)) return std::nullopt;
  return record_in(key, *value, make_key);
}

void put_entry(Transaction& writer, Table table, Bytes key, Bytes record, const KeyMaker& make_key) {
  const std::string stored = stored_key(key);
  if (is_long(key)) {
    if (const std::optional<Bytes> other = writer.peek(table, stored); other && make_key(*other) != key)
      throw Refusal("two long values in one index have the same hash; index a shorter part of them");
  } else if (make_key && record_of_key(key) == record) {
    record = {};
  }
  writer.put(table, stored, record);
}

void erase_entry(Transaction& writer, Table table, Bytes key) {
  writer.erase(table, stored_key(key));
}

EntryWalk::EntryWalk(Snapshot& view, Table table, std::string prefix, const KeyMaker& make_key)
    : rows_(view.scan(table, range_of(prefix))), prefix_(std::move(prefix)), make_key_(make_key) {}

bool EntryWalk::seek(Bytes key, Entry& entry) {
  key = std::max<Bytes>(key, prefix_);
  return arrive(rows_.seek(start_of(key)), key, false, entry);
}

bool EntryWalk::seek_before(std::optional<Bytes> key, Entry& entry) {
  const std::optional<std::string> end =
      key && is_long(*key) ? Range::prefix(start_of(*key)).end : std::optional<std::string>(key);
  return arrive(end ? rows_.seek_before(*end) : rows_.last(), key, true, entry);
}

bool EntryWalk::step(bool is_backward, Entry& entry) {
  if (!is_long(entry.key))
    return arrive(is_backward ? rows_.previous() : rows_.next(), std::nullopt, is_backward, entry);
  return is_backward ? seek_before(std::string(entry.key), entry) : seek(entry.key + '\0', entry);
}

void EntryWalk::read_group(Bytes start) {
  if (!group_.empty() && group_.front().key.starts_with(start)) return;
  std::vector<Entry> group;
  for (bool is_on_row = rows_.seek(start); is_on_row && rows_.key().starts_with(start);
       is_on_row = rows_.next())
    group.push_back({make_key_(rows_.value()), std::string(rows_.value())});
  std::ranges::sort(group, {}, &Entry::key);
  group_ = std::move(group);
}

// Within a group it looks for the nearest entry to `from`, and goes on past a group that has none.
bool EntryWalk::arrive(bool is_on_row, std::optional<Bytes> from, bool is_backward, Entry& entry) {
  while (is_on_row && make_key_ && is_long(rows_.key())) {
    const Range group = Range::prefix(start_of(rows_.key()));
    read_group(group.begin);
    const auto nearest = from ? std::ranges::lower_bound(group_, *from, {}, &Entry::key)
                              : (is_backward ? group_.end() : group_.begin());
    if (nearest != (is_backward ? group_.begin() : group_.end())) {
      entry = is_backward ? *std::prev(nearest) : *nearest;
      return entry.key.starts_with(prefix_);
    }
    is_on_row = is_backward ? rows_.seek_before(group.begin) : group.end && rows_.seek(*group.end);
  }
  if (!is_on_row) return false;
  entry.record = record_in(rows_.key(), rows_.value(), make_key_);
  entry.key = rows_.key();
  return true;
}

}  // namespace wharf::sqlite_rows
