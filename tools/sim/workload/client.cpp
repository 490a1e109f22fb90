#include "workload/client.h"

#include "base/hooks.h"
#include "base/scope_exit.h"
#include "log/second_copy.h"
#include "workload/operations.h"

namespace wharf::sim {
namespace {

constexpr size_t held_snapshots_max = 3;
// Priority lasts longer each time that it runs out, and soon outlasts any stall.
constexpr uint32_t slow_attempts_max = 24;

struct ChangeOfMind {};  // thrown from the body of an update

bool only_reads(Action action) {
  return action == Action::read || action == Action::read_everything || action == Action::hold_snapshot ||
         action == Action::inspect || action == Action::back_up || action == Action::restore ||
         action == Action::read_standby || action == Action::visit_old_database ||
         action == Action::wait_for_change || action == Action::follow_feed;
}

}  // namespace

void Client::run() {
  Random& random = world_.random;
  // An early look at everything keeps the checker's candidates few.
  bool in_doubt = !random.one_in(4);
  while (world_.actions_left > 0) {
    Action action = in_doubt ? Action::read_everything : world_.plan.actions.draw(random);
    if (!in_doubt) --world_.actions_left;
    const bool looks_on = world_.scheduler.process().looks_on;
    if (action == Action::reopen && (!looks_on || random.one_in(8))) break;  // so that it outlasts sessions
    if (looks_on && action == Action::follow_feed) action = Action::read;
    if (handle_.read_only && !only_reads(action)) action = Action::read;
    const bool succeeded = perform(action);
    in_doubt = !succeeded && attempt_.record != nullptr && attempt_.record->outcome == Record::undetermined;
    if (!succeeded || handle_.read_only) world_.scheduler.sleep(world_.plan.sync_time);
    bodies_.maybe_think();
  }
  while (!held_.empty()) perform(Action::hold_snapshot);
}

bool Client::perform(Action action) {
  attempt_ = {
      .start = world_.now(), .called = world_.history.tick(), .may_wait_for_exclusive = !only_reads(action)};
  const ScopeExit end([&]() noexcept { world_.hold_ups.end_action(); });
  try {
    dispatch(action);
    if (ticket_ && world_.random.one_in(3)) await_ticket();
    if (!world_.deferred_commits.empty() && world_.random.one_in(8)) ask_about_any_ticket();
    return true;
  } catch (const Error& error) {
    Record* record = attempt_.record;
    if (record != nullptr && record->outcome == Record::undetermined) {
      const bool unknown = error.code() == Errc::outcome_unknown;
      world_.history.end_commit(*record, unknown ? Record::undetermined : Record::uncommitted);
    }
    require_excuse(world_, error, attempt_);
    if (error.code() == Errc::not_found) remembered_table_.reset();
    return false;
  }
}

void Client::dispatch(Action action) {
  const auto either_way = [&](const Body& body) {
    world_.random.one_in(2) ? update(body, false) : transact(body, false);
  };
  const Body ordinary = [&](Writer& writer) { bodies_.read_and_write(writer); };
  const Body large = [&](Writer& writer) { bodies_.write_much(writer); };
  Operations operations(world_, keys_, database_, attempt_);
  switch (action) {
    case Action::update:
    case Action::update_deferred:
      return update(ordinary, action == Action::update_deferred);
    case Action::update_many:
      return update_many();
    case Action::begin_and_commit:
      return transact(ordinary, false);
    case Action::exclusive:
      return transact(world_.random.one_in(8) ? large : ordinary, true);
    case Action::interact:
      return interact();
    case Action::blind_write:
      return write_blindly();
    case Action::large_transaction:
      return either_way(large);
    case Action::change_tables:
      return either_way([&](Writer& writer) { bodies_.change_tables(writer); });
    case Action::count_one:
      return update([&](Writer& writer) { bodies_.count_one(writer); }, true);
    case Action::tally:
      return either_way([&](Writer& writer) { bodies_.tally(writer); });
    case Action::bulk_load:
      return bulk_load();
    case Action::read:
    case Action::read_everything:
      return read(action == Action::read_everything);
    case Action::hold_snapshot:
      return use_held_snapshot();
    case Action::checkpoint:
      world_.trace("asks for a checkpoint");
      return database_.checkpoint();
    case Action::inspect:
      if (database_.attachments().empty()) world_.violate("an open handle is not among the attachments");
      if (const Position known = world_.least_position(world_.history.durable());
          database_.stats().durable < known) {
        world_.violate("stats has a durable position below ", position_text(known));
      }
      if (database_.stats().backlog_bytes > world_.plan.options.log_bytes_max / log_copies) {
        world_.violate("stats has a backlog above the log's cap");
      }
      world_.log_rot.check_repairs(database_.stats().log_repairs);
      return;
    case Action::back_up:
      return operations.back_up();
    case Action::restore:
      return operations.restore_standby();
    case Action::read_standby:
    case Action::write_standby:
      return operations.use_standby(action == Action::write_standby);
    case Action::visit_twin:
      return operations.visit_twin();
    case Action::visit_old_database:
      return world_.upgrades.visit(handle_.read_only);
    case Action::compact:
      return operations.compact();
    case Action::wait_for_change:
      return operations.wait_for_change();
    case Action::follow_feed:
      return world_.follower.follow(database_);
    case Action::tend_feed:
      return world_.follower.tend(database_);
    case Action::archive:
      return world_.archivist.archive(database_);
    case Action::reopen:
    case Action::count:
      return;
  }
}

// The ticket of a transaction that wrote nothing stands for the commits that it saw, and may lie past the log's own records.
Position Client::floor_for_writing() const {
  const History& history = world_.history;
  const Position own = ticket_.value_or(Ticket{}).position;
  if (ticket_wrote_ || own <= history.durable()) return std::max(history.durable(), own);
  Position floor = history.durable();
  for (const Record& seen : history.records()) {
    if (seen.epoch == history.epoch() && seen.outcome == Record::ordered && seen.position != seen.snapshot &&
        seen.position <= own)
      floor = std::max(floor, seen.position);
  }
  return floor;
}

Record& Client::begin_record(const Snapshot& snapshot, Position floor, bool is_durable) {
  const Position position = snapshot.position();
  if (position < world_.least_position(floor)) {
    world_.violate("transaction ", world_.history.records().size(), " began at ", position_text(position),
                   ", after ", position_text(floor), " had returned");
  }
  // An onlooker's position may lie before records that change nothing. It must then have read what `floor` holds.
  if (const Process& process = world_.scheduler.process(); process.looks_on) {
    attempt_.record = &world_.history.begin_for_onlooker(process.id, std::max(position, floor));
    world_.trace("T", attempt_.record->id, " looks on at ", position_text(position));
    return *attempt_.record;
  }
  Record& record = world_.history.begin(world_.scheduler.process().id, position);
  attempt_.record = &record;
  if (world_.settings.trace) world_.trace("T", record.id, " begins at ", position_text(position));
  if (position >= world_.history.called_lost() && !world_.injector.has_had_io_error())
    world_.violate("the commit at ", position_text(world_.history.called_lost()),
                   " was called lost while its session went on");
  world_.history.settle(record, handle_.opened, attempt_.called);
  if (is_durable) world_.history.acknowledge(position);
  if (record.id % 4 == 0) note_number(position, snapshot.point(), false);
  return record;
}

void Client::note_number(Position position, Point point, bool is_commit) {
  if (!world_.history.note_number(position, point.number, is_commit))
    world_.violate("commit number ", point.number, " is out of order at ", position_text(position));
}

void Client::commit_record(Ticket ticket, bool is_durable) {
  const Position position = ticket.position;
  Record& record = *attempt_.record;
  if (world_.settings.trace) {
    world_.trace("T", record.id, is_durable ? " is committed at " : " is ordered at ",
                 position_text(position));
  }
  if (position != record.snapshot && position < record.position_floor) {
    world_.violate("transaction ", record.id, " was ordered at ", position_text(position), ", before ",
                   position_text(record.position_floor), " which came earlier in time");
  }
  world_.history.end_commit(record, Record::ordered, position);
  if (is_durable) {
    world_.history.acknowledge(position);
    if (position != record.snapshot) world_.durable_commit_calls[world_.now()] = attempt_.start;
  } else {
    ticket_ = ticket;
    ticket_wrote_ = position != record.snapshot;
    record.token = ticket.token;
    world_.deferred_commits.push_back(&record);
    // With nothing written, the ticket is that of an earlier commit.
    const Nanos began = position == record.snapshot ? 1 : attempt_.start;
    if (const auto [known, is_new] = world_.ticket_times.emplace(position, began);
        !is_new && world_.plan.copy_one_in != 0)
      known->second = std::min(known->second, began);
    handle_.last_deferred = std::max(handle_.last_deferred, position);
  }
  world_.count("", "commits");
  world_.injector.at_commit();
  if (is_durable || position == record.snapshot) return;
  const Point point = database_.point_of(ticket);
  note_number(position, point, true);
  world_.rollback_signs.check_commit(point.epoch, attempt_.start);
}

// Makes an attempt one that any commit in the meantime defeats, unless it has priority.
void Client::dawdle(Writer& writer, uint32_t attempts) {
  if (attempts > slow_attempts_max && world_.scheduler.process().paused_until < attempt_.start) {
    world_.violate("an update is starving: this is its attempt number ", attempts);
  }
  writer.read_everything();
  writer.put(writer.create_table(0), 0, bodies_.value_for(0));
  world_.scheduler.sleep(millisecond);
}

void Client::update(const Body& body, bool deferred) {
  History& history = world_.history;
  const Position floor = floor_for_writing();
  const DeferringScope deferring(handle_, deferred);
  const bool slow = world_.random.one_in(world_.plan.slow_one_in);
  uint32_t slow_attempts = 0;
  const auto run_body = [&](Transaction& transaction) {
    if (attempt_.record != nullptr) history.end_commit(*attempt_.record, Record::uncommitted);
    Record& record = begin_record(transaction, floor, false);
    Writer writer(world_, keys_, transaction, record);
    body(writer);
    if (slow) dawdle(writer, ++slow_attempts);
    if (!deferred && !slow && world_.random.one_in(30)) throw ChangeOfMind();
    history.call_commit(record);
    world_.progress.commits(record, true);
  };
  try {
    const CallScope call(world_);
    commit_record(deferred ? database_.update_deferred(run_body) : Ticket{database_.update(run_body)},
                  !deferred);
  } catch (const ChangeOfMind&) {
    history.acknowledge(attempt_.record->snapshot.value_or(0));
  }
}

void Client::transact(const Body& body, bool exclusive) {
  const ExclusiveScope scope(world_.scheduler.process(), exclusive);
  const Position floor = floor_for_writing();
  const Position durable_before = world_.history.durable();
  attempt_.may_conflict = !exclusive;
  const Sees sees = exclusive && world_.random.one_in(3)
                        ? world_.random.pick({Sees::ordered, Sees::ordered_for_all})
                        : Sees::durable;
  const bool tentative = exclusive && world_.random.one_in(3);
  Transaction transaction =
      exclusive ? database_.begin_exclusive({.sees = sees, .tentative = tentative}) : database_.begin();
  const bool pending = handle_.deferring != 0 || handle_.last_deferred > durable_before;
  Record& record = begin_record(transaction, floor, exclusive ? sees == Sees::durable : !pending);
  Writer writer(world_, keys_, transaction, record);
  {
    if (sees == Sees::ordered_for_all && !tentative) world_.history.disclose(&record);
    const ScopeExit end([&]() noexcept {
      if (world_.history.disclosed() == &record) world_.history.disclose(nullptr);
    });
    body(writer);
  }
  if (world_.random.one_in(30) || (tentative && !transaction.confirm())) return transaction.rollback();
  const bool deferred = world_.plan.actions[Action::update_deferred] != 0 && world_.random.one_in(4);
  const DeferringScope deferring(handle_, deferred);
  world_.history.call_commit(record);
  const CallScope call(world_);
  world_.progress.commits(record, false);
  commit_record(deferred ? transaction.commit_deferred() : Ticket{transaction.commit()}, !deferred);
}

// Through a Table from an earlier transaction, which someone may have dropped since.
void Client::write_blindly() {
  if (!remembered_table_ || world_.random.one_in(20)) {
    const Position durable_before = world_.history.durable();
    Snapshot snapshot = database_.snapshot();
    Reader reader(world_, keys_, snapshot, begin_record(snapshot, durable_before, true));
    remembered_table_ = reader.find_table(bodies_.any_table_name());
    attempt_.record = nullptr;
  }
  if (!remembered_table_) return dispatch(Action::update);
  const NamedTable table = *remembered_table_;
  attempt_.remembered_table = table.table.id;
  const Body body = [&](Writer& writer) { bodies_.write_only(writer, table); };
  world_.random.one_in(2) ? update(body, false) : transact(body, false);
}

void Client::bulk_load() {
  NamedTable table;
  update(
      [&](Writer& writer) {
        table = writer.create_table(bodies_.any_table_name());
        writer.erase(table, 0, keys_.size());
      },
      false);
  const Record& emptying = *attempt_.record;
  if (emptying.outcome != Record::ordered) return;

  Record& record = world_.history.begin(world_.scheduler.process().id, std::nullopt);
  record.changes_since = emptying.position;
  attempt_.record = &record;
  attempt_.may_conflict = true;
  attempt_.remembered_table = table.table.id;
  world_.trace("T", record.id, " is a bulk load");
  note(world_, record, table, {.kind = Operation::read_first, .end = keys_.size()});
  attempt_.starting_bulk_load = true;
  BulkLoader loader = database_.bulk_load(table.table);
  attempt_.starting_bulk_load = false;
  for (Key key = 0; key < keys_.size(); ++key) {
    if (key > 0 && world_.random.one_in(4)) continue;
    const std::string value = bodies_.value_for(key);
    loader.append(keys_.bytes(key), value);
    note(world_, record, table,
         {.kind = Operation::put, .begin = key, .end = key + 1, .value = digest(value)});
  }
  if (world_.random.one_in(8)) return;
  world_.history.call_commit(record);
  commit_record({loader.commit()}, true);
}

void Client::read(bool everything) {
  Position durable_before = world_.history.durable();
  const Record* const writer = world_.history.disclosed();
  const size_t epoch = world_.history.epoch();
  // Only with Freshness::latest does an onlooker settle the commits in doubt. It gets `busy` where it cannot.
  const bool looks_on = world_.scheduler.process().looks_on;
  std::optional<Snapshot> latest;
  if (looks_on && world_.history.records().size() % 2 == 0)
    unrecorded(
        "a plain snapshot follows", [&] { latest = database_.snapshot(Freshness::latest()); }, Errc::busy);
  const bool is_latest = latest.has_value();
  Snapshot snapshot = is_latest ? std::move(*latest) : database_.snapshot();
  if (writer != nullptr && writer == world_.history.disclosed() && !looks_on)
    durable_before = std::max(durable_before, writer->snapshot.value());
  Record& record = begin_record(snapshot, durable_before, true);
  if (is_latest && record.epoch == epoch) {
    world_.trace("T", record.id, " is the latest, so the commits in doubt that it lacks are lost");
    world_.history.settle_for_onlooker(record, attempt_.called);
  }
  Reader reader(world_, keys_, snapshot, record);
  everything ? reader.read_everything() : bodies_.read(reader);
}

// Takes a snapshot and keeps it unread, or reads one that was kept.
void Client::use_held_snapshot() {
  Random& random = world_.random;
  if (held_.empty() || (world_.actions_left > 0 && held_.size() < held_snapshots_max && random.one_in(3))) {
    const Position durable_before = world_.history.durable();
    Snapshot snapshot = database_.snapshot();
    begin_record(snapshot, durable_before, true);
    held_.push_back({std::move(snapshot), attempt_});
    return;
  }
  std::list<HeldSnapshot> taken;
  taken.splice(taken.end(), held_, std::next(held_.begin(), static_cast<int>(random.below(held_.size()))));
  attempt_ = taken.front().attempt;
  Reader reader(world_, keys_, taken.front().snapshot, *attempt_.record);
  if (random.one_in(3)) return reader.read_everything();
  bodies_.read(reader);
  held_.splice(held_.end(), taken);
}

// It only watches, so the handle's own thread must flush the commit unless another happens to.
bool Client::becomes_durable_unaided(Ticket ticket) {
  const Nanos start = world_.now();
  for (Nanos nap = world_.plan.sync_time; database_.stats().durable < ticket.position; nap += nap / 2) {
    if (world_.scheduler.process().paused_until >= start || world_.injector.io_error_since(1)) return false;
    if (world_.now() - start > patient_timeout) {
      world_.violate("the deferred commit at ", position_text(ticket.position), " is not becoming durable");
    }
    world_.scheduler.sleep(nap);
  }
  return true;
}

void Client::await_ticket() {
  if (!ticket_) return;
  const Ticket ticket = *ticket_;
  attempt_.asks_about_what_was_seen = !ticket_wrote_;
  attempt_.ticket_time = world_.ticket_times.at(ticket.position);
  const Ticket asked = world_.random.one_in(3) ? Ticket{ticket.token} : ticket;
  if (world_.random.one_in(2)) {
    database_.wait(asked);
  } else if (world_.random.one_in(4) ? !becomes_durable_unaided(ticket) : !poll(asked, ticket.position)) {
    return;
  }
  world_.trace(position_text(ticket.position), " is durable");
  // The token of a transaction that wrote nothing stands for the commits that it saw, and not for its position.
  if (asked.token == 0) database_.wait(ticket);
  world_.history.acknowledge(ticket.position);
  ticket_.reset();
}

// The failed flush that it reports may have come long before the call, but not before the commit.
bool Client::poll(Ticket asked, Position position) {
  try {
    return database_.poll(asked);
  } catch (const Error& error) {
    if (error.code() != Errc::outcome_unknown ||
        !world_.injector.io_error_since(world_.ticket_times.at(position)))
      throw;
    return false;
  }
}

// Only a recovery or a copy can have lost a commit, and only trouble with the disk the knowledge of one.
void Client::ask_about_any_ticket() {
  const std::vector<const Record*>& all = world_.deferred_commits;
  const Record& record = *all[all.size() - world_.random.scaled(1, all.size())];
  History& history = world_.history;
  const bool is_inherited = history.descends_from(record.epoch);
  const bool wrote = record.position != record.snapshot;
  attempt_.asks_about_what_was_seen = !wrote;
  attempt_.ticket_time = world_.ticket_times.at(record.position);
  const bool is_whole = world_.random.one_in(3);
  const bool must_be_known = is_inherited && record.position <= history.durable_by_epoch()[record.epoch];
  const Ticket asked =
      is_whole && is_inherited && wrote ? Ticket{record.position, record.token} : Ticket{record.token};
  try {
    // An onlooker would wait for a lost commit for as long as there is a session.
    if (world_.random.one_in(2) && !world_.scheduler.process().looks_on) {
      database_.wait(asked);
    } else if (!poll(asked, record.position)) {
      return;
    }
  } catch (const Error& error) {
    // An onlooker can tell that a commit is lost before any recovery has begun.
    const bool is_too_early = record.epoch == history.epoch() && !world_.scheduler.process().looks_on;
    if (error.code() != Errc::outcome_unknown || is_too_early) throw;
    if (!says_lost(error) && !says_forgotten(error)) throw;
    if (says_lost(error) && record.epoch == history.epoch()) history.note_called_lost(record.position);
    if (must_be_known && (says_lost(error) || !has_forgotten_epochs(world_, *attempt_.ticket_time)))
      world_.violate("transaction ", record.id, " is durable, but its ticket was refused: ", error.what());
    return;
  }
  world_.trace("T", record.id, "'s ticket is confirmed");
  // Only the note tells an onlooker what the other handles can see, and trouble with the disk may have kept that from being written.
  const bool may_lack_note = world_.injector.io_error_since(1) || world_.injector.disk_full_since(1);
  if (is_inherited && world_.scheduler.process().looks_on && (!wrote || may_lack_note))
    return history.acknowledge_to_onlooker(record.epoch, wrote ? record.position : 0);
  if (is_inherited && wrote) return history.acknowledge_ticket(record);
  // The token of a transaction that wrote nothing stands for the commits that it saw, and not for its position.
  for (const Record& seen : history.records()) {
    if (is_inherited && seen.epoch == record.epoch && seen.outcome == Record::ordered &&
        seen.position != seen.snapshot && seen.position <= record.position)
      history.acknowledge_ticket(seen);
  }
  if (wrote)
    world_.violate("the ticket of transaction ", record.id, " was confirmed by a copy that lacks it");
}

}  // namespace wharf::sim
