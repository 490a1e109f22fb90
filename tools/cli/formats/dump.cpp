#include "formats/dump.h"

#include <fmt/format.h>

#include "formats/bytes.h"

namespace wharf::cli {

bool Lines::advance() {
  text_ = source_();
  if (text_.empty()) return false;
  if (++number_ == 1 && text_.starts_with("\xEF\xBB\xBF")) text_.remove_prefix(3);
  if (text_.ends_with('\n')) text_.remove_suffix(1);
  if (text_.ends_with('\r')) text_.remove_suffix(1);
  return true;
}

bool Lines::skip_blanks() {
  while (text_.find_first_not_of(" \t") == std::string_view::npos) {
    if (!advance()) return false;
  }
  return true;
}

void reject(const std::string& cause) {
  throw Error(Errc::invalid_argument, cause);
}

void read_dump(const Lines::Source& source, const std::optional<std::string>& default_table, RowSink& sink) {
  constexpr size_t quoted_bytes_max = 40;
  Lines lines(source);
  if (!lines.skip_blanks()) reject("the input is empty; pipe a dump into this command");
  try {
    const std::string_view first = lines.text();
    if (first.starts_with("VERSION=")) return read_lmdb_text(lines, default_table, sink);
    const std::string_view json = first.substr(first.find_first_not_of(" \t"));
    if (json == "{") reject("JSON Lines has one whole object on each line; pipe this through `jq -c .`");
    if (json.starts_with('[')) reject("this is a JSON array, not JSON Lines; pipe it through `jq -c '.[]'`");
    if (json.starts_with('{')) return read_json_lines(lines, default_table, sink);
    reject(
        fmt::format("\"{}\" starts neither the output of mdb_dump or db_dump (VERSION=3) nor JSON Lines "
                    "(one object a line), in UTF-8",
                    escaped(first.substr(0, quoted_bytes_max))));
  } catch (const Error& error) {
    throw Error(error.code(), fmt::format("line {}: {}", lines.number(), error.what()));
  }
}

}  // namespace wharf::cli
