#include "formats/times.h"

#include <fmt/chrono.h>

#include <charconv>
#include <cstring>
#include <ctime>
#include <filesystem>
#include <set>

#include "formats/bytes.h"
#include "formats/dump.h"

namespace wharf::cli {
namespace {

using namespace std::chrono;

// Takes pieces from the front of a text. A call that finds none takes nothing.
class Scanner {
 public:
  explicit Scanner(std::string_view text) : rest_(text) {}

  // It first passes over blanks and commas.
  bool has_more() {
    take_while(" ,");
    return !rest_.empty();
  }
  bool take(std::string_view signs) { return !take_while(signs, 1).empty(); }
  std::string_view digits(size_t count_max = 15) { return take_while("0123456789", count_max); }
  std::string_view letters() { return take_while("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ"); }
  std::string_view to_blank() { return take_count(rest_.find_first_of(" ,")); }
  // Which of those, in any case, is the next word.
  std::optional<int> word(std::initializer_list<std::string_view> choices) {
    Scanner ahead = *this;
    ahead.has_more();
    std::string found(ahead.letters());
    for (char& letter : found) letter = static_cast<char>(std::tolower(letter));
    const auto* const choice = std::ranges::find(choices, found);
    if (choice == choices.end()) return std::nullopt;
    *this = ahead;
    return static_cast<int>(choice - choices.begin());
  }
  // Of a second, after one of those signs.
  milliseconds fraction(std::string_view points = ".") {
    if (Scanner ahead = *this; !ahead.take(points) || ahead.digits().empty()) return {};
    take(points);
    return milliseconds(std::stoi(std::string(digits()).append("000").substr(0, 3)));
  }

 private:
  std::string_view take_while(std::string_view signs, size_t count_max = SIZE_MAX) {
    return take_count(std::min(rest_.find_first_not_of(signs), count_max));
  }
  std::string_view take_count(size_t count) {
    const std::string_view taken = rest_.substr(0, count);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  std::string_view rest_;
};

// -1 if there are no digits, or too many.
int number_of(std::string_view digits) {
  int number = -1;
  if (digits.size() <= 4) std::from_chars(digits.begin(), digits.end(), number);
  return number;
}

std::optional<milliseconds> take_unit(Scanner& text) {
  if (Scanner ahead = text; ahead.has_more() && ahead.letters() == "M")
    return std::nullopt;  // it may mean months
  if (text.word({"ms"})) return 1ms;
  if (text.word({"s", "sec", "secs", "second", "seconds"})) return 1s;
  if (text.word({"m", "min", "mins", "minute", "minutes"})) return 1min;
  if (text.word({"h", "hr", "hrs", "hour", "hours"})) return 1h;
  if (text.word({"d", "day", "days"})) return days(1);
  if (text.word({"w", "week", "weeks"})) return weeks(1);
  return std::nullopt;
}

std::optional<milliseconds> take_age(Scanner& text) {
  std::optional<milliseconds> age;
  for (Scanner ahead = text; ahead.has_more(); text = ahead) {
    const std::string whole(ahead.word({"a", "an"}) ? "1" : ahead.digits(7));
    if (whole.empty()) break;
    const int64_t thousandths = std::stoll(whole) * 1000 + ahead.fraction().count();
    const std::optional<milliseconds> unit = take_unit(ahead);
    if (!unit) break;
    age = std::min<milliseconds>(age.value_or(0ms) + thousandths * *unit / 1000, years(200));
  }
  return age;
}

// How a zone's clocks were set at a moment. The C library knows only the zone that TZ names, so no other thread may be running.
std::tm clocks_in(const std::string& zone, sys_seconds moment) {
  const char* const own = std::getenv("TZ");
  const std::optional<std::string> saved = own != nullptr ? std::optional<std::string>(own) : std::nullopt;
  if (!zone.empty()) setenv("TZ", zone.c_str(), 1);
  tzset();
  const std::tm parts = fmt::localtime(moment.time_since_epoch().count());
  saved ? setenv("TZ", saved->c_str(), 1) : unsetenv("TZ");
  tzset();
  return parts;
}

std::optional<std::tm> parts_in(const std::string& word, const char* format) {
  std::tm parts{};
  return strptime(word.c_str(), format, &parts) == &word[word.size()] ? std::optional(parts) : std::nullopt;
}

// A date, a time of day and a zone, in any order.
class WrittenTime {
 public:
  explicit WrittenTime(const std::string& text) : text_(text), rest_(text) {
    while (rest_.has_more()) {
      const Scanner start = rest_;
      if (const std::string_view digits = rest_.digits(); !digits.empty()) {
        read_after(digits);
      } else if (Scanner(start).take("+-")) {
        set(offset_, read_offset());
      } else {
        read_word();
      }
    }
  }

