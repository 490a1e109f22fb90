#include "sqlite_rows/store/entries.h"

#include <algorithm>

#include "api/for_bindings.h"
#include "sqlite_rows/store/keys.h"
#include "sqlite_rows/store/refusal.h"

namespace wharf::sqlite_rows {
namespace {

constexpr size_t long_key_bytes = 1984;  // and more. The hash then fits in the engine's longest key
static_assert(long_key_bytes + 2 * sizeof(uint64_t) <= limits::key_bytes_max);

Bytes start_of(Bytes key) {
  return key.substr(0, long_key_bytes);
}

// The hash is FNV-1a, of 128 bits.
std::string shortened(Bytes key) {
  std::string stored(start_of(key));
  using Hash = unsigned __int128;
  constexpr Hash prime = Hash{1} << 88 | 0x13b;
  Hash hash = Hash{0x6c62272e07bb0142} << 64 | 0x62b821756295c58d;
  for (const char byte : key) hash = (hash ^ static_cast<uint8_t>(byte)) * prime;
  append_big_endian(stored, static_cast<uint64_t>(hash >> 64), sizeof(uint64_t));
  append_big_endian(stored, static_cast<uint64_t>(hash), sizeof(uint64_t));
  return stored;
}

Range range_of(Bytes prefix) {
  return prefix.empty() ? all_entries() : Range::prefix(start_of(prefix));
}

}  // namespace

bool is_long(Bytes key) {
  return key.size() >= long_key_bytes;
}

Range all_entries() {
  return {.begin = "\x01"};
}

void Codec::set_key_of(std::string& key, Bytes record) {
  read_values(record, values_);
  set_key(key, values_, fields, key_fields);
}

std::string Codec::key_of(Bytes record) {
  std::string key;
  set_key_of(key, record);
  return key;
}

// An index's entry has an empty value if its key spells its record. No record is empty.
void Codec::append_record(std::string& record, Bytes key, Bytes stored_value) {
  if (is_index() && stored_value.empty()) return append_record_of_key(record, key, writer_);
  record.append(stored_value);
}

bool Codec::spells(Bytes key, Bytes record) {
  spelled_.clear();
  append_record_of_key(spelled_, key, writer_);
  return spelled_ == record;
}

bool find_record(Snapshot& view, Table table, Bytes key, Codec& codec, std::string& record) {
  const std::optional<Bytes> value = is_long(key) ? view.peek(table, shortened(key)) : view.peek(table, key);
  record.clear();
  if (!value || (is_long(key) && codec.key_of(*value) != key)) return false;
  codec.append_record(record, key, *value);
  return true;
}

void put_entry(Transaction& writer, Table table, Bytes key, Bytes record, Codec& codec) {
  if (!is_long(key))
    return writer.put(table, key, codec.is_index() && codec.spells(key, record) ? Bytes() : record);
  const std::string stored = shortened(key);
  if (const std::optional<Bytes> other = writer.peek(table, stored); other && codec.key_of(*other) != key)
    throw Refusal("two long values in one index have the same hash; index a shorter part of them");
  writer.put(table, stored, record);
}

void erase_entry(Transaction& writer, Table table, Bytes key) {
  is_long(key) ? writer.erase(table, shortened(key)) : writer.erase(table, key);
}

EntryWalk::EntryWalk(Snapshot& view, Table table, std::string prefix, Codec& codec)
    : rows_(view.scan(table, range_of(prefix))), prefix_(std::move(prefix)), codec_(codec) {}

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

bool EntryWalk::step_while(bool is_backward, const std::function<bool(Bytes, Bytes)>& visit) {
  return wharf::step_while(rows_, is_backward, visit);
}

void EntryWalk::read_group(Bytes start) {
  if (!group_.empty() && group_.front().key.starts_with(start)) return;
  std::vector<Entry> group;
  for (bool is_on_row = rows_.seek(start); is_on_row && rows_.key().starts_with(start);
       is_on_row = rows_.next())
    group.push_back({codec_.key_of(rows_.value()), std::string(rows_.value())});
  std::ranges::sort(group, {}, &Entry::key);
  group_ = std::move(group);
}

// Within a group it looks for the nearest entry to `from`, and goes on past a group that has none.
bool EntryWalk::arrive(bool is_on_row, std::optional<Bytes> from, bool is_backward, Entry& entry) {
  while (is_on_row && codec_.is_index() && is_long(rows_.key())) {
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
  entry.key = rows_.key();
  entry.record.clear();
  codec_.append_record(entry.record, entry.key, rows_.value());
  return true;
}

}  // namespace wharf::sqlite_rows
