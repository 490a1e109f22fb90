#include <fstream>

#include "archive/pipeline.h"
#include "archive/store.h"
#include "s3_server.h"

namespace wharf::archive::test {
namespace {

class S3 : public Archive {
 protected:
  void SetUp() override {
    if (!S3Server::is_installed())
      GTEST_SKIP() << "it needs SeaweedFS; run scripts/setup-s3, or set WHARF_S3_SERVER to its program, weed";
    faults_ = &*server_.emplace().faults;
    place_ = "s3://port/a prefix/with+signs=&é";
  }

  std::optional<S3Server> server_;
  S3Server::Faults* faults_ = nullptr;
};

TEST_F(S3, ArchivesRestoresAndPrunesThroughErrorsSlowAnswersAndAnOutage) {
  faults_->one_in = 3;
  const std::unique_ptr<Store> bucket = open_store({"s3://port"});
  for (int get = 0; get < 60; ++get) ASSERT_EQ(bucket->get("ready"), "yes");

  faults_->one_in = 6;
  write(20);
  Relay relay(path_, place_);
  await_archived();
  std::vector<State> states{write(10), write(10)};
  relay.stop();

  faults_->is_down = true;
  setenv("AWS_MAX_ATTEMPTS", "2", 1);
  std::optional<Relay> impatient(std::in_place, path_, place_);
  unsetenv("AWS_MAX_ATTEMPTS");
  states.push_back(write(10));
  await_status("503 SlowDown", 1);
  faults_->is_down = false;
  await_archived();
  impatient.reset();

  take_base();
  for (const State& state : states) expect_restores(state.time, state);
  expect_command({"archive", "prune", place_, "--keep", "0s"}, 0);
  expect_command(restoring(states[0].time), 1, states[2].point);
  expect_restores("latest", states[2]);
  EXPECT_GT(faults_->count, 8U);
}

TEST_F(S3, ListsPageByPageAndSaysWhatASettingLacks) {
  const std::unique_ptr<Store> store = open_store({place_, server_.value().own_endpoint()});
  std::vector<std::string> names;
  Pipeline<std::string> puts(2, [&](const std::string& name) { names.push_back(name); });
  for (int number = 1000; number < 2010; ++number)
    puts.add(
        [&store, name = concat("many/", number / 100, "/", number)] { return store->put(name, name), name; });
  puts.finish();
  std::vector<std::string> listed;
  for (const Listed& each : open_store({place_})->list("many")) listed.push_back(each.name);
  EXPECT_TRUE(listed == names);
  EXPECT_EQ(faults_->later_pages, 1U);

  const State state = write(5);
  take_base();
  expect_command({"archive", "list", "s3://no-such-bucket/x"}, 1, "NoSuchBucket");
  setenv("AWS_SECRET_ACCESS_KEY", "wrong", 1);
  expect_command(restoring("latest"), 5, "SignatureDoesNotMatch");
  unsetenv("AWS_ACCESS_KEY_ID");
  expect_command(restoring("latest"), 2, "needs credentials");
  for (const char* id : {"\"reader\"", "reader  # checked", "\u00a0reader"}) {
    std::ofstream(std::getenv("AWS_SHARED_CREDENTIALS_FILE"))
        << "[default]\naws_access_key_id = " << id << "\naws_secret_access_key = open\n";
    expect_command(restoring("latest"), 2, "give each value bare");
  }
  std::ofstream(std::getenv("AWS_SHARED_CREDENTIALS_FILE"))
      << "[default]\naws_access_key_id = reader\naws_secret_access_key = open\n[other]\naws_access_key_id = "
         "x\n";
  expect_restores("latest", state);
  expect_command({"archive", "base", path_, place_}, 5, "AccessDenied");
  unsetenv("AWS_ENDPOINT_URL");
  expect_command(restoring("latest"), 2, "needs its server's address");
}

}  // namespace
}  // namespace wharf::archive::test
