#include "formats/dump.h"

#include <fmt/format.h>

#include "common/lmdb_layout.h"
#include "formats/bytes.h"

namespace wharf::cli {

std::string order_name(unsigned order) {
  if (order == lmdb::order_flags) return "reverse integer";
  if (order == lmdb::reverse_order) return "reverse";
  return order == lmdb::integer_order ? "integer" : "";
}

void reject(const std::string& cause) {
  throw Error(Errc::invalid_argument, cause);
}

Coverage read_dump(const ReadBytes& input, const ReadOptions& options, RowSink& sink) {
  constexpr size_t quoted_bytes_max = 40;
  Lines lines(input);
  try {
    if (!lines.skip_blanks()) reject("the input is empty; pipe a dump into this command");
    const std::string_view first = lines.text();
    if (first.find('\r') != std::string_view::npos) {
      reject("its lines end in a carriage return alone; pipe it through `tr '\\r' '\\n'`");
    }
    if (first.starts_with("VERSION=")) return read_lmdb_text(lines, options, sink);
    const std::string_view json = first.substr(first.find_first_not_of(" \t"));
    if (json == "{") reject("JSON Lines has one whole object on each line; pipe this through `jq -c .`");
    if (json.starts_with('[')) reject("this is a JSON array, not JSON Lines; pipe it through `jq -c '.[]'`");
    if (json.starts_with('{')) {
      read_json_lines(lines, options, sink);
      return Coverage::whole;
    }
    reject(
        fmt::format("\"{}\" starts neither the output of mdb_dump or db_dump (VERSION=3) nor JSON Lines "
                    "(one object a line), in UTF-8",
                    escaped(first.substr(0, quoted_bytes_max))));
  } catch (const Error& error) {
    if (lines.number() == 0) throw;
    throw Error(error.code(), fmt::format("line {}: {}", lines.number(), error.what()));
  }
}

}  // namespace wharf::cli
