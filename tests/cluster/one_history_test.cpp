// No host answers or confirms by itself, and no slip of the operator's starts a second history.
#include <fstream>

#include "files/quorum_file.h"
#include "fleet.h"
#include "host/glance.h"
#include "host/real_engine.h"
#include "host/state_directory.h"
#include "net/tls.h"
#include "refusals.h"
#include "tree/nonces.h"

namespace wharf::cluster::test {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::Not;

std::optional<Errc> error_of_a_write(const Site& host) try {
  Database::open(host.path(), {.timeout = 500ms}).update([](Transaction& each) {
    each.put(each.create_table("stray"), "k", "v");
  });
  return std::nullopt;
} catch (const Error& error) {
  return error.code();
}

fs::path folder_of(const Site& host) {
  return fs::path(host.path()).parent_path();
}

class OneHistory : public testing::Test {
 protected:
  OneHistory() {
    create_small(a_.path()).table("rows");
    for (Site* host : {&a_, &b_, &c_})
      host->relay_options = {"--join", a_.address() + "," + b_.address() + "," + c_.address()};
  }

  void init_quorum() {
    a_.expect_command({"init", "--key-out", key_, "--etcd", etcd_.emplace().options().endpoints.front()}, 0,
                      "");
  }
  void start_all(const std::string& status) {
    for (Site* host : {&a_, &b_, &c_}) host->start();
    for (Site* host : {&c_, &b_, &a_}) host->await_status(0, status);
  }
  // With every relay stopped.
  void shrink_to_a() {
    for (Site* host : {&a_, &b_}) host->start();
    await("two voters", [&] { return a_.command({"status"}).output.find("voters    a, b") != Name::npos; });
    a_.expect_command({"remove", "b"}, 0, "has left");
    for (Site* host : {&a_, &b_}) host->stop();
  }
  void expect_program_to_stop_after(const std::function<void()>& fault, bool runs_again = false) {
    init_quorum();
    start_all("voters    a, b, c");
    const std::string log = directory_.file("program");
    const char* script = R"(trap 'echo stopped >"$0"; exit' TERM; echo runs >"$0"; sleep 250 & wait)";
    const wharf::test::Process command([&] {
      execute({WHARF_COMMAND, "cluster", "run", a_.path(), "--", "sh", "-c", script, log});
    });
    const auto runs = [&] {
      return a_.command({"switch", "--to", "a"}).status == 0 && file_text(log) == "runs\n";
    };
    await("the program to run", runs);
    fault();
    await("the program to stop", [&] { return file_text(log) == "stopped\n"; });
    if (runs_again) await("the program to run again", runs);
  }
  void take_image() const {
    fs::remove(folder_of(a_) / ".yard.db-door");  // a socket cannot be copied
    fs::copy(folder_of(a_), directory_.file("image"), fs::copy_options::recursive);
  }
  void put_back_image() const {
    fs::remove_all(folder_of(a_));
    fs::copy(directory_.file("image"), folder_of(a_), fs::copy_options::recursive);
  }

  std::optional<EtcdServer> etcd_;
  wharf::test::TempDir directory_;
  std::string key_ = directory_.file("key");
  Site a_{"a", key_};
  Site b_{"b", key_};
  Site c_{"c", key_};
};

// That is how a machine that was rolled back with its memory finds its links.
TEST_F(OneHistory, APrimaryThatLosesALinkBeginsATermAndKeepsItsTickets) {
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "is a primary now");
  a_.expect_command({"remove", c_.address()}, 0, "forgotten");
  a_.start();
  b_.start();
  b_.await_log("copied the database");
  Database database = a_.open();
  const auto commit = [&] {
    return database.update_deferred([](Transaction& each) { each.add(each.create_table("rows"), "n", 1); });
  };
  const Ticket before = commit();
  b_.kill();
  Ticket after;
  await("a new epoch", [&] {
    return !tree::is_same_epoch(database.point_of(after = commit()).epoch, database.point_of(before).epoch);
  });
  b_.start();
  for (const Ticket ticket : {before, after}) EXPECT_NO_THROW(b_.open().wait({ticket.token}));
}

TEST_F(OneHistory, InitHasNoDefaultKind) {
  a_.expect_command({"init", "--key-out", key_}, 2, "--lagging");
  a_.expect_command({"status"}, 2, "is in no cluster");
  EXPECT_FALSE(fs::exists(key_));
}

