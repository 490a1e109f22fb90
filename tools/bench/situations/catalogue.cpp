#include "situations/situations.h"

namespace bench::gateway {
namespace {

struct Entry {
  std::string name;
  std::string summary;
  std::function<SituationPointer(const Settings&)> make;
};

template <auto make, auto... arguments>
SituationPointer fixed(const Settings& /*settings*/) {
  return make(arguments...);
}

std::vector<Entry> catalogue() {
  return {
      {"half-stopped", "every second writer is stopped", fixed<half_stopped>},
      {"frozen", "every fourth writer is frozen by cgroup", frozen_group},
      {"throttled", "every fourth writer is in a cgroup held to 10% of a core", throttled_group},
      {"stopped-at-step", "the first worker to reach --step is stopped there", stopped_at_step},
      {"killed-at-step", "the first worker to reach --step is killed there", killed_at_step},
      {"exclusive-killed", "the holder of an exclusive transaction is killed",
       fixed<exclusive_killed, HolderKind::plain>},
      {"exclusive-killed-with-child", "the same, and a child that it forked lives on",
       fixed<exclusive_killed, HolderKind::with_child>},
      {"exclusive-killed-in-namespace", "the same, in another PID namespace",
       fixed<exclusive_killed, HolderKind::in_namespace>},
      {"exclusive-stopped", "the holder of an exclusive transaction is stopped", fixed<exclusive_stopped>},
      {"held-snapshot", "one more report keeps its snapshot, beside overlapping short ones",
       fixed<held_snapshot>},
      {"hot-key", "every writer moves the same container, for the whole run", fixed<hot_key>},
      {"slow-code", "a guest spends 1 ms to 1 s inside each write transaction", fixed<slow_code>},
      {"many-keys", "a guest moves 10,000 containers at once, the hottest included", fixed<many_keys>},
      {"many-bytes", "a guest moves the hottest containers and writes 100 MB at once", fixed<many_bytes>},
      {"reads", "guests do point reads (see --readers)", point_reads},
      {"open-commit-close", "a guest opens, commits once and closes, over and over",
       fixed<open_commit_close>}};
}

}  // namespace

std::unique_ptr<Situation> make_situation(const Settings& settings) {
  if (settings.situation.empty()) return std::make_unique<Situation>();
  if (settings.situation_at >= settings.seconds) {
    throw std::runtime_error("the run would end before --situation-at; raise --seconds");
  }
  for (const Entry& entry : catalogue()) {
    if (entry.name == settings.situation) return entry.make(settings);
  }
  throw std::runtime_error("there is no situation named " + settings.situation + "; see --help");
}

std::map<std::string, std::string> situation_summaries() {
  std::map<std::string, std::string> summaries;
  for (const Entry& entry : catalogue()) summaries[entry.name] = entry.summary;
  return summaries;
}

}  // namespace bench::gateway
