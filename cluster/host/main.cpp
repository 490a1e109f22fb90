// The program wharf-relay. `wharf cluster`, `wharf archive` and `wharf restore --archive` run it under those names, so that
// `wharf` itself needs no network library.
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <thread>

#include "exit.h"
#include "formats/bytes.h"
#include "host/archive_commands.h"
#include "host/commands.h"
#include "host/fork.h"
#include "host/glance.h"
#include "host/service.h"
#include "host/while_primary.h"
#include "net/url_host.h"
#include "terminal.h"

namespace wharf::cluster {
namespace {

using enum cli::Exit;

constexpr const char* usual_port = "7420";
constexpr uint64_t usual_copy_rate = 200'000'000;

constexpr const char* exit_codes = R"(
Exit codes:
  0  success                                          4  busy; try again
  1  a problem; no such database or moment            5  no space, no permission or an I/O error
  2  bad arguments, or a refusal                      6  not a database, or files that do not match
  3  damage was found                                 7  the change may or may not have happened)";

constexpr const char* relay_examples = R"(Examples:
  wharf-relay yard.db --archive /backups/yard                         (needs no cluster)
  wharf cluster init yard.db --key-out yard.key --lagging
  wharf-relay yard.db --key yard.key --listen a:7420                  (on the primary's host)
  wharf-relay yard.db --key yard.key --listen b:7420 --join a:7420    (on a standby's: copies, then follows)
It runs until SIGTERM or Ctrl-C, and logs to standard error. docs/guide/archive.md and docs/guide/standbys.md are the guides.
)";

void log_line(const std::string& line) {
  const std::time_t now = std::time(nullptr);
  std::tm parts{};
  std::array<char, 32> time{};
  std::strftime(time.data(), time.size(), "%FT%TZ", gmtime_r(&now, &parts));
  std::fprintf(stderr, "%s %s\n", time.data(), cli::without_controls(line).c_str());
}

std::string own_host_name() {
  std::array<char, 256> name{};
  if (gethostname(name.data(), name.size() - 1) != 0) refuse_with_errno("find this host's name");
  return name.data();
}

void name_host(RelayOptions& options) {
  if (options.address.empty()) {
    const Address listen(options.listen);
    const bool is_any = listen.host == "0.0.0.0" || listen.host == "::";
    options.address = is_any ? own_host_name() + ":" + listen.port : options.listen;
  }
  const Address address(options.address);
  if (options.name.empty()) {
    options.name = address.port == usual_port ? address.host : address.host + "-" + address.port;
    std::ranges::replace(options.name, ':', '_');
  }
  check_name(options.name);
}

CLI::Option* add_size(CLI::App& app, const std::string& name, uint64_t& bytes,
                      const std::string& description) {
  return app.add_option(name, bytes, description)
      ->transform(CLI::AsSizeValue(true).description(""))
      ->transform(CLI::Validator(cli::as_decimal, ""))
      ->type_name("SIZE");
}

Time time_of(double seconds) {
  return std::chrono::duration_cast<Time>(std::chrono::duration<double>(seconds));
}

void add_etcd_options(CLI::App& app, EtcdOptions& etcd) {
  const auto take_urls = [&etcd](const std::vector<std::string>& lists) {
    for (const std::string& list : lists) std::ranges::copy(split_urls(list), back_inserter(etcd.endpoints));
  };
  app.add_option_function<std::vector<std::string>>(
         "--etcd", take_urls,
         "Have commits wait for a quorum, and this etcd elect the primary. It is remembered")
      ->allow_extra_args(false)
      ->type_name("URL,...");
  app.add_option("--etcd-ca", etcd.authority_file, "For https: the authority that signed etcd's certificate")
      ->type_name("FILE");
  CLI::Option* certificate =
      app.add_option("--etcd-cert", etcd.certificate_file, "This host's certificate for etcd")
          ->type_name("FILE");
  app.add_option("--etcd-key", etcd.key_file, "That certificate's key")
      ->type_name("FILE")
      ->needs(certificate);
  app.add_option("--etcd-login", etcd.login_file, "For an etcd that has users: a file with USER:PASSWORD")
      ->type_name("FILE");
}

std::optional<archive::YieldName> find_yield(const std::filesystem::path& database) try {
  const std::optional<HostRecord::Yield> yield = StateDirectory(database).record().get().yield;
  if (!yield) return std::nullopt;
  return archive::YieldName{yield->to_term, {yield->last.number, yield->last.digest}};
} catch (const Refused&) {
  return std::nullopt;  // only the relay's user may read its record
}

// A new standby has no database until its first copy is whole.
void archive_patiently(const archive::ArchiverOptions& options) {
  for (std::string last_failure; !options.store.interrupted();
       platform::sleep_for(500 * platform::millisecond)) {
    try {
      if (has_database_at(options.database)) return archive::Archiver(options).run();
    } catch (const std::exception& error) {
      if (std::exchange(last_failure, error.what()) != error.what())
        log_line("cannot archive yet: " + last_failure);
    }
  }
}

// A cluster must not lose a host for its archive's sake. So only malformed settings are refused, and before it serves.
// A lagging primary's relay serves for as long as the archiver takes to stop, since no other can keep its lease meanwhile. Any other stops
// first, so that the archiver's last round has its host's last commit.
void run_both(ServiceOptions options, archive::ArchiverOptions archiving) {
  archive::check_settings(archiving.store);
  std::atomic<const Service*> beside_archiver = nullptr;
  options.engine.handle.interrupted = [&] {
    const Service* const service = beside_archiver;
    return cli::stop_requested() && (service == nullptr || !service->leads_alone());
  };
  Service service(std::move(options));
  beside_archiver = &service;
  const std::jthread archiver([&](const std::stop_token& stop) {
    archiving.store.interrupted = [stop] { return stop.stop_requested() || cli::stop_requested(); };
    archive_patiently(archiving);
    beside_archiver = nullptr;
  });
  unrecorded(
      "it was asked to stop", [&] { service.run(); }, Errc::interrupted);
}

std::optional<ino_t> inode_at(const std::filesystem::path& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_size != 0
             ? std::optional(status.st_ino)
             : std::nullopt;
}

// Errc::io also tells of a bad path, or a database that was moved. Neither kind of error keeps errno but in its text.
bool is_disk_trouble(const std::runtime_error& error, bool has_its_file) {
  if (const auto* own = dynamic_cast<const Error*>(&error)) {
    const Errc code = own->code();
    if (code == Errc::no_space || code == Errc::outcome_unknown || (code == Errc::io && has_its_file))
      return true;
  }
  return std::ranges::any_of(std::array{EIO, ENOSPC, EDQUOT}, [&](int number) {
    return std::string_view(error.what()).find(std::generic_category().message(number)) !=
           std::string_view::npos;
  });
}

// Only a recovery can say what a disk that failed has kept. So the relay lets go of everything, and begins as a new process would.
void outlast_disk_trouble(const StateDirectory& state_dir, const std::function<void()>& relay) {
  for (std::string last_failure; !cli::stop_requested(); platform::sleep_for(platform::second)) {
    const std::optional<ino_t> before = inode_at(state_dir.database());
    try {
      return relay();
    } catch (const std::runtime_error& error) {
      const std::optional<ino_t> after = inode_at(state_dir.database());
      if (!is_disk_trouble(error, after && (!before || before == after))) throw;
      if (std::exchange(last_failure, error.what()) != error.what())
        log_line("the relay waits for its disk: " + last_failure);
    }
  }
}

void add_relay_options(CLI::App& app) {
  struct Given {
    ServiceOptions options{.engine = {.copy_bytes_per_second = usual_copy_rate}};
    archive::ArchiverOptions archiving;
    uint64_t log_keep_bytes = 0;
    double silence_seconds = 0.5;
  };
  const auto given = std::make_shared<Given>();
  RelayOptions& relay = given->options.relay;
  app.description(
      "Sends a database's commits to its archive and its standbys, or keeps a standby up to date.");
  app.footer(std::string(relay_examples) + exit_codes);
  app.add_option("DB", given->options.database, "The database's main file. A new standby has none yet")
      ->required();
  const CLI::Option* archives = add_archiver_options(app, given->archiving);
  CLI::Option* key = app.add_option("--key", relay.key_file, "The cluster's key file")->type_name("FILE");
  key->needs(app.add_option("--listen", relay.listen, "Where to listen")->type_name("HOST:PORT"));
  app.add_option(
         "--join", relay.join,
         "Where a standby looks for the primary, and whom a primary asks as it starts. Give it for each host")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("HOST:PORT");
  app.add_option("--address", relay.address, "Where others reach this relay, if not where it listens")
      ->type_name("HOST:PORT");
  app.add_option("--name", relay.name,
                 "This host's name in the cluster. By default it comes from its address");
  app.add_option("--http", given->options.http_address,
                 "Where to answer /ready, /writable, /primary and /metrics, for a balancer or a monitor")
      ->type_name("HOST:PORT");
  const CLI::Option* keep = add_size(app, "--keep-log", given->log_keep_bytes,
                                     "How much log to keep for an archive or standbys that fall behind, such "
                                     "as 2GB. By default about a quarter of the "
                                     "database, from 256MiB to 8GiB");
  add_size(app, "--copy-rate", given->options.engine.copy_bytes_per_second,
           "How much to read each second for a base, or one standby's copy. By default 200MB; 0 is no limit");
  add_size(app, "--check-rate", given->options.engine.check_bytes_per_second = 2'000'000,
           "How much to read each second in search of damaged pages. By default 2MB; 0 turns that off");
  add_etcd_options(app, relay.etcd);
  const CLI::Option* observes =
      app.add_flag("--no-vote")->description("With etcd: follow, but count in no quorum and never lead");
  app.add_option("--failover-after", given->silence_seconds,
                 "With etcd: the seconds of silence after which a primary is replaced")
      ->check(CLI::Range(0.2, 3600.0).description(""))
      ->capture_default_str();
  for (const char* name :
       {"--listen", "--join", "--address", "--name", "--http", "--etcd", "--no-vote", "--failover-after"})
    app.get_option(name)->needs(key);
  app.callback([given, archives, key, keep, observes] {
    if (key->empty() && archives->empty()) throw CLI::RequiredError("--archive or --key");
    ServiceOptions options = given->options;
    if (keep->count() != 0) options.engine.log_keep_bytes = given->log_keep_bytes;
    archive::ArchiverOptions& archiving = given->archiving;
    archiving.database = options.database;
    archiving.log_keep_bytes = options.engine.log_keep_bytes;
    archiving.base_pace.bytes_per_second = options.engine.copy_bytes_per_second;
    archiving.log = log_line;
    archiving.find_yield = std::bind_front(find_yield, options.database);
    archiving.has_another_key = std::bind_front(have_other_keys, options.database);
    cli::catch_signals();
    if (key->empty()) {
      archive::Archiver archiver(archiving);
      archiver.check_place();
      return archiver.run();
    }

    name_host(options.relay);
    if (observes->count() != 0) options.duty = Duty::follow;
    options.silence = time_of(given->silence_seconds);
    options.relay.log = log_line;
    options.engine.sets_log_keep = true;
    options.engine.handle.interrupted = cli::stop_requested;
    const auto serve = [&] { archives->empty() ? Service(options).run() : run_both(options, archiving); };
    outlast_disk_trouble(StateDirectory(options.database),
                         [&] { outlast_forks(options.database, cli::stop_requested, serve); });
  });
}

class ClusterCommands {
 public:
  ClusterCommands(CLI::App& app, int& result) : app_(app) {
    app.description("Sets up and looks after a database's standbys. docs/guide/standbys.md is the guide.");
    app.footer(exit_codes);
    app.require_subcommand(1);

    CLI::App& init = add("init", "Make a database the primary of a new cluster", [this] {
      if (etcd_.endpoints.empty() && !may_lag_)
        throw Refused(
            "give --etcd for a quorum, which loses no confirmed commit with a host, or --lagging for "
            "standbys that may lag");
      return init_cluster(target(), key_file_, etcd_);
    });
    init.add_option("--key-out", key_file_, "Write a new key to this file, for every relay's --key")
        ->type_name("FILE");
    add_etcd_options(init, etcd_);
    init.add_flag(
            "--lagging", may_lag_,
            "Confirm commits on the primary alone. Those that no standby has yet are lost with its host")
        ->excludes("--etcd");
    add_status(result);
    add("promote", "Make this standby the primary", [this] { return promote(target(), accepts_loss_); })
        .add_flag(
            "--accept-loss", accepts_loss_,
            "Give up the commits that have not reached this standby. It is not needed after `demote --to`");
    add("demote", "Make this primary a standby, and send its last commits", [this] {
      return demote(target(), name_);
    }).add_option("--to", name_, "The standby that is to be promoted next, with no loss");
    add("switch", "With etcd: move the primary to another host, and lose nothing",
        [this] { return switch_primary(target(), name_); })
        .add_option("--to", name_, "That host's name")
        ->required();
    add("vouch", "With etcd: tell a stalled election that a host's disk has lost nothing",
        [this] { return vouch(target(), name_); })
        .add_option("NAME", name_, "That host's name")
        ->required();
    add("allow-writes", "With etcd: let programs write on standbys too", [this] {
      return allow_writes(target(), names_);
    }).add_option("HOST", names_, "The hosts' names. By default every host, also those that join later");
    add("deny-writes", "With etcd: take that back", [this] {
      return deny_writes(target(), names_);
    }).add_option("HOST", names_, "The hosts' names. By default every host");
    add("remove", "Take a host out of the cluster", [this] { return remove_peer(target(), name_); })
        .add_option("NAME", name_, "That host's name or, without etcd, its address in --join")
        ->required();
    add("leave", "Make this primary an ordinary database again", [this] { return leave_cluster(target()); });
    add_bare("run", "Run a program only while this host is the primary")
        .callback([this, &result] {
          cli::catch_signals();
          result = run_while_primary(database_, program_, cli::stop_requested);
        })
        ->add_option("PROGRAM", program_, "The program and its arguments, after --")
        ->required();
  }

 private:
  Target target() const { return {StateDirectory(database_).database(), time_of(timeout_seconds_)}; }

  CLI::App& add_bare(const std::string& name, const std::string& summary) {
    CLI::App& command = *app_.add_subcommand(name, summary);
    command.add_option("DB", database_, "The database's main file on this host")->required();
    command.add_option("--timeout", timeout_seconds_, "Seconds to wait for the relay or the database")
        ->check(CLI::Range(0.0, 1e6).description(""))
        ->capture_default_str();
    return command;
  }

  CLI::App& add(const std::string& name, const std::string& summary,
                const std::function<std::string()>& run) {
    return *add_bare(name, summary).callback([run] { cli::write_out(run() + "\n"); });
  }

  void add_status(int& result) {
    CLI::App& command = add_bare("status", "Show this host's role, each standby's lag, and any problem");
    CLI::Option* json = command.add_flag("--json")->description("As JSON");
    CLI::Option* prometheus =
        command.add_flag("--prometheus")
            ->description("In Prometheus's text format, and with exit code 0 in spite of problems");
    prometheus->excludes(json);
    command.add_option("--max-lag", lag_seconds_max_, "Seconds of lag that count as a problem")
        ->check(CLI::Range(0.0, 1e9).description(""))
        ->capture_default_str();
    command.callback([this, json, prometheus, &result] {
      const HostReport report = report_on(target(), lag_seconds_max_);
      if (prometheus->count() != 0) return cli::write_out(as_prometheus(report));
      cli::write_out(json->count() != 0 ? as_json(report) : as_text(report));
      if (!report.problems.empty()) result = has_problems;
    });
  }

  CLI::App& app_;
  std::string database_;
  std::string key_file_;
  EtcdOptions etcd_;
  Name name_;
  Names names_;
  std::vector<std::string> program_;
  double timeout_seconds_ = 10;
  double lag_seconds_max_ = usual_lag_seconds_max;
  bool accepts_loss_ = false;
  bool may_lag_ = false;
};

int run(int argument_count, char** arguments) {
  const std::string called = argument_count > 0 ? arguments[0] : "";
  const bool is_for_archive = called == "wharf archive" || called == "wharf restore";
  const std::string program = is_for_archive || called == "wharf cluster" ? called : "wharf-relay";
  const auto complain = [&](const std::exception& error, cli::Exit exit) {
    std::fflush(stdout);
    std::fprintf(stderr, "%s: %s\n", program.c_str(), cli::without_controls(error.what()).c_str());
    return exit;
  };
  CLI::App app("", program);
  try {
    if (argument_count > 0 && std::string_view(arguments[0]) == fallback_program) {
      run_fallback(std::span(arguments, argument_count), log_line);
      return success;
    }
    app.set_version_flag("--version", "wharf-relay " WHARF_VERSION);
    int result = success;
    std::unique_ptr<ClusterCommands> commands;
    if (is_for_archive) {
      cli::catch_signals();
      app.footer(exit_codes);
      program == "wharf archive" ? add_archive_commands(app, result) : add_restore_options(app);
    } else if (program == "wharf cluster") {
      commands = std::make_unique<ClusterCommands>(app, result);
    } else {
      add_relay_options(app);
    }
    // Every user of the machine can read a command line.
    std::vector<std::string> words;
    for (int index = argument_count - 1; index > 0; --index) {  // in the order that the parser wants
      words.emplace_back(arguments[index]);
      blot_out_passwords({arguments[index], words.back().size()});
    }
    app.parse(words);
    cli::flush_out();
    return result;
  } catch (const CLI::ParseError& error) {
    std::ostringstream complaint;
    const int status = app.exit(error, std::cout, complaint);
    std::string text = complaint.str();
    blot_out_passwords(text);
    std::cerr << text;
    return status == 0 ? success : bad_input;
  } catch (const Refused& error) {
    return complain(error, bad_input);
  } catch (const Error& error) {
    return error.code() == Errc::interrupted && !is_for_archive
               ? success
               : complain(error, cli::exit_for(error.code()));
  } catch (const std::exception& error) {
    return complain(error, system_error);
  } catch (const cli::OutputClosed&) {
    return output_closed;
  }
}

}  // namespace
}  // namespace wharf::cluster

int main(int argument_count,
         char** arguments) {  // NOLINT(bugprone-exception-escape): only for lack of memory
  return wharf::cluster::run(argument_count, arguments);
}