TEST_F(OneHistory, AnInitThatFailsLeavesNothing) {
  const Port silent;
  b_.expect_command({"init", "--key-out", key_, "--etcd", "http://" + silent.address()}, 2, "etcd at");
  b_.expect_command({"init", "--key-out", directory_.file("missing/key"), "--lagging"}, 2, "key file");
  EXPECT_TRUE(fs::is_empty(folder_of(b_)));
  EXPECT_FALSE(fs::exists(key_));
}

TEST_F(OneHistory, AMachineFromBeforeItsQuorumTakesNoCommitIfItsEnvironmentDemandsOne) {
  const auto demanding = [](const Site& host, const char* names, const char* timeout) {
    return run({"env", std::string("WHARF_REQUIRE_QUORUM=") + names, WHARF_COMMAND, "put", host.path(), "t",
                "k", "v", "--timeout", timeout});
  };
  take_image();
  init_quorum();
  start_all("voters    a, b, c");
  a_.kill();
  remove_outer_marks(a_.path(), nullptr);
  put_back_image();
  for (const char* names : {"1", "yard.db", "other.db:/elsewhere/yard.db"})
    EXPECT_THAT(demanding(a_, names, "0.1").output, HasSubstr("these files are in no quorum"));
  const Site empty("d", key_);
  EXPECT_THAT(demanding(empty, "yard.db", "0.1").output, HasSubstr("there is no database yet"));
  EXPECT_EQ(demanding(empty, "other.db", "120").status, 0);

  a_.start();
  a_.await_status(0, "voters    a, b, c");
  await("a commit", [&] {
    return a_.command({"switch", "--to", "a"}).status == 0 && demanding(a_, "1", "120").status == 0;
  });
}

TEST_F(OneHistory, ANewQuorumHoldsCommitsUntilASecondHostVotes) {
  init_quorum();
  a_.start();
  a_.await_status(1, "role      primary");
  ASSERT_EQ(error_of_a_write(a_), Errc::busy);
  a_.await_status(1, "the quorum is not in effect");
  b_.start();
  await("a commit",
        [&] { return !error_of_a_write(a_) || (fs::exists(b_.path()) && !error_of_a_write(b_)); });
}

TEST_F(OneHistory, NobodyCreatesADatabaseBesideARelayThatAwaitsItsCopy) {
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "");
  b_.start();
  b_.await_status(1, "not yet copied");
  EXPECT_EQ(error_of_a_write(b_), Errc::not_found);
  b_.expect_command({"init", "--lagging"}, 1, "belongs to a cluster");
  EXPECT_FALSE(fs::exists(b_.path()));
}

TEST_F(OneHistory, AFolderThatWasPutBackOrEmptiedTakesNoCommit) {
  take_image();
  init_quorum();
  put_back_image();
  EXPECT_EQ(error_of_a_write(a_), Errc::busy);
  a_.remove_database();
  EXPECT_EQ(error_of_a_write(a_), Errc::not_found);
}

TEST_F(OneHistory, AFolderFromJustAfterInitFoundsNothingInAnEmptyEtcd) {
  init_quorum();
  const EtcdServer empty;
  a_.relay_options = {"--etcd", empty.options().endpoints.front()};
  a_.start();
  a_.await_status(1, "etcd has no record");
  a_.expect_command({"status"}, 1, "role      standby");
}

TEST_F(OneHistory, OneEndpointsWordThatThereIsNoRecordProvesNothing) {
  const EtcdServer empty;
  Etcd(etcd_.emplace().options(), "yard").create(Record::found("a", "here", {}));
  EtcdOptions both = empty.options();
  both.endpoints.push_back(etcd_->options().endpoints.front());
  EXPECT_TRUE(Etcd(both, "yard").find());
  etcd_->kill();
  EXPECT_THROW(Etcd(both, "yard").find(), Refused);
}

TEST_F(OneHistory, AHostThatIsCutOffCannotOustASoundQuorumAndOneThatWasRemovedStaysOut) {
  init_quorum();
  start_all("voters    a, b, c");
  a_.expect_command({"remove", "c"}, 0, "has left");
  c_.stop();
  c_.start();
  c_.await_status(1, "'c' was removed from the cluster");
  c_.expect_command({"promote", "--accept-loss"}, 2, "can still elect");
}

