#include "host/succession.h"

#include <iterator>
#include <sstream>

#include "base/scope_exit.h"

namespace wharf::cluster {
namespace {

constexpr const char* epochs_file_name = "epochs";
constexpr const char* unseated_file_name = "unseated";
constexpr const char* yield_file_name = "yield";
constexpr size_t epochs_max = 200;

std::vector<uint64_t> noted_epochs(const Home& home) {
  std::istringstream lines(home.read(epochs_file_name).value_or(""));
  return {std::istream_iterator<uint64_t>(lines), {}};
}

}  // namespace

std::string promote_host(const Home& home, RealEngine& engine) {
  const auto note = [&] { note_epoch(home, engine.last().epoch); };
  // A held primary can free no space until it is promoted. Without the note it only yields more readily.
  if (engine.allows_writes()) {
    caught(note, Errc::no_space);
  } else {
    note();
  }
  return engine.promote();
}

std::string demote_host(const Home& home, RealEngine& engine) {
  const bool is_held =
      !engine.allows_writes() && !engine.has_quorum() && was_unseated(home, engine.last().epoch);
  if (!engine.has_quorum()) forget_unseated(home);
  if (!is_held) return engine.stop_writers();
  engine.allow_writes(false);
  return engine.as_a_standby();
}

void note_epoch(const Home& home, uint64_t epoch) {
  std::vector<uint64_t> epochs = noted_epochs(home);
  if (epoch == 0 || std::ranges::count(epochs, epoch) != 0) return;
  if (epochs.size() >= epochs_max) epochs.erase(epochs.begin());
  epochs.push_back(epoch);
  std::string lines;
  for (const uint64_t each : epochs) lines += std::to_string(each) + "\n";
  home.replace(epochs_file_name, lines);
}

std::optional<Yield> last_yield(const Home& home) {
  std::istringstream words(home.read(yield_file_name).value_or(""));
  Yield yield;
  words >> yield.last.epoch >> yield.last.number >> yield.last.digest >> yield.to_epoch;
  return words ? std::optional(yield) : std::nullopt;
}

// Epochs come from clocks, which may be wrong. So that is any primary whose place it is not known to have taken.
bool may_show_successor(const Home& home, uint64_t own_epoch, const Greeting& theirs) {
  if (theirs.epoch > own_epoch) return true;
  return theirs.leads &&
         (theirs.epoch == own_epoch || std::ranges::count(noted_epochs(home), theirs.epoch) == 0);
}

void yield_to(const Home& home, RealEngine& engine, const Greeting& theirs, const CopyServer::Log& log) {
  const ScopeExit stop([&]() noexcept { engine.stop_leading(); });
  log(printable("'" + theirs.from + "' shows another primary, which may have been promoted later. " +
                demote_host(home, engine)));
  const Point last = engine.last();
  if (theirs.epoch > last.epoch)
    home.replace(yield_file_name, concat(last.epoch, " ", last.number, " ", last.digest, " ", theirs.epoch));
}

bool yield_if_replaced(const Home& home, RealEngine& engine, const Greetings& greetings,
                       const CopyServer::Log& log) {
  for (const auto& [address, theirs] : greetings) {
    if (!theirs || !may_show_successor(home, engine.last().epoch, *theirs)) continue;
    yield_to(home, engine, *theirs, log);
    return true;
  }
  return false;
}

void note_unseated(const Home& home, uint64_t own_epoch) {
  home.replace(unseated_file_name, std::to_string(own_epoch));
}

bool was_unseated(const Home& home, uint64_t last_epoch) {
  return home.read(unseated_file_name) == std::to_string(last_epoch);
}

void forget_unseated(const Home& home) {
  home.remove(unseated_file_name);
}

}  // namespace wharf::cluster
