// Each table is a section: `name=value` lines up to HEADER=END, then a line for each key and each value,
// starting with a space, up to DATA=END. A section without `database=` is the table with the empty name.
#include <fmt/format.h>

#include <map>

#include "formats/bytes.h"
#include "formats/dump.h"

namespace wharf::cli {
namespace {

class Writer final : public RowSink {
 public:
  Writer(WriteText write, uint64_t map_bytes) : write_(std::move(write)), map_bytes_(map_bytes) {}

  void begin_table(const std::string& name) override {
    if (name.find_first_of(std::string_view("\n\r\0", 3)) != std::string::npos) {
      reject(fmt::format("this format cannot hold the table name \"{}\"; use --format jsonl", escaped(name)));
    }
    write_(fmt::format("VERSION=3\nformat=bytevalue\n{}type=btree\nmapsize={}\nHEADER=END\n",
                       name.empty() ? "" : "database=" + name + '\n', map_bytes_));
  }

  void row(Bytes key, Bytes value) override {
    for (const Bytes bytes : {key, value}) {
      write_(" ");
      write_(to_hex(bytes));
      write_("\n");
    }
  }

  void end_table() override { write_("DATA=END\n"); }

 private:
  WriteText write_;
  uint64_t map_bytes_;
};

struct Section {
  std::optional<std::string> table;
  bool printable = false;
  bool duplicates = false;
};

void advance_within(Lines& lines, const char* awaited) {
  if (!lines.advance()) reject(fmt::format("the input ends before {}, so it was cut short", awaited));
}

std::map<std::string, std::string> read_fields(Lines& lines) {
  if (lines.text() != "VERSION=3" && lines.text() != "VERSION=2") {
    reject(fmt::format("expected exactly VERSION=3, which starts a table, and not \"{}\"",
                       escaped(lines.text().substr(0, 24))));
  }
  std::map<std::string, std::string> fields;
  for (; lines.text() != "HEADER=END"; advance_within(lines, "HEADER=END")) {
    const size_t equals = lines.text().find('=');
    if (equals == std::string_view::npos || lines.text().starts_with(' '))
      reject("expected name=value or HEADER=END");
    fields[std::string(lines.text().substr(0, equals))] = lines.text().substr(equals + 1);
  }
  return fields;
}

Section read_header(Lines& lines) {
  std::map<std::string, std::string> fields = read_fields(lines);
  const std::string& format = fields["format"];
  const std::string& type = fields["type"];
  if (format != "bytevalue" && format != "print")
    reject("this header needs format=bytevalue or format=print");
  if (type != "btree" && type != "hash" && fields["keys"] != "1") {
    reject(fmt::format("a table of type \"{}\" has no keys; dump it with db_dump -k", escaped(type)));
  }
  Section section{.printable = format == "print",
                  .duplicates = fields["duplicates"] == "1" || fields["dupsort"] == "1"};
  if (fields.contains("database")) {
    // Berkeley DB escapes the name. LMDB, which alone gives a map size, does not.
    section.table = fields.contains("mapsize") ? fields["database"] : unescaped(fields["database"]);
    if (!section.table) reject("the database's name has a bad escape");
  }
  return section;
}

std::string read_datum(const Lines& lines, const Section& section, const char* expected) {
  if (!lines.text().starts_with(' ')) reject(fmt::format("expected a space and then {}", expected));
  const std::string_view text = lines.text().substr(1);
  std::optional<std::string> bytes = section.printable ? unescaped(text) : from_hex(text);
  if (bytes) return std::move(*bytes);
  reject(section.printable ? "a backslash is followed by neither another nor two hex digits; dump without -p"
                           : "expected pairs of hex digits");
}

void read_rows(Lines& lines, const Section& section, RowSink& sink) {
  std::optional<std::string> last_key;
  for (advance_within(lines, "DATA=END"); lines.text() != "DATA=END"; advance_within(lines, "DATA=END")) {
    std::string key = read_datum(lines, section, "a key, or DATA=END");
    if (section.duplicates && key == last_key) {
      reject("this key has several values, and a table holds one for each; make the values part of the keys");
    }
    advance_within(lines, "the last key's value");
    sink.row(key, read_datum(lines, section, "the key's value"));
    last_key = std::move(key);
  }
}

}  // namespace

std::unique_ptr<RowSink> lmdb_text_writer(WriteText write, uint64_t map_bytes) {
  return std::make_unique<Writer>(std::move(write), map_bytes);
}

void read_lmdb_text(Lines& lines, const std::optional<std::string>& default_table, RowSink& sink) {
  do {
    const Section section = read_header(lines);
    sink.begin_table(section.table.value_or(default_table.value_or("")));
    read_rows(lines, section, sink);
    sink.end_table();
  } while (lines.advance() && lines.skip_blanks());
}

}  // namespace wharf::cli