TEST_F(OneHistory, ARemovedHostLosesItsOuterMarksAndJoinsAgainWithAnEmptyFolder) {
  init_quorum();
  start_all("voters    a, b, c");
  const auto has_outer_marks = [&] {
    fs::remove(quorum_file_path(c_.path()).text());
    return read_quorum_file(c_.path(), nullptr).has_value();
  };
  c_.stop();
  a_.expect_command({"remove", "c"}, 0, "has left");
  c_.start();
  c_.await_status(1, "'c' was removed from the cluster");
  await("the marks to go", [&] { return !has_outer_marks(); });
  c_.stop();
  EXPECT_FALSE(has_outer_marks());
  c_.remove_database();
  c_.start();
  c_.await_status(0, "voters    a, b, c");
}

TEST_F(OneHistory, ARemovedHostCannotLeaveInThePlaceOfALaterQuorumsFounder) {
  init_quorum();
  shrink_to_a();
  a_.expect_command({"leave"}, 0, "in no cluster");
  a_.expect_command({"init", "--etcd", etcd_.value().options().endpoints.front()}, 0, "");
  b_.expect_command({"leave"}, 2, "does not have the commit");
  a_.expect_command({"leave"}, 0, "in no cluster");
}

TEST_F(OneHistory, OldMarksGiveWayOnlyToFilesFromAfterTheirQuorum) {
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "");
  const Words lagging = a_.relay_options;
  const auto form_quorum_and_leave = [&] {
    a_.relay_options.insert(a_.relay_options.end(), {"--etcd", etcd_.value().options().endpoints.front()});
    for (Site* host : {&a_, &b_, &c_}) host->start();
    for (Site* host : {&c_, &b_, &a_}) host->await_status(0, "voters    a, b, c");
    await("the epoch marks", [&] {
      return read_epoch_mark(platform::File::open(c_.path(), platform::Access::read).value()).has_value();
    });
    c_.stop();
    for (const char* name : {"c", "b"}) a_.expect_command({"remove", name}, 0, "has left");
    for (Site* host : {&a_, &b_}) host->stop();
    a_.expect_command({"leave"}, 0, "in no cluster");
    a_.relay_options = lagging;
  };
  const auto copy_to_c = [&] {
    for (Site* host : {&b_, &c_}) {
      fs::remove_all(folder_of(*host));
      fs::create_directory(folder_of(*host));
    }
    for (Site* host : {&a_, &c_}) host->start();
    await("a copy", [&] { return has_database_at(c_.path()); });
    await("the relay to open it", [&] {
      return c_.command({"status", "--json"}).output.find("\"running\"") != Name::npos;
    });
    for (Site* host : {&a_, &c_}) host->stop();
  };
  etcd_.emplace();
  form_quorum_and_leave();
  a_.expect_command({"init", "--lagging"}, 0, "");
  a_.relay_options = {"--join", c_.address()};
  copy_to_c();
  ASSERT_FALSE(glance_at(c_.path()).by_quorum);

  take_image();
  form_quorum_and_leave();
  put_back_image();
  a_.expect_command({"remove", "c"}, 0, "forgotten");  // whose empty disk would keep it shut
  a_.expect_command({"remove", b_.address()}, 0, "forgotten");
  copy_to_c();
  EXPECT_TRUE(glance_at(c_.path()).by_quorum);
}

TEST_F(OneHistory, MarksWithNoTermGiveWayToAFirstCopyFromALaggingPrimary) {
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "");
  a_.expect_command({"remove", b_.address()}, 0, "forgotten");
  create_small(c_.path()).table("rows");
  write_outer_marks(platform::File::open(c_.path(), platform::Access::read).value(),
                    std::stoull(glance_at(a_.path()).database, nullptr, 16), true);
  c_.remove_database();
  for (Site* host : {&a_, &c_}) host->start();
  c_.await_status(0, "following");
  EXPECT_FALSE(glance_at(c_.path()).by_quorum);
}

TEST_F(OneHistory, TheLastMemberCannotLeaveWithAnOldDisk) {
  init_quorum();
  a_.start();
  a_.await_status(1, "role      primary");
  a_.stop();
  take_image();
  shrink_to_a();
  put_back_image();
  a_.expect_command({"leave"}, 2, "does not have the commit");
  ASSERT_FALSE(HasFailure());
  a_.start();
  await("a promotion", [&] { return a_.command({"promote", "--accept-loss"}).status == 0; });
  a_.stop();
  a_.expect_command({"leave"}, 0, "in no cluster");
}

