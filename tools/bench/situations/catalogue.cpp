#include <charconv>

#include "situations/situations.h"

namespace bench::gateway {
namespace {

struct Entry {
  std::string name;
  std::string summary;
  std::function<SituationPointer(const Settings&, const std::string& argument)> make;
};

template <auto make, auto... arguments>
SituationPointer fixed(const Settings& /*settings*/, const std::string& /*argument*/) {
  return make(arguments...);
}

std::vector<Entry> catalogue() {
  return {
      {"half-stopped", "every second writer is stopped", fixed<half_stopped>},
      {"frozen", "every fourth writer is frozen by cgroup", frozen_group},
      {"throttled", "every fourth writer is in a cgroup held to 10% of a core", throttled_group},
      {"stopped-at-step", "a worker is stopped at each of the steps STEP,STEP...", stopped_at_steps},
      {"killed-at-step", "a worker is killed at each of them", killed_at_steps},
      {"exclusive-killed", "the holder of an exclusive transaction is killed",
       fixed<exclusive_killed, HolderKind::plain>},
      {"exclusive-killed-with-child", "the same, and a child that it forked lives on",
       fixed<exclusive_killed, HolderKind::with_child>},
      {"exclusive-killed-in-namespace", "the same, in another PID namespace",
       fixed<exclusive_killed, HolderKind::in_namespace>},
      {"exclusive-stopped", "the holder of an exclusive transaction is stopped", fixed<exclusive_stopped>},
      {"held-snapshot", "one more report keeps its snapshot, beside overlapping short ones",
       fixed<held_snapshot, false>},
      {"held-snapshot-killed", "the same, and the run ends with that snapshot open",
       fixed<held_snapshot, true>},
      {"hot-key", "every writer moves the same container, for the whole run", fixed<hot_key>},
      {"slow-code", "a guest spends 1 ms to 1 s inside each write transaction", fixed<slow_code>},
      {"many-keys", "a guest moves 10,000 containers at once, the hottest included", fixed<many_keys>},
      {"many-bytes", "a guest moves the hottest containers and writes 100 MB at once", fixed<many_bytes>},
      {"reads", "guests do point reads: see --readers, or give N or N,uniform", point_reads},
      {"watchers", "a guest waits for each change of a key, beside N whose key never changes", watchers},
      {"command", "a guest runs a shell command, at least once", command},
      {"open-commit-close", "a guest opens, commits once and closes, over and over",
       fixed<open_commit_close>}};
}

Situation::Cue parse_cue(const std::string& description) {
  Situation::Cue cue;
  const size_t colon = description.find(':');
  if (colon != std::string::npos) cue.argument = description.substr(colon + 1);
  const std::string head = description.substr(0, colon);
  const size_t at = head.find('@');
  cue.name = head.substr(0, at);
  if (at == std::string::npos) return cue;
  double seconds = -1;
  const char* const end = head.data() + head.size();
  if (std::from_chars(head.data() + at + 1, end, seconds).ptr != end || !(seconds >= 0 && seconds < 1e6)) {
    throw std::runtime_error(head + " needs a number of seconds after the @");
  }
  cue.duration_ns = from_seconds(seconds);
  return cue;
}

}  // namespace

std::unique_ptr<Situation> make_situation(const Settings& settings, const std::string& description) {
  const Situation::Cue cue = parse_cue(description);
  for (const Entry& entry : catalogue()) {
    if (entry.name != cue.name) continue;
    SituationPointer situation = entry.make(settings, cue.argument);
    situation->cue = cue;
    return situation;
  }
  throw std::runtime_error("there is no situation named " + cue.name + "; see --help");
}

std::map<std::string, std::string> situation_summaries() {
  std::map<std::string, std::string> summaries;
  for (const Entry& entry : catalogue()) summaries[entry.name] = entry.summary;
  return summaries;
}

}  // namespace bench::gateway
