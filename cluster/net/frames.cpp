#include "net/frames.h"

#include <array>
#include <bit>
#include <cstring>
#include <tuple>

#include "protocol/record.h"

namespace wharf::cluster {
namespace {

static_assert(std::endian::native == std::endian::little);

using Length = uint32_t;

template <class Value, class Type>
concept Is = std::same_as<std::remove_const_t<Value>, Type>;

// The fields in the order of the wire, for both writing and reading.
template <class Value>
auto fields(Value& v) {
  if constexpr (Is<Value, Greeting>)
    return std::tie(v.version, v.database, v.page_format, v.from, v.to, v.address, v.standing, v.etcd,
                    v.has_primary, v.last_term, v.message_kinds);
  if constexpr (Is<Value, Standing>) return std::tie(v.leads, v.is_open, v.is_sure, v.term, v.number);
  if constexpr (Is<Value, Point>) return std::tie(v.term, v.number, v.digest);
  if constexpr (Is<Value, Commit>) return std::tie(v.point, v.bytes);
  if constexpr (Is<Value, CopyCursor>) return std::tie(v.point, v.offset);
  if constexpr (Is<Value, CopyWish>) return std::tie(v.at, v.basis);
  if constexpr (Is<Value, CopyPart>) return std::tie(v.at, v.bytes, v.is_last);
  if constexpr (Is<Value, Stance>)
    return std::tie(v.run, v.promise, v.restless, v.is_empty, v.lapsed, v.resumed);
  if constexpr (Is<Value, Pulse>) return std::tie(v.beat, v.echo, v.wants_echo, v.stance);
  if constexpr (Is<Value, Append>)
    return std::tie(v.term, v.round, v.after, v.commits, v.kept, v.confirmed, v.last, v.read_index,
                    v.is_awaited);
  if constexpr (Is<Value, Ack>) return std::tie(v.term, v.round, v.matched, v.synced, v.read_index, v.sure);
  if constexpr (Is<Value, WantCopy>) return std::tie(v.term, v.wish);
  if constexpr (Is<Value, Copy>) return std::tie(v.term, v.part);
  if constexpr (Is<Value, Voter>) return std::tie(v.name, v.address, v.run, v.is_counted);
  if constexpr (Is<Value, Commission>) return std::tie(v.run, v.first, v.voters, v.proven, v.awaited);
  if constexpr (Is<Value, Condition>) return std::tie(v.mode, v.disk_fails, v.weaknesses);
  if constexpr (Is<Value, Capacity>) return std::tie(v.pages);
  if constexpr (Is<Value, Ping>) return std::tie(v.beat, v.echo, v.is_busy);
  if constexpr (Is<Value, KeyProofs>) return std::tie(v.proofs);
  if constexpr (Is<Value, Requests>) return std::tie(v.term, v.route, v.sequence, v.packets);
  if constexpr (Is<Value, Verdicts>)
    return std::tie(v.route, v.sequence, v.packets, v.bytes_taken, v.has_ended, v.cause);
  if constexpr (Is<Value, Synced>) return std::tie(v.term, v.number, v.read_index);
  if constexpr (Is<Value, Uncounted>) return std::tie(v.first, v.voters);
  if constexpr (Is<Value, WantPages>) return std::tie(v.pages);
  if constexpr (Is<Value, Refusal>) return std::tie(v.cause, v.has_parted);
}

template <class Value>
concept Struct = std::is_aggregate_v<Value>;

class Encoder {
 public:
  explicit Encoder(std::string& stream) : stream_(stream) {}

  void put(std::integral auto number) {
    stream_.append(reinterpret_cast<const char*>(&number), sizeof number);
  }
  void put(const std::string& text) {
    put(static_cast<Length>(text.size()));
    stream_ += text;
  }
  template <class Item>
  void put(const std::vector<Item>& items) {
    put(static_cast<Length>(items.size()));
    for (const Item& item : items) put(item);
  }
  void put(const Struct auto& value) {
    std::apply([this](const auto&... field) { (this->put(field), ...); }, fields(value));
  }
  void put(const Message& message) {
    put(static_cast<uint8_t>(message.index()));
    std::visit([this](const auto& each) { this->put(each); }, message);
  }

 private:
  std::string& stream_;
};

class Decoder {
 public:
  explicit Decoder(std::string_view body) : rest_(body) {}

  template <class Value>
  Value next() {
    Value value{};
    get(value);
    return value;
  }