TEST_F(OneHistory, ARelayThatStartsWaitsForACommandThatHasTakenItsPlace) {
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "");
  {
    StateDirectory command(a_.path());
    wharf::test::Process holder([&] {
      if (command.try_lock()) std::ofstream(directory_.file("locked")).close();
      pause();
    });
    await("the lock", [&] { return fs::exists(directory_.file("locked")); });
    a_.start();
    a_.await_log("waits for a command");
  }
  a_.await_log("listens on");
}

TEST_F(OneHistory, TheStatusTellsOfAnEtcdThatIsOutOfSpace) {
  ASSERT_EQ(setenv("ETCD_QUOTA_BACKEND_BYTES", "1000000", 1), 0);
  init_quorum();
  unsetenv("ETCD_QUOTA_BACKEND_BYTES");
  start_all("voters    a, b, c");
  const Record large = Record::found("a", std::string(100'000, 'x'), {});
  const auto fill = [&] {
    for (int key = 0; key < 1000; ++key) Etcd(etcd_.value().options(), std::to_string(key)).create(large);
  };
  ASSERT_THROW(fill(), Refused);
  b_.await_status(1, "space exceeded");
}

TEST_F(OneHistory, TheStatusShowsACommitThatIsStoredAndNotKnownToBeConfirmed) {
  init_quorum();
  const uint64_t term = a_.open().role().epoch + 7;
  uint64_t stored = 0;
  {
    RealEngine engine(a_.path(), a_.state_dir());
    stored = engine.begin_term(term).number;
    await("a sync", [&] { return engine.durable() == stored; });
  }
  a_.expect_command({"status"}, 1, "at commit " + std::to_string(stored - 1));
  a_.expect_command({"status"}, 1, concat("stored    epoch ", term, ", commit ", stored));
}

TEST_F(OneHistory, APrimaryThatReturnsYieldsToAHostThatMissedItsPromotion) {
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "");
  start_all("following");
  for (Site* host : {&a_, &b_, &c_}) host->stop();
  for (int move = 0; move < 2; ++move) {
    a_.expect_command({"demote"}, 0, "");
    a_.expect_command({"promote", "--accept-loss"}, 0, "");
  }
  c_.start();
  c_.await_status(1, "has no link");
  c_.expect_command({"promote", "--accept-loss"}, 0, "");
  a_.start();
  a_.await_status(1, "role      standby");
  c_.await_status(1, "role      primary");
}

TEST_F(OneHistory, FilesFromJustBeforeInitAreComparedPageByPage) {
  take_image();
  init_quorum();
  fs::copy(directory_.file("image"), folder_of(b_), fs::copy_options::recursive);
  a_.start();
  a_.await_status(1, "role      primary");
  b_.relay_options = {"--etcd", etcd_.value().options().endpoints.front()};
  b_.start();
  b_.await_status(1, "voters    a, b");
  EXPECT_GE(a_.times_logged("a copy of every page"), 1U);
}

TEST_F(OneHistory, OtherUsersCanNeitherSeeEtcdsPasswordNorLockTheRelaysFolder) {
  init_quorum();
  std::string url = etcd_.value().options().endpoints.front();
  a_.relay_options = {"--etcd", url.insert(url.find("//") + 2, "yard:secret@")};
  etcd_->kill();
  a_.start();
  a_.await_status(1, "etcd at");
  EXPECT_THAT(a_.command({"status"}).output, Not(HasSubstr("secret")));
  EXPECT_EQ(a_.times_logged("secret"), 0U);
  for (const std::string& path : {a_.state_dir(), a_.state_dir() + "/host"})
    EXPECT_EQ(fs::status(path).permissions() & (fs::perms::group_read | fs::perms::others_read),
              fs::perms::none);
}

TEST_F(OneHistory, AVolumeThatWasPutBackOrEmptiedTakesNoCommit) {
  const fs::path volume = directory_.file("volume");
  const std::string path = volume / "wharf" / "yard.db";
  const auto put = [&] { return run({WHARF_COMMAND, "put", path, "t", "k", "v", "--timeout", "0.2"}); };
  fs::create_directories(volume / "wharf");
  create_small(path).table("rows");
  fs::copy(volume, directory_.file("image"), fs::copy_options::recursive);
  const std::string url = etcd_.emplace().options().endpoints.front();
  ASSERT_EQ(run({WHARF_COMMAND, "cluster", "init", path, "--etcd", url}).status, 0);
  fs::remove_all(volume);
  fs::rename(directory_.file("image"), volume);
  EXPECT_THAT(put().output, HasSubstr("files from before that quorum"));
  fs::remove_all(volume);
  fs::create_directories(volume / "wharf");
  EXPECT_THAT(put().output, HasSubstr("has no database until"));
  remove_outer_marks(path, nullptr);
}

TEST_F(OneHistory, ALaggingStandbysEmptiedFolderTakesNoCommitAndAnEmptyFileThereStopsNoCopy) {
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "");
  start_all("following");
  b_.stop();
  fs::remove_all(folder_of(b_));
  fs::create_directory(folder_of(b_));
  ASSERT_EQ(error_of_a_write(b_), Errc::not_found);
  std::ofstream(b_.path()).close();
  b_.start();
  b_.await_status(0, "following");
}

