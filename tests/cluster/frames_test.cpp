#include "net/frames.h"

#include "fuzz/mutator.h"
#include "fuzz_target.h"
#include "net/record_json.h"
#include "refusals.h"

namespace wharf::cluster::test {
namespace {

using namespace std::string_literals;

// No field has its default, so one that is left off the wire shows.
std::vector<Message> every_message() {
  return {Pulse{1, 2, true, {3, 4, true, true, 5, {6, 7}}},
          Append{1, 2, {3, 4, 5}, {{{6, 7, 8}, "a\0b"s}, {{9, 10, UINT64_MAX}, ""}}, 11, 12, 13, 14},
          Ack{1, 2, {3, 4, 5}, 6, 7, true},
          WantCopy{1, {{{2, 3, 4}, 5}, "basis"}},
          Copy{1, {{{2, 3, 4}, 5}, "pages", true}},
          Refusal{"why"},
          Commission{1, {2, 3, 4}, {{"a", "here", 6}}, 5, 7},
          WantPages{{1, 2}},
          Condition{0640, true, {"is weak"}},
          Capacity{1},
          Ping{1, 2, true},
          KeyProofs{{"one", "two"}},
          Requests{1, 2, 3, {"a\0b"s, ""}},
          Verdicts{1, 2, {"a", ""}, 3, true, "why"},
          Synced{1, 2, 3},
          Uncounted{{1, 2, 3}, {"d"}}};
}

Record full_record() {
  return {{{"a", {"x", Duty::leave, 1, true}}, {"b", {"y", Duty::vote, 2}}, {"c", {"z", Duty::follow, 3}}},
          4,
          {5, 6, UINT64_MAX},
          "a",
          {"a", "b"},
          7,
          {{"a", {{5, 8, 9}, true, {1, 2, 3}}}},
          "b",
          {"b"},
          "c",
          {"a", "d"}};
}

std::string body_of(const auto& value) {
  std::string frame;
  append_frame(frame, value);
  return frame.substr(4);
}

std::string stream_of_every_message() {
  std::string stream;
  for (const Message& message : every_message()) append_frame(stream, message);
  return stream;
}

TEST(Frames, EveryMessageSurvivesArrivingByteByByte) {
  ASSERT_EQ(every_message().size(), std::variant_size_v<Message>);
  FrameReader reader;
  std::vector<Message> messages;
  for (const char byte : stream_of_every_message()) {
    reader.feed({&byte, 1});
    if (const auto body = reader.next()) messages.push_back(decode_message(*body));
  }
  EXPECT_TRUE(messages == every_message());
  EXPECT_FALSE(reader.is_inside_frame());
}

TEST(Frames, TheBytesChangeOnlyWithTheVersion) {
  std::string stream;
  append_frame(stream,
               Greeting{.database = "d", .page_format = "f", .from = "a", .to = "b", .message_kinds = 1});
  std::vector<uint64_t> hashes;  // of the stream up to each kind
  for (const Message& message : every_message()) {
    if (!std::holds_alternative<Commission>(message))
      append_frame(stream, message);  // which stays on its host
    uint64_t& hash = hashes.emplace_back();
    for (const unsigned char byte : stream) hash = hash * 257 + byte;
  }
  EXPECT_EQ(protocol_version, 3U);
  EXPECT_EQ(hashes.at(Message(Ping()).index()), 4386729368524777501U);    // all that 0.8 knows
  EXPECT_EQ(hashes.at(Message(Synced()).index()), 3618207847109475855U);  // and 0.9.0
  EXPECT_EQ(hashes.back(), 4524357186745425324U);
}

TEST(Frames, DamageIsRefusedWithItsCause) {
  for (const Message& message : every_message()) {
    const std::string body = body_of(message);
    for (size_t size = 0; size < body.size(); ++size)
      EXPECT_THAT(refusal_of([&] { decode_message(body.substr(0, size)); }),
                  HasSubstr("ends inside a field"));
    EXPECT_THAT(refusal_of([&] { decode_message(body + "x"); }), HasSubstr("after its last field"));
  }
  std::string ack = body_of(Message(Ack()));
  ack.back() = 2;
  EXPECT_THAT(refusal_of([&] { decode_message(ack); }), HasSubstr("flag"));
  EXPECT_THAT(refusal_of([] { decode_message("\144"); }), HasSubstr("no message of kind 100"));
  EXPECT_THAT(refusal_of([] { decode_greeting(body_of(Greeting{.version = 2}) + "more"); }),
              HasSubstr("version 2"));
}

TEST(Frames, OneThatIsTooLongIsNeitherSentNorAwaited) {
  std::string stream = "earlier";
  EXPECT_THAT(refusal_of([&] { append_frame(stream, Refusal{std::string(frame_bytes_max, 'x')}); }),
              HasSubstr("limit"));
  EXPECT_EQ(stream, "earlier");
  FrameReader reader;
  reader.feed("\xff\xff\xff\xff");
  EXPECT_THAT(refusal_of([&] { reader.next(); }), HasSubstr("limit"));
}

TEST(RecordJson, IsReadAsItWasStoredOrRefused) {
  const std::string text = encode_record(full_record());
  EXPECT_TRUE(decode_record(text) == full_record());
  const auto with = [&](const std::string& old, const char* changed) {
    return refusal_of([&] { decode_record(std::string(text).replace(text.find(old), old.size(), changed)); });
  };
  EXPECT_THAT(with(R"("format":2)", R"("format":4)"), HasSubstr("format 4"));
  EXPECT_THAT(with("follow", "rest"), HasSubstr("unknown field or value"));
  EXPECT_THAT(with(R"(["a","b"])", R"(["a","q"])"), HasSubstr("not a member"));
  EXPECT_THAT(with(R"("epoch":7)", R"("epoch":4)"), HasSubstr("impossible"));
  EXPECT_THAT(with(R"("epoch":7)", R"("epoch":7e40)"), HasSubstr("has the number"));
  EXPECT_THAT(with("{", "["), HasSubstr("damaged"));
}

TEST(RecordJson, HasTheFormatOfTheLastReleaseUnlessStandbysMayWrite) {
  Record record = full_record();
  const std::string before = encode_record(record);
  EXPECT_THAT(before, testing::AllOf(HasSubstr(R"("format":2)"), testing::Not(HasSubstr("writers"))));
  record.allow_writes({"b"});
  EXPECT_THAT(encode_record(record), HasSubstr(R"("format":3)"));
  EXPECT_TRUE(decode_record(encode_record(record)) == record);
  Record denied = record;
  denied.deny_writes({});
  EXPECT_THAT(encode_record(denied), HasSubstr(R"("past_writers":["b"])"));
  EXPECT_TRUE(decode_record(encode_record(denied)) == denied);
  record.writers.clear();
  EXPECT_EQ(encode_record(record), before);
}

TEST(Fuzz, ChangedFramesAndRecordsAreRefusedOrReadExactly) {
  std::string stream;
  append_frame(stream, Greeting{.database = "d", .from = "a"});
  fuzz::Mutator mutator(1);
  for (const std::string& sound : {stream + stream_of_every_message(), encode_record(full_record())}) {
    std::set<size_t> counts_accepted;
    for (int round = 0; round < 5000; ++round) {
      std::string bytes = sound;
      mutator.rewrite(bytes);
      counts_accepted.insert(try_decoding(bytes));
    }
    EXPECT_TRUE(counts_accepted.contains(0) && counts_accepted.contains(try_decoding(sound)));
    EXPECT_GT(counts_accepted.size(), 1U);
  }
}

}  // namespace
}  // namespace wharf::cluster::test
