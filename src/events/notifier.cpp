#include "api/state.h"
#include "commit/quorum_wait.h"
#include "events/watch_thread.h"
#include "history/tokens.h"
#include "shared/node.h"

namespace wharf {
namespace {

using MakeWatch = std::function<std::unique_ptr<ops::Watch>(LogPosition after)>;

class TicketWatch final : public ops::Watch {
 public:
  TicketWatch(Database& database, Handle& handle, Ticket ticket)
      : database_(database), handle_(handle), ticket_(ticket) {}

  void check_files(const Handle& handle) override {
    Database::State::engine_behind(database_).ask_about(ticket_, [&] { Watch::check_files(handle); });
  }

  Change advance(ops::RecentCommits* /*recent*/) override {
    const Position seen = number_of(handle_.confirmed());
    if (database_.poll(ticket_)) return {Change::Kind::certain, ticket_.position};
    // A flush ends or fails by itself, but a majority may stay away for good.
    if (awaits_relay(handle_.log().region()) && !handle_.log().is_followed() && deadline_.passed())
      handle_.outcomes().after_ordering(ticket_, [&] { give_up_on_quorum(handle_.log().region()); });
    return {Change::Kind::none, seen};
  }

 private:
  Database& database_;
  Handle& handle_;
  Ticket ticket_;
  Deadline deadline_ = handle_.deadline();
};

// A watch cannot begin before its starting point is confirmed.
class LaterWatch final : public ops::Watch {
 public:
  LaterWatch(Database& database, Handle& handle, const ops::WatchStart& start, MakeWatch make)
      : database_(database),
        handle_(handle),
        start_(start),
        after_(start.position()),
        make_(std::move(make)) {}

  Change advance(ops::RecentCommits* recent) override {
    if (!watch_) {
      const bool is_ticket = ops::is_ticket(handle_, after_);
      if (!is_ticket) after_ = number_of(ops::position_for(database_, after_));
      const LogPosition seen = handle_.confirmed();
      if (!is_ticket) txn::check_position(handle_, LogPosition{after_});
      if (is_ticket ? !database_.poll({after_}) : LogPosition{after_} > seen)
        return {Change::Kind::none, number_of(seen)};
      watch_ = make_(ops::position_for(database_, after_));
    }
    const Change change = start_.judge(watch_->advance(recent));
    return change ? start_.give_out(change) : change;
  }
  std::span<const PageId> telltales() const override {
    return watch_ ? watch_->telltales() : std::span<const PageId>();
  }
  void travel_light() override {
    if (watch_) watch_->travel_light();
  }

 private:
  Database& database_;
  Handle& handle_;
  ops::WatchStart start_;
  Position after_;
  MakeWatch make_;
  std::unique_ptr<ops::Watch> watch_;
};

}  // namespace

struct [[gnu::visibility("hidden")]] Notifier::State {
  explicit State(const Database& of) : database(of) {}

  uint64_t begin(const std::shared_ptr<ops::Watch>& watch, bool is_for_ticket = false) {
    const uint64_t wait = mailbox.open_wait();
    try {
      if (const std::optional<LogPosition> seen = events::look(handle, mailbox, wait, *watch))
        (is_for_ticket                ? for_tickets
         : watch->telltales().empty() ? for_every_flush
                                      : for_few_pages)
            .add(wait, watch, *seen);
    } catch (const std::exception&) {
      cancel(wait);
      throw;
    }
    return wait;
  }

  uint64_t begin_after(const ops::WatchStart& start, MakeWatch make) {
    return begin(std::make_shared<LaterWatch>(database, handle, start, std::move(make)));
  }

  void cancel(uint64_t wait) {
    mailbox.cancel(wait);
    for_tickets.remove(wait);
    for_every_flush.remove(wait);
    for_few_pages.remove(wait);
  }

  Database database;
  txn::Engine& engine = Database::State::engine_behind(database);
  Handle& handle = engine.handle();
  events::Mailbox mailbox{handle.path()};
  // So that no commit waits for the looks of other watches.
  events::WatchThread for_tickets{handle, mailbox, false};
  events::WatchThread for_every_flush{handle, mailbox, false};
  events::WatchThread for_few_pages{handle, mailbox, true};
};

namespace {

Notifier::State& live(const std::unique_ptr<Notifier::State>& state) {
  if (!state) fail_ended("notifier");
  if (state->engine.inherited()) fail_inherited("notifier", state->engine);
  return *state;
}

}  // namespace

Notifier::Notifier(const Database& database) : state_(std::make_unique<State>(database)) {}
Notifier::Notifier(Notifier&&) noexcept = default;

Notifier& Notifier::operator=(Notifier&& other) noexcept {
  const Notifier old(std::move(*this));
  state_ = std::move(other.state_);
  return *this;
}

// A child's copy of the Database must go, or it would keep the child's own engine open.
Notifier::~Notifier() {
  if (!state_ || !state_->engine.inherited()) return;
  const Database copy = std::move(state_.release()->database);
}

int Notifier::descriptor() const {
  return live(state_).mailbox.descriptor();
}

std::optional<Event> Notifier::next() {
  return live(state_).mailbox.take();
}

uint64_t Notifier::expect_durable(Ticket ticket) {
  State& state = live(state_);
  return state.handle.outcomes().after_ordering(ticket, [&] {
    return state.begin(std::make_shared<TicketWatch>(state.database, state.handle, ticket),
                       /*is_for_ticket=*/true);
  });
}

uint64_t Notifier::expect_commit(Position after) {
  State& state = live(state_);
  return state.begin_after({state.handle, after},
                           [&state](LogPosition from) { return ops::watch_commits(state.handle, from); });
}

uint64_t Notifier::expect_change(Table table, const Range& keys, Position after) {
  State& state = live(state_);
  return state.begin_after({state.handle, after, table, keys}, [&state, table, keys](LogPosition from) {
    return ops::watch_rows(state.handle, table, keys, from);
  });
}

uint64_t Notifier::expect_feed(Point after) {
  State& state = live(state_);
  return state.begin(ops::watch_feed(state.handle, after));
}

void Notifier::cancel(uint64_t wait) {
  live(state_).cancel(wait);
}

}  // namespace wharf
