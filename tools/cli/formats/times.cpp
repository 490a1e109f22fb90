#include "formats/times.h"

#include <fmt/chrono.h>

#include <cstring>
#include <ctime>

#include "formats/bytes.h"
#include "formats/dump.h"

namespace wharf::cli {

std::string time_text(FeedTime time) {
  const int64_t milliseconds = time.time_since_epoch().count();
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(milliseconds / 1000), milliseconds % 1000);
}

FeedTime parse_time(const std::string& text) {
  std::tm parts{};
  const char* rest = strptime(text.c_str(), "%Y-%m-%d", &parts);
  rest = rest != nullptr && (*rest == 'T' || *rest == ' ') ? strptime(rest + 1, "%H:%M", &parts) : nullptr;
  if (rest != nullptr && *rest == ':') rest = strptime(rest, ":%S", &parts);
  int milliseconds = 0;
  if (rest != nullptr && *rest == '.') {
    const size_t digits = std::strspn(++rest, "0123456789");
    milliseconds = std::stoi(std::string(rest, digits).append("000").substr(0, 3));
    rest += digits;
  }
  if (rest != nullptr && *rest == '\0')
    reject(fmt::format("\"{}\" has no time zone; add Z for UTC, or an offset such as +01:00", escaped(text)));
  if (rest != nullptr) rest = strptime(rest, " %z", &parts);
  const std::chrono::year_month_day date{std::chrono::year(parts.tm_year + 1900),
                                         std::chrono::month(parts.tm_mon + 1),
                                         std::chrono::day(parts.tm_mday)};
  if (rest == nullptr || *rest != '\0' || !date.ok())
    reject(fmt::format("\"{}\" is not a time, such as 2027-01-08T14:02:00Z", escaped(text)));
  const int64_t seconds = (parts.tm_hour * 60 + parts.tm_min) * 60 + parts.tm_sec - parts.tm_gmtoff;
  return std::chrono::sys_days(date) + std::chrono::milliseconds(seconds * 1000 + milliseconds);
}

}  // namespace wharf::cli
