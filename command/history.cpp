// point and holds.
#include "commands.h"
#include "formats/dump.h"

namespace wharf::cli {
namespace {

Exit holds(const Program& program, std::string_view text) {
  const std::optional<Point> point = try_parse_point(text);
  const std::optional<uint64_t> ticket = parse_whole(text, 10);
  if (!point && !ticket)
    reject(fmt::format("\"{}\" is neither a ticket nor a point, such as 52@1f3a90c27be4d508", text));
  Database database = program.open(Program::Use::read);
  const bool held = database.holds(point ? *point : database.point_of({ticket.value_or(0)}));
  print("{}\n", held ? "yes" : "no");
  return held ? success : absent;
}

}  // namespace

void add_history_commands(Program& program) {
  program.add("point", "Print the name of the last commit, as NUMBER@EPOCH", "  wharf point port.db",
              [&program] {
                print("{}\n", point_text(program.open(Program::Use::read).snapshot().point()));
                return success;
              });

  const auto commit = std::make_shared<std::string>();
  program
      .add("holds", "Say whether the database has a commit, and so all before it",
           "  wharf holds copy.db \"$(wharf point port.db)\"",
           [&program, commit] { return holds(program, *commit); })
      .add_option("COMMIT", *commit, "A point, or a ticket")
      ->required();
}

}  // namespace wharf::cli
