#include "formats/times.h"

#include <gmock/gmock.h>

namespace wharf::cli {
namespace {

using namespace std::chrono_literals;

std::string reading_of(const std::string& text) try {
  setenv("TZ", "Europe/Paris", 1);
  return time_text(parse_time(text));
} catch (const Error& error) {
  return error.what();
}

TEST(Times, AreTakenAsPeopleAndProgramsWriteThem) {
  for (const char* text : {"2027-01-18T13:02:00Z",
                           "2027-01-18 13:02 utc",
                           "2027-01-18T14:02+01:00",
                           "2027-01-18 14:02:00.000123+01",
                           "2027/01/18 08:02 -0500",
                           "2027-01-18 18:32 UTC+5:30",
                           "2027-01-18 14:02 local",
                           "18.1.2027 14:02 local time",
                           "1/18/2027 8:02am America/New_York",
                           "18/01/2027 1:02 PM GMT",
                           "Mon Jan 18 14:02:00 CET 2027",
                           "Mon, 18 Jan 2027 13:02:00 +0000",
                           "January 18th, 2027 at 2:02 pm Europe/Paris",
                           "@1800277320",
                           "2027-01-18 07:02:00 -0600 CST",
                           "2027-01-18 13:02:00 +0000 UTC",
                           "20270118T130200Z",
                           "20270118T1402+0100",
                           "18/Jan/2027:14:02:00 +0100",
                           "18-JAN-2027 13:02 UTC",
                           "2027-01-18 23:02:00 +1000 ChST"})
    EXPECT_EQ(reading_of(text), "2027-01-18T13:02:00.000Z") << text;
  EXPECT_EQ(reading_of("2027-07-01 12:00:07.3119 am local"), "2027-06-30T22:00:07.311Z");
  EXPECT_EQ(reading_of("2027-07-01 12:00:07,311 Z"), "2027-07-01T12:00:07.311Z");
}

TEST(Times, WithNoYearAreNeverTakenForTheFuture) {
  const FeedTime soon = parse_time("now") + 72h;
  EXPECT_THAT(reading_of("31 Dec 23:50 UTC"),
              testing::AnyOf(testing::HasSubstr("year"), testing::Lt(time_text(soon))));
}

TEST(Times, MayCountFromNow) {
  const FeedTime before = parse_time("now"), ago = parse_time("1h 30 minutes ago");
  const FeedTime midnight = parse_time("00:00Z"), yesterday = parse_time("yesterday noon Z"),
                 after = parse_time("now");
  EXPECT_TRUE(before <= ago + 90min && ago + 90min <= after);
  const auto is_today = testing::AnyOf(floor<std::chrono::days>(before), floor<std::chrono::days>(after));
  EXPECT_THAT(midnight, is_today);
  EXPECT_THAT(yesterday + 12h, is_today);
  EXPECT_EQ(parse_age("1.5d"), 36h);
}

TEST(Times, ThatAreAmbiguousOrImpossibleAreRefused) {
  const std::vector<std::pair<const char*, const char*>> cases{
      {"2027-01-08 14:02", "no time zone"},
      {"2027-01-08 Z", "no time of day"},
      {"yesterday", "no time of day"},
      {"01/08/2027 14:02Z", "several orders"},
      {"27-01-08 14:02Z", "several orders"},
      {"2027-01-08 14:02 CST", "share their abbreviations"},
      {"2027-07-08 14:02 CET", "share their abbreviations"},
      {"2026-10-25 02:30 local", "2026-10-25T00:30:00.000Z or 2026-10-25T01:30:00.000Z"},
      {"2026-03-29 02:30 local", "never came"},
      {"Friday 14:02Z", "each week"},
      {"Tue Jan 18 14:02:00 UTC 2027", "not on that day"},
      {"2027-01-08 14:02 Mars/Olympus", "does not know"},
      {"2027-02-30T14:02Z", "not a time"},
      {"2027-01-08T24:02Z", "not a time"},
      {"2027-01-08T14:2Z", "not a time"},
      {"20270108T240200Z", "not a time"},
      {"20270108T14020Z", "not a time"},
      {"20270108T140200", "no time zone"},
      {"08/Jan/27:14:02:00 +0000", "not a time"},
      {"14:02 pm Z", "not a time"},
      {"14:02 +01:00 +02:00", "not a time"},
      {"5M ago", "not a time"},
      {"10 minutes", "not a time"},
      {"", "not a time"}};
  for (const auto& [text, cause] : cases) EXPECT_THAT(reading_of(text), testing::HasSubstr(cause)) << text;
}

}  // namespace
}  // namespace wharf::cli
