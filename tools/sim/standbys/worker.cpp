// A client of one node. It neither knows nor asks whether that is the primary.
#include "api/for_bindings.h"
#include "api/state.h"
#include "base/scope_exit.h"
#include "standbys/cluster.h"
#include "wharf/interactive.h"
#include "wharf/operations.h"
#include "workload/excuses.h"

namespace wharf::sim {
namespace {

using State = Ledger::State;

class NodeClient {
 public:
  NodeClient(Cluster& cluster, Host& host)
      : cluster_(cluster),
        host_(host),
        world_(cluster.world),
        ledger_(cluster.ledger),
        random_(world_.random),
        database_(Database::open(host.path, node_options(world_.plan))),
        table_(snapshot_needing_no_host(database_).find_table("rows").value()) {}

  void run() {
    while (!cluster_.is_ending && !random_.one_in(cluster_.has_light_work ? 0 : 40)) {
      Call call(world_);
      try {
        cluster_.has_light_work ? act_lightly() : act(call);
      } catch (const Error& error) {
        call.require_excuse(error);
      }
      const Nanos usual = world_.plan.sync_time + 100 * microsecond;
      const bool rests = world_.actions_left <= 0 || !may_write();
      const uint64_t nap = cluster_.has_light_work
                               ? random_.below(world_.plan.seed % 2 == 0 ? 8 * millisecond : 40 * millisecond)
                               : random_.scaled(microsecond, rests ? 40 * usual : usual);
      world_.scheduler.sleep(static_cast<Nanos>(nap));
    }
  }

 private:
  bool may_write() { return cluster_.forwards || presumed_role(database_) != Role::standby; }
  const Region& region() const { return Database::State::engine_behind(database_).handle().log().region(); }

  void act(Call& call) {
    if (cluster_.forwards && random_.one_in(3)) return keep_tally();
    // Once the faults have stopped, it writes only until one more commit has been acknowledged.
    const uint64_t choice = world_.actions_left < 0 ? 20 + random_.below(12) : random_.below(32);
    if (choice == 1) return write_many();
    if (choice < 17) return write(choice);
    if (choice < 19) return load();
    if (choice < 20) {
      const std::chrono::milliseconds wait(5);
      call.set_timeout(wait);
      return void(compact(database_, {.snapshot_wait = wait, .pace = {0}}));
    }
    if (choice < 22) return world_.archivist.archive(database_);
    if (choice < 25) return read(call);
    if (choice < 27) return ask_about_ticket();
    if (choice < 29) return compare_pages(ledger_, database_);
    if (choice < 31) return watch();
    random_.one_in(2) ? database_.checkpoint() : back_up();
  }

  void act_lightly() {
    if (cluster_.forwards && random_.one_in(2)) return keep_tally();
    if (world_.actions_left >= 0 && (cluster_.forwards || presumed_role(database_) == Role::primary) &&
        !random_.one_in(3))
      return write(random_.between(6, 13));
    if (random_.one_in(4)) return ask_for_role();
    const State newest = ledger_.newest_seen();
    checked(database_.snapshot(), newest);
  }

  // A host that still leads has all that anyone has seen.
  void ask_for_role() {
    const State newest = ledger_.newest_seen();
    if (database_.role().role == Role::primary) checked(database_.snapshot(Freshness::local()), newest);
  }

  // A host's chain goes on through undos, copies and old disks.
  void back_up() {
    Backups::Chain chain = host_.backups.length < 5 ? host_.backups : Backups::Chain();
    const WriteBytes add = [&](Bytes bytes) { chain.bytes += bytes; };
    chain.next_since = backup(database_, add, {.since = chain.next_since, .pace = {0}}).next_since;
    world_.count("", chain.length++ == 0 ? "full_backups" : "increments");
    host_.backups = chain;

    const std::string path = concat("/restored-", world_.scheduler.process().id, "/db");
    const ScopeExit remove([&]() noexcept { world_.files.unlink(path); });
    Bytes rest = chain.bytes;
    restore(
        [&](std::span<char> into) {
          const size_t count = rest.copy(into.data(), into.size());
          rest.remove_prefix(count);
          return count;
        },
        path, {.replace = true});
    Database restored = Database::open(path, node_options(world_.plan));
    checked(restored.snapshot(), 0);
  }

