// Wharf: an ordered, transactional key-value store in one file, shared by many processes.
//
// Every failure is a wharf::Error, or std::bad_alloc.
// A Database may be used by any number of threads at once. A Snapshot
// or Transaction, with its cursors, may be used by any thread, one at a time, and keeps its Database
// open. After fork, a Database and its Tables work in the child; snapshots and transactions do not.
#pragma once

#include <coroutine>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "wharf/error.h"
#include "wharf/limits.h"
#include "wharf/options.h"
#include "wharf/stats.h"

namespace wharf {

// Keys and values are any bytes, empty ones included. Keys are ordered as by memcmp.
using Bytes = std::string_view;

// Names a table, in any transaction of any process on the same database. Once the table is dropped, a
// call given it fails with Errc::not_found.
struct Table {
  uint64_t id = 0;
  bool operator==(const Table&) const = default;
};

// The keys from `begin` up to, but not including, `end`. The default is every key.
struct WHARF_API Range {
  std::string begin;
  std::optional<std::string> end;

  static Range prefix(Bytes prefix);
};

struct Row {
  Bytes key;
  Bytes value;
};

// Supplies the memory for a value, so that a large one is copied only once.
class ValueSink {
 public:
  virtual ~ValueSink() = default;
  // Room for exactly that many bytes, which may be 0. It may throw, and must not use the transaction.
  virtual char* allocate(size_t bytes) = 0;
};

// Walks one range of one table. It starts on no row. Each move returns whether it ended on a row.
// In a Transaction it sees writes made before each move. Once its transaction ends, moves fail.
class WHARF_API Cursor {
 public:
  Cursor(Cursor&&) noexcept;
  Cursor& operator=(Cursor&&) noexcept;
  ~Cursor();

  bool first();
  bool last();
  bool seek(Bytes key);         // the first row at or after `key`
  bool seek_before(Bytes key);  // the last row before `key`
  bool next();                  // false if it was on no row
  bool previous();

  // The current row. The bytes last until this cursor moves or the transaction ends.
  [[nodiscard]] bool valid() const;
  [[nodiscard]] Bytes key() const;
  [[nodiscard]] Bytes value();
  void value_into(ValueSink& sink);

  // for (auto [key, value] : snapshot.scan(table)) walks forward from the first row.
  struct Iterator {
    Cursor* cursor;
    Row operator*() const { return {cursor->key(), cursor->value()}; }
    void operator++() const { cursor->next(); }
    bool operator==(std::default_sentinel_t /*end*/) const { return !cursor->valid(); }
  };
  Iterator begin() { return first(), Iterator{this}; }
  static std::default_sentinel_t end() { return {}; }

  struct State;
  explicit Cursor(std::unique_ptr<State> state);

 private:
  std::unique_ptr<State> state_;
};

// An unchanging view of the database: a prefix of the commit order that holds every commit which had
// returned when it began, deferred ones once they were durable. It holds up no writer, however long it
// lives. Taking one waits only to settle a commit in doubt, for a flush that Sees::ordered_for_all asks for, or in a
// cluster to learn that its host is current.
class WHARF_API Snapshot {
 public:
  Snapshot(Snapshot&&) noexcept;
  Snapshot& operator=(Snapshot&&) noexcept;
  ~Snapshot();

  // The value under `key`, or nullopt if there is none.
  [[nodiscard]] std::optional<std::string> get(Table table, Bytes key);
  // The same without a copy. The bytes last until the next call on this object.
  [[nodiscard]] std::optional<Bytes> peek(Table table, Bytes key);
  // The same into the caller's memory. Returns whether there was a value.
  [[nodiscard]] bool get_into(Table table, Bytes key, ValueSink& sink);
  // What `get` gives for each key, in the same order. Rows that are not in memory are read from the disk together.
  [[nodiscard]] std::vector<std::optional<std::string>> get_many(Table table, std::span<const Bytes> keys);
  [[nodiscard]] Cursor scan(Table table, Range range = {});

  [[nodiscard]] std::optional<Table> find_table(std::string_view name);
  [[nodiscard]] std::vector<std::string> table_names();  // in order

  // It sees exactly the commits whose positions are at or below this one. It is usually a little above the last one's.
  [[nodiscard]] Position position() const;
  [[nodiscard]] Point point() const;  // of the last commit that it sees

  struct State;
  explicit Snapshot(std::shared_ptr<State> state);

 protected:
  std::shared_ptr<State> state_;
};

struct Savepoint {
  uint64_t id = 0;
};

// A commit that has its place in the order and may not be durable yet. Any handle on the database can
// be asked about it; see Database::wait.
//
// To keep one as a number, keep its token, and ask with Ticket{token}. Ticket{position} is refused, since an
// older copy of the database that is put back may use that position for another commit.
struct Ticket {
  Position position = 0;
  uint64_t token = 0;
};

// How new a snapshot must be, on a node of a cluster. In a lone database every snapshot is the latest.
struct Freshness {
  // Whatever this node has confirmed, which may be out of date. It needs no other node and no relay, but it waits while the node
  // installs a copy, and on a quorum's host until the cluster has answered once since the database was first opened.
  static Freshness local() { return {Kind::local}; }
  // It sees that commit, which may have been made on another node. The ticket must have its token.
  static Freshness at_least(Ticket ticket) { return {Kind::at_least, ticket}; }
  static Freshness at_least(Point point) { return {Kind::at_least, {}, point}; }
  // It sees all that anybody, on any node, had seen when it was asked for. That takes a round trip.
  static Freshness latest() { return {Kind::latest}; }

