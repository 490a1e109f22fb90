// The calls that a client makes, and how each is recorded. What was sent is in the record before the engine
// can act on it; what came back is recorded at once.
#include "driver/client.h"

#include <deque>
#include <thread>
#include <utility>

#include "base/scope_exit.h"
#include "driver/workload.h"
#include "platform/instrumented/hooks.h"
#include "wharf/operations.h"

namespace torture {
namespace {

using namespace std::chrono_literals;

constexpr size_t tickets_max = 8;
// So that a leak of pages shows in the dumps, but cannot fill the disk.
constexpr uint64_t file_bytes_to_stop_loading = 1 << 30;
// A few clients also back up and compact, while the file is small enough for that to be one quick call.
constexpr uint32_t operators = 2 * clients_per_process;
constexpr uint64_t file_bytes_to_stop_operating = 128 << 20;

struct ChangeOfMind {};

thread_local Recorder* calling = nullptr;  // while this thread is in a call

class Client {
 public:
  Client(const Settings& settings, Identity identity)
      : settings_(settings),
        identity_(identity),
        recorder_(
            settings.round_dir(identity.round) / fmt::format("client-{}-{}", identity.client, identity.life),
            settings.sync_record),
        attempt_id_(first_attempt_id(identity.client, identity.life)),
        random_(mix(settings.seed, settings.shard, identity.round, attempt_id_)) {}

  // Whether it succeeded.
  template <typename Body>
  bool call(std::string_view kind, const Body& body) {
    recorder_.write("call", now(), kind);
    calling = &recorder_;
    const wharf::ScopeExit end([]() noexcept { calling = nullptr; });
    try {
      body();
      recorder_.write("return", now());
      return true;
    } catch (const wharf::Error& error) {
      recorder_.write("fail", now(), wharf::to_string(error.code()), error.what());
    } catch (const std::exception& error) {
      recorder_.write("fail", now(), "nonsense", error.what());
    }
    return false;
  }

  void expect_handle(const wharf::Options& options) {
    recorder_.write("handle", now(), options.timeout.count());
  }

  void work(wharf::Database& database, const wharf::Options& options, uint32_t steps) {
    expect_handle(options);
    for (; steps > 0; --steps) {
      if (options.read_only || random_.one_in(6)) {
        read(database);
      } else {
        write(database);
      }
      collect_tickets(database);
      if (identity_.client < operators && ++steps_taken_ % 200 == 10) operate(database, options.read_only);
      if (random_.one_in(200)) note_stats(database);
    }
    long_snapshot_.reset();
    tickets_.clear();
  }

 private:
  void read(wharf::Database& database) {
    if (long_snapshot_ && random_.one_in(2)) {
      const bool alive = call("reread", [&] { browse(*long_snapshot_); });
      if (!alive || random_.one_in(100)) long_snapshot_.reset();
      return;
    }
    call("snapshot", [&] {
      wharf::Snapshot snapshot = database.snapshot();
      browse(snapshot);
      if (!long_snapshot_ && random_.one_in(50)) long_snapshot_ = std::move(snapshot);
    });
  }

  void write(wharf::Database& database) {
    const uint32_t draw = random_.below(2000);
    if (draw < 1) {
      call("checkpoint", [&] { database.checkpoint(); });
    } else if (draw < 5) {
      bulk_load(database);
    } else if (draw < 15) {
      call("exclusive", [&] { finish_by_hand(database.begin_exclusive(), "client.holds_exclusive"); });
    } else if (draw < 55) {
      call("update", [&] { throw_from_update(database); });
    } else if (draw < 600) {
      call("begin", [&] { finish_by_hand(database.begin(), "client.began"); });
    } else if (draw < 900) {
      call("update_deferred", [&] { keep_ticket(database.update_deferred(update_body())); });
    } else {
      call("update", [&] { acknowledge(database.update(update_body())); });
    }
  }

  void browse(wharf::Snapshot& snapshot) {
    recorder_.note("attempt", ++attempt_id_, snapshot.position());
    Reader(snapshot, recorder_, settings_, Random(random_.next())).browse();
  }

  Writer start_attempt(wharf::Transaction& transaction, Random random) {
    recorder_.note("attempt", ++attempt_id_, transaction.position());
    return {transaction, recorder_, settings_, random, identity_, attempt_id_};
  }

  std::function<void(wharf::Transaction&)> update_body() {
    return [this, random = Random(random_.next())](wharf::Transaction& transaction) {
      start_attempt(transaction, random).change_something(true);
      recorder_.write("sent");
    };
  }

  void throw_from_update(wharf::Database& database) {
    try {
      database.update([&](wharf::Transaction& transaction) {
        start_attempt(transaction, Random(random_.next())).change_something(false);
        throw ChangeOfMind{};
      });
    } catch (const ChangeOfMind&) {
      return;
    }
    throw std::runtime_error("update swallowed what its body threw");
  }

  void finish_by_hand(wharf::Transaction transaction, const char* step) {
    start_attempt(transaction, Random(random_.next())).change_something(true);
    recorder_.flush();
    wharf::reached(step);
    if (random_.one_in(20)) return transaction.rollback();
    recorder_.write("sent");
    if (random_.one_in(4)) return keep_ticket(transaction.commit_deferred());
    acknowledge(transaction.commit());
  }

