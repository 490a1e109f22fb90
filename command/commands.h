// What the commands share.
#pragma once

#include "exit.h"
#include "formats/points.h"
#include "terminal.h"
#include "words.h"

namespace wharf::cli {

// The command line, and the database that it names.
class Program {
 public:
  enum class Use { read, follow, change, create };  // to follow is to read for long, beside writers

  Program();

  // Adds a command whose first argument is the database, unless `with_database` is false. Options are
  // added to the result.
  CLI::App& add(const std::string& name, const std::string& summary, const std::string& examples,
                std::function<Exit()> run, bool with_database = true);
  void add_group(const std::string& name, const std::string& summary);  // for commands such as "feed read"

  const std::string& path() const { return path_; }
  bool uses_socket() const { return !no_socket_; }
  Database open(Use use) const;
  void check_output(const std::string& name) const;  // refuses a file of the database

  int run(int argument_count, char** arguments);

 private:
  using FileId = std::pair<uint64_t, uint64_t>;

  Options options(Use use) const;
  std::optional<FileId> file_at_path() const;
  int run_command(int argument_count, char** arguments);
  bool finish_closing() const;

  CLI::App app_;
  mutable std::vector<Database> opened_;  // to be closed last, where a failure can be reported
  mutable bool opened_to_write_ = false;
  mutable std::optional<FileId> opened_file_;  // what the path led to then
  std::string path_;
  bool local_reads_ = false;
  bool no_socket_ = false;
  double timeout_seconds_ = 10;
  Exit result_ = success;
};

std::chrono::nanoseconds duration_of(double seconds);
CLI::Validator seconds_check();
CLI::Validator whole_number_check();
CLI::Validator path_check();
Table existing_table(const Program& program, Snapshot& snapshot, const std::string& name);

void add_row_commands(Program& program);
void add_sqlite_commands(Program& program);
void add_sql_command(Program& program);
void add_dump_command(Program& program);
void add_load_command(Program& program);
void add_status_commands(Program& program);
void add_doctor_command(Program& program);
void add_maintenance_commands(Program& program);
void add_history_commands(Program& program);
void add_feed_commands(Program& program);
void add_relay_commands(Program& program);
bool is_relay_command(std::span<char*> words);
Exit become_relay_command(char** arguments);  // returns only if it cannot

}  // namespace wharf::cli