TEST_F(OneHistory, ALaggingHostsFolderFromBeforeInitTakesNoCommitAndFoundsNoCluster) {
  take_image();
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "");
  start_all("following");
  a_.stop();
  put_back_image();
  EXPECT_EQ(error_of_a_write(a_), Errc::incompatible);
  EXPECT_THAT(a_.command({"init", "--lagging"}).output, HasSubstr("holds files that are no part of that"));
  EXPECT_THAT(a_.run_relay().output, HasSubstr("holds files that are no part of that"));
}

TEST_F(OneHistory, APrimaryThatIsPromotedAgainOutranksTheHostThatHadReplacedIt) {
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "");
  start_all("following");
  b_.stop();
  b_.promote_while_cut_off();
  a_.expect_command({"promote", "--accept-loss"}, 0, "");
  const uint64_t term = a_.open().role().epoch;
  ASSERT_GT(term, b_.open().role().epoch);
  c_.await_status(0, "epoch " + std::to_string(term));
  b_.start();
  b_.await_status(1, "role      standby");
  EXPECT_EQ(a_.open().role().role, wharf::Role::primary);
}

TEST_F(OneHistory, TermsGoOnRisingAfterLeaveAndInit) {
  a_.expect_command({"init", "--lagging"}, 0, "");
  a_.expect_command({"promote", "--accept-loss"}, 0, "");
  const uint64_t before = a_.open().role().epoch;
  a_.expect_command({"leave"}, 0, "");
  a_.expect_command({"init", "--lagging"}, 0, "");
  EXPECT_GT(a_.open().role().epoch, before);
}

TEST_F(OneHistory, APrimaryThatWasReplacedFoundsNoQuorum) {
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "");
  start_all("following");
  a_.stop();
  await("a promotion", [&] { return b_.command({"promote", "--accept-loss"}).status == 0; });
  a_.relay_options.insert(a_.relay_options.end(), {"--etcd", etcd_.emplace().options().endpoints.front()});
  a_.start();
  a_.await_status(1, "primary   b");
  a_.await_status(1, "following");
  a_.await_status(1, "start the primary's relay with --etcd");
}

TEST_F(OneHistory, TheMarkOfAnEmptiedFoldersOwnerCountsForOtherUsers) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can give files away";
  constexpr uid_t owner = 4321;
  for (const fs::path& path : {folder_of(a_), fs::path(a_.path())})
    ASSERT_EQ(chown(path.c_str(), owner, owner), 0);
  write_outer_marks(platform::File::open(a_.path(), platform::Access::read).value(), 1, true);
  a_.remove_database();
  EXPECT_EQ(error_of_a_write(a_), Errc::not_found);
}

TEST_F(OneHistory, EveryStatusTellsOfADiskThatTakesNoWritesAndThePrimaryMovesOffIt) {
  init_quorum();
  start_all("voters    a, b, c");
  a_.expect_command({"switch", "--to", "a"}, 0, "");
  await("the probe's name to be taken", [&] {
    std::error_code error;
    fs::remove(a_.state_dir() + "/probe");
    return fs::create_directory(a_.state_dir() + "/probe", error);
  });
  b_.await_status(1, "'a' has a disk that takes no writes");
  a_.await_status(1, "role      standby");
}

TEST_F(OneHistory, AStandbysStatusTellsOfAVoterThatItCannotReach) {
  init_quorum();
  start_all("voters    a, b, c");
  b_.stop();
  c_.await_status(1, "this host is not linked to 'b'");
  a_.await_status(1, "'c' is not linked to 'b'");
}

