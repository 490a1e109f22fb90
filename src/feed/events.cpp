#include "feed/events.h"

#include <array>
#include <utility>

#include "base/bytes.h"
#include "base/fail.h"
#include "base/hooks.h"

namespace wharf::feed {
namespace {

using Kind = RowChange::Kind;

// An event's first byte. A range keeps its end where a row keeps its value, and a setting keeps itself in the key.
constexpr uint8_t kind_bits = 0x07;
constexpr uint8_t names_table = 0x08;
constexpr uint8_t has_value = 0x10;
constexpr uint8_t knows_old = 0x20;
constexpr uint8_t has_old_value = 0x40;
constexpr uint8_t corrects = 0x80;

constexpr size_t kept_buffer_bytes = 8 << 20;

// Takes one event off the front of some bytes, which may end before it does.
class EventParser {
 public:
  explicit EventParser(Bytes bytes) : rest_(bytes) {}

  // `change.table` is left alone unless the event names one.
  bool parse(RowChange& change) {
    if (rest_.empty()) return false;
    flags_ = take(1)[0];
    change = {.kind = static_cast<Kind>(flags_ & kind_bits), .table = change.table};
    if (has(names_table)) change.table = take_sized();
    change.key = take_sized();
    if (has(has_value)) (change.kind == Kind::erase_range ? change.end : change.value) = take_sized();
    change.knows_old = has(knows_old);
    if (has(has_old_value)) change.old_value = take_sized();
    if (change.kind == Kind::add && change.value) {
      if (const Bytes amount = take(sizeof change.amount); !is_short_)
        change.amount = load<int64_t>(amount.data());
    }
    return !is_short_;
  }

  bool has(uint8_t flag) const { return (flags_ & flag) != 0; }
  size_t bytes_left() const { return rest_.size(); }

 private:
  Bytes take(uint64_t size) {
    is_short_ = is_short_ || size > rest_.size();
    if (is_short_) return {};
    const Bytes taken = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return taken;
  }

  Bytes take_sized() {
    uint64_t size = 0;
    for (uint32_t shift = 0; shift < 35; shift += 7) {
      const Bytes next = take(1);
      if (is_short_) break;
      size |= uint64_t{static_cast<uint8_t>(next[0]) & 0x7FU} << shift;
      if ((next[0] & 0x80) == 0) break;
    }
    return take(size);
  }

  Bytes rest_;
  uint8_t flags_ = 0;
  bool is_short_ = false;
};

RowChange parsed(Bytes event) {
  RowChange change;
  EventParser(event).parse(change);
  return change;
}

}  // namespace

void EventWriter::append_sized(Bytes bytes) {
  std::array<char, 5> size{};
  size_t count = 0;
  for (uint64_t rest = bytes.size(); count == 0 || rest != 0; rest >>= 7)
    size.at(count++) = static_cast<char>((rest & 0x7F) | (rest > 0x7F ? 0x80 : 0));
  append({size.data(), count});
  append(bytes);
}

void EventWriter::write(const RowChange& change, Role role) {
  const std::optional<Bytes> value = change.kind == Kind::erase_range ? change.end : change.value;
  const bool is_new_table = table_ != change.table;
  const auto flags =
      static_cast<char>(static_cast<uint8_t>(change.kind) | (is_new_table ? names_table : 0) |
                        (value ? has_value : 0) | (change.knows_old ? knows_old : 0) |
                        (change.old_value ? has_old_value : 0) | (role == Role::correction ? corrects : 0));
  append({&flags, 1});
  if (is_new_table) append_sized(table_.emplace(change.table));
  const std::array setting{static_cast<char>(change.detail), static_cast<char>(change.all_tables)};
  append_sized(change.kind == Kind::set_detail ? Bytes(setting.data(), setting.size()) : change.key);
  if (value) append_sized(*value);
  if (change.old_value) append_sized(*change.old_value);
  if (change.kind == Kind::add && value) append(pack(change.amount));
}

void EventReader::begin(Bytes first_bytes) {
  if (bytes_.capacity() > kept_buffer_bytes) std::string().swap(bytes_);
  bytes_ = first_bytes;
  used_ = 0;
  table_.clear();
  rows_.clear();
  ranges_.clear();
}

const RowChange* EventReader::next() {
  for (;;) {
    const Bytes unread = Bytes(bytes_).substr(used_);
    EventParser parser(unread);
    change_.table = table_;
    if (!parser.parse(change_)) {
      bytes_.erase(0, std::exchange(used_, 0));
      if (read_more_(bytes_)) continue;
      if (!bytes_.empty()) fail_malformed();
      return nullptr;
    }
    if (parser.has(names_table)) table_ = change_.table;
    const Bytes event = unread.substr(0, unread.size() - parser.bytes_left());
    if (change_.kind > Kind::set_detail) fail_malformed();
    if (!parser.has(corrects) && insert_corrected_rows()) continue;
    if (parser.has(corrects))
      (change_.kind == Kind::erase_range ? ranges_ : rows_)[{table_, std::string(change_.key)}] = event;
    if (change_.kind == Kind::set_detail) unpack_setting();
    const bool is_given = !parser.has(corrects) && !is_withdrawn();
    if (is_given) correct_row();
    used_ += event.size();
    if (is_given) return &change_;
  }
}

bool EventReader::is_withdrawn() const {
  if (ranges_.empty() || change_.kind != Kind::erase) return false;
  const auto after = ranges_.upper_bound({table_, std::string(change_.key)});
  if (after == ranges_.begin() || std::prev(after)->first.first != table_) return false;
  const RowChange range = parsed(std::prev(after)->second);
  return !range.end || change_.key < *range.end;
}

// They go before the erase of their range, or the drop of their table, which is then read again.
bool EventReader::insert_corrected_rows() {
  if (ranges_.empty() || (change_.kind != Kind::erase_range && change_.kind != Kind::drop_table))
    return false;
  const auto found = ranges_.lower_bound({table_, std::string(change_.key)});
  if (found == ranges_.end() || found->first.first != table_ ||
      (change_.end && found->first.second >= *change_.end))
    return false;
  reached("feed.corrected_range");
  bytes_.replace(0, used_, parsed(found->second).old_value.value_or(""));
  used_ = 0;
  ranges_.erase(found);
  return true;
}

void EventReader::correct_row() {
  if (rows_.empty() || change_.kind > Kind::add) return;
  const auto found = rows_.find({table_, std::string(change_.key)});
  if (found == rows_.end()) return;
  reached("feed.corrected_event");
  EventParser(found->second).parse(change_);
}

void EventReader::unpack_setting() {
  const Bytes setting = std::exchange(change_.key, {});
  if (setting.size() != 2 || static_cast<uint8_t>(setting[0]) > static_cast<int>(FeedDetail::old_values))
    fail_malformed();
  change_.detail = static_cast<FeedDetail>(setting[0]);
  change_.all_tables = setting[1] != 0;
}

void EventReader::fail_malformed() const {
  fail(Errc::corrupt, path_, "a commit in its feed is malformed; expire the feed up to that commit");
}

}  // namespace wharf::feed
