#include "archive/reports.h"

#include <nlohmann/json.hpp>

#include "formats/bytes.h"
#include "formats/points.h"
#include "terminal.h"

namespace wharf::archive {
namespace {

using Json = nlohmann::ordered_json;

std::string dumped(const Json& json) {
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

std::string size_text(uint64_t bytes) {
  return cli::size_text(static_cast<double>(bytes));
}

double seconds_of(RecordTime time) {
  return static_cast<double>(time) / 1000;
}

Json json_of(const Landmark& landmark) {
  return {{"time", time_text(landmark.time)}, {"point", cli::point_text(landmark.point)}};
}

Json time_or_null(RecordTime time) {
  return time == 0 ? Json() : Json(time_text(time));
}

Landmark landmark_of(Catalog& catalog, const Base& base) {
  return {catalog.point_of(base.name.commit, base.name.tag), base.name.times.high};
}

uint64_t log_bytes_in(Catalog& catalog) {
  uint64_t bytes = 0;
  for (const LogObject& log : catalog.logs()) bytes += log.bytes;
  return bytes;
}

}  // namespace

std::string contents_as_text(Catalog& catalog) {
  std::string text;
  const std::vector<Period> periods = periods_in(catalog);
  for (const Period& period : periods) {
    text += fmt::format(
        "restorable  from {} to {}{}\n", text_of(period.first, period), text_of(period.last, period),
        period.parts_from ? ", which went its own way after " + cli::point_text(*period.parts_from) : "");
  }
  if (text.empty()) text = "restorable  nothing, until there is a whole base\n";
  for (const Base& base : catalog.bases()) {
    if (!base.is_damaged)
      text += fmt::format("base        {}, {}\n", text_of(landmark_of(catalog, base)), size_text(base.bytes));
  }
  text +=
      fmt::format("log         {} objects, {}\n", catalog.logs().size(), size_text(log_bytes_in(catalog)));
  for (const Gap& gap : gaps_between(periods))
    text += fmt::format("GAP         from {} to {}\n", text_of(gap.from), text_of(gap.to));
  for (const std::string& damage : catalog.damage())
    text += "DAMAGE      " + cli::without_controls(damage) + "\n";
  return text;
}

std::string contents_as_json(Catalog& catalog) {
  Json periods = Json::array(), bases = Json::array(), gaps = Json::array();
  const std::vector<Period> restorable = periods_in(catalog);
  for (const Gap& gap : gaps_between(restorable))
    gaps.push_back({{"from", json_of(gap.from)}, {"to", json_of(gap.to)}});
  for (const Period& period : restorable) {
    periods.push_back(
        {{"from", json_of(period.first)},
         {"to", json_of(period.last)},
         {"parts_from", period.parts_from ? Json(cli::point_text(*period.parts_from)) : Json()}});
    if (!period.has_times()) periods.back()["from"]["time"] = periods.back()["to"]["time"] = nullptr;
  }
  for (const Base& base : catalog.bases()) {
    if (!base.is_damaged) bases.emplace_back(json_of(landmark_of(catalog, base)))["bytes"] = base.bytes;
  }
  return dumped({{"restorable", periods},
                 {"bases", bases},
                 {"log_objects", catalog.logs().size()},
                 {"log_bytes", log_bytes_in(catalog)},
                 {"gaps", gaps},
                 {"damage", catalog.damage()}});
}

Verdict::Verdict(Status of_status, double lag_seconds_max, uint64_t database_id)
    : status(std::move(of_status)) {
  const Status::Figures& figures = status.figures;
  const RecordTime now = record_time_now();
  if (figures.reached != 0)
    lag_seconds = seconds_of(std::max(now, figures.reached) - std::min(now, figures.reached));
  if (status.is_unreadable) {
    problems.emplace_back("this status cannot be read; start its archiver, or forget the archive");
    return;
  }
  if (status.database_id != 0 && database_id != 0 && status.database_id != database_id)
    problems.emplace_back(
        "the database has been replaced, and the archive has no base of the new one; start its archiver");
  if (figures.is_failing != 0) problems.emplace_back("the archiver is failing");
  if (lag_seconds > lag_seconds_max)
    problems.push_back(
        fmt::format("the archive is {:.0f} s behind; see that its archiver runs", lag_seconds.value_or(0)));
  if (figures.base_time == 0)
    problems.emplace_back("the latest commits cannot be restored until a base is whole");
}

std::string as_text(const std::vector<Verdict>& verdicts) {
  std::string text;
  const auto add = [&](const char* name, const std::string& value) {
    text += fmt::format("{:<13}{}\n", name, cli::without_controls(value));
  };
  for (const Verdict& verdict : verdicts) {
    const Status::Figures& figures = verdict.status.figures;
    if (!text.empty()) text += '\n';
    add("archive", verdict.status.place);
    if (verdict.lag_seconds) {
      add("lag", fmt::format("{:.1f} s", *verdict.lag_seconds));
      add("reaches", text_of({figures.last, figures.reached}));
    }
    if (figures.base_time != 0) add("last base", time_text(figures.base_time));
    if (figures.gaps != 0) add("gaps", std::to_string(figures.gaps));
    if (figures.errors != 0)
      add("last error", time_text(figures.error_time) + " " + verdict.status.last_error);
    for (const std::string& problem : verdict.problems) add("PROBLEM", problem);
  }
  return text;
}

std::string as_json(const std::vector<Verdict>& verdicts) {
  Json archives = Json::array();
  for (const Verdict& verdict : verdicts) {
    const Status::Figures& figures = verdict.status.figures;
    archives.push_back({{"place", verdict.status.place},
                        {"lag_seconds", verdict.lag_seconds ? Json(*verdict.lag_seconds) : Json()},
                        {"time", time_or_null(figures.reached)},
                        {"point", verdict.lag_seconds ? Json(cli::point_text(figures.last)) : Json()},
                        {"base_time", time_or_null(figures.base_time)},
                        {"bytes_written", figures.bytes_written},
                        {"gaps", figures.gaps},
                        {"errors", figures.errors},
                        {"last_error", figures.errors != 0 ? Json(verdict.status.last_error) : Json()},
                        {"last_error_time", time_or_null(figures.error_time)},
                        {"problems", verdict.problems}});
  }
  return dumped({{"archives", archives}});
}

std::string as_prometheus(const std::vector<Verdict>& verdicts) {
  std::string text;
  const auto add = [&](std::string_view name, const char* help,
                       const std::function<double(const Verdict&)>& value_of) {
    text += fmt::format("# HELP wharf_archive_{0} {1}\n# TYPE wharf_archive_{0} {2}\n", name, help,
                        name.ends_with("_total") ? "counter" : "gauge");
    for (const Verdict& each : verdicts) {
      const double value = value_of(each);
      text += fmt::format("wharf_archive_{}{{place={}}} {}\n", name,
                          Json(cli::without_controls(each.status.place)).dump(),
                          std::isinf(value) ? "+Inf" : fmt::to_string(value));
    }
  };
  const auto figure = [](uint64_t Status::Figures::*field, double unit = 1) {
    return [=](const Verdict& each) { return static_cast<double>(each.status.figures.*field) / unit; };
  };
  add("lag_seconds", "How long ago the archive last had every commit.",
      [](const Verdict& each) { return each.lag_seconds.value_or(INFINITY); });
  add("problems", "How many problems the status has.",
      [](const Verdict& each) { return static_cast<double>(each.problems.size()); });
  add("last_base_timestamp_seconds", "When the newest usable base was taken, or 0.",
      figure(&Status::Figures::base_time, 1000));
  add("last_error_timestamp_seconds", "When the archiver last failed, or 0.",
      figure(&Status::Figures::error_time, 1000));
  add("errors_total", "The archiver's failed attempts.", figure(&Status::Figures::errors));
  add("gaps_total", "How often the archive's log had to begin anew.", figure(&Status::Figures::gaps));
  add("written_bytes_total", "What the archiver has stored.", figure(&Status::Figures::bytes_written));
  return text;
}

}  // namespace wharf::archive