TEST_F(OneHistory, AFirstCopyAndTheRelaysFilesAreNoMoreOpenThanThePrimarysDatabase) {
  const mode_t before = umask(022);
  ASSERT_EQ(chmod(a_.path().c_str(), 0640), 0);
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "");
  start_all("following");
  umask(before);
  EXPECT_EQ(fs::status(b_.path()).permissions(), fs::perms(0640));
  for (const fs::directory_entry& entry : fs::directory_iterator(a_.state_dir())) {
    std::error_code error;  // since a note may be renamed meanwhile
    const fs::perms rights = entry.status(error).permissions();
    EXPECT_TRUE(error || (rights & fs::perms::others_all) == fs::perms::none) << entry;
  }
}

TEST_F(OneHistory, AMembersMarksFollowAChmod) {
  ASSERT_EQ(chmod(a_.path().c_str(), 0600), 0);
  init_quorum();
  a_.start();
  a_.await_status(1, "role      primary");
  ASSERT_EQ(chmod(a_.path().c_str(), 0660), 0);
  await("the quorum file to follow",
        [&] { return fs::status(quorum_file_path(a_.path()).text()).permissions() == fs::perms(0640); });
}

TEST_F(OneHistory, RootWritesNoKeyThroughAUsersLink) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can give files away";
  const std::string link = directory_.file("link");
  fs::create_directory_symlink(folder_of(b_), link);
  ASSERT_EQ(lchown(link.c_str(), 4321, 4321), 0);
  a_.expect_command({"init", "--lagging", "--key-out", link + "/key"}, 2, "cannot create the key file");
  EXPECT_FALSE(fs::exists(folder_of(b_) / "key"));
}

TEST_F(OneHistory, AProgramIsStoppedOnAPrimaryWhoseRelayHasDied) {
  expect_program_to_stop_after([&] { a_.kill(); });
}

TEST_F(OneHistory, AProgramRunsAgainOnAPrimaryWhoseFilesWereReplaced) {
  const auto replace_files = [&] {
    a_.kill();
    std::this_thread::sleep_for(2s);  // by when the command is waiting for the dead relay's answer
    a_.remove_database();
    a_.start();
  };
  expect_program_to_stop_after(replace_files, /*runs_again=*/true);
}

TEST_F(OneHistory, AProgramRunsAgainOnAPrimaryWhoseFolderWasMovedAway) {
  const auto move_folder = [&] {
    a_.kill();
    fs::rename(folder_of(a_), directory_.file("moved"));
    await("the program to stop", [&] { return file_text(directory_.file("program")) == "stopped\n"; });
    fs::create_directory(folder_of(a_));
    a_.start();
  };
  expect_program_to_stop_after(move_folder, /*runs_again=*/true);
}

// No relay can start beside a handle on the old contents.
TEST_F(OneHistory, AProgramsCommandLetsGoOfAFileThatWasOverwritten) {
  expect_program_to_stop_after([&] {
    a_.stop();
    std::fstream(a_.path(), std::ios::in | std::ios::out) << std::string(4096, 'x');
    await("the command to let go", [&] {
      return !platform::File::open(a_.path(), platform::Access::read)->locked_by_another(0, INT64_MAX);
    });
  });
}

TEST_F(OneHistory, AProgramIsStoppedOnAPrimaryWhoseRelayStaysPaused) {
  std::chrono::steady_clock::time_point replaced_at;
  expect_program_to_stop_after([&] {
    a_.signal_relay(SIGSTOP);
    await("another primary", [&] { return !error_of_a_write(b_) || !error_of_a_write(c_); });
    replaced_at = std::chrono::steady_clock::now();
  });
  EXPECT_LT(std::chrono::steady_clock::now() - replaced_at, 10s);
}

TEST_F(OneHistory, ASwitchToADeadPrimaryFails) {
  init_quorum();
  a_.start();
  a_.await_status(1, "role      primary");
  a_.expect_command({"switch", "--to", "a"}, 0, "is the primary");
  a_.kill();
  EXPECT_EQ(run({WHARF_COMMAND, "cluster", "switch", a_.path(), "--to", "a", "--timeout", "0.2"}).status, 4);
}

