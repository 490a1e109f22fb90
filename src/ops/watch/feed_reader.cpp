// Reading the feed. Each look takes a snapshot, copies some rows, and lets it go. So a consumer that is slow or stopped
// keeps nothing from being freed.
#include <deque>

#include "api/state.h"
#include "base/hooks.h"
#include "feed/events.h"
#include "handle/settle.h"
#include "ops/watch/feed_points.h"
#include "wharf/operations.h"

namespace wharf {
namespace {

constexpr size_t bytes_per_look = 256 << 10;

}  // namespace

struct [[gnu::visibility("hidden")]] Feed::State {
  State(Database of_database, Point after)
      : database(std::move(of_database)),
        events(engine().handle().path(), [this](std::string& bytes) { return read_piece(bytes); }) {
    commit.point = after;
    if (!ops::is_known(engine(), database, after)) fail_expired(after.number);
    look();
  }

  txn::Engine& engine() const {
    return Database::State::engine_behind(database);
  }

  [[noreturn]] void fail_expired(CommitNumber after) const {
    reached("feed.expired");
    fail(Errc::feed_expired, engine().handle().path(), "its feed no longer has all that came after commit ",
         after, "; start again from a snapshot, and let the feed keep more if this recurs");
  }

  feed::Volume volume_after(PageReader & pages, CommitNumber number) const {
    if (!feed::is_enabled(pages)) ops::fail_no_feed(pages.path());
    const std::optional<feed::Volume> volume = tree::find_volume_after(pages, number);
    if (!volume) fail_expired(number);
    return *volume;
  }

  // A standby can be given another history under its readers, so each look checks the commit that it goes on from.
  void check_anchor(PageReader & pages, const feed::Volume& volume) {
    const Point found = ops::point_of(feed::last_mark(pages, volume, commit.point.number));
    if (anchor.value_or(found) != found) ops::fail_other_history(pages.path(), commit.point.number);
    anchor = found;
  }

  // A volume's mark is the last commit of the one before, so what follows a commit is never in a later volume alone.
  void look() {
    const txn::Engine::WorkspacePtr snapshot = ops::look_at_feed(engine());
    // A consumer acts on each commit for good, so it gets none that the next open may lack.
    settle_read(engine().handle(), nullptr, snapshot->position(), engine().handle().deadline());
    PageReader& pages = snapshot->lane();
    const feed::Volume volume = volume_after(pages, commit.point.number);
    check_anchor(pages, volume);
    const auto cursor = std::make_unique<tree::Cursor>(pages, volume.commits);
    size_t bytes = 0;
    for (cursor->seek(feed::commit_key(commit.point.number + 1)); cursor->valid() && bytes < bytes_per_look;
         cursor->next()) {
      const feed::StoredCommit stored = feed::StoredCommit::at(pages, *cursor);
      if (stored.mark.number <= commit.point.number)
        tree::fail_damaged(pages, cursor->leaf().id(), "its keys are out of order");
      rows.push_back({stored.mark, stored.pieces, std::string(stored.label), std::string(stored.events)});
      bytes += cursor->value().size();
    }
    if (rows.empty()) position = number_of(snapshot->position());
  }

  bool await_rows(std::chrono::nanoseconds timeout) {
    const Deadline deadline(timeout.count());
    if (rows.empty()) look();
    while (rows.empty() && timeout.count() > 0 && !deadline.passed()) {
      if (wait_for_commit(database, position, std::chrono::nanoseconds(deadline.left()))) look();
    }
    return !rows.empty();
  }

  void begin_commit() {
    Stored& row = rows.front();
    first_events = std::move(row.events);
    commit = {ops::point_of(row.mark), ops::time_of(row.mark), std::move(row.label)};
    anchor = commit.point;
    pieces = row.pieces;
    rows.pop_front();
    rewind();
  }

  void rewind() {
    events.begin(first_events);
    next_piece = 0;
  }

  bool read_piece(std::string & bytes) {
    if (next_piece == pieces) return false;
    const txn::Engine::WorkspacePtr snapshot = ops::look_at_feed(engine());
    PageReader& pages = snapshot->lane();
    const CommitNumber number = commit.point.number;
    const feed::Volume volume = volume_after(pages, number - 1);
    check_anchor(pages, volume);
    const tree::Found found = tree::find(pages, volume.pieces, feed::piece_key(number, next_piece));
    if (!found.value) tree::fail_damaged(pages, found.leaf.id(), "a piece of the feed is missing");
    std::string buffer;
    bytes.append(tree::read_value(pages, *found.value, buffer));
    ++next_piece;
    return true;
  }

  struct Stored {
    feed::FeedMark mark;
    uint32_t pieces;
    std::string label;
    std::string events;
  };

  Database database;
  Position position = 0;
  std::deque<Stored> rows;  // the commits that follow `commit`
  FeedCommit commit;
  std::optional<Point> anchor;  // the feed's last commit up to that one
  std::string first_events;
  uint32_t pieces = 0;
  uint32_t next_piece = 0;
  feed::EventReader events;
};

namespace {

Feed::State& open(const std::unique_ptr<Feed::State>& state) {
  if (!state) fail_ended("feed");
  return *state;
}

}  // namespace

Feed Database::feed(Point after) {
  return Feed(std::make_unique<Feed::State>(*this, after));
}

Feed::Feed(std::unique_ptr<State> state) : state_(std::move(state)) {}
Feed::Feed(Feed&&) noexcept = default;
Feed& Feed::operator=(Feed&&) noexcept = default;
Feed::~Feed() = default;

const FeedCommit* Feed::next(std::chrono::nanoseconds timeout) {
  State& state = open(state_);
  if (!state.await_rows(timeout)) return nullptr;
  state.begin_commit();
  state.commit.feed = this;
  return &state.commit;
}

const RowChange* Feed::next_change() {
  return open(state_).events.next();
}

void Feed::rewind(Point commit) {
  State& state = open(state_);
  if (commit == state.commit.point) return state.rewind();
  fail(Errc::invalid_argument, state.engine().handle().path(), "its feed has moved on from commit ",
       commit.number, "; read a commit's changes before asking for the next commit");
}

Point Feed::point() const {
  return open(state_).commit.point;
}

Position Feed::position() const {
  return open(state_).position;
}

}  // namespace wharf
