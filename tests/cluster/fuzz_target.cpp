#include "fuzz_target.h"

#include "net/frames.h"
#include "net/record_json.h"
#include "stand_in.h"

namespace wharf::cluster::test {
namespace {

bool is_accepted(const auto& work) {
  try {
    work();
    return true;
  } catch (const Refused&) {
    return false;
  }
}

void write_back(std::string_view body, const auto& decoded) {
  std::string frame;
  append_frame(frame, decoded);
  if (frame.substr(sizeof(uint32_t)) != body) throw Violation("two bodies decode to one message");
}

}  // namespace

size_t try_decoding(std::string_view bytes) {
  size_t accepted = is_accepted([&] {
    const Record record = decode_record(bytes);
    if (decode_record(encode_record(record)) != record)
      throw Violation("a record changed when it was stored");
    if (!std::ranges::includes(record.voters, record.winners())) throw Violation("a winner is not a voter");
  });
  is_accepted([&] {
    FrameReader reader;
    const size_t piece = 1 + bytes.size() % 50;
    for (size_t at = 0; at < bytes.size(); at += piece) {
      reader.feed(bytes.substr(at, piece));
      while (const auto body = reader.next()) {
        accepted += is_accepted([&] { write_back(*body, decode_greeting(*body)); });
        accepted += is_accepted([&] { write_back(*body, decode_message(*body)); });
      }
    }
  });
  return accepted;
}

}  // namespace wharf::cluster::test

// For libFuzzer; docs/internals/standbys-internals.md has the command.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  wharf::cluster::test::try_decoding({reinterpret_cast<const char*>(bytes), size});
  return 0;
}