  void write(uint64_t way) {
    const uint64_t rows = way == 0 ? world_.plan.keys : world_.plan.operations_max;
    State state = 0;
    const auto body = [&](Transaction& transaction) {
      ledger_.note_refused(std::exchange(state, 0));
      if (cluster_.forwards && random_.one_in(4)) ledger_.check_rows(transaction, table_);
      state = ledger_.change(transaction, table_, rows);
    };
    const bool may_forward = region()->node.may_forward.load() != 0;
    const Nanos start = world_.now();
    try {
      if (way < 10) {
        database_.update(body);
      } else if (way < 14) {
        const Ticket ticket = database_.update_deferred(body);
        ledger_.tickets.emplace_back(ticket, state);
        return;
      } else if (way == 16 && cluster_.forwards) {
        interact(body);
      } else {
        Transaction transaction = way == 14 ? database_.begin_exclusive() : database_.begin();
        body(transaction);
        transaction.commit();
      }
    } catch (const Error& error) {
      if (error.code() != Errc::outcome_unknown) ledger_.note_refused(state);
      if (error.code() == Errc::not_primary && may_forward && !host_.was_denied_writes)
        world_.violate("a host that may write said: ", error.what());
      throw;
    }
    check_was_in_lease(start);
    ledger_.note_seen(state);
    --world_.actions_left;
    world_.injector.at_commit();
  }

  // An operator may have replaced a host whose relay was silent for that long before the call, and has been so since.
  void check_was_in_lease(Nanos start) const {
    if (host_.lists_others && start > host_.tended_at + cluster_.lease)
      world_.violate("'", host_names[host_.index], "' has answered, though its relay has long been silent");
  }

  void interact(const auto& body) {
    InteractiveTransaction transaction(database_.begin_durable());
    transaction.set_kind(1);
    transaction.mark();
    body(transaction);
    if (!transaction.secure()) {
      transaction.retract();
      std::ignore = transaction.advance();
      body(transaction);
    }
    transaction.commit();
  }

  void keep_tally() {
    Tally& tally = cluster_.tally;
    const Table table = snapshot_needing_no_host(database_).find_table("tally").value();
    const Tally::Session session{host_.index + 1, region().header().session};
    if (world_.actions_left < 0 || random_.one_in(3)) {
      const auto take = [&] { return database_.snapshot(Freshness::latest()); };
      return tally.check(take, table, session);
    }
    std::vector<Tally::Entry> entries(random_.one_in(4) ? random_.between(2, 5) : 1);
    std::ranges::generate(entries, [&] { return tally.begin(session); });
    const auto body = [&](Transaction& transaction, size_t index = 0) {
      tally.write(transaction, table, entries[index]);
    };
    const bool may_forward = region()->node.may_forward.load() != 0;
    std::vector<Ticket> tickets;
    try {
      if (entries.size() > 1) {
        database_.update_many(entries.size(), body, tickets);
      } else if (random_.one_in(4)) {
        InteractiveTransaction transaction(database_.begin_durable());
        body(transaction);
        tally.raise_high_mark(transaction, table, entries[0]);
        world_.scheduler.sleep(static_cast<Nanos>(random_.scaled(microsecond, 20 * millisecond)));
        transaction.commit();
      } else if (random_.one_in(4)) {
        Transaction transaction = random_.one_in(2) ? database_.begin_exclusive() : database_.begin();
        body(transaction);
        transaction.commit();
      } else {
        database_.update(body);
      }
    } catch (const Error& error) {
      for (size_t index = tickets.size(); index < entries.size(); ++index) {
        const bool is_in_doubt = index == tickets.size() && error.code() == Errc::outcome_unknown;
        is_in_doubt ? tally.note_unknown(entries[index]) : tally.note_refused(entries[index]);
      }
      if (error.code() == Errc::not_primary && may_forward && !host_.was_denied_writes)
        world_.violate("a host that may write said: ", error.what());
      throw;
    }
    if (!tickets.empty()) database_.wait(tickets.back());
    for (const Tally::Entry entry : entries) tally.note_acknowledged(entry);
    world_.injector.at_commit();
  }

  // They can share a record, whose number then jumps.
  void write_many() {
    std::array<State, 4> states{};
    std::vector<Ticket> tickets;
    const ScopeExit keep([&]() noexcept {
      for (size_t index = 0; index < tickets.size(); ++index)
        ledger_.tickets.emplace_back(tickets[index], states[index]);
    });
    database_.update_many(
        states.size(),
        [&](Transaction& transaction, size_t index) {
          states[index] = ledger_.change(transaction, table_, 1);
        },
        tickets);
  }

