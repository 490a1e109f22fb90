// The `wharf` command.
#include <sys/stat.h>
#include <unistd.h>

#include "commands.h"
#include "common/environment.h"
#include "common/label.h"
#include "formats/bytes.h"
#include "wharf/files.h"

namespace wharf::cli {
namespace {

constexpr const char* overview = R"(Examples:
  wharf put port.db ships Aurora "berth 4"
  wharf scan port.db ships --prefix Au
  wharf backup port.db monday.bak
  (mdb_dump old; mdb_dump -a old) | wharf load port.db
Each command has its own --help. All but restore work while others use the database.

Exit codes:
  0  success                                   4  busy or timed out; try again
  1  no such key, table or database            5  no space, no permission or an I/O error
  2  bad arguments or input, or a refusal      6  not a database, or files that do not match
  3  damage was found                          7  the commit may or may not have happened
  8  done, but the close failed: keep DB-commits with DB, and run `wharf checkpoint` once the cause is gone
  9  the feed no longer has what comes next; start again from a snapshot
  130  stopped by Ctrl-C or SIGTERM            141  the reader of its output has gone)";

Exit complain(const std::exception& error, Exit exit) {
  std::fflush(stdout);
  std::fprintf(stderr, "wharf: %s\n", without_controls(error.what()).c_str());
  return exit;
}

// The counts end with the session, so a command that recovered the database may be the only one to see them. A script may
// read both outputs as one, and has `stat` and `check` for this.
void warn_of_a_failing_disk(Database& database) {
  if (isatty(STDERR_FILENO) == 0) return;
  const Stats stats = database.stats();
  if (stats.log_repairs != 0)
    std::fputs("wharf: one copy of the log was damaged, and the other made up for it; check the disk\n",
               stderr);
  if (stats.log_doubts != 0)
    std::fputs("wharf: one copy of the log could not be read past its last commit; check the disk\n", stderr);
}

// What is wrong with a command line, and the form that it should have.
std::string describe_mistake(const CLI::App* app, const CLI::Error& error) {
  const std::vector<CLI::App*> commands = app->get_subcommands();
  if (commands.empty()) {
    const std::vector<std::string> words = app->remaining();
    const std::string cause =
        words.empty() ? error.what() : fmt::format("there is no command \"{}\"", escaped(words.front()));
    return fmt::format("wharf: {}; `wharf --help` lists the commands\n", cause);
  }
  const CLI::App* command = app;
  std::string name = "wharf";
  while (!command->get_subcommands().empty())
    name += ' ' + (command = command->get_subcommands().front())->get_name();
  return fmt::format("wharf: {}\n{}`{} --help` has the options, and examples.\n",
                     without_controls(error.what()), CLI::Formatter().make_usage(command, name), name);
}

}  // namespace

Program::Program() : app_("Reads, changes and looks after a Wharf database.", "wharf") {
  app_.set_version_flag("--version", "wharf " WHARF_VERSION);
  app_.require_subcommand(0, 1);
  app_.footer(overview);
  app_.failure_message(describe_mistake);
}

void Program::add_group(const std::string& name, const std::string& summary) {
  app_.add_subcommand(name, summary)->group("Commands")->footer("")->require_subcommand(1);
}

CLI::App& Program::add(const std::string& name, const std::string& summary, const std::string& examples,
                       std::function<Exit()> run, bool with_database) {
  const size_t blank = name.find(' ');
  CLI::App& group = blank == std::string::npos ? app_ : *app_.get_subcommand(name.substr(0, blank));
  CLI::App& command = *group.add_subcommand(name.substr(blank + 1), summary);
  command.group("Commands")->footer("Examples:\n" + examples);
  command.callback([this, run = std::move(run)] {
    check_output("/dev/stdout");
    result_ = run();
  });
  if (with_database) {
    command.add_option("DB", path_, "The database's main file")->required()->check(path_check());
    command.add_option("--timeout", timeout_seconds_, "Seconds to wait if the database is busy")
        ->check(seconds_check())
        ->capture_default_str();
    command.add_flag("--no-socket", no_socket_, "Use no socket, for a sandbox that forbids them");
    command.add_flag("--local", local_reads_,
                     "In a cluster, read what this node has, though it may be out of date");
  }
  return command;
}

void Program::check_output(const std::string& name) const {
  std::error_code absent_yet;
  // This follows a link to the file, but goes astray in a path through /proc/PID/root.
  const std::string target = std::filesystem::canonical(path_, absent_yet);
  for (const char* suffix : {"", "-commits", "-note"}) {
    const auto is_part_of = [&](const std::string& main_file) {
      return !main_file.empty() && std::filesystem::equivalent(name, main_file + suffix, absent_yet);
    };
    if (!is_part_of(target) && !is_part_of(path_)) continue;
    throw Error(
        Errc::invalid_argument,
        fmt::format("{}: is part of the database, and was left untouched; send the output elsewhere", name));
  }
}

