#include "host/report.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

namespace wharf::cluster {
namespace {

using Json = nlohmann::ordered_json;

Json json_of(const auto& maybe) {
  return maybe ? Json(*maybe) : Json();
}

template <class Value>
std::optional<Value> maybe(const Json& json) {
  return json.is_null() ? std::nullopt : std::optional(json.get<Value>());
}

Json standby_json(const StandbyReport& standby) {
  return {{"name", standby.name},
          {"address", standby.address},
          {"state", standby.state},
          {"lag_commits", json_of(standby.lag_commits)},
          {"lag_seconds", json_of(standby.lag_seconds)},
          {"copied", json_of(standby.copied)}};
}

StandbyReport parse_standby(const Json& json) {
  return {json.at("name"),
          json.at("address"),
          json.at("state"),
          maybe<uint64_t>(json.at("lag_commits")),
          maybe<double>(json.at("lag_seconds")),
          maybe<double>(json.at("copied"))};
}

std::string state_text(const StandbyReport& standby) {
  if (standby.copied) return fmt::format("copying, {:.0f}% done", std::floor(100 * *standby.copied));
  std::string text = standby.state;
  if (standby.lag_commits) text += fmt::format(", {} commits behind", *standby.lag_commits);
  if (standby.lag_seconds) text += fmt::format(", lag {:.3f} s", *standby.lag_seconds);
  return text;
}

void judge_standby(HostReport& report, const StandbyReport& standby, const std::string& who,
                   double lag_seconds_max) {
  if (standby.state == "copying") {
    report.problems.push_back(who + " is still taking a copy");
  } else if (standby.state == "parted") {
    report.problems.push_back(who + " has commits that the primary lacks, and is refused");
  } else if (standby.state == "away") {
    report.problems.push_back(who + " has no link to the primary");
  } else if (!standby.lag_seconds) {
    report.problems.push_back(who + " lacks commits from before this relay started");
  } else if (standby.lag_seconds > lag_seconds_max) {
    report.problems.push_back(fmt::format("{} lags by more than {} s", who, lag_seconds_max));
  }
}

class Metrics {
 public:
  void introduce(const char* name, const char* meaning) {
    name_ = name;
    text += fmt::format("# HELP wharf_cluster_{0} {1}\n# TYPE wharf_cluster_{0} gauge\n", name, meaning);
  }
  void add(const std::string& labels, auto value) {
    text += fmt::format("wharf_cluster_{}{} {}\n", name_, labels, value);
  }
  void add_alone(const char* name, const char* meaning, uint64_t value) {
    introduce(name, meaning);
    add("", value);
  }

  std::string text;

