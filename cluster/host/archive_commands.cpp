#include "host/archive_commands.h"

#include <malloc.h>

#include "api/state.h"
#include "archive/histories.h"
#include "archive/originals.h"
#include "archive/reports.h"
#include "archive/restore.h"
#include "archive/upkeep.h"
#include "exit.h"
#include "formats/bytes.h"
#include "formats/points.h"
#include "formats/times.h"
#include "host/state_directory.h"
#include "terminal.h"

namespace wharf::cluster {
namespace {

using namespace archive;

constexpr const char* place_help = "A folder, or s3://BUCKET/PREFIX";

constexpr const char* restore_examples = R"(Examples:
  wharf restore new.db --archive /backups/port
  wharf restore new.db --archive s3://backups/port --until '2027-01-08 14:02 +01:00'
  wharf restore new.db --archive /backups/port --until 'yesterday 14:02 local'
  wharf restore new.db --archive /backups/port --until '10 minutes ago'
  wharf restore new.db --archive /backups/port --until 52@1f3a90c27be4d508
`wharf archive list PLACE` shows what can be restored. docs/guide/archive.md is the guide.)";

struct Given {
  StoreOptions store{.interrupted = cli::stop_requested};
  std::string database;
  std::string until = "latest";
  std::string since;
  std::chrono::milliseconds keep{};
  double lag_seconds_max = 10;
  bool json = false;
  bool prometheus = false;
  bool is_dry_run = false;
  RestoreOptions restore;
};

void warn(const std::string& line) {
  std::fprintf(stderr, "wharf: %s\n", cli::without_controls(line).c_str());
}

CLI::Option* add_endpoint(CLI::App& app, StoreOptions& store) {
  return app.add_option("--endpoint", store.endpoint, "The S3 server. By default AWS_ENDPOINT_URL says")
      ->type_name("URL");
}

// An empty name, as from a variable that is not set, must not pass for no key.
CLI::Option* add_key_file(CLI::App& app, const std::string& name, std::string& file,
                          const std::string& description) {
  return app.add_option(name, file, description)->type_name("FILE")->check([](const std::string& text) {
    return text.empty() ? "it is empty" : "";
  });
}

CLI::Option* add_public_key(CLI::App& app, StoreOptions& store) {
  return add_key_file(app, "--encrypt-to", store.public_key_file,
                      "Encrypt the archive's rows to this public key");
}

void add_private_keys(CLI::App& app, StoreOptions& store) {
  add_key_file(app, "--decrypt-with", store.private_key_file, "The private keys of an encrypted archive");
}

CLI::Option* add_age(CLI::App& app, const std::string& name, auto& age, const std::string& description) {
  const auto take = [&age](const std::string& text) { age = cli::parse_age(text); };
  return app.add_option_function<std::string>(name, take, description)->type_name("AGE");
}

int list_contents(const Given& given, bool verifies) {
  const std::unique_ptr<Store> store = open_store(given.store);
  check_is_archive(*store);
  if (verifies && deepest_for(*store) == Depth::outline && !store->list(encryption_folder).empty())
    warn("encrypted objects are checked only by their checksums; --decrypt-with checks their pages too");
  Catalog catalog = verifies ? verify(*store, cli::ProgressBar().callback(), warn) : survey(*store);
  cli::write_out(given.json ? contents_as_json(catalog) : contents_as_text(catalog));
  if (!catalog.damage().empty()) return cli::damaged;
  if (verifies) {
    const std::vector<End> latest = latest_among(catalog, catalog.ends());
    if (latest.empty()) fail_unreachable(catalog, {}, std::nullopt);
    for (const End& end : latest) {
      if (catalog.path_to(end.commit).bases.empty())
        fail_unreachable(catalog, {}, Found{end.commit, {end.point(), end.time}});
    }
    if (!gaps_between(periods_in(catalog)).empty()) return cli::has_problems;
  }
  return cli::success;
}

void prune_archive(const Given& given) {
  const std::unique_ptr<Store> store = open_store(given.store);
  const RecordTime since = given.since.empty() ? 0 : cli::parse_time(given.since).time_since_epoch().count();
  if (since > record_time_now())
    fail(Errc::invalid_argument, given.since, "is yet to come, so nothing was pruned");
  const Pruned pruned = given.since.empty() ? prune(*store, given.keep, given.is_dry_run)
                                            : prune(*store, since, given.is_dry_run);
  cli::report_done(fmt::format(
      "{} {} objects of {}{}{}{}\n", given.is_dry_run ? "would remove" : "removed", pruned.objects,
      cli::size_text(static_cast<double>(pruned.bytes)),
      pruned.held_objects == 0 ? ""
                               : fmt::format("; {} more stay for a restore, a verification or a write that "
                                             "is under way, or that was within 10 minutes",
                                             pruned.held_objects),
      pruned.uncut_objects == 0
          ? ""
          : fmt::format("; {} stay with commits from before the oldest base, since they are encrypted or "
                        "could not be rewritten",
                        pruned.uncut_objects),
      pruned.histories < 2
          ? ""
          : fmt::format("; {} histories stay, since each could be the latest", pruned.histories)));
}

int show_status(const Given& given) {
  const platform::Path path = platform::resolve_path(given.database);
  std::vector<Verdict> verdicts;
  for (const Status& status : read_statuses(path))
    verdicts.emplace_back(status, given.lag_seconds_max, id_of_database_at(path));
  if (verdicts.empty())
    fail(Errc::not_found, given.database,
         "is no database that has had an archiver; `wharf archive list` takes an archive's place");
  cli::write_out(given.prometheus ? as_prometheus(verdicts)
                 : given.json     ? as_json(verdicts)
                                  : as_text(verdicts));
  const auto is_sound = [](const Verdict& verdict) { return verdict.problems.empty(); };
  return given.prometheus || std::ranges::all_of(verdicts, is_sound) ? cli::success : cli::has_problems;
}

void take_base(const Given& given) {
  cli::ProgressBar bar;
  const auto tell = [&](const std::string& line) {
    bar.wipe();
    cli::report_done(cli::without_controls(line) + "\n");
  };
  Archiver({.database = given.database,
            .store = given.store,
            .base_pace = {.on_progress = bar.callback()},
            .log = tell,
            .has_another_key = std::bind_front(cluster::have_other_keys, given.database)})
      .take_base_now();
}

void forget_archive(const Given& given) {
  if (!given.store.place.empty()) {
    if (remove_statuses(platform::resolve_path(given.database), given.store.place) == 0)
      fail(Errc::not_found, given.database,
           "has no such archive; give its place as `wharf archive status` does");
    if (!read_statuses(platform::resolve_path(given.database)).empty()) return;
  }
  Database database = Database::open(given.database, {.create = false, .local_reads = true});
  remove_statuses(platform::resolve_path(given.database), std::nullopt);
  replica::keep_log_of_lone(Database::State::engine_behind(database).handle(), 0);
  database.close();
}

}  // namespace