std::optional<Program::FileId> Program::file_at_path() const {
  struct stat status {};
  if (stat(path_.c_str(), &status) != 0) return std::nullopt;
  return FileId(status.st_dev, status.st_ino);
}

Options Program::options(Use use) const {
  return {.create = use == Use::create,
          .read_only = use == Use::read || use == Use::follow,
          .timeout = duration_of(timeout_seconds_),
          .interrupted = stop_requested,
          .allow_network_file_system = environment_allows_network_file_system(),
          .read_alone_if_full = use != Use::follow,
          .use_socket = !no_socket_,
          .local_reads = local_reads_,
          .label = label_from_environment()};
}

Database Program::open(Use use) const {
  opened_to_write_ |= !options(use).read_only;
  opened_.push_back(open_by_trusted_links(path_, options(use)));
  if (opened_.size() == 1) opened_file_ = file_at_path();
  return opened_.back();
}

// A last close ends at the timeout, however well it is getting on. With nobody else attached there is nobody to wait
// for, so this goes on until the main file is whole.
bool Program::finish_closing() const {
  const std::optional<FileId> written = opened_file_;
  if (file_at_path() != written) return false;  // the path leads to another database by now
  try {
    Database database = open(Use::change);
    opened_.pop_back();
    if (opened_file_ != written) return false;
    for (bool done = false; !done && database.attachments().size() == 1;) {
      try {
        database.checkpoint();
        done = true;
      } catch (const Error& error) {
        if (error.code() != Errc::busy) throw;
      }
    }
    database.close();
    return true;
  } catch (const std::exception& error) {
    complain(error, left_log);
    return false;
  }
}

// A failed close has a status of its own, or a script might repeat a command that has taken effect. One that only
// reads has left the files no worse than it found them.
int Program::run(int argument_count, char** arguments) {
  int status = run_command(argument_count, arguments);
  const bool has_written = status == success && opened_to_write_;
  for (Database& database : std::exchange(opened_, {})) {
    try {
      warn_of_a_failing_disk(database);
      database.close();
    } catch (const std::exception& error) {
      const auto* ours = dynamic_cast<const Error*>(&error);
      if (has_written && ours != nullptr && ours->code() == Errc::busy && finish_closing()) continue;
      complain(error, left_log);
      if (has_written) status = left_log;
    }
  }
  return status;
}

int Program::run_command(int argument_count, char** arguments) {
  try {
    parse_literally(app_, {arguments + 1, arguments + argument_count});
    if (app_.get_subcommands().empty()) {
      std::fputs(app_.help().c_str(), stderr);
      return bad_input;
    }
    flush_out();
    return result_;
  } catch (const CLI::ParseError& error) {
    return app_.exit(error) == 0 ? success : bad_input;
  } catch (const Error& error) {
    return complain(error, exit_for(error.code()));
  } catch (const std::exception& error) {
    return complain(error, system_error);
  } catch (const OutputClosed&) {
    return output_closed;
  }
}

std::chrono::nanoseconds duration_of(double seconds) {
  return std::chrono::duration_cast<std::chrono::nanoseconds>(std::chrono::duration<double>(seconds));
}

CLI::Validator seconds_check() {
  const auto check = [](const std::string& text) -> std::string {
    if (CLI::Range(0.0, 1e9)(text).empty()) return {};
    return fmt::format("\"{}\" is not a number of seconds, such as 0.5", escaped(text));
  };
  return {check, "SECONDS"};
}

CLI::Validator whole_number_check() {
  const auto check = [](std::string& text) -> std::string {
    if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos)
      return fmt::format("\"{}\" is not a whole number, 0 or more", escaped(text));
    return as_decimal(text);
  };
  return {check, ""};
}

CLI::Validator path_check() {
  return {[](const std::string& text) -> std::string { return text.empty() ? "the path is empty" : ""; }, ""};
}

Table existing_table(const Program& program, Snapshot& snapshot, const std::string& name) {
  if (const std::optional<Table> table = snapshot.find_table(name)) return *table;
  throw Error(Errc::not_found, fmt::format("{}: there is no table \"{}\"; `wharf tables` lists them",
                                           program.path(), escaped(name)));
}

}  // namespace wharf::cli

int main(int argument_count, char** arguments) {
  using namespace wharf::cli;
  if (argument_count > 1 && is_relay_command({arguments + 1, arguments + argument_count}))
    return become_relay_command(arguments);
  catch_signals();
  Program program;
  add_row_commands(program);
  add_sqlite_commands(program);
  add_sql_command(program);
  add_dump_command(program);
  add_load_command(program);
  add_status_commands(program);
  add_doctor_command(program);
  add_maintenance_commands(program);
  add_history_commands(program);
  add_feed_commands(program);
  add_relay_commands(program);
  return program.run(argument_count, arguments);
}
