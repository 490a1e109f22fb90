// A machine that is rolled back with its memory. Here a paused program keeps the session, and its files and shared memory
// are put back under it.
#include <set>

#include "api/state.h"
#include "history/tokens.h"
#include "operations/fixture.h"
#include "platform/calls.h"
#include "platform/reseed_watch.h"
#include "tree/nonces.h"
#include "tree/space.h"

namespace wharf::test {
namespace {

class Rollback : public testing::Test {
 protected:
  ~Rollback() override { calls.date_shift = calls.frozen_uptime = 0; }

  Database open() const { return Database::open(path_, tiny_options()); }
  static Ticket commit(Database database, const std::string& key) {
    return database.update_deferred(
        [&](Transaction& change) { change.put(change.create_table("t"), key, "v"); });
  }
  static uint64_t tag_of_commit(Database database) {
    return database.point_of(commit(database, "any")).epoch >> tree::nonce_bits;
  }

  const TempDir dir_;
  const std::string path_ = dir_.file();
};

struct Clocks {
  const char* name;
  int date_step;  // at the restore. With 0 there is no sign at all
  bool stand_still;

  friend void PrintTo(const Clocks& clocks, std::ostream* out) { *out << clocks.name; }
};

class RollbackWithClocks : public Rollback, public testing::WithParamInterface<Clocks> {};
INSTANTIATE_TEST_SUITE_P(, RollbackWithClocks,
                         testing::Values(Clocks{"Set", 3600, false}, Clocks{"Running", 0, false},
                                         Clocks{"Frozen", 0, true}),
                         testing::PrintToStringParamName());

TEST_P(RollbackWithClocks, NothingOfTheUndoneTimeIsConfirmed) {
  if (GetParam().stand_still) {
    calls.frozen_date = time(nullptr);
    calls.frozen_uptime = platform::uptime() / platform::second;
  }
  Child program([&] {
    Database database = open();
    database.table("t");
    raise(SIGSTOP);
  });
  ASSERT_TRUE(program.stops());
  const Ticket kept = commit(open(), "kept");
  std::map<std::string, std::string> image;
  for (const std::string& file : {path_, path_ + "-commits", path_ + "-note"}) image[file] = read_file(file);
  for (const auto& entry : fs::directory_iterator("/proc/" + std::to_string(program.id()) + "/fd")) {
    if (fs::read_symlink(entry).string().starts_with("/memfd:"))
      image[entry.path()] = read_file(entry.path());
  }

  const TempDir elsewhere;
  Database before = open();
  const Ticket undone = commit(before, "undone");
  before.wait(undone);
  const Point undone_point = before.point_of(undone);
  const uint64_t since = backup(before, elsewhere.file("full"), {.pace = full_speed}).next_since;
  before.close();
  for (const auto& [file, bytes] : image) overwrite(file, 0, bytes);
  calls.date_shift = GetParam().date_step;

  Database after = open();
  const Ticket other = commit(after, "other");
  ASSERT_EQ(after.point_of(other).number, undone_point.number);
  const Ticket later = commit(after, "later");
  after.wait(later);
  ASSERT_FALSE(contents_of(after.snapshot())["t"].contains("undone"));
  // A token has only a part of the nonce, which may be the same by chance.
  const auto differs_in = [&](int bits) {
    const uint64_t tag = Database::State::engine_behind(after).handle().log().region()->history.epoch.load();
    const auto part = [&](Point point) {
      return part_of_nonce(static_cast<tree::Nonce>(point.epoch ^ tag), bits);
    };
    return GetParam().date_step != 0 ||
           std::ranges::none_of(std::array{kept, other, later}, [&](Ticket ticket) {
             return part(after.point_of(ticket)) == part(undone_point);
           });
  };
  const bool tickets_differ = differs_in(16), backups_differ = differs_in(10);
  const auto expect_undone = [&](Database& database) {
    if (tickets_differ) {
      EXPECT_THAT([&] { database.wait({undone.token}); }, FailsWith(Errc::outcome_unknown, "not recovered"));
    }
    EXPECT_FALSE(database.holds(undone_point));
    for (const Ticket ticket : {kept, other}) EXPECT_TRUE(database.poll({ticket.token}));
  };
  const auto expect_no_increment = [&] {
    if (!backups_differ) return;
    EXPECT_THAT([&] { backup(after, elsewhere.file("next"), {.since = since}); },
                FailsWith(Errc::invalid_argument, "older copy"));
  };
  expect_undone(after);
  expect_no_increment();

  after.close();
  program.kill();
  after = open();
  expect_undone(after);
  expect_no_increment();
  backup(after, elsewhere.file("new"), {.pace = full_speed});
  restore({elsewhere.file("new")}, elsewhere.file("restored"));
  Database restored = Database::open(elsewhere.file("restored"));
  expect_undone(restored);
  EXPECT_EQ(restored.snapshot().point(), after.snapshot().point());
}

TEST_F(Rollback, OldNoncesAreForgottenAndTheirNamesStayGood) {
  Database database = open();
  const TempDir elsewhere;
  const Ticket first = commit(database, "key");
  database.wait(first);
  const Point point = database.point_of(first);
  const uint64_t since = backup(database, elsewhere.file("full"), {.pace = full_speed}).next_since;
  const Point other_nonce{point.epoch ^ 0x5a5a5a, point.number};
  EXPECT_FALSE(database.holds(other_nonce));
  const auto pages_after_more = [&] {
    for (int count = 0; count < 1200; ++count) commit(database, "key");
    database.checkpoint();
    Handle& handle = Database::State::engine_behind(database).handle();
    const Handle::LanePtr lane = handle.lane();
    lane->pin(Start::durable);
    EXPECT_EQ(tree::nonce_of(*lane, point.number), std::nullopt);
    return tree::page_count(*lane);
  };
  const uint32_t pages = pages_after_more();
  EXPECT_LE(pages_after_more(), pages + 4);
  EXPECT_TRUE(database.poll({first.token}));
  EXPECT_TRUE(database.holds(point));
  backup(database, elsewhere.file("next"), {.since = since, .pace = full_speed});
  EXPECT_NO_THROW(verify_backups({elsewhere.file("full"), elsewhere.file("next")}));
}

// Each commit appends to a page that it has not read, whoever made the last entry, and wherever that is by now.
TEST_F(Rollback, EveryCommitOfSeveralHandlesKeepsItsOwnNonce) {
  std::array handles{open(), open(), open()};
  std::vector<std::pair<Ticket, Point>> names;
  std::set<uint64_t> epochs;
  for (uint64_t count = 0; count < 500; ++count) {
    Database& database = handles.at(count / 2 % handles.size());
    const Ticket ticket = commit(database, key_of(count));
    if (count % 3 == 0) database.wait(ticket);
    if (count % 97 == 0) database.checkpoint();
    if (count % 7 != 0) continue;
    names.emplace_back(ticket, database.point_of(ticket));
    epochs.insert(names.back().second.epoch);
  }
  EXPECT_GE(epochs.size(), names.size() - 1);  // two may agree by chance
  for (Database& database : handles) database.close();
  Database database = open();
  expect_sound(database);
  for (const auto& [ticket, point] : names) {
    EXPECT_EQ(database.point_of({ticket.token}), point);
    EXPECT_FALSE(database.holds({point.epoch ^ 0x5a5a5a, point.number}));
  }
}

TEST(Tokens, NameTheirCommitWhateverItsNumberAndNonce) {
  constexpr uint64_t tag = 0xfedc'ba98'7654'3210;
  for (int width = 0; width < 50; ++width) {
    const CommitNumber commit = (CommitNumber{1} << width) + 1;
    for (const tree::Nonce nonce : {0U, 1U, 0xffffU, 0xff'ffffU})
      EXPECT_EQ(commit_in_token(token_of({tag, commit}, nonce), tag), commit);
  }
  EXPECT_EQ(token_of({tag, 7}, 0),
            token_bit | (tag + 7) % token_ring << 1 | 1);  // as earlier releases made it
}

TEST_F(Rollback, AClockThatIsOnlySetLosesNoTicketAndNoBackup) {
  const TempDir elsewhere;
  std::vector<Ticket> tickets;
  std::vector<fs::path> backups;
  std::set<uint64_t> tags;
  Database database = open();
  for (uint64_t step = 0, since = 0; step < 6; ++step) {
    calls.date_shift = step % 2 == 0 ? 0 : -60;
    tickets.push_back(commit(database, key_of(step)));
    tags.insert(database.point_of(tickets.back()).epoch >> tree::nonce_bits);
    if (step % 3 != 2) continue;
    database.wait(tickets.back());
    EXPECT_EQ(database.snapshot().point(), database.point_of(tickets.back()));
    backups.emplace_back(elsewhere.file(std::to_string(step)));
    since = backup(database, backups.back(), {.since = since, .pace = full_speed}).next_since;
  }
  EXPECT_EQ(tags.size(), tickets.size());
  EXPECT_NO_THROW(verify_backups(backups));
  for (int session = 0; session < 2; ++session) {
    for (const Ticket ticket : tickets) {
      EXPECT_TRUE(database.poll({ticket.token}));
      EXPECT_TRUE(database.holds(database.point_of(ticket)));
    }
    database.close();
    database = open();
  }
}

// As when one of them runs under libfaketime.
TEST_F(Rollback, ProgramsThatDisagreeOnTheDateDoNotBeginAnEpochWithEachCommit) {
  const Database first = open(), second = open();
  std::set<uint64_t> tags;
  for (int turn = 0; turn < 40; ++turn) {
    calls.date_shift = turn % 2 == 0 ? 0 : 3600;
    tags.insert(tag_of_commit(turn % 2 == 0 ? first : second));
  }
  EXPECT_LT(tags.size(), 10U);
}

// Linux sends no device event with a new generation. The session's notes are made to say that the last reseed is news.
TEST_F(Rollback, AReseedThatComesTooSoonAfterTheLastBeginsAnEpoch) {
  const platform::Nanos lately = platform::uptime() - platform::second;
  if (platform::ReseedCounter().read() == 0 || !platform::are_too_many_reseeds(2, lately, lately))
    GTEST_SKIP() << "this machine shows no reseeds, or has only just started";
  Database database = open();
  HistoryState& state = Database::State::engine_behind(database).handle().log().region()->history;
  for (int round = 0; round < 3; ++round) {  // since another program's device event could do the same
    const uint64_t tag = tag_of_commit(database);
    state.reseeded_at.store(platform::uptime());
    state.reseeds.store(state.reseeds.load() - 1);
    EXPECT_NE(tag_of_commit(database), tag);
  }
}

// The kernel's own come at these seconds, and the watch looks at the start of each second unless it sleeps.
std::vector<int> signs_among(std::multiset<int> reseeds, int sleeps_from = 0, int sleeps_to = 0) {
  reseeds.insert({1, 2, 3, 4, 6, 9, 13, 19, 28, 42, 63, 94, 141, 201, 263, 323, 386, 446, 506});
  platform::ReseedWatch watch;
  std::vector<int> signs;
  for (int now = 0; now < 560; ++now) {
    if (sleeps_from <= now && now < sleeps_to) continue;
    const auto count = static_cast<uint64_t>(1 + std::distance(reseeds.begin(), reseeds.upper_bound(now)));
    if (watch.note(count, now * platform::second, now * platform::second)) signs.push_back(now);
  }
  return signs;
}

TEST(VmGeneration, TheKernelsOwnReseedsAreNoSignHoweverLateTheyAreSeen) {
  for (int from = 0; from < 400; from += 7) {
    for (int to = from; to < 560; to += 11)
      ASSERT_THAT(signs_among({}, from, to), testing::IsEmpty()) << from << " " << to;
  }
}

TEST(VmGeneration, AnyOtherReseedIsASignAtOnceOrWithTheKernelsNext) {
  for (int at = 201; at < 263; ++at) {
    const std::vector<int> signs = signs_among({at});
    ASSERT_FALSE(signs.empty()) << at;
    EXPECT_EQ(signs.front(), at < 259 ? at : 263);
  }
}

// It comes from a structure that the kernel does not promise to keep, where a random word would be a wrong guess.
TEST(VmGeneration, TheCountOfReseedsIsTheSameForAllWhoAsk) {
  std::vector<platform::ReseedCounter> counters(200);  // so some lie across the end of a page
  const uint64_t first = counters[0].read();
  if (first == 0) GTEST_SKIP() << "this machine shows none";
  for (platform::ReseedCounter& counter : counters) {
    const uint64_t count = counter.read();
    EXPECT_GE(count, first);
    EXPECT_LE(count, counters[0].read());
  }
}

}  // namespace
}  // namespace wharf::test