CLI::Option* add_archiver_options(CLI::App& app, ArchiverOptions& options) {
  options.store.interrupted = cli::stop_requested;
  CLI::Option* place = app.add_option("--archive", options.store.place,
                                      "Keep an archive in this folder, or at s3://BUCKET/PREFIX")
                           ->type_name("PLACE");
  const auto is_not_too_short = [](const std::string& text) {
    return cli::parse_age(text) < std::chrono::milliseconds(10) ? "it must be 10ms or more" : "";
  };
  add_endpoint(app, options.store)->needs(place);
  add_public_key(app, options.store)->needs(place);
  add_age(app, "--archive-every", options.interval, "How often to store the new commits. By default 1s")
      ->check(is_not_too_short)
      ->needs(place);
  add_age(app, "--base-every", options.base_interval,
          "How often to store the whole database. By default 24h, or sooner if its log outgrows it")
      ->needs(place);
  add_age(app, "--archive-keep", options.keep,
          "Prune the archive, and keep this long restorable, such as 7d. By default all stays")
      ->needs(place);
  return place;
}

void add_archive_commands(CLI::App& app, int& result) {
  const auto given = std::make_shared<Given>();
  app.description(
      "Looks after an archive, which `wharf-relay DB --archive PLACE` keeps. docs/guide/archive.md is the "
      "guide.");
  app.require_subcommand(1);
  const auto add = [&](const char* name, const char* summary, bool with_database,
                       const std::function<void()>& run) {
    CLI::App* command = app.add_subcommand(name, summary)->callback(run);
    if (with_database) command->add_option("DB", given->database, "The database's main file")->required();
    return command;
  };
  const auto at_place = [&](CLI::App* command) {
    command->add_option("PLACE", given->store.place, place_help)->required();
    add_endpoint(*command, given->store);
    return command;
  };

  at_place(add("list", "Show what can be restored", false, [given, &result] {
    result = list_contents(*given, false);
  }))->add_flag("--json", given->json, "As JSON");
  CLI::App* verifier = at_place(add("verify", "The same, after reading every object", false,
                                    [given, &result] { result = list_contents(*given, true); }));
  verifier->add_flag("--json", given->json, "As JSON");
  add_private_keys(*verifier, given->store);

  CLI::App* pruner = at_place(
      add("prune", "Remove what only older moments need", false, [given] { prune_archive(*given); }));
  CLI::App* period = pruner->add_option_group("The period that stays restorable")->require_option(1);
  add_age(*period, "--keep", given->keep, "Its length, such as 7d");
  period->add_option("--since", given->since, "Or when it begins")->type_name("TIME")->each(cli::parse_time);
  pruner->add_flag("--dry-run", given->is_dry_run, "Only say how much would go");

  CLI::App* status = add("status", "Show each archive's lag, and its last error", true,
                         [given, &result] { result = show_status(*given); });
  status
      ->add_flag("--prometheus", given->prometheus,
                 "In Prometheus's text format, and with exit code 0 in spite of problems")
      ->excludes(status->add_flag("--json", given->json, "As JSON"));
  status->add_option("--max-lag", given->lag_seconds_max, "Seconds of lag that count as a problem")
      ->check(CLI::Range(0.0, 1e9).description(""))
      ->capture_default_str();

  add_public_key(*at_place(add("base", "Store the whole database now", true, [given] { take_base(*given); })),
                 given->store);
  add("forget", "After its archiver has stopped for good: have DB keep no log for it", true, [given] {
    forget_archive(*given);
  })->add_option("PLACE", given->store.place, "Only this one of its archives");
}

