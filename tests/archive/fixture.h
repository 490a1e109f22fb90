// A small database, its archive, and every state that it has had, through the programs that users run.
#pragma once

#include <gmock/gmock.h>

#include "fleet.h"

namespace wharf::archive::test {

using namespace cluster::test;
using testing::HasSubstr;
using testing::Not;
using wharf::test::Process;
using wharf::test::TempDir;
namespace fs = std::filesystem;

// Runs `wharf`, and returns its output.
std::string expect_command(const Words& words, int status, const std::string& says = "");

struct State {
  explicit State(Database& database);

  std::string time;  // at which nothing was being committed
  std::string point;
  std::string bare_point;  // with no nonce
  Position position;
  uint64_t rows;  // their digest
};

// wharf-relay with --archive. It is killed with this object.
class Relay {
 public:
  Relay(const std::string& database, const std::string& place, const Words& options = {});
  ~Relay();  // prints its log if the test has failed

  void signal(int number) const { process_.signal(number); }
  void stop();
  std::string log() const { return file_text(directory_.file("log")); }

 private:
  TempDir directory_;
  Process process_;
};

class Archive : public testing::Test {
 protected:
  Database& database();
  State write(int count = 1);
  void await_status(const std::string& says, int status) const;
  void await_archived() const;  // all that there is, with a base under it
  void take_base() const { expect_command({"archive", "base", path_, place_}, 0, "took a base"); }

  Words restoring(const std::string& until) const;
  void expect_restores(const std::string& until, const State& state) const;
  void expect_restores(const State& state) const;  // by its time and by its point
  std::vector<std::string> files_in(const std::string& folder) const;

  TempDir directory_;
  std::string path_ = directory_.file("port.db");
  std::string place_ = directory_.file("archive");
  std::string restored_ = directory_.file("restored.db");
  Words restore_options_;
  Workload workload_{1};
  std::optional<Database> database_;
};

void spoil(const std::string& file);

}  // namespace wharf::archive::test