  // Work that spans commits. The check of pages at the end finds what it has spoilt.
  void load() {
    if (random_.one_in(2)) {
      database_.update(
          [](Transaction& transaction) { transaction.erase(transaction.create_table("loaded"), Range()); });
      return;
    }
    std::optional<BulkLoader> loader;
    if (caught([&] { loader = database_.bulk_load(database_.table("loaded")); }, Errc::invalid_argument,
               Errc::not_found))
      return;
    for (uint64_t row = 1000, end = row + random_.scaled(1, 200); row < end; ++row) {
      loader->append(std::to_string(row), std::string(100, 'l'));
      if (random_.one_in(50))
        world_.scheduler.sleep(static_cast<Nanos>(random_.scaled(microsecond, 100 * millisecond)));
    }
    if (world_.plan.seed % 4 == 3) {
      sleep_until(Role::standby);
      sleep_until(Role::primary);
    }
    loader->commit();
  }

  // Or until the faults stop.
  void sleep_until(Role role) {
    while (world_.actions_left > 0 && presumed_role(database_) != role)
      world_.scheduler.sleep(2 * millisecond);
  }

  Snapshot checked(Snapshot snapshot, State must_see) {
    const State state = ledger_.check_rows(snapshot, table_);
    ledger_.note_seen(state);
    if (!ledger_.includes(state, must_see) || !ledger_.includes(state, seen_))
      world_.violate("a snapshot has state ", state, ", and had to see ", must_see, " and ", seen_);
    seen_ = state;
    if (ledger_.includes(state, host_.shown)) host_.shown = state;
    return snapshot;
  }

  void read(Call& call) {
    const Nanos held_since = std::exchange(held_since_, world_.now());
    if (held_) call.use_snapshot_from(held_since);
    const State newest = ledger_.newest_seen();
    if (std::optional<Snapshot> held = std::exchange(held_, std::nullopt)) ledger_.check_rows(*held, table_);
    if (!cluster_.by_quorum || random_.one_in(2)) {
      const State shown = cluster_.by_quorum ? host_.shown : 0;
      held_ = checked(database_.snapshot(Freshness::local()), shown);
    } else if (random_.one_in(4)) {
      ask_for_role();
    } else if (random_.one_in(3)) {
      State state = 0;
      database_.update([&](Transaction& transaction) { state = ledger_.check_rows(transaction, table_); });
      ledger_.note_seen(state);
      if (!ledger_.includes(state, newest))
        world_.violate("an update read state ", state, " after ", newest, " was seen");
    } else {
      checked(database_.snapshot(Freshness::latest()), newest);
    }
  }

  void ask_about_ticket() {
    if (ledger_.tickets.empty()) return;
    const auto [ticket, state] =
        ledger_.tickets[ledger_.tickets.size() - random_.scaled(1, ledger_.tickets.size())];
    // NOLINTNEXTLINE(clang-analyzer-deadcode.DeadStores): the analyzer does not follow the catch below
    const bool was_seen_here = ledger_.includes(seen_, state);
    try {
      if (random_.one_in(2)) return void(checked(database_.snapshot(Freshness::at_least(ticket)), state));
      if (database_.poll(ticket)) ledger_.note_seen(state);
      return;
    } catch (const Error& error) {
      if (says_forgotten(error) && has_forgotten_epochs(world_)) return;
      if (!says_lost(error) && !says_forgotten(error)) throw;
      if (says_lost(error)) ledger_.note_refused(state);
    }
    if (was_seen_here) world_.violate("the ticket of state ", state, " is not confirmed where that was seen");
  }

  void watch() {
    const Position after = checked(database_.snapshot(Freshness::local()), 0).position();
    const State before = seen_;
    const Position known = database_.stats().confirmed;
    const State at_known =
        checked(database_.snapshot(Freshness::local()), 0).position() == known ? seen_ : before;
    const Change change = wait_for_change(database_, table_, Range::prefix(Ledger::state_key), after,
                                          std::chrono::milliseconds(2));
    checked(database_.snapshot(Freshness::local()), 0);
    if (change.kind == Change::Kind::certain && seen_ == before)
      world_.violate("a watcher heard of a change that is not there");
    if (!change && at_known != before) world_.violate("a watcher missed the change to state ", at_known);
  }

  Cluster& cluster_;
  Host& host_;
  World& world_;
  Ledger& ledger_;
  Random& random_;
  Database database_;
  Table table_;
  std::optional<Snapshot> held_;
  Nanos held_since_ = 0;
  State seen_ = 0;  // through this handle
};

}  // namespace

void serve_as_worker(Cluster& cluster, Host& host) {
  NodeClient(cluster, host).run();
}

}  // namespace wharf::sim
