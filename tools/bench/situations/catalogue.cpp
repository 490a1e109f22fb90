#include <charconv>

#include "situations/situations.h"

namespace bench::gateway {
namespace {

Catalogue catalogue() {
  Catalogue all;
  for (const auto part :
       {archive_situations, command_situations, exclusive_situations, feed_situations, group_situations,
        reader_situations, standby_situations, step_situations, watcher_situations, writer_situations}) {
    all.merge(part());
  }
  return all;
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
  const auto found = catalogue().extract(cue.name);
  if (!found) throw std::runtime_error("there is no situation named " + cue.name + "; see --help");
  auto situation = found.mapped().make(settings, cue.argument);
  situation->cue = cue;
  return situation;
}

std::map<std::string, std::string> situation_summaries() {
  std::map<std::string, std::string> summaries;
  for (const auto& [name, entry] : catalogue()) summaries[name] = entry.summary;
  return summaries;
}

}  // namespace bench::gateway