  void bulk_load(wharf::Database& database) {
    if (std::filesystem::file_size(settings_.database()) > file_bytes_to_stop_loading) return;
    wharf::Table table;
    wharf::Position emptied = 0;
    const auto recreate = [&](wharf::Transaction& transaction) {
      table = start_attempt(transaction, random_).recreate_bulk_table();
      recorder_.write("sent");
    };
    if (!call("update", [&] { acknowledge(emptied = database.update(recreate)); })) return;

    call("bulk_load", [&] {
      const uint32_t table_number = first_bulk_table + identity_.client;
      wharf::BulkLoader loader = database.bulk_load(table);
      recorder_.note("attempt", ++attempt_id_, emptied);
      for (uint32_t number = 0, rows = random_.between(1, 1000); number < rows; ++number) {
        const Key key = make_key(table_number, number);
        const std::string value = random_.bytes(random_.between(8, random_.one_in(100) ? 9000 : 200));
        loader.append(encode_key(key), value);
        recorder_.note("put", key, digest(table_number, value), unread);
      }
      wharf::reached("client.loaded");
      if (random_.one_in(8)) return;
      recorder_.write("sent");
      acknowledge(loader.commit());
    });
  }

  void operate(wharf::Database& database, bool read_only) {
    if (std::filesystem::file_size(settings_.database()) > file_bytes_to_stop_operating) return;
    if (read_only || next_since_ == 0 || random_.one_in(2)) {
      call("backup", [&] { update_standby(database); });
    } else {
      const bool shorten = random_.one_in(2);
      call(shorten ? "compact_and_shorten" : "compact", [&] { compact(database, shorten); });
    }
  }

  // A life's first backup is full, and the rest are increments. The copy is judged like any snapshot.
  void update_standby(wharf::Database& database) {
    const std::filesystem::path standby = settings_.dir / fmt::format("standby-{}.db", identity_.client);
    const std::filesystem::path file = settings_.dir / fmt::format("backup-{}", identity_.client);
    const wharf::BackupInfo info =
        wharf::backup(database, file, {.since = std::exchange(next_since_, 0), .pace = {0}});
    wharf::restore({file}, standby, {.replace = true});
    std::filesystem::remove(file);
    next_since_ = info.next_since;
    wharf::Snapshot snapshot = wharf::Database::open(standby, settings_.options()).snapshot();
    recorder_.note("attempt", ++attempt_id_, info.position);
    Reader(snapshot, recorder_, settings_, Random(random_.next())).read_everything();
  }

  static void compact(wharf::Database& database, bool shorten) {
    try {
      wharf::compact(
          database,
          {.snapshot_wait = std::chrono::nanoseconds(compaction_wait), .shorten_file = shorten, .pace = {0}});
    } catch (const wharf::Error& error) {  // a long reader may outlast that wait
      if (std::string_view(error.what()).find("no space was given back") == std::string_view::npos) throw;
    }
  }

  void acknowledge(wharf::Position position) {
    recorder_.note("ordered", position);
    recorder_.note("durable", attempt_id_, now());
  }

  void keep_ticket(wharf::Ticket ticket) {
    recorder_.note("ordered", ticket.position);
    tickets_.emplace_back(attempt_id_, ticket);
  }

  void collect_tickets(wharf::Database& database) {
    if (tickets_.empty() || (tickets_.size() < tickets_max && random_.one_in(2))) return;
    call("wait", [&] {
      const auto [attempt_id, ticket] = tickets_.front();
      if (tickets_.size() >= tickets_max || random_.one_in(2)) {
        database.wait(ticket);
      } else if (!database.poll(ticket)) {
        return;
      }
      recorder_.note("durable", attempt_id, now());
      tickets_.pop_front();
    });
  }

  void note_stats(wharf::Database& database) {
    call("stats", [&] {
      const wharf::Stats stats = database.stats();
      if (database.attachments().empty()) throw std::runtime_error("attachments() omits the caller");
      recorder_.note("log", 2 * stats.backlog_bytes, settings_.options().log_bytes_max, stats.log_resets,
                     stats.commit_takeovers + stats.flush_takeovers + stats.checkpoint_takeovers);
    });
  }

  const Settings& settings_;
  Identity identity_;
  Recorder recorder_;
  uint64_t attempt_id_;
  Random random_;
  uint64_t steps_taken_ = 0;
  wharf::Position next_since_ = 0;
  std::optional<wharf::Snapshot> long_snapshot_;
  std::deque<std::pair<uint64_t, wharf::Ticket>> tickets_;
};

}  // namespace

void run_clients(const Settings& settings, uint32_t round, uint32_t process, uint32_t life) {
  Random random(mix(settings.seed, settings.shard, round, process, life));
  wharf::instrumented::take_unusual_paths(random.one_in(2) ? 0 : random.between(4, 100));
  Client main(settings, {round, process * clients_per_process, life});
  Client helper(settings, {round, process * clients_per_process + 1, life});
  for (;;) {
    wharf::Options options = settings.options();
    const bool impatient = random.one_in(8);  // meets busy and outcome_unknown
    if (impatient) options.timeout = random.between(1, 30) * 1ms;
    options.read_only = process != 0 && random.one_in(16);
    const bool brief = impatient || options.read_only || random.one_in(2);
    const uint32_t steps = random.between(1, brief ? 100 : 10'000);

    std::optional<wharf::Database> database;
    main.expect_handle(options);
    main.call("open", [&] { database = wharf::Database::open(settings.database(), options); });
    if (!database) {
      std::this_thread::sleep_for(10ms);
      continue;
    }
    {
      std::jthread companion;
      if (random.one_in(4))
        companion = std::jthread(&Client::work, &helper, std::ref(*database), options, steps);
      main.work(*database, options, steps);
    }
    main.call("close", [&] { database.reset(); });
  }
}

void record_step(std::string_view step) {
  if (calling == nullptr) return;
  if (step == "tree.hides_pages") calling->write("holds", now());
  if (step == "txn.disowns_later") calling->write("keeps");
  if (step == "compact.awaits_others") calling->write("awaits", now());
}

}  // namespace torture
