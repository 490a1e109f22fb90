// The gateway's tables and rows. Every integer is big-endian, and every byte of filler is a function of
// its row's identity, so decoding a row checks all of it.
#pragma once

#include <endian.h>

#include <array>
#include <cstring>

#include "engines/engine.h"
#include "harness/draws.h"
#include "harness/failure.h"

namespace bench::gateway {

// `extras` is not part of the workload. It takes the first commit after reopening, and guests' writes.
enum Table : TableId { containers, accounts, events, ledger, holds, extras };
inline std::vector<std::string> table_names() {
  return {"containers", "accounts", "events", "ledger", "holds", "extras"};
}

inline constexpr uint64_t containers_per_gb = 4'000'000;
inline constexpr uint64_t account_count = 100'000;
inline constexpr uint64_t holds_max = 3;

template <size_t size>
struct Buffer : std::array<char, size> {
  operator Bytes() const { return {this->data(), size}; }
};

inline uint64_t word_at(Bytes bytes, size_t index) {
  uint64_t word = 0;
  std::memcpy(&word, bytes.data() + index * 8, 8);
  return be64toh(word);
}

// `words`, then filler.
template <size_t size>
Buffer<size> encode(std::initializer_list<uint64_t> words, uint64_t filler_seed = 0) {
  Buffer<size> buffer;
  size_t offset = 0;
  for (const uint64_t word : words) {
    const uint64_t big_endian = htobe64(word);
    std::memcpy(&buffer[offset], &big_endian, 8);
    offset += 8;
  }
  write_filler(filler_seed, std::span<char>(buffer).subspan(offset));
  return buffer;
}

template <size_t size, size_t word_count>
std::array<uint64_t, word_count> decode(const char* kind, uint64_t number, std::optional<Bytes> value,
                                        uint64_t filler_seed) {
  expect(value.has_value(), "{} {} is missing", kind, number);
  expect(value->size() == size && is_filler(filler_seed, value->substr(word_count * 8)),
         "{} {} has bytes that nobody wrote", kind, number);
  std::array<uint64_t, word_count> words{};
  for (size_t index = 0; index < word_count; ++index) words[index] = word_at(*value, index);
  return words;
}

struct Container {
  static constexpr size_t key_bytes = 16;
  static constexpr size_t value_bytes = 220;

  static Buffer<key_bytes> key_of(uint64_t number) {
    Buffer<key_bytes> key{{'C', 'N', 'T', 'R'}};
    for (size_t index = key_bytes - 1; index >= 4; --index, number /= 10) {
      key[index] = static_cast<char>('0' + number % 10);
    }
    return key;
  }
  static Container from(uint64_t number, std::optional<Bytes> value) {
    const auto [moves, holds] = decode<value_bytes, 2>("container", number, value, mix(containers, number));
    return {number, moves, holds};
  }
  static Container get(Reader& reader, uint64_t number) {
    return from(number, reader.get(containers, key_of(number)));
  }
  // For scans, where the keys must be consecutive.
  static Container from_row(uint64_t number, Bytes key, Bytes value) {
    expect(key == key_of(number), "a scan found {} in place of container {}", key, number);
    return from(number, value);
  }

  Buffer<value_bytes> value() const { return encode<value_bytes>({moves, holds}, mix(containers, number)); }
  void put(Writer& writer) const { writer.put(containers, key_of(number), value()); }

  uint64_t number = 0;
  uint64_t moves = 0;
  uint64_t holds = 0;
};

// Visits containers `begin` up to `end`, and checks that each is there.
void scan_containers(Reader& reader, uint64_t begin, uint64_t end, const auto& visit) {
  uint64_t next = begin;
  reader.scan(containers, {Container::key_of(begin), Container::key_of(end)},
              [&](Bytes key, Bytes value) { visit(Container::from_row(next++, key, value)); });
  expect(next == end, "a scan of containers {} up to {} ended at {}", begin, end, next);
}

struct Hold {
  static constexpr size_t value_bytes = 80;

  Buffer<Container::key_bytes + 1> key() const {
    Buffer<Container::key_bytes + 1> key{};
    std::ranges::copy(Container::key_of(container), key.begin());
    key.back() = static_cast<char>(slot);
    return key;
  }
  Buffer<value_bytes> value() const { return encode<value_bytes>({}, mix(holds + (slot << 8), container)); }

  uint64_t container = 0;
  uint64_t slot = 0;
};

// Checks that the container's rows in `holds` are the ones that it counts.
inline void check_holds(Reader& reader, const Container& container) {
  Hold next{container.number};
  reader.scan(holds, {Container::key_of(container.number), Container::key_of(container.number + 1)},
              [&](Bytes key, Bytes value) {
                expect(key == next.key() && value == next.value(), "hold {} of container {} is damaged",
                       next.slot, next.container);
                ++next.slot;
              });
  expect(next.slot == container.holds, "container {} counts {} holds but has {}", container.number,
         container.holds, next.slot);
}

struct Account {
  static constexpr size_t value_bytes = 100;