void add_restore_options(CLI::App& app) {
  const auto given = std::make_shared<Given>();
  app.description("Makes DB the database that an archive has for some moment, atomically.");
  app.footer(restore_examples);
  app.add_option("DB", given->database, "The new database's main file")->required();
  app.add_option("--archive", given->store.place, place_help)->required()->type_name("PLACE");
  add_endpoint(app, given->store);
  add_private_keys(app, given->store);
  app.add_option(
         "--until", given->until,
         "A time with its zone, a point, a ticket, a position, or commit:NUMBER. By default the latest")
      ->type_name("MOMENT");
  app.add_flag("--replace", given->restore.replace, "Even if DB exists");
  app.add_flag("--keep-rights", given->restore.keep_rights,
               "Keep DB's owner and mode, even if another user could have put it there");
  app.callback([given] {
    // Buffers that go back to the kernel after each part are faulted in again for the next. Kept ones more than double the memory.
    const bool has_plenty = memory_for_restore() >= uint64_t{2} << 30;
    mallopt(M_MMAP_THRESHOLD, has_plenty ? 32 << 20 : 256 << 10);
    if (has_plenty) mallopt(M_TRIM_THRESHOLD, 1 << 30);
    cli::ProgressBar bar;
    given->restore.on_progress = bar.callback();
    const RestoreRequest request{given->database, parse_goal(given->until), given->restore, warn};
    const Landmark last = restore(*open_store(given->store), request);
    bar.wipe();
    const RecordTime time = request.goal.kind == Goal::Kind::time ? request.goal.value : last.time;
    cli::report_done(fmt::format("restored {} to {}\n", cli::without_controls(given->database),
                                 text_of({last.point, time})));
  });
}

}  // namespace wharf::cluster