  template <class Value>
  Value last() {
    auto value = next<Value>();
    if (!rest_.empty()) throw Refused("a frame is damaged: it goes on after its last field");
    return value;
  }

 private:
  std::string_view take(size_t bytes) {
    if (bytes > rest_.size()) throw Refused("a frame is damaged: it ends inside a field");
    return std::exchange(rest_, rest_.substr(bytes)).substr(0, bytes);
  }

  void get(std::integral auto& number) { std::memcpy(&number, take(sizeof number).data(), sizeof number); }
  void get(bool& flag) {
    const auto byte = next<uint8_t>();
    if (byte > 1) throw Refused("a frame is damaged: a flag is neither 0 nor 1");
    flag = byte == 1;
  }
  void get(std::string& text) { text = take(next<Length>()); }
  template <class Item>
  void get(std::vector<Item>& items) {
    for (auto left = next<Length>(); left > 0; --left) items.push_back(next<Item>());
  }
  void get(Struct auto& value) {
    std::apply([this](auto&... field) { (this->get(field), ...); }, fields(value));
  }

  std::string_view rest_;
};

template <size_t kind = 0>
Message decode_kind(uint8_t wanted, Decoder& decoder) {
  if constexpr (kind == std::variant_size_v<Message>) {
    throw Refused("a frame is damaged: there is no message of kind " + std::to_string(wanted));
  } else {
    if (wanted == kind) return decoder.last<std::variant_alternative_t<kind, Message>>();
    return decode_kind<kind + 1>(wanted, decoder);
  }
}

Refused too_long(size_t bytes) {
  return Refused("a frame of " + std::to_string(bytes) + " bytes is over the limit of " +
                 std::to_string(frame_bytes_max));
}

void append_body(std::string& stream, const auto& body) {
  const size_t start = stream.size();
  stream.append(sizeof(Length), '\0');
  Encoder(stream).put(body);
  const size_t bytes = stream.size() - start - sizeof(Length);
  if (bytes > frame_bytes_max) {
    stream.resize(start);
    throw too_long(bytes);
  }
  const auto length = static_cast<Length>(bytes);
  std::memcpy(&stream[start], &length, sizeof length);
}

}  // namespace

void append_frame(std::string& stream, const Greeting& greeting) {
  append_body(stream, greeting);
}

void append_frame(std::string& stream, const Message& message) {
  append_body(stream, message);
}

Greeting decode_greeting(std::string_view body) {
  if (const auto version = Decoder(body).next<uint64_t>(); version != protocol_version) {
    throw OtherVersion("it speaks version " + std::to_string(version) +
                       " of the protocol, and this node speaks " + std::to_string(protocol_version) +
                       "; stop every relay, and upgrade all hosts to one release");
  }
  return Decoder(body).last<Greeting>();
}

Message decode_message(std::string_view body) {
  Decoder decoder(body);
  return decode_kind(decoder.next<uint8_t>(), decoder);
}

void check_greeting(const Greeting& ours, const Greeting& theirs) {
  const auto expect = [](const char* what, const std::string& found, const std::string& wanted) {
    if (found != wanted) throw Refused(what + (" '" + found + "', not '" + wanted + "'"));
  };
  if (!ours.database.empty() && !theirs.database.empty())
    expect("it serves the database", theirs.database, ours.database);
  expect("its pages have the format", theirs.page_format, ours.page_format);
  // All nodes share the key, so TLS alone would let a connection be turned back to its maker, or to a third node.
  if (theirs.from == ours.from && theirs.address == ours.address)
    throw ReachedItself("it has this node's own name and address");
  if (theirs.from == ours.from) throw Namesake(theirs.standing);
  check_name(host_of(theirs.from));
  if (ours.to.empty()) {
    if (theirs.to != the_primary) expect("it wants to reach", theirs.to, ours.from);
  } else if (ours.to != the_primary) {
    expect("it is named", theirs.from, ours.to);
  }
}

void FrameReader::feed(std::string_view bytes) {
  buffer_.erase(0, std::exchange(start_, 0));
  buffer_ += bytes;
}

std::optional<std::string_view> FrameReader::next() {
  const std::string_view rest = std::string_view(buffer_).substr(start_);
  if (rest.size() < sizeof(Length)) return std::nullopt;
  const auto length = Decoder(rest).next<Length>();
  if (length > frame_bytes_max) throw too_long(length);
  if (rest.size() - sizeof length < length) return std::nullopt;
  start_ += sizeof length + length;
  return rest.substr(sizeof length, length);
}

}  // namespace wharf::cluster