  FeedTime moment() const {
    require(clock_ || day_ || days_back_);
    if (!clock_)
      refuse("has no time of day, so it could be the day's start or its end; add one, such as 00:00");
    if (!offset_ && !zone_)
      refuse(
          "has no time zone; add Z for UTC, an offset such as +01:00, a name such as Europe/Paris, or "
          "\"local\"");
    const FeedTime shown = date() + *clock_;
    require(shown.time_since_epoch() >= days(1));
    return shown - (offset_ ? *offset_ : offset_in_zone(floor<seconds>(shown)));
  }

 private:
  [[noreturn]] void refuse(std::string_view why) const {
    reject(fmt::format("\"{}\" {}", escaped(text_), why));
  }
  void require(bool holds) const {
    if (!holds)
      refuse("is not a time, such as 2027-01-08T14:02:00Z, \"yesterday 14:02 local\" or \"10 minutes ago\"");
  }
  void set(auto& field, const auto& value) {
    require(!field || field == value);
    field = value;
  }

  void read_after(std::string_view digits) {
    if (digits.size() == 8 && rest_.take("Tt")) return read_compact(digits);
    const int number = number_of(digits);
    if (Scanner(rest_).take(":") || Scanner(rest_).word({"am", "pm"})) return read_clock(number);
    if (Scanner ahead = rest_; ahead.take("-/."))
      return ahead.letters().empty() ? read_date(digits) : read_date_with_name(number);
    rest_.word({"st", "nd", "rd", "th"});
    set(digits.size() == 4 ? year_ : day_, number);
  }

  int sixtieths(std::string_view digits) const {
    require(digits.size() == 2 && digits < "60");
    return number_of(digits);
  }

  // ISO 8601's basic format, as in 20270108T172700Z.
  void read_compact(std::string_view date) {
    set(year_, number_of(date.substr(0, 4)));
    set(month_, number_of(date.substr(4, 2)));
    set(day_, number_of(date.substr(6)));
    milliseconds clock = hours(sixtieths(rest_.digits(2)));
    clock += minutes(sixtieths(rest_.digits(2)));
    if (const std::string_view last = rest_.digits(); !last.empty())
      clock += seconds(sixtieths(last)) + rest_.fraction(".,");
    require(clock < days(1));
    set(clock_, clock);
  }

  // As a web server's log has it: 08/Jan/2027:17:27:00.
  void read_date_with_name(int day) {
    rest_.take("-/.");
    const std::optional<std::tm> parts = parts_in(std::string(rest_.letters()), "%b");
    require(parts && rest_.take("-/."));
    const std::string_view year = rest_.digits();
    require(year.size() == 4);
    set(year_, number_of(year));
    set(month_, parts.value().tm_mon + 1);
    set(day_, day);
    rest_.take(":");
  }

  void read_clock(int hour) {
    const auto next_field = [&] { return rest_.take(":") ? sixtieths(rest_.digits()) : 0; };
    milliseconds clock = minutes(next_field());
    if (Scanner(rest_).take(":")) {
      clock += seconds(next_field());
      clock += rest_.fraction(".,");
    }
    if (const std::optional<int> half = rest_.word({"am", "pm"})) {
      require(hour >= 1 && hour <= 12);
      hour = hour % 12 + 12 * *half;
    }
    require(hour >= 0 && hour < 24);
    set(clock_, hours(hour) + clock);
  }

  void read_date(std::string_view first) {
    const bool has_dots = Scanner(rest_).take(".");
    std::array fields{first, first, first};
    for (std::string_view& field : std::span(fields).subspan(1)) {
      require(rest_.take("-/."));
      field = rest_.digits();
    }
    if (fields[0].size() != 4) {
      const int one = number_of(fields[0]), other = number_of(fields[1]);
      if (fields[2].size() != 4 || (!has_dots && one != other && std::max(one, other) <= 12))
        refuse(
            "is ambiguous, since its date can be read in several orders; write the year first, as in "
            "2027-01-08");
      if (!has_dots && other > 12) std::swap(fields[0], fields[1]);
      std::ranges::reverse(fields);
    }
    set(year_, number_of(fields[0]));
    set(month_, number_of(fields[1]));
    set(day_, number_of(fields[2]));
    rest_.take("Tt_");
  }

  seconds read_offset() {
    const int sign = rest_.take("-") ? -1 : rest_.take("+") ? 1 : 0;
    if (sign == 0) return {};
    const int hour = number_of(rest_.digits(2));
    const bool has_colon = rest_.take(":");
    const std::string_view minute = rest_.digits();
    require(hour >= 0 && hour <= 14 &&
            ((minute.size() == 2 && minute < "60") || (minute.empty() && !has_colon)));
    return sign * (hours(hour) + minutes(std::max(number_of(minute), 0)));
  }

