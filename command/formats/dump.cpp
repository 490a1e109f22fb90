#include "formats/dump.h"

#include <fmt/format.h>

#include <utility>

#include "common/lmdb_layout.h"
#include "formats/bytes.h"
#include "formats/encoding.h"
#include "formats/other_files.h"

namespace wharf::cli {
namespace {

// The caller has shown that the option would do nothing, which would hide a mistake.
void refuse_option(bool is_given, const char* name, const char* input) {
  if (is_given) reject(fmt::format("{} does not apply to {}; leave it out", name, input));
}

constexpr size_t quoted_bytes_max = 40;

void check_is_text(std::string_view first_line) {
  if (first_line.find('\0') != std::string_view::npos)
    reject(fmt::format(
        "\"{}\" has zero bytes, so it is not text, or else it needs --encoding utf-16le or utf-16be",
        escaped(first_line.substr(0, quoted_bytes_max))));
  if (first_line.find('\r') != std::string_view::npos)
    reject("some lines end in a carriage return alone; pipe it through `tr '\\r' '\\n'`");
}

Format format_of(std::string_view first_line, const ReadOptions& options) {
  if (first_line.starts_with("VERSION=")) return Format::lmdb;
  const std::string_view text = trimmed(first_line);
  if (text.starts_with('{')) return Format::json;
  // A column's name may be in brackets.
  if (text.starts_with('[') &&
      (!options.key || trimmed(text.substr(1)).find_first_not_of("{[]\"-0123456789/") != 0))
    return Format::json;
  if (options.key) return Format::csv;
  reject(fmt::format(
      "\"{}\" starts neither the output of mdb_dump or db_dump (VERSION=3) nor JSON. For CSV or TSV, name "
      "the key's column with --key. For the output of `wharf scan`, give --format scan",
      escaped(first_line.substr(0, quoted_bytes_max))));
}

Coverage read_rows(Lines& lines, const ReadOptions& options, RowSink& sink) {
  const Format format = options.format ? *options.format : format_of(lines.text(), options);
  const char* input = format == Format::lmdb   ? "a dump in the form of mdb_dump"
                      : format == Format::json ? "JSON"
                      : format == Format::csv  ? "CSV or TSV"
                                               : "the output of `wharf scan`";
  refuse_option(options.trust_backslashes && format != Format::lmdb, "--trust-backslashes", input);
  refuse_option(options.key && format != Format::json && format != Format::csv, "--key", input);
  refuse_option(options.delimiter && format != Format::csv, "--delimiter", input);
  if (format == Format::lmdb) return read_lmdb_text(lines, options, sink);
  if (!options.table && (format != Format::json || options.key))
    reject(fmt::format("this is {}, whose rows name no table; use --table", input));
  (format == Format::json ? read_json : format == Format::csv ? read_csv : read_scan)(lines, options, sink);
  return Coverage::whole;
}

}  // namespace

std::string order_name(unsigned order) {
  if (order == lmdb::order_flags) return "reverse integer";
  if (order == lmdb::reverse_order) return "reverse";
  return order == lmdb::integer_order ? "integer" : "";
}

void reject(const std::string& cause) {
  throw Error(Errc::invalid_argument, cause);
}

std::string TableChoice::operator()(const std::optional<std::string>& named) {
  if (!given_) return named.value_or("");
  if (!std::exchange(has_begun_, true)) renamed_ = named;
  if (!renamed_) return named.value_or(*given_);
  if (named == renamed_ || (!named && renamed_ == given_)) return *given_;
  reject(fmt::format(
      R"(--table renames a dump of one table, but this one has "{}" and also {}; leave it out, or dump one table)",
      escaped(*renamed_), named ? '"' + escaped(*named) + '"' : "rows that name none"));
}

Coverage read_dump(const ReadBytes& input, const ReadOptions& options, RowSink& sink) {
  Utf8Input text(input, options.encoding);
  refuse_other_file(text.start());
  Lines lines([&](std::span<char> into) { return text.read(into); });
  try {
    // A row of `wharf scan` can be blank: an empty key, a tab and an empty value.
    if (!(options.format == Format::scan ? lines.advance() : lines.skip_blanks()))
      reject("the input is empty; name a file, or pipe a dump into this command");
    check_is_text(lines.text());
    return read_rows(lines, options, sink);
  } catch (const Error& error) {
    if (lines.number() == 0) throw;
    throw Error(error.code(), fmt::format("line {}: {}", lines.number(), error.what()));
  }
}

}  // namespace wharf::cli
