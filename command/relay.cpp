// The commands for clusters and archives are parts of wharf-relay, so that this program needs no network library.
#include <unistd.h>

#include "commands.h"

namespace wharf::cli {
namespace {

constexpr const char* relay_program = "wharf-relay";

}  // namespace

void add_relay_commands(Program& program) {
  const auto run = []() -> Exit {
    throw Error(Errc::invalid_argument, "that command must be the first word");
  };
  program.add("cluster", "Set up and look after standbys", "  wharf cluster --help", run, false);
  program.add("archive", "Look after an archive, from which any moment can be restored",
              "  wharf archive --help", run, false);
}

bool is_relay_command(std::span<char*> words) {
  const std::string_view command = words.front();
  if (command != "restore") return command == "cluster" || command == "archive";
  for (const std::string_view word : words) {
    if (word == "--") break;
    const std::string_view option = word.substr(0, word.find('='));
    if (option == "--archive" || option == "--until") return true;
  }
  return false;
}

// The one beside this program comes first, since it is of the same release.
Exit become_relay_command(char** arguments) {
  std::string name = std::string("wharf ") + arguments[1];
  arguments[1] = name.data();
  std::error_code unknown;
  const auto beside =
      std::filesystem::read_symlink("/proc/self/exe", unknown).replace_filename(relay_program);
  if (!unknown) execv(beside.c_str(), arguments + 1);
  if (unknown || errno == ENOENT) execvp(relay_program, arguments + 1);
  fmt::print(stderr, "wharf: cannot run {}: {}; it is installed separately, as docs/guide/standbys.md says\n",
             relay_program, std::generic_category().message(errno));
  return system_error;
}

}  // namespace wharf::cli
