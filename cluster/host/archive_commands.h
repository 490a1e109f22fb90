// The command lines for an archive: the relay's options, `wharf archive`, and `wharf restore --archive`.
#pragma once

#include <CLI/CLI.hpp>

#include "archive/archiver.h"

namespace wharf::cluster {

// Returns the option --archive. It leaves the database, the kept log, the pace and the log to the caller.
CLI::Option* add_archiver_options(CLI::App& app, archive::ArchiverOptions& options);
void add_archive_commands(CLI::App& app, int& result);
void add_restore_options(CLI::App& app);

}  // namespace wharf::cluster
