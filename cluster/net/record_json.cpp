#include "net/record_json.h"

#include <nlohmann/json.hpp>

namespace wharf::cluster {

NLOHMANN_JSON_SERIALIZE_ENUM(Duty, {{Duty::vote, "vote"}, {Duty::follow, "follow"}, {Duty::leave, "leave"}})

// Calls `field` with each stored name and its value. The names are part of the record's format.
void for_each_field(Point& point, const auto& field) {
  field("epoch", point.term);
  field("number", point.number);
  field("digest", point.digest);
}

void for_each_field(Peer& peer, const auto& field) {
  field("address", peer.address);
  field("duty", peer.duty);
  field("session", peer.run);
  field("vouched", peer.vouched);
}

void for_each_field(Report& report, const auto& field) {
  field("last", report.last);
  field("sure", report.sure);
  field("lost_end", report.lost_end);
}

void for_each_field(Record& record, const auto& field) {
  field("members", record.peers);
  field("sessions", record.runs);
  field("opened", record.opened);
  field("opener", record.opener);
  field("voters", record.voters);
  field("epoch", record.term);
  field("reports", record.reports);
  field("primary", record.primary);
  field("next_voters", record.next_voters);
  field("preferred", record.preferred);
  field("removed", record.removed);
  field("writers", record.writers);
  field("past_writers", record.past_writers);
}

template <class Type>
concept Stored = std::same_as<Type, Point> || std::same_as<Type, Peer> || std::same_as<Type, Report> ||
    std::same_as<Type, Record>;

void to_json(nlohmann::json& json, Stored auto stored) {
  for_each_field(stored, [&](const char* name, const auto& value) { json[name] = value; });
}

void from_json(const nlohmann::json& json, Stored auto& stored) {
  for_each_field(stored, [&](const char* name, auto& value) { json.at(name).get_to(value); });
}

namespace {

// Releases before 0.8 wrote format 1, which lacks `removed` and `lost_end`. They refuse any other, and so elect nobody beside newer relays.
// Format 2 lacks `writers` and `past_writers`, and is still written while there are none, so that a cluster of 0.8 can upgrade host by host.
constexpr int record_format = 3;

// Converting any other number would round it, or be undefined.
bool admit_whole_numbers(int /*depth*/, nlohmann::json::parse_event_t /*event*/, nlohmann::json& value) {
  if (value.is_number() && !value.is_number_unsigned())
    throw Refused("the cluster's record is damaged: it has the number " + value.dump());
  return true;
}

nlohmann::json json_of(const Record& record) {
  const auto is_member = [&](const Name& name) { return record.peers.contains(name); };
  const auto is_from_voter = [&](const auto& report) { return record.voters.contains(report.first); };
  for (const Names* voters : {&record.voters, &record.next_voters}) {
    if (voters->empty() || !std::ranges::all_of(*voters, is_member))
      throw Refused("the cluster's record is damaged: it has no voters, or one that is not a member");
  }
  if (!std::ranges::all_of(record.reports, is_from_voter) || record.term < record.opened.term ||
      (!record.primary.empty() && !record.next_voters.contains(record.primary)))
    throw Refused("the cluster's record is damaged: its election is impossible");
  nlohmann::json json = record;
  json["format"] = record_format;
  if (!record.writers.empty() || !record.past_writers.empty()) return json;
  json["format"] = 2;
  json.erase("writers");
  json.erase("past_writers");
  return json;
}

}  // namespace

std::string encode_record(const Record& record) try {
  return json_of(record).dump();
} catch (const nlohmann::json::exception& error) {
  throw Refused(std::string("the cluster's record cannot be stored: ") + error.what());
}

Record decode_record(std::string_view text) try {
  auto json = nlohmann::json::parse(text, admit_whole_numbers);
  if (json.at("format") == 1) {
    json.update({{"format", 2}, {"removed", Names()}});
    for (nlohmann::json& report : json.at("reports")) report["lost_end"] = Point();
  }
  if (const int format = json.at("format"); format != 2 && format != record_format)
    throw Refused("the cluster's record has format " + std::to_string(format) +
                  ", which this release cannot read");
  auto whole = json;
  whole.emplace("writers", Names());
  whole.emplace("past_writers", Names());
  auto record = whole.get<Record>();
  // Reading alone would pass over an unknown field, and take an unknown duty for the first.
  if (json_of(record) != json)
    throw Refused("the cluster's record is damaged: it has an unknown field or value");
  return record;
} catch (const nlohmann::json::exception& error) {
  throw Refused(std::string("the cluster's record is damaged: ") + error.what());
}

}  // namespace wharf::cluster