  enum class Kind { local, at_least, latest } kind;
  Ticket ticket{};
  std::optional<Point> point{};
};

// A snapshot plus its own writes, which nobody else sees until it commits. Strictly serializable: it
// commits only if everything it read, ranges included, is still the same. Destroying it rolls it back.
class WHARF_API Transaction : public Snapshot {
 public:
  using Snapshot::Snapshot;

  void put(Table table, Bytes key, Bytes value);
  void erase(Table table, Bytes key);  // no error if it is absent
  void erase(Table table, const Range& range);
  // Adds to a counter (8 bytes, little-endian, wrapping; absent means 0) without reading it, so adds
  // never conflict with each other. A value of another size fails the commit with Errc::invalid_argument,
  // or this call if the transaction itself put it there.
  void add(Table table, Bytes key, int64_t amount);

  Table create_table(std::string_view name);  // returns the existing table if there is one
  void drop_table(Table table);

  // Return once all that it can read, or else that row, is durable and so can be acted on. Its own writes do not count.
  void await_durable();
  void await_durable(Table table, Bytes key);

  // rollback_to undoes the writes made since the savepoint, which stays usable; later ones do not.
  [[nodiscard]] Savepoint savepoint();
  void rollback_to(Savepoint savepoint);

  // Returns once the commit is durable. The transaction ends, whether or not it succeeds.
  // One that wrote nothing returns its snapshot's position.
  Position commit();
  // Orders the commit and returns without waiting for the disk.
  [[nodiscard]] Ticket commit_deferred();
  void rollback() noexcept;

  // These two are only for exclusive transactions.
  // Commits, and returns a snapshot of the database just as this transaction left it.
  [[nodiscard]] Snapshot commit_and_read();
  // Stops being tentative. False if others have been let in already: it can then still read, but a commit of any write
  // fails with Errc::conflict.
  [[nodiscard]] bool confirm();
};

// Fills empty tables from rows in ascending key order, faster than transactions can and with no size
// limit. Nobody sees any of it until commit. Destroying it first abandons the load.
class WHARF_API BulkLoader {
 public:
  BulkLoader(BulkLoader&&) noexcept;
  BulkLoader& operator=(BulkLoader&&) noexcept;
  ~BulkLoader();

  void append(Bytes key, Bytes value);
  void switch_to(Table table);  // later rows go there; one commit fills every table that the loader was given
  Position commit();            // Errc::conflict if a table is no longer empty

  struct State;
  explicit BulkLoader(std::unique_ptr<State> state);

 private:
  std::unique_ptr<State> state_;
};

// Which commits an exclusive transaction may see before they are durable. With `ordered`, a crowd of them made
// five times as many commits. It is not the default because a crash can undo what they read, so choose it only if
// nothing acts on a read before the commit returns (journal/lmdb-write-transactions.md).
enum class Sees {
  durable,  // none: it waits for them as it begins
  ordered,  // all, so that such transactions can share a flush. Trust its reads once its commit returns
  // The same, and snapshots that begin meanwhile wait until they see as much. It acts as `durable` if one has lately had
  // to, if tables have just changed, or if it is tentative. So its caller can make it pass for `durable`, with Transaction::await_durable.
  ordered_for_all,
};

struct ExclusiveOptions {
  Sees sees = Sees::durable;
  // For one that may turn out only to read. Until it is confirmed or commits, others wait for it for only 0.25 s. In
  // turn, it waits up to 0.5 s for other tentative ones, whatever its timeout.
  bool tentative = false;
  // For a tentative one that will probably write. Once other tentative ones have held it up for 0.25 s, it leaves the line
  // and goes next.
  bool passes_tentative = false;
  // The longest wait for other transactions, in place of Options::timeout.
  std::optional<std::chrono::nanoseconds> timeout;
  // If set, asked whenever that time is up. The wait goes on in its place for as long as it says, until it says 0.
  std::function<std::chrono::nanoseconds()> more_time;
};

// A body that may return before its work is done.
template <class Body, class... More>
concept CoroutineBody = requires {
  typename std::coroutine_traits<std::invoke_result_t<Body&, Transaction&, More...>, Transaction&,
                                 More...>::promise_type;
};

class Feed;

// A handle on one database. Copies share it; it closes when the last copy and transaction are gone.
class WHARF_API Database {
 public:
  // Opens `path`, recovering it if need be. Side files are `path` plus "-commits" and "-note".
  static Database open(const std::filesystem::path& path, const Options& options = {});

