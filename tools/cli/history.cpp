// point and holds.
#include <charconv>

#include "commands.h"
#include "formats/dump.h"

namespace wharf::cli {
namespace {

std::optional<uint64_t> parse_whole(std::string_view text, int base) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

std::optional<Point> try_parse_point(std::string_view text) {
  const size_t at = text.find('@');
  if (at == std::string_view::npos) return std::nullopt;
  const std::optional<uint64_t> number = parse_whole(text.substr(0, at), 10);
  const std::optional<uint64_t> epoch = parse_whole(text.substr(at + 1), 16);
  return number && epoch ? std::optional(Point{*epoch, *number}) : std::nullopt;
}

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

std::string point_text(Point point) {
  return fmt::format("{}@{:016x}", point.number, point.epoch);
}

Point parse_point(std::string_view text) {
  if (const std::optional<Point> point = try_parse_point(text)) return *point;
  reject(fmt::format("\"{}\" is not a whole point, such as 52@1f3a90c27be4d508", text));
}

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
