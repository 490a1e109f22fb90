// Rows in columns: CSV and TSV with a header, and the output of `wharf scan`.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <strings.h>

#include <algorithm>
#include <set>
#include <utility>

#include "formats/bytes.h"
#include "formats/dump.h"

namespace wharf::cli {
namespace {

using Fields = std::vector<std::string>;

constexpr const char* usual_delimiters = ",\t;|";

// Splits the lines of one row. As in a spreadsheet, a quote is special only at the start of a field.
class Splitter {
 public:
  Splitter(char delimiter, bool is_spaced) : delimiter_(delimiter), is_spaced_(is_spaced) {}

  // False if something other than the delimiter follows a closing quote.
  bool take(std::string_view text) {
    for (const char next : text) {
      if (is_spaced_ && state_ == State::start && next == ' ' && delimiter_ != ' ') {
        has_spaced_delimiter |= fields.size() > 1;
      } else if (state_ == State::quoted) {
        next == '"' ? void(state_ = State::closed) : fields.back().push_back(next);
      } else if (next == delimiter_) {
        fields.emplace_back();
        state_ = State::start;
      } else if (next == '"' && state_ != State::plain) {
        if (std::exchange(state_, State::quoted) == State::closed) fields.back() += next;
      } else if (state_ != State::closed) {
        fields.back() += next;
        state_ = State::plain;
      } else {
        return false;
      }
    }
    return true;
  }
  bool is_in_quotes() const { return state_ == State::quoted; }

  Fields fields{1};
  bool has_spaced_delimiter = false;

 private:
  enum class State { start, plain, quoted, closed };

