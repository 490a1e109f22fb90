#include "output.h"

#include <fmt/ranges.h>

namespace bench {
namespace {

std::string to_text(const Json& value) {
  if (value.is_null()) return "n/a";
  if (value.is_string()) return value;
  if (!value.is_number_float()) return value.dump();
  const double number = value;
  return number >= 100 ? fmt::format("{:.0f}", number) : fmt::format("{:.3g}", number);
}

// Prints `text` with each {name} replaced by that figure.
void print_line(const Json& figures, std::string_view label, std::string text) {
  for (const auto& [name, value] : figures.items()) {
    const size_t place = text.find("{" + name + "}");
    if (place != std::string::npos) text.replace(place, name.size() + 2, to_text(value));
  }
  fmt::print("{:<11}{}\n", label, text);
}

std::string verdict_on_rate(const Json& figures) {
  std::string verdict = figures["rate_holds"].is_null() ? "at saturation"
                        : figures["rate_holds"]         ? "the rate of {rate} holds"
                                                        : "the rate of {rate} does NOT hold";
  if (figures["sustained"] == true) verdict += "; sustained";
  const auto reasons = figures["burst_because"].get<std::vector<std::string>>();
  if (!reasons.empty()) verdict += fmt::format("; a burst figure ({})", fmt::join(reasons, ", "));
  return verdict;
}

void print_load_and_cost(const Json& figures) {
  print_line(figures, "Rate", "{commits_per_s} durable commits/s; " + verdict_on_rate(figures));
  print_line(figures, "Waits",
             "p50 {p50_ms} ms, p99 {p99_ms} ms, p99.9 {p999_ms} ms, longest {max_ms} ms "
             "(the disk's longest sync: {longest_unpaused_sync_ms} ms)");
  print_line(figures, "Floor",
             "p50 {floor_p50_ms} ms, p99 {floor_p99_ms} ms; at most {ideal_per_s} commits/s");
  for (const auto& [cause, waits] : figures["long_waits"].items())
    print_line(waits, "Over 20 ms", "{count} for " + cause + ", longest {max_ms} ms");
  print_line(figures, "Arrivals",
             "{offered} offered, {committed} committed, {dropped} dropped, {left_out} left out, "
             "{unserved} unserved at the end");
  print_line(
      figures, "Workers",
      "{fewest_commits} to {most_commits} commits each, {retries} retries, {refusals} refusals; at most "
      "{worker_private_mb} MB private and {worker_page_tables_mb} MB of page tables");
  print_line(figures, "Log",
             "{log_resets} resets, peak {log_peak_mb} MB; all side files peak {side_peak_mb} MB");
  print_line(figures, "Takeovers",
             "{commit_takeovers} commit, {flush_takeovers} flush, {checkpoint_takeovers} checkpoint");
  print_line(figures, "Cost",
             "{cpu_us_per_commit} µs of CPU and {device_bytes_per_commit} device bytes a commit");
  for (const Json& situation : figures.value("situations", Json::array())) {
    fmt::print("\n");
    print_figures(situation);
  }
}

}  // namespace

void print_gateway_summary(const Json& figures) {
  fmt::print("\n");
  if (figures.contains("worker_private_mb")) print_load_and_cost(figures);
  if (!figures["correct"]) return;
  print_line(figures, "Reopening", "{reopen_ms} ms to the first commit, after every process was killed");
  fmt::print("\n");
  if (figures["samples_checked"] > 0) {
    print_line(
        figures, "ok",
        "each snapshot was balanced and in order, and {samples_checked} sampled rows match its events");
  }
  print_line(figures, "ok",
             "the moves of {containers_checked} containers match {events_checked} events one to one");
  print_line(figures, "ok", "replaying {ledger_rows_checked} ledger rows gives every balance");
  print_line(figures, "ok", "each container counts exactly its holds");
  print_line(figures, "ok", "every acknowledged event and ledger row is present");
}

void print_figures(const Json& figures) {
  const std::function<void(const std::string&, const Json&)> print = [&](const auto& prefix,
                                                                         const Json& group) {
    for (const auto& [name, value] : group.items()) {
      if (value.is_structured()) {
        print(prefix + name + ".", value);
      } else {
        fmt::print("{:<40}{}\n", prefix + name, to_text(value));
      }
    }
  };
  print("", figures);
}

}  // namespace bench