 private:
  const char* name_ = "";
};

}  // namespace

void judge(HostReport& report, double lag_seconds_max) {
  if (report.relay == "stopped") report.problems.emplace_back("no relay is running; start wharf-relay");
  if (report.relay == "silent")
    report.problems.emplace_back("the relay does not answer: it is paused, or is installing a copy");
  if (report.relay != "running") return;
  if (report.role != "primary") return judge_standby(report, report.primary, "this host", lag_seconds_max);
  const auto is_up = [&](const StandbyReport& standby) {
    return standby.state == "following" && std::ranges::count(report.voters, standby.name) != 0;
  };
  if (report.voters.size() == 1)
    report.problems.emplace_back(
        "the quorum is not in effect: this host is the only voter, and holds all commits until a second has "
        "caught up");
  if (report.voters.size() > 1 &&
      std::ranges::count_if(report.standbys, is_up) <= std::ssize(report.voters) / 2)
    report.problems.emplace_back("the loss of one more voter would stop commits");
  if (report.standbys.empty()) report.problems.emplace_back("there is no standby");
  for (const StandbyReport& standby : report.standbys)
    judge_standby(report, standby, "'" + standby.name + "'", lag_seconds_max);
}

std::string as_text(const HostReport& report) {
  std::string text;
  const auto line = [&](const char* label, const std::string& rest) {
    text += fmt::format("{:<10}{}\n", label, rest);
  };
  line("role", report.role);
  line("relay", report.name.empty() ? report.relay : fmt::format("{} at {}", report.name, report.address));
  line("database", report.database.empty() ? "not yet copied"
                                           : fmt::format("{}, at commit {}", report.database, report.commit));
  if (!report.database.empty())
    line("stored", fmt::format("epoch {}, commit {}", report.term, report.stored));
  if (!report.voters.empty()) line("voters", fmt::format("{}", fmt::join(report.voters, ", ")));
  if (!report.writers.empty()) line("writers", fmt::format("{}", fmt::join(report.writers, ", ")));
  if (!report.primary.name.empty())
    line("primary", fmt::format("{} at {}", report.primary.name, report.primary.address));
  if (report.role != "primary")
    line("state", state_text(report.primary) + (report.forwards ? ", forwarding commits" : ""));
  for (const StandbyReport& standby : report.standbys)
    line("standby", fmt::format("{} at {}: {}", standby.name, standby.address, state_text(standby)));
  for (const std::string& problem : report.problems) line("problem", problem);
  return text;
}

std::string as_json(const HostReport& report) {
  Json standbys = Json::array();
  for (const StandbyReport& standby : report.standbys) standbys.push_back(standby_json(standby));
  const Json json{{"database", report.database},
                  {"name", report.name},
                  {"address", report.address},
                  {"role", report.role},
                  {"relay", report.relay},
                  {"quorum", report.quorum},
                  {"voters", report.voters},
                  {"writers", report.writers},
                  {"forwards", report.forwards},
                  {"epoch", report.term},
                  {"commit", report.commit},
                  {"stored", report.stored},
                  {"primary", report.role == "primary" ? Json() : standby_json(report.primary)},
                  {"standbys", standbys},
                  {"problems", report.problems}};
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

HostReport parse_report(const std::string& text) try {
  const Json json = Json::parse(text);
  HostReport report{json.at("database"),
                    json.at("name"),
                    json.at("address"),
                    json.at("role"),
                    json.at("relay"),
                    json.at("quorum"),
                    json.at("voters").get<std::vector<Name>>(),
                    json.at("epoch"),
                    json.at("commit"),
                    json.value("stored", json.at("commit").get<uint64_t>())};
  if (!json.at("primary").is_null()) report.primary = parse_standby(json.at("primary"));
  for (const Json& standby : json.at("standbys")) report.standbys.push_back(parse_standby(standby));
  report.writers = json.value("writers", std::vector<Name>());
  report.forwards = json.value("forwards", false);
  report.problems = json.at("problems").get<std::vector<std::string>>();
  return report;
} catch (const Json::exception&) {
  throw Refused("the relay's answer makes no sense; restart it if it is of another release");
}

std::string as_prometheus(const HostReport& report) {
  Metrics metrics;
  metrics.add_alone("primary", "1 if this host is the primary", report.role == "primary" ? 1 : 0);
  metrics.add_alone("forwarding", "1 if this standby's commits reach the primary", report.forwards ? 1 : 0);
  metrics.add_alone("relay_up", "1 if its relay answers", report.relay == "running" ? 1 : 0);
  metrics.add_alone("problems", "How many problems `wharf cluster status` lists", report.problems.size());
  metrics.add_alone("voters", "How many hosts count in a quorum; 0 if standbys may lag",
                    report.voters.size());
  metrics.add_alone("epoch", "Rises with each change of primary", report.term);
  metrics.add_alone("commit", "The number of the last commit that readers see", report.commit);

  std::vector<StandbyReport> standbys = report.standbys;
  if (report.role != "primary") standbys.emplace_back(report.primary).name = report.name;
  const auto each_standby = [&](const char* name, const char* meaning, const auto& value_of) {
    metrics.introduce(name, meaning);
    for (const StandbyReport& standby : standbys) {
      const std::string name_text = Json(standby.name).dump(-1, ' ', false, Json::error_handler_t::replace);
      if (const auto value = std::invoke(value_of, standby))
        metrics.add("{standby=" + name_text + "}", *value);
    }
  };
  each_standby("standby_following", "1 if the standby follows the primary", [](const StandbyReport& standby) {
    return std::optional(standby.state == "following" ? 1 : 0);
  });
  each_standby("standby_lag_commits", "Commits that it lacks", &StandbyReport::lag_commits);
  each_standby("standby_lag_seconds", "Age of the oldest commit that it may lack",
               &StandbyReport::lag_seconds);
  each_standby("standby_copied_ratio", "How much of a copy it has", &StandbyReport::copied);
  return metrics.text;
}

}  // namespace wharf::cluster
