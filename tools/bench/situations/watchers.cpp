// One guest changes a key every few milliseconds, and a second waits for each change. Any others wait for a
// key that nobody writes, which shows what idle watchers cost the writers.
#include <charconv>

#include "measures/measures.h"
#include "situations/situations.h"

namespace bench::gateway {
namespace {

constexpr const char* watched_key = "watched";
constexpr uint64_t interval_ns = 5 * millisecond_ns;
constexpr uint64_t patience_ns = 60 * second_ns;

size_t idle_count(const std::string& argument) {
  uint16_t count = 0;
  const char* const end = argument.data() + argument.size();
  const auto [rest, error] = std::from_chars(argument.data(), end, count);
  if (!argument.empty() && (rest != end || error != std::errc()))
    throw std::runtime_error("give the number of idle watchers, as in watchers:100");
  return count;
}

class Watchers final : public WithGuests {
 public:
  Watchers(const Settings& /*settings*/, const std::string& argument)
      : WithGuests(2 + idle_count(argument)) {}

  // The waits run from the return of a commit to the return of its waiter, or are 0 if that came first.
  Json figures(const Run& run) const override {
    const Histogram lags = guest_waits(run.board());
    Json figures = {{"changes", lags.count()}};
    figures.update(lags.figures());
    return figures;
  }

 private:
  struct Exchange {
    Cell<> woke_ns;
    Cell<> values_seen;  // the first included; stored last
    Cell<bool> finished;
  };

  void run_guest(Run& run, size_t member) override {
    const auto connection = arrive(run);
    if (member == first_guest()) return change(run.board(), member, *connection);
    if (member == first_guest() + 1) return follow(*connection);
    connection->watch(extras, "unwritten", [&] { return end_ns(run.board()); });
  }

  void change(Board& board, size_t member, Connection& connection) const {
    Counter counter(watched_key);
    await_values_seen(1);
    for (uint64_t values = 2; now_ns() < end_ns(board); ++values) {
      counter.commit_increment(connection);
      const uint64_t committed_ns = now_ns();
      await_values_seen(values);
      board.slots[member].waits.record(std::max(exchange_->woke_ns.get(), committed_ns) - committed_ns);
    }
    exchange_->finished.set(true);
    counter.commit_increment(connection);  // wakes the follower, to see that
  }

  void await_values_seen(uint64_t count) const {
    const uint64_t give_up_ns = now_ns() + patience_ns;
    do {
      expect(now_ns() < give_up_ns, "a watcher missed a change");
      sleep_for(interval_ns);
    } while (exchange_->values_seen.get() < count);
  }

  // A change may be reported as only possible, so a wake-up counts only if the value is new.
  void follow(Connection& connection) const {
    std::optional<std::string> last;
    connection.watch(extras, watched_key, [&] {
      const uint64_t woke_ns = now_ns();
      connection.read([&](Reader& reader) {
        const std::string value(reader.get(extras, watched_key).value_or(""));
        if (std::exchange(last, value) == value) return;
        exchange_->woke_ns.set(woke_ns);
        exchange_->values_seen.add(1);
      });
      return exchange_->finished.get() ? 0 : never_ns;
    });
  }

  Shared<Exchange> exchange_;
};

}  // namespace

Catalogue watcher_situations() {
  return {{"watchers",
           entry<Watchers>("a guest waits for each change of a key, beside N whose key never changes")}};
}

}  // namespace bench::gateway
