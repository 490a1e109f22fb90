// The gateway with a feed of all its tables. One guest reads every change. Another commits every few milliseconds, to
// time how soon the first has that.
#include <wharf/feed.h>

#include "engines/wharf.h"
#include "gateway/faults.h"
#include "measures/measures.h"
#include "situations/situations.h"

namespace bench::gateway {
namespace {

constexpr const char* probed_key = "fed";
constexpr uint64_t probe_interval_ns = 5 * millisecond_ns;
constexpr uint64_t consumer_patience_ns = 60 * second_ns;

class Fed final : public WithGuests {
 public:
  Fed(const Settings& settings, const std::string& argument)
      : WithGuests(argument == "unread" ? 1 : 2),
        is_read_(argument != "unread"),
        has_faults_(argument == "faults") {
    if (settings.store.engine != "wharf") throw std::runtime_error("only the engine wharf has a feed");
    if (argument == "keys") options_.detail = wharf::FeedDetail::keys;
    if (argument == "old-values") options_.detail = wharf::FeedDetail::old_values;
    if (is_read_ && !has_faults_ && !argument.empty() && options_.detail == wharf::FeedDetail::values)
      throw std::runtime_error("give keys, old-values, unread, faults or nothing, as in feed:keys");
  }

  void begin(Run& run) override {
    if (has_faults_) faults_.emplace(run, now_ns());
  }
  void tick(Run& /*run*/) override {
    if (faults_) faults_->tick(now_ns());
  }
  void end(Run& /*run*/) override {
    if (faults_) faults_->resume_all();
    faults_.reset();
  }

  // The waits run from the return of a commit until the consumer has its changes, or are 0 if that came first.
  Json figures(const Run& run) const override {
    Json figures = {{"commits_read", exchange_->commits.get()},
                    {"feed_mb", exchange_->feed_bytes.get() / 1'000'000}};
    figures.update(guest_waits(run.board()).figures());
    return figures;
  }

 private:
  struct Exchange {
    Cell<> commits;
    Cell<> feed_bytes;
    Cell<> seen_ns;
    Cell<> probes_seen;  // stored last
    Cell<bool> is_reading;
    Cell<bool> has_probed;  // for the last time
  };

  void run_guest(Run& run, size_t member) override {
    if (member != first_guest()) return probe(run.board(), member, *arrive(run));
    await_begin(run);
    wharf::Database database = open_wharf(run.store(), Access::shared);
    const wharf::Point start = wharf::enable_feed(database, {}, options_);
    is_read_ ? consume(database.feed(start)) : sleep_until(end_ns(run.board()));
    exchange_->feed_bytes.set(wharf::feed_status(database).bytes);
    wharf::disable_feed(database);
  }

  void consume(wharf::Feed feed) const {
    exchange_->is_reading.set(true);
    while (!exchange_->has_probed.get()) {
      const wharf::FeedCommit* const commit = feed.next(std::chrono::milliseconds(10));
      if (commit == nullptr) continue;
      exchange_->commits.add(1);
      for (const wharf::RowChange& change : *commit) {
        if (change.key != probed_key) continue;
        exchange_->seen_ns.set(now_ns());
        exchange_->probes_seen.add(1);
      }
    }
  }

  void probe(Board& board, size_t member, Connection& connection) const {
    const auto await = [](const auto& condition) {
      const uint64_t give_up_ns = now_ns() + consumer_patience_ns;
      do {
        expect(now_ns() < give_up_ns, "the feed's consumer missed a change");
        sleep_for(probe_interval_ns);
      } while (!condition());
    };
    await([&] { return exchange_->is_reading.get(); });
    Counter counter(probed_key);
    uint64_t probes = 0;
    do {
      counter.commit_increment(connection);
      const uint64_t committed_ns = now_ns();
      await([&, wanted = ++probes] { return exchange_->probes_seen.get() >= wanted; });
      expect(exchange_->probes_seen.get() == probes, "the feed gave a change twice");
      board.slots[member].waits.record(std::max(exchange_->seen_ns.get(), committed_ns) - committed_ns);
    } while (now_ns() < end_ns(board));
    exchange_->has_probed.set(true);
  }

  bool is_read_;
  bool has_faults_;
  std::optional<Faults> faults_;
  wharf::FeedOptions options_;
  Shared<Exchange> exchange_;
};

}  // namespace

Catalogue feed_situations() {
  return {
      {"feed",
       entry<Fed>(
           "all tables are fed, and a guest reads that; or with :keys, :old-values, :unread or :faults")}};
}

}  // namespace bench::gateway