  static Buffer<8> key_of(uint64_t number) { return encode<8>({number}); }
  static Account from(uint64_t number, std::optional<Bytes> value) {
    const auto [balance] = decode<value_bytes, 1>("account", number, value, mix(accounts, number));
    return {number, static_cast<int64_t>(balance)};
  }
  static Account get(Reader& reader, uint64_t number) {
    return from(number, reader.get(accounts, key_of(number)));
  }

  Buffer<value_bytes> value() const {
    return encode<value_bytes>({static_cast<uint64_t>(balance)}, mix(accounts, number));
  }
  void put(Writer& writer) const { writer.put(accounts, key_of(number), value()); }

  uint64_t number = 0;
  int64_t balance = 0;
};

void scan_accounts(Reader& reader, const auto& visit) {
  uint64_t next = 0;
  reader.scan(accounts, {}, [&](Bytes key, Bytes value) {
    expect(next < account_count && key == Account::key_of(next), "a scan missed account {}", next);
    visit(Account::from(next++, value));
  });
  expect(next == account_count, "a scan of the accounts ended at {}", next);
}

// The key of an event or a ledger row.
struct Stamp {
  static Stamp from(Bytes key) {
    expect(key.size() == 16, "an event or ledger key has {} bytes", key.size());
    return {word_at(key, 0), static_cast<uint32_t>(word_at(key, 1) >> 32),
            static_cast<uint32_t>(word_at(key, 1))};
  }
  Buffer<16> key() const { return encode<16>({clock_ns, uint64_t{worker} << 32 | sequence}); }
  uint64_t filler_seed() const { return mix(clock_ns, uint64_t{worker} << 32 | sequence); }

  uint64_t clock_ns = 0;
  uint32_t worker = 0;
  uint32_t sequence = 0;
};

struct Event {
  static constexpr size_t value_bytes = 120;

  static Event from(const Stamp& stamp, Bytes value) {
    const auto [container, moves] =
        decode<value_bytes, 2>("the event at", stamp.clock_ns, value, stamp.filler_seed());
    return {container, moves};
  }
  Buffer<value_bytes> value(const Stamp& stamp) const {
    return encode<value_bytes>({container, moves}, stamp.filler_seed());
  }
  void put(Writer& writer, const Stamp& stamp) const { writer.put(events, stamp.key(), value(stamp)); }

  uint64_t container = 0;
  uint64_t moves = 0;
};

struct Transfer {
  static constexpr size_t value_bytes = 64;

  static Transfer from(const Stamp& stamp, Bytes value) {
    const auto [payer, payee, amount] =
        decode<value_bytes, 3>("the ledger row at", stamp.clock_ns, value, stamp.filler_seed());
    return {payer, payee, static_cast<int64_t>(amount)};
  }
  Buffer<value_bytes> value(const Stamp& stamp) const {
    return encode<value_bytes>({payer, payee, static_cast<uint64_t>(amount)}, stamp.filler_seed());
  }
  void put(Writer& writer, const Stamp& stamp) const { writer.put(ledger, stamp.key(), value(stamp)); }

  uint64_t payer = 0;
  uint64_t payee = 0;
  int64_t amount = 0;
};

// The three write transactions.

struct Order {
  Table table;  // to which it adds: `events`, `ledger` or `holds`
  uint64_t container = 0;
  Transfer transfer;
  Stamp stamp;
};

inline void move_container(Writer& writer, uint64_t number, const Stamp& stamp) {
  if (writer.carry_out({events, number, {}, stamp})) return;
  Container container = Container::get(writer, number);
  ++container.moves;
  container.put(writer);
  Event{number, container.moves}.put(writer, stamp);
}

inline void bill(Writer& writer, const Transfer& transfer, const Stamp& stamp) {
  if (writer.carry_out({ledger, 0, transfer, stamp})) return;
  Account payer = Account::get(writer, transfer.payer);
  Account payee = Account::get(writer, transfer.payee);
  payer.balance -= transfer.amount;
  payee.balance += transfer.amount;
  payer.put(writer);
  payee.put(writer);
  transfer.put(writer, stamp);
}

inline void inspect_container(Writer& writer, uint64_t number) {
  if (writer.carry_out({holds, number, {}, {}})) return;
  Container container = Container::get(writer, number);
  check_holds(writer, container);
  if (container.holds < holds_max) {
    const Hold hold{number, container.holds++};
    writer.put(holds, hold.key(), hold.value());
  } else {
    while (container.holds > 0) writer.erase(holds, Hold{number, --container.holds}.key());
  }
  container.put(writer);
}

}  // namespace bench::gateway