  void read_word() {
    if (const std::optional<int> back = rest_.word({"today", "yesterday"})) return set(days_back_, *back);
    if (rest_.word({"noon"})) return set(clock_, 12h);
    if (rest_.word({"at", "on", "of", "time"})) return;
    if (rest_.word({"z", "utc", "gmt"})) return set(offset_, read_offset());
    if (rest_.word({"local"})) return set(zone_, "");
    const std::string word(rest_.to_blank());
    if (const auto parts = parts_in(word, "%b")) return set(month_, parts->tm_mon + 1);
    if (const auto parts = parts_in(word, "%a")) return set(weekday_, parts->tm_wday);
    if (word.find('/') == std::string::npos) {
      const auto is_capital = [](char letter) { return letter >= 'A' && letter <= 'Z'; };
      require(word == "ChST" ||  // Guam's
              (word.size() >= 3 && word.size() <= 5 && std::ranges::all_of(word, is_capital)));
      abbreviation_ = word;
      return set(zone_, "");
    }
    const char* const zones = std::getenv("TZDIR");
    if (word.starts_with('/') || word.find('.') != std::string::npos ||
        !std::filesystem::is_regular_file(
            fmt::format("{}/{}", zones != nullptr ? zones : "/usr/share/zoneinfo", word)))
      refuse("has a time zone that this host does not know");
    set(zone_, word);
  }

  sys_days date() const {
    require(!offset_ || !zone_ || !abbreviation_.empty());
    const sys_seconds now = floor<seconds>(system_clock::now());
    const sys_days today =
        floor<days>(now + (offset_ ? *offset_ : seconds(clocks_in(zone_.value_or(""), now).tm_gmtoff)));
    if (!year_ && !month_ && !day_) {
      if (weekday_) refuse("is ambiguous, since each week has that day; give its date");
      return today - days(days_back_.value_or(0));
    }
    require(!days_back_ && month_ >= 1 && month_ <= 12 && day_ >= 1 && day_ <= 31);
    const year_month_day date{year_ ? year(*year_) : year_month_day(today).year(), month(month_.value_or(0)),
                              day(day_.value_or(0))};
    require(date.ok());
    if (!year_ && sys_days(date) > today + days(1))
      refuse("is ambiguous, since it may mean last year; give its year");
    if (weekday_ && weekday(*weekday_) != weekday(date))
      refuse("has a date that is not on that day of the week");
    return date;
  }

  // Clocks are changed less often than every two days.
  seconds offset_in_zone(sys_seconds shown) const {
    const std::string zone = zone_.value_or("");
    std::set<seconds> offsets;
    for (const sys_seconds near : {shown - days(1), shown + days(1)}) {
      const seconds offset(clocks_in(zone, near).tm_gmtoff);
      const std::tm clocks = clocks_in(zone, shown - offset);
      if (clocks.tm_gmtoff == offset.count() && (abbreviation_.empty() || abbreviation_ == clocks.tm_zone))
        offsets.insert(offset);
    }
    if (offsets.size() == 1) return *offsets.begin();
    if (offsets.empty() && !abbreviation_.empty())
      refuse(
          "is ambiguous, since zones share their abbreviations; give an offset such as +01:00, or a name "
          "such as Europe/Paris");
    if (offsets.empty()) refuse("never came, since the clocks were put forward past it");
    refuse(fmt::format("is ambiguous, since the clocks were put back and it came twice; give {} or {}",
                       time_text(shown - *offsets.rbegin()), time_text(shown - *offsets.begin())));
  }

  const std::string& text_;
  Scanner rest_;
  std::optional<int> year_, month_, day_, weekday_, days_back_;
  std::optional<milliseconds> clock_;
  std::optional<seconds> offset_;
  std::optional<std::string> zone_;  // empty for this host's
  std::string abbreviation_;         // which counts only if this host's zone has it
};

}  // namespace

std::string time_text(FeedTime time) {
  const int64_t count = time.time_since_epoch().count();
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(count / 1000), count % 1000);
}

FeedTime parse_time(const std::string& text) {
  const FeedTime now = floor<milliseconds>(system_clock::now());
  if (Scanner rest(text); rest.word({"now"}) && !rest.has_more()) return now;
  if (Scanner rest(text); rest.take("@")) {
    const std::string whole(rest.digits(11));
    const milliseconds fraction = rest.fraction();
    if (!whole.empty() && !rest.has_more()) return FeedTime(seconds(std::stoll(whole)) + fraction);
  }
  Scanner rest(text);
  if (const std::optional<milliseconds> age = take_age(rest); age && rest.word({"ago"}) && !rest.has_more())
    return std::max(now - *age, FeedTime());
  return WrittenTime(text).moment();
}

milliseconds parse_age(const std::string& text) {
  Scanner rest(text);
  const std::optional<milliseconds> age = take_age(rest);
  if (!age || rest.has_more())
    reject(fmt::format("\"{}\" is not a length of time, such as 90s, 15m, 12h or 7d", escaped(text)));
  return *age;
}

}  // namespace wharf::cli