  // Ends this copy, as destroying it does, and reports what a destructor cannot. If that closes the database,
  // and its last checkpoint fails or times out, this throws the cause. The handle is closed all the same, and
  // no commit is lost, but the main file still needs its log. Errc::outcome_unknown if deferred commits could
  // not be flushed.
  void close();

  // The table of that name, created if there is none and the handle can write.
  Table table(std::string_view name);

  // In a cluster that holds for the commits of every host, unless Options::local_reads is set.
  [[nodiscard]] Snapshot snapshot();
  // Errc::busy if this node is not that fresh by the timeout. Errc::outcome_unknown if the commit is not in its history.
  [[nodiscard]] Snapshot snapshot(const Freshness& freshness);

  // Runs `body` in a transaction and commits it, again and again until there is no conflict. So `body`
  // must have no effect outside the transaction that a rerun does not replace. A commit to this database
  // from inside it fails with Errc::invalid_argument: through another handle, only in a rerun.
  // It may see commits that are not durable yet: update returns, or passes on what `body` throws, only
  // once they are. After repeated conflicts it gets priority over transactions on the same keys.
  Position update(const std::function<void(Transaction&)>& body);
  // The same, but once `limit` has passed it runs `body` no more and waits for no other transaction, and fails with
  // Errc::busy. Unlike Options::timeout, this counts the body's own time.
  Position update(const std::function<void(Transaction&)>& body, std::chrono::nanoseconds limit);
  // `update` without the wait for the disk. Trust nothing that `body` read until the ticket is durable.
  [[nodiscard]] Ticket update_deferred(const std::function<void(Transaction&)>& body);
  // Does what update_deferred would do for `body` with each index from 0 to `count` - 1, in that order, and appends their
  // tickets. It is several times as fast, since it orders many at once. Any body may be run again after later ones. If it
  // throws, those that have a ticket are ordered, and the rest are not, but for the next after Errc::outcome_unknown.
  void update_many(size_t count, const std::function<void(Transaction&, size_t index)>& body,
                   std::vector<Ticket>& tickets);
  // A coroutine would be committed before it had run. Pass a plain function.
  Position update(CoroutineBody auto&& body) = delete;
  Position update(CoroutineBody auto&& body, std::chrono::nanoseconds limit) = delete;
  Ticket update_deferred(CoroutineBody auto&& body) = delete;
  void update_many(size_t count, CoroutineBody<size_t> auto&& body, std::vector<Ticket>& tickets) = delete;

  // A transaction that the caller commits, and retries on Errc::conflict. It sees only durable commits,
  // unless this handle has deferred ones pending: then it sees all that are ordered, and what it read
  // can be trusted only once its commit has returned.
  [[nodiscard]] Transaction begin();
  // The same, but it never sees a commit that is not durable. For a handle on which other tasks defer commits.
  [[nodiscard]] Transaction begin_durable();
  // A transaction that never conflicts, because other commits wait until it ends or its process dies.
  // Callers get their turns in the order of their coming.
  [[nodiscard]] Transaction begin_exclusive(Sees sees = Sees::durable);
  [[nodiscard]] Transaction begin_exclusive(const ExclusiveOptions& options);

  // Returns once the ticket's commit is durable. Errc::outcome_unknown if its flush fails or takes too long,
  // if the database lacks it, if it is too old to be known, or if it has no token. Returns the ticket's `position`.
  Position wait(Ticket ticket);
  // Whether it is durable by now, which it becomes without anyone waiting. It fails as `wait` does, but has no
  // timeout.
  [[nodiscard]] bool poll(Ticket ticket);
  // The commit that a ticket with a token names. It fails as `wait` does, but does not wait.
  [[nodiscard]] Point point_of(Ticket ticket);
  // Whether the database has that commit, and so every commit before it. If it is not durable yet, this waits as `wait`
  // does. Errc::outcome_unknown if it is too old to be known.
  [[nodiscard]] bool holds(Point point);

  [[nodiscard]] BulkLoader bulk_load(Table table);

  // Reads the commits after that one; see wharf/feed.h. Errc::invalid_argument if the point is from another history.
  [[nodiscard]] Feed feed(Point after);

  // Finishes what large transactions and dead processes left to do, copies every commit so far into the
  // main file and resets the log. Never needed; it happens by itself.
  void checkpoint();

  // What this database is in its cluster. On a standby, every write fails with Errc::not_primary, but first
  // waits up to 2 s for an election if the host has only just been the primary. A quorum's primary first asks a majority
  // whether it still leads, and counts as a standby if it hears nothing within 1 s.
  [[nodiscard]] RoleInfo role();
  // False if it is still a standby at the timeout. The handle need not be opened again.
  [[nodiscard]] bool wait_until_primary(std::chrono::nanoseconds timeout);

  [[nodiscard]] Stats stats();
  [[nodiscard]] std::vector<Attachment> attachments();

  struct State;
  explicit Database(std::shared_ptr<State> state);

 private:
  std::shared_ptr<State> state_;
};

}  // namespace wharf
