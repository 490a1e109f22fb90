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

constexpr int title_lines_max = 10;
constexpr char dos_end_of_file = '\x1A';

std::string delimiters_for(std::optional<char> given) {
  return given ? std::string(1, *given) : ",\t;|";
}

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
    if (!row.is_in_quotes() && text.starts_with(dos_end_of_file)) {
      text.remove_prefix(1);
      if (!text.empty())
        reject("it starts with Ctrl-Z, which ends a DOS file; load each file by itself, or quote the field");
    }
    // Files that were joined have one each.
    if (!row.is_in_quotes() && text.starts_with(byte_order_mark)) text.remove_prefix(byte_order_mark.size());
    if (lines.ending().empty() && text.ends_with(dos_end_of_file)) text.remove_suffix(1);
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
    if (text.starts_with(byte_order_mark)) text.erase(0, byte_order_mark.size());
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
  constexpr size_t quoted_bytes_max = 200;
  const std::string delimiters = delimiters_for(delimiter);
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
  if (first.starts_with("//") || first.starts_with("/*"))
    reject(
        "the input starts with a comment, which JSON cannot have, and no header of CSV follows; remove it");
  reject(fmt::format(R"(no line up to here is a header with the column "{}"; the first is "{}")",
                     escaped(key), escaped(first)));
}

// The names without their order or case, in which the headers of joined files may differ.
Fields as_set(Fields names) {
  for (std::string& name : names) {
    name = trimmed(name);
    std::ranges::transform(name, name.begin(), [](unsigned char letter) { return std::tolower(letter); });
  }
  std::erase(names, "");
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  return names;
}

bool is_number(std::string_view text) {
  return text.find_first_not_of("0123456789") == std::string_view::npos;
}

// A joined file may also have renamed, lost or gained a column. So the key's name and one more are enough, or all the
// names but the key's, or any one if the keys were numbers until this row.
class SecondHeader {
 public:
  SecondHeader(const Header& header, size_t key) : header_(header), key_(key), names_(as_set(header.names)) {}

  bool is(const Fields& row) {
    const bool has_number = key_ < row.size() && is_number(row[key_]);
    const bool breaks_numbers = keys_are_numbers_.value_or(false) && !has_number;
    keys_are_numbers_ = keys_are_numbers_.value_or(true) && has_number;
    const bool names_key = has(row, header_.names[key_]);
    if (names_.size() < 2) return names_key && std::ranges::equal(row, header_.names, {}, trimmed);
    if (!names_key && !breaks_numbers && !has(row, names_[0]) && !has(row, names_[1])) return false;
    Fields shared;
    std::ranges::set_intersection(as_set(row), names_, std::back_inserter(shared));
    return shared.size() >= (breaks_numbers ? 1 : names_key ? 2 : std::max<size_t>(2, names_.size() - 1));
  }

 private:
  static bool has(const Fields& row, const std::string& name) {
    return std::ranges::any_of(row, [&](const std::string& field) {
      const std::string_view text = trimmed(field);
      return text.size() == name.size() && strncasecmp(text.data(), name.c_str(), name.size()) == 0;
    });
  }

  const Header& header_;
  size_t key_;
  Fields names_;
  std::optional<bool> keys_are_numbers_;
};

// A title can have the key's name among its words. The real header then follows within a few lines, and has that name too,
// where a row would hardly have it: after a gap, as its key, or in the very next line.
bool shows_header_was_title(std::string_view line, const Header& header, const ReadOptions& options,
                            bool starts_block) {
  const std::string& key = options.key.value();
  const std::optional<Header> later = as_header(line, delimiters_for(options.delimiter), key);
  return later && (starts_block || later->column(key) == header.column(key));
}

// Markdown and some programs' printed tables have one below the header.
bool is_rule(std::string_view line, char delimiter) {
  const auto has = [&](std::string_view part) { return line.find(part) != std::string_view::npos; };
  return (has("---") || has(":-") || has("-:") || (has("|") && has("-"))) &&
         line.find_first_not_of(std::string("-+: ") + delimiter) == std::string_view::npos;
}

// Spreadsheets leave empty columns with no name, and some exports end each row with a delimiter. The first column
// needs no name, since pandas and R give none to their index.
void check_shape(const Fields& row, const Header& header) {
  for (size_t at = 0; at < std::max(row.size(), header.names.size()); ++at) {
    const bool is_named = at == 0 || (at < header.names.size() && !header.names[at].empty());
    if (at < row.size() ? is_named || row[at].empty() : !is_named) continue;
    if (row.size() == header.names.size())
      reject(fmt::format("column {} has text but no name; give it one in the header", at + 1));
    reject(fmt::format("the row has {} fields, but the header has {}", row.size(), header.names.size()));
  }
}

std::string as_json(const Fields& row, const Header& header) {
  std::string text;
  for (size_t at = 0; at < header.names.size(); ++at) {
    if (header.names[at].empty() && (at != 0 || row[0].empty())) continue;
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
  SecondHeader second_header(header, key);
  bool starts_block = true;
  for (uint64_t count = 0, last_line = lines.number(); lines.advance() && lines.skip_blanks(); ++count) {
    starts_block |= lines.number() != last_line + 1;
    if (count == 0 && is_rule(lines.text(), header.delimiter))
      reject(
          "this is a rule, so the table was laid out for reading; export it as CSV, or move this row to the "
          "end");
    const bool follows_title =
        count < title_lines_max && shows_header_was_title(lines.text(), header, options, starts_block);
    const Fields row = read_row(lines, Splitter(header.delimiter, header.is_spaced));
    last_line = lines.number();
    starts_block = std::ranges::all_of(row, &std::string::empty);
    if (starts_block) continue;
    if (second_header.is(row)) reject("the header appears again; remove it, or load each file by itself");
    if (follows_title)
      reject(
          "this looks like the header, but so does a line before it; remove that one, or move this row to "
          "the end");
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
    if (lines.ending().empty())
      reject("it has no line end, so the input was cut short; if the row is whole, end the line");
    const std::optional<std::string> key = unescaped(lines.text().substr(0, tab));
    const std::optional<std::string> value = unescaped(lines.text().substr(tab + 1));
    if (!key || !value) reject("a backslash is followed by neither another nor two hex digits");
    sink.row(*key, *value);
  } while (lines.advance());
  sink.end_table();
}

}  // namespace wharf::cli
