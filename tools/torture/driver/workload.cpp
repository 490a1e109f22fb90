#include "driver/workload.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/hooks.h"

namespace torture {
namespace {

constexpr uint32_t shared_keys = 4096;
constexpr uint32_t hot_keys = 16;
constexpr size_t unique_bytes = 8;  // this many random bytes never repeat

}  // namespace

std::optional<wharf::Table> Reader::find_table(Key key) {
  const auto [entry, is_new] = tables_.try_emplace(table_of(key));
  if (is_new) entry->second = snapshot_.find_table(table_name(table_of(key)));
  return entry->second;
}

std::optional<std::string> Reader::get(Key key) {
  std::optional<std::string> bytes;
  if (const auto table = find_table(key)) {
    if (random_.one_in(2)) {
      bytes = snapshot_.get(*table, encode_key(key));
    } else {
      bytes = snapshot_.peek(*table, encode_key(key));
    }
  }
  if (bytes) {
    recorder_.note("read", key, key, key, digest(table_of(key), bytes));
  } else {
    recorder_.note("read", key, key);
  }
  return bytes;
}

Reader::Rows Reader::scan(Key first, Key last, size_t rows_max) {
  const bool forward = !random_.one_in(3);
  const bool by_seek = random_.one_in(2);
  Rows rows;
  if (const auto table = find_table(first)) {
    const wharf::Range range = encode_range(first, last);
    wharf::Cursor cursor = snapshot_.scan(*table, range);
    bool on_row = false;
    if (by_seek) {
      on_row = forward ? cursor.seek(range.begin) : cursor.seek_before(range.end.value_or(""));
    } else {
      on_row = forward ? cursor.first() : cursor.last();
    }
    for (; on_row; on_row = forward ? cursor.next() : cursor.previous()) {
      const Key key = decode_key(table_of(first), cursor.key());
      rows.emplace_back(key, digest(table_of(first), cursor.value()));
      if (rows.size() < rows_max) continue;
      (forward ? last : first) = key;
      break;
    }
  }
  if (!forward) std::ranges::reverse(rows);
  std::vector<uint64_t> fields{first, last};
  for (const auto& [key, value] : rows) fields.insert(fields.end(), {key, value});
  recorder_.note("read", fmt::format("{}", fmt::join(fields, " ")));
  return rows;
}

Key Reader::pick_shared_key() {
  const bool hot = random_.one_in(6);
  return make_key(shared_table,
                  hot ? random_.below(hot_keys) * (shared_keys / hot_keys) : random_.below(shared_keys));
}

uint32_t Reader::pick_client() {
  return random_.below(settings_.processes * clients_per_process);
}

void Reader::read_something() {
  const uint32_t client = pick_client();
  const Key shared = pick_shared_key();
  const Key owned = owned_key(client, random_.below(owned_keys_per_client));
  const Key bulk = make_key(first_bulk_table + client, random_.below(1000));
  switch (random_.below(6)) {
    case 0:
      get(make_key(counter_table, client / clients_per_counter));
      break;
    case 1:
      scan(owned, owned + 200, 10);
      break;
    case 2:
      scan(bulk, bulk + 1000, 10);
      break;
    case 3:
      scan(shared, shared + random_.below(40), 20);
      break;
    default:
      get(shared);
  }
}

void Reader::browse() {
  for (uint32_t left = random_.between(1, 6); left > 0; --left) read_something();
  // The counters say how many commits of each client the snapshot holds.
  scan(make_key(counter_table, 0), make_key(counter_table, last_number));
  if (random_.one_in(50)) {
    const uint32_t table = random_.one_in(2) ? shared_table : first_bulk_table + pick_client();
    scan(make_key(table, 0), make_key(table, last_number));
  }
}

void Reader::read_everything() {
  for (uint32_t table = 0; table < first_bulk_table + settings_.processes * clients_per_process; ++table) {
    scan(make_key(table, 0), make_key(table, last_number));
  }
}

Writer::Writer(wharf::Transaction& transaction, Recorder& recorder, const Settings& settings, Random random,
               Identity identity, uint64_t attempt_id)
    : Reader(transaction, recorder, settings, random),
      transaction_(transaction),
      identity_(identity),
      attempt_id_(attempt_id),
      filler_(mix(identity.round, attempt_id)) {}

void Writer::change_something(bool may_be_large) {
  const uint32_t draw = random_.below(1000);
  if (may_be_large && draw < 3) {
    fill_owned_keys();
  } else if (may_be_large && draw < 5) {
    modify_shared_range(600);
  } else if (draw < 500) {
    modify_shared_keys();
  } else if (draw < 650) {
    modify_shared_range(random_.between(1, 24));
  } else {
    modify_owned_keys();
  }
  if (random_.one_in(20)) write_and_undo();
  sign();
}

wharf::Table Writer::recreate_bulk_table() {
  const uint32_t number = first_bulk_table + identity_.client;
  const Key first = make_key(number, 0);
  const Key last = make_key(number, last_number);
  scan(first, last, 1);  // tells the checker whether an interrupted load had committed
  if (const auto old_table = find_table(first)) transaction_.drop_table(*old_table);
  const wharf::Table new_table = transaction_.create_table(table_name(number));
  recorder_.note("clear", first, last);
  sign();
  return new_table;
}

void Writer::modify_shared_keys() {
  if (random_.one_in(3)) read_something();  // a read that it does not write invites write skew
  std::map<Key, std::optional<std::string>> rows;
  for (uint32_t left = random_.between(1, 3); left > 0; --left) rows[pick_shared_key()];
  for (auto& [key, value] : rows) value = get(key);
  for (auto& [key, value] : rows) {
    const Value before = digest(shared_table, value);
    if (value && random_.one_in(5)) {
      value.reset();
    } else if (value && random_.one_in(2)) {
      value->replace(random_.below(value->size() - unique_bytes + 1), unique_bytes,
                     fresh_value(unique_bytes));
    } else {
      value = fresh_value(unique_bytes + pick_value_bytes());
    }
    put(key, value, before);
  }
}

void Writer::modify_shared_range(uint32_t keys) {
  const Key first = pick_shared_key();
  const Key last = first + keys - 1;
  const Rows rows = scan(first, last);
  if (random_.one_in(4)) {
    transaction_.erase(table(first), encode_range(first, last));
    for (const auto& [key, before] : rows) recorder_.note("put", key, absent, before);
    return;
  }
  const std::map<Key, Value> before(rows.begin(), rows.end());
  for (Key key = first; key <= last; key += random_.between(1, 8)) {
    put(key, fresh_value(unique_bytes + random_.below(200)), before.contains(key) ? before.at(key) : absent);
  }
}

void Writer::modify_owned_keys() {
  const uint32_t index = random_.below(owned_keys_per_client);
  const Key first = owned_key(identity_.client, index);
  const Key last =
      owned_key(identity_.client, std::min<uint32_t>(index + random_.below(100), owned_keys_per_client - 1));
  if (random_.one_in(2)) get(first);
  if (random_.one_in(4)) scan(first, last, 10);
  if (random_.one_in(16)) {
    transaction_.erase(table(first), encode_range(first, last));
    recorder_.note("clear", first, last);
  }
  put(first, fresh_value(pick_value_bytes()), unread);
  if (random_.one_in(4)) put(last, std::nullopt, unread);
}

void Writer::fill_owned_keys() {
  const uint32_t value_bytes_max = settings_.tiny() ? 300 : 4000;
  for (uint32_t index = random_.below(owned_keys_per_client); index < owned_keys_per_client; ++index) {
    put(owned_key(identity_.client, index), fresh_value(random_.below(value_bytes_max)), unread);
  }
}

// None of this is recorded, so any trace of it is a wrong answer.
void Writer::write_and_undo() {
  const wharf::Savepoint savepoint = transaction_.savepoint();
  const Key key = owned_key(identity_.client, random_.below(owned_keys_per_client / 2));
  transaction_.put(table(key), encode_key(key), fresh_value(pick_value_bytes()));
  transaction_.erase(table(key), encode_range(key + 1, key + 100));
  transaction_.rollback_to(savepoint);
}

void Writer::sign() {
  const Key counter = make_key(counter_table, identity_.client / clients_per_counter);
  const uint64_t amount = uint64_t{1} << (identity_.client % clients_per_counter * 8);
  transaction_.add(table(counter), encode_key(counter), static_cast<int64_t>(amount));
  recorder_.note("add", counter, amount);
  transaction_.put(transaction_.create_table(receipts_name), encode_receipt(identity_.round, attempt_id_),
                   "");
  wharf::reached("client.in_transaction");
}

wharf::Table Writer::table(Key key) {
  if (const auto found = find_table(key)) return *found;
  throw std::runtime_error(table_name(table_of(key)) + " is gone");
}

std::string Writer::fresh_value(size_t size) {
  return filler_.bytes(size);
}

size_t Writer::pick_value_bytes() {
  const uint32_t page_bytes = settings_.options().geometry.page_bytes;
  if (random_.one_in(2000)) return random_.below(600 * page_bytes);
  if (random_.one_in(40)) return random_.below(5 * page_bytes);
  return random_.below(200);
}

void Writer::put(Key key, const std::optional<std::string>& value, Value before) {
  if (value) {
    transaction_.put(table(key), encode_key(key), *value);
  } else {
    transaction_.erase(table(key), encode_key(key));
  }
  recorder_.note("put", key, digest(table_of(key), value), before);
  if (random_.one_in(8)) {
    recorder_.note("echo", key, digest(table_of(key), transaction_.peek(table(key), encode_key(key))));
  }
}

}  // namespace torture
