#include "net/record_json.h"

#include <nlohmann/json.hpp>

namespace wharf::cluster {

NLOHMANN_JSON_SERIALIZE_ENUM(Duty, {{Duty::vote, "vote"}, {Duty::follow, "follow"}, {Duty::leave, "leave"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Point, epoch, number, digest)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Member, address, duty, session, vouched)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Report, last, sure, lost_end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Record, members, sessions, opened, opener, voters, epoch, reports, primary,
                                   next_voters, preferred, removed)

namespace {

// Releases before 0.8 wrote format 1, which lacks `removed` and `lost_end`. They refuse any other, and so elect nobody beside newer relays.
constexpr int record_format = 2;

// Converting any other number would round it, or be undefined.
bool admit_whole_numbers(int /*depth*/, nlohmann::json::parse_event_t /*event*/, nlohmann::json& value) {
  if (value.is_number() && !value.is_number_unsigned())
    throw Refused("the cluster's record is damaged: it has the number " + value.dump());
  return true;
}

nlohmann::json json_of(const Record& record) {
  const auto is_member = [&](const Name& name) { return record.members.contains(name); };
  const auto is_from_voter = [&](const auto& report) { return record.voters.contains(report.first); };
  for (const Names* voters : {&record.voters, &record.next_voters}) {
    if (voters->empty() || !std::ranges::all_of(*voters, is_member))
      throw Refused("the cluster's record is damaged: it has no voters, or one that is not a member");
  }
  if (!std::ranges::all_of(record.reports, is_from_voter) || record.epoch < record.opened.epoch ||
      (!record.primary.empty() && !record.next_voters.contains(record.primary)))
    throw Refused("the cluster's record is damaged: its election is impossible");
  nlohmann::json json = record;
  json["format"] = record_format;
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
    json.update({{"format", record_format}, {"removed", Names()}});
    for (nlohmann::json& report : json.at("reports")) report["lost_end"] = Point();
  }
  if (const int format = json.at("format"); format != record_format)
    throw Refused("the cluster's record has format " + std::to_string(format) +
                  ", which this release cannot read");
  auto record = json.get<Record>();
  // Reading alone would pass over an unknown field, and take an unknown duty for the first.
  if (json_of(record) != json)
    throw Refused("the cluster's record is damaged: it has an unknown field or value");
  return record;
} catch (const nlohmann::json::exception& error) {
  throw Refused(std::string("the cluster's record is damaged: ") + error.what());
}

}  // namespace wharf::cluster
