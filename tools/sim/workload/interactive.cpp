// A client's interactive transactions. The record always has the latest snapshot and no retracted step, so the model checks that
// every read which is kept holds wherever the transaction has moved.
#include "wharf/interactive.h"

#include "base/scope_exit.h"
#include "workload/client.h"

namespace wharf::sim {
namespace {

bool has_writes(const Record& record) {
  return std::ranges::any_of(record.operations, [](const Operation& operation) {
    return operation.changes_rows() || operation.changes_tables();
  });
}

// Its floor is what a caller would read in the table: the highest number that a commit in its snapshot may have stored.
void draw_number(World& world, InteractiveTransaction& transaction, const Record& record, Table table) {
  const auto is_rival = [&](const DrawnNumber& drawn) {
    return drawn.table == table.id && drawn.record->epoch == record.epoch;
  };
  uint64_t floor = 0;
  for (const DrawnNumber& drawn : world.drawn_numbers) {
    const Record& other = *drawn.record;
    const bool may_be_seen = &other == &record || other.outcome == Record::undetermined ||
                             (other.outcome == Record::ordered && other.position <= record.snapshot);
    if (is_rival(drawn) && may_be_seen) floor = std::max(floor, drawn.number);
  }
  const uint64_t number = transaction.draw_number(table, floor).value();
  for (const DrawnNumber& drawn : world.drawn_numbers) {
    const bool counts =
        drawn.is_open || (drawn.record->outcome == Record::ordered && has_writes(*drawn.record) &&
                          drawn.record->position != drawn.record->snapshot);
    if (is_rival(drawn) && drawn.number == number && counts)
      world.violate("T", record.id, " drew number ", number, ", which T", drawn.record->id, " has");
  }
  world.drawn_numbers.push_back({&record, table.id, number});
}

}  // namespace

// What it was shown must be what a durable snapshot has. That can be judged only if no flush ended during the call.
bool Client::secure_step(InteractiveTransaction& transaction, const Record& record, size_t first) {
  if (has_writes(record)) return transaction.secure();
  const Position before = database_.snapshot().position();
  if (!transaction.secure()) return false;
  if (before >= record.snapshot || database_.snapshot().position() != before) return true;
  Record& shown = world_.history.begin(record.process, before);
  shown.operations.assign(record.operations.begin() + static_cast<ptrdiff_t>(first), record.operations.end());
  return true;
}

void Client::interact() {
  Random& random = world_.random;
  const bool wants_turn = random.one_in(5);
  const ExclusiveScope scope(world_.scheduler.process(), wants_turn);
  const Position floor = world_.history.durable();
  attempt_.may_conflict = true;
  const Nanos ends_at = world_.now() + patient_timeout;
  InteractiveTransaction transaction(database_.begin_durable(), [&] {
    return std::chrono::nanoseconds(std::max<Nanos>(ends_at + patient_timeout - world_.now(), 0));
  });
  const uint64_t kind = random.below(4);
  transaction.set_kind(kind);
  if (kind % 2 == 1) transaction.let_reader_move();
  Record& record = begin_record(transaction, floor, true);
  const auto note_move = [&] {
    world_.history.begin(record.process, record.snapshot);  // commits in doubt may have been settled there
    record.snapshot = record.changes_since = transaction.position();
    record.began = world_.history.tick();
    world_.trace("T", record.id, " moves to ", position_text(*record.snapshot));
  };
  const auto close_numbers = [&]() noexcept {
    for (DrawnNumber& drawn : world_.drawn_numbers) drawn.is_open = drawn.is_open && drawn.record != &record;
  };
  const ScopeExit at_end(close_numbers);

  // A retracted step's tables stay among the reads.
  const auto find_tables = [&] {
    Reader reader(world_, keys_, transaction, record);
    for (int name = 0; name < world_.plan.tables; ++name) reader.find_table(name);
  };

  bool is_exclusive = false;
  for (uint64_t steps = random.between(1, 4); steps > 0; --steps) {
    if (wants_turn && !is_exclusive && random.one_in(2) && transaction.make_exclusive()) {
      is_exclusive = true;
      attempt_.may_conflict = false;
      note_move();
    }
    const size_t first = record.operations.size();
    Writer writer(world_, keys_, transaction, record);
    if (first != 0 && random.one_in(2)) transaction.note_step(random.below(3));
    transaction.mark();
    random.one_in(2) ? bodies_.read(writer) : bodies_.read_and_write(writer, false);
    if (secure_step(transaction, record, first)) {
      const std::optional<NamedTable> table = random.one_in(3) ? writer.find_table(0) : std::nullopt;
      if (table) draw_number(world_, transaction, record, table->table);
      continue;
    }
    if (is_exclusive) world_.violate("an exclusive transaction's read is out of date");
    transaction.retract();
    record.operations.resize(first);
    find_tables();
    if (transaction.advance()) {
      note_move();
    } else if (random.one_in(2)) {
      transaction.restart();
      record.operations.clear();
      note_move();
    }
    ++steps;
    if (random.one_in(4)) break;
  }
  if (random.one_in(20)) return;
  if (random.one_in(2)) std::ignore = transaction.secure_for_commit();
  const bool deferred = random.one_in(3);
  const DeferringScope deferring(handle_, deferred);
  close_numbers();
  world_.history.call_commit(record);
  const CallScope call(world_);
  world_.progress.commits(record, false);
  commit_record(deferred ? transaction.commit_deferred() : Ticket{transaction.commit()}, !deferred);
}

}  // namespace wharf::sim