// No relay runs, and the test holds the elections in their place.
TEST_F(OneHistory, ASwitchAsksAgainUntilItsHeirHasOpenedAnEpoch) {
  init_quorum();
  Etcd etcd(etcd_.value().options(), glance_at(a_.path()).database);
  const auto elect = [](Record& record, const Name& winner) {
    record.raise_term();
    record.name_primary(winner);
    record.open({.term = record.term, .number = record.opened.number + 1});
  };
  etcd.update([&](Record& record) {
    record = Record::found("a", "a", record.opened);
    for (const char* name : {"b", "c"}) record.add(name, name);
    record.voters = {"a", "b", "c"};
    elect(record, "a");
  });
  const std::string output = directory_.file("output");
  wharf::test::Process command([&] {
    execute_into(output, {WHARF_COMMAND, "cluster", "switch", a_.path(), "--to", "b", "--timeout", "120"});
  });
  const auto once_asked = [&](const std::function<void(Record&)>& change) {
    await("the command to ask for b", [&] { return etcd.read().record.preferred == "b"; });
    etcd.update(change);
  };
  once_asked([&](Record& record) { elect(record, "c"); });
  once_asked([&](Record& record) {
    record.raise_term();
    record.name_primary("b");  // which is replaced before it opens
    elect(record, "a");
  });
  once_asked([&](Record& record) { elect(record, "b"); });
  command.join();
  EXPECT_EQ(command.wait_status(), 0);
  EXPECT_THAT(file_text(output), HasSubstr("'b' is the primary"));
  EXPECT_EQ(etcd.read().record.preferred, "");
}

TEST_F(OneHistory, PromoteIsRefusedWhileTheWinnersWaitForAPreferredHost) {
  for (Site* host : {&a_, &b_, &c_})
    host->relay_options.insert(host->relay_options.end(), {"--failover-after", "3600"});
  init_quorum();
  start_all("voters    a, b, c");
  Etcd etcd(etcd_.value().options(), glance_at(a_.path()).database);
  c_.stop();
  c_.start_cut_off(etcd_.value().options().endpoints.front());
  c_.await_status(1, "must reach etcd and another member");
  etcd.update([](Record& record) { record.switch_to("c"); });
  EXPECT_THAT(run({WHARF_COMMAND, "cluster", "promote", c_.path(), "--accept-loss"}).output,
              HasSubstr("can still elect"));
}

TEST_F(OneHistory, ALagFromBeforeTheRelaysStartIsNotKnown) {
  Database database = a_.open();
  database.update(
      [](Transaction& each) { each.put(each.create_table("large"), "k", std::string(4 << 20, 'v')); });
  a_.expect_command({"init", "--lagging", "--key-out", key_}, 0, "");
  a_.relay_options = {"--copy-rate", "1000"};
  a_.start();
  b_.start();
  b_.await_status(1, "copying");
  EXPECT_THAT(b_.command({"status", "--json"}).output, HasSubstr("\"lag_seconds\": null"));
}

TEST_F(OneHistory, ADatabaseIsFoundThroughALinkAndNoneThroughOneThatDangles) {
  fs::create_symlink(a_.path(), b_.path());
  EXPECT_TRUE(has_database_at(b_.path()));
  a_.remove_database();
  EXPECT_FALSE(has_database_at(b_.path()));
  EXPECT_FALSE(has_database_at(directory_.file("no-folder/yard.db")));
}

TEST_F(OneHistory, NoDatabaseIsMadeAtAMembersPathThoughEveryMarkedPathHasVanished) {
  const std::array<fs::path, 2> volumes{directory_.file("one"), directory_.file("two")};
  for (const fs::path& volume : volumes) {
    const std::string path = volume / "wharf" / "yard.db";
    fs::create_directories(volume / "wharf");
    create_small(path);
    write_outer_marks(platform::File::open(path, platform::Access::read).value(), getpid(), true);
  }
  const auto put_after_emptying = [](const fs::path& volume) {
    fs::remove_all(volume);
    fs::create_directories(volume / "wharf");
    return run({WHARF_COMMAND, "put", volume / "wharf" / "yard.db", "t", "k", "v"}).status;
  };
  EXPECT_EQ(put_after_emptying(volumes[0]), 1);
  EXPECT_EQ(put_after_emptying(volumes[1]), 1);
  EXPECT_EQ(put_after_emptying(volumes[0]), 1);
  for (const fs::path& volume : volumes) remove_outer_marks((volume / "wharf" / "yard.db").string(), nullptr);
}

}  // namespace
}  // namespace wharf::cluster::test