  char delimiter_;
  bool is_spaced_;  // spaces before a field are layout, as in "id, name"
  State state_ = State::start;
};

Fields read_row(Lines& lines, Splitter row) {
  const uint64_t first_line = lines.number();
  for (;;) {
    lines.read_rest();
    if (!is_utf8(lines.text())) reject("it is not UTF-8; name its encoding, as in --encoding windows-1252");
    std::string_view text = lines.text();
    // Files that were joined have one each.
    if (!row.is_in_quotes() && text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
    if (!row.take(text))
      reject("text follows a closing quote; a quote inside a quoted field is written twice");
    if (!row.is_in_quotes()) return std::move(row.fields);
    row.take(lines.ending());
    if (row.fields.back().size() > limits::value_bytes_max || !lines.advance())
      reject(fmt::format("the row from line {} has a quote that is never closed", first_line));
  }
}

// Case matters only between columns that differ in nothing else.
std::optional<size_t> find_column(const Fields& names, const std::string& wanted) {
  if (const auto exact = std::ranges::find(names, wanted); exact != names.end()) return exact - names.begin();
  const auto is_alike = [&](const std::string& name) {
    return strcasecmp(name.c_str(), wanted.c_str()) == 0;
  };
  if (std::ranges::count_if(names, is_alike) != 1) return std::nullopt;
  return std::ranges::find_if(names, is_alike) - names.begin();
}

struct Header {
  char delimiter;
  Fields names;
  bool is_spaced;

  size_t column(const std::string& name) const {
    if (const std::optional<size_t> found = find_column(names, name)) return *found;
    reject(
        escaped(fmt::format("there is no column \"{}\"; the columns are {}", name, fmt::join(names, ", "))));
  }
};

// The header is the first row that has the key's column, which passes over a title and shows the delimiter.
std::optional<Header> as_header(std::string_view line, std::string_view delimiters, const std::string& key) {
  std::optional<Header> found;
  for (const char delimiter : delimiters) {
    Splitter row(delimiter, true);
    if (!row.take(line) || row.is_in_quotes()) continue;
    for (std::string& name : row.fields) name = trimmed(name);
    if (!find_column(row.fields, key)) continue;
    if (found && found->names != row.fields) reject("the header can be split in two ways; use --delimiter");
    if (!found) found = {delimiter, std::move(row.fields), row.has_spaced_delimiter};
  }
  return found;
}

bool ends_in_quotes(std::string_view text, char delimiter) {
  Splitter row(delimiter, true);
  return row.take(text) && row.is_in_quotes();
}

// Reads one row into `text`, and returns it if it is the header. A spreadsheet saves a wrapped heading as
// several lines in quotes, and the last of them must not pass for the whole header.
std::optional<Header> read_possible_header(Lines& lines, std::string delimiters, const std::string& key,
                                           std::string& text) {
  constexpr uint64_t lines_max = 1000;
  const uint64_t first_line = lines.number();
  for (;;) {
    text += lines.text();
    if (std::optional<Header> header = as_header(text, delimiters, key)) return header;
    std::erase_if(delimiters, [&](char delimiter) { return !ends_in_quotes(text, delimiter); });
    if (delimiters.empty()) return std::nullopt;
    text += lines.ending();
    if (text.size() > Lines::start_bytes || lines.number() - first_line + 1 == lines_max || !lines.advance())
      reject(fmt::format("the header from line {} has a quote that is not closed within {} lines and {} KiB",
                         first_line, lines_max, Lines::start_bytes >> 10));
  }
}

Header read_header(Lines& lines, const std::string& key, std::optional<char> delimiter) {
  constexpr int title_lines_max = 10;
  constexpr size_t quoted_bytes_max = 200;
  const std::string delimiters = delimiter ? std::string(1, *delimiter) : usual_delimiters;
  const std::string first(lines.text().substr(0, quoted_bytes_max));
  std::vector<std::string> titles;
  do {
    std::string text;
    const std::optional<Header> header = read_possible_header(lines, delimiters, key, text);
    if (!header) {
      titles.push_back(std::move(text));
      continue;
    }
    for (const std::string& title : titles) {
      Splitter row(header->delimiter, true);
      row.take(title);
      if (header->names.size() > 1 &&
          row.fields.size() - std::ranges::count(row.fields, "") >= header->names.size())
        reject("this looks like the header, but a whole row comes before it; put the header first");
    }
    std::set<std::string_view> seen;
    for (const std::string& name : header->names) {
      if (!is_utf8(name)) reject("it is not UTF-8; name its encoding, as in --encoding windows-1252");
      if (!name.empty() && !seen.insert(name).second)
        reject(fmt::format("two columns are called \"{}\"; rename one", escaped(name)));
    }
    return *header;
  } while (titles.size() <= title_lines_max && lines.advance() && lines.skip_blanks());
  reject(fmt::format(R"(no line up to here is a header with the column "{}"; the first is "{}")",
                     escaped(key), escaped(first)));
}

// Spreadsheets leave empty columns with no name, and some exports end each row with a delimiter.
void check_shape(const Fields& row, const Header& header) {
  for (size_t at = 0; at < std::max(row.size(), header.names.size()); ++at) {
    const bool is_named = at < header.names.size() && !header.names[at].empty();
    if (at < row.size() ? is_named || row[at].empty() : !is_named) continue;
    if (row.size() == header.names.size())
      reject(fmt::format("column {} has text but no name; give it one in the header", at + 1));
    reject(fmt::format("the row has {} fields, but the header has {}", row.size(), header.names.size()));
  }
}

std::string as_json(const Fields& row, const Header& header) {
  std::string text;
  for (size_t at = 0; at < header.names.size(); ++at) {
    if (header.names[at].empty()) continue;
    text += text.empty() ? '{' : ',';
    text.append(json_string(header.names[at])).append(1, ':').append(json_string(row[at]));
  }
  return text += '}';
}

}  // namespace

void read_csv(Lines& lines, const ReadOptions& options, RowSink& sink) {
  if (!options.key) reject("name the key's column with --key");
  const Header header = read_header(lines, *options.key, options.delimiter);
  const size_t key = header.column(*options.key);
  const size_t value = header.column(options.value.value_or(*options.key));
  sink.begin_table(options.table.value_or(""), 0);
  bool may_be_title = header.names.size() == 1 && !options.delimiter;
  while (lines.advance() && lines.skip_blanks()) {
    if (std::exchange(may_be_title, false) && as_header(lines.text(), usual_delimiters, *options.key))
      reject(
          "this looks like the header, but so does the line before it; remove that one, or use --delimiter");
    const Fields row = read_row(lines, Splitter(header.delimiter, header.is_spaced));
    if (std::ranges::all_of(row, &std::string::empty)) continue;
    if (std::ranges::equal(row, header.names, {}, trimmed))
      reject("the header appears again; remove it, or load each file by itself");
    check_shape(row, header);
    if (row[key].empty())
      reject(fmt::format("the row has nothing under \"{}\", its key", escaped(*options.key)));
    sink.row(row[key], options.value ? row[value] : as_json(row, header));
  }
  sink.end_table();
}

void read_scan(Lines& lines, const ReadOptions& options, RowSink& sink) {
  sink.begin_table(options.table.value_or(""), 0);
  do {
    if (lines.text().empty()) continue;
    const size_t tab = lines.text().find('\t');
    if (tab != std::string_view::npos) lines.read_rest();
    if (tab == std::string_view::npos || tab != lines.text().rfind('\t'))
      reject("expected a key, a tab and a value");
    const std::optional<std::string> key = unescaped(lines.text().substr(0, tab));
    const std::optional<std::string> value = unescaped(lines.text().substr(tab + 1));
    if (!key || !value) reject("a backslash is followed by neither another nor two hex digits");
    sink.row(*key, *value);
  } while (lines.advance());
  sink.end_table();
}

}  // namespace wharf::cli
