// Each table is a section: `name=value` lines up to HEADER=END, then a line for each key and each value,
// starting with a space, up to DATA=END. A section without `database=` is the table with the empty name.
//
// Up to 0.9.24, mdb_load forgets the key order of its first section. So where that matters, a placeholder
// comes first: a section with only a map size, and no rows.
//
// The format has no mark for its end. So a blank after a section's map size, which mdb_load ignores, says that
// another section follows.
#include <fmt/format.h>

#include <array>
#include <map>
#include <utility>

#include "common/lmdb_layout.h"
#include "formats/bytes.h"
#include "formats/dump.h"

namespace wharf::cli {
namespace {

constexpr std::array<std::pair<const char*, unsigned>, 2> order_fields = {
    {{"reversekey", lmdb::reverse_order}, {"integerkey", lmdb::integer_order}}};

class Writer final : public DumpWriter {
 public:
  Writer(WriteText output, uint64_t map_bytes, size_t tables)
      : DumpWriter(std::move(output)), map_bytes_(map_bytes), tables_left_(tables) {}

  void begin_table(const std::string& name, unsigned order) override {
    if (name.find_first_of(std::string_view("\n\r\0", 3)) != std::string::npos) {
      reject(fmt::format("this format cannot hold the table name \"{}\"; use --format jsonl", escaped(name)));
    }
    if (std::exchange(first_, false) && order != 0) {
      hold(fmt::format("VERSION=3\nmapsize={}\nHEADER=END\nDATA=END\n", map_bytes_));
    }
    hold(fmt::format("VERSION=3\nformat=bytevalue\n{}type=btree\nmapsize={}{}\n",
                     name.empty() ? "" : "database=" + name + '\n', map_bytes_,
                     --tables_left_ != 0 ? " " : ""));
    for (const auto& [field, flag] : order_fields) {
      if ((order & flag) != 0) hold(fmt::format("{}=1\n", field));
    }
    write("HEADER", "=END\n");
  }

  void row(Bytes key, Bytes value) override {
    hold(' ' + to_hex(key) + "\n ");
    write(to_hex(value), "\n");
  }

  void end_table() override { hold("DATA=END\n"); }

 private:
  uint64_t map_bytes_;
  size_t tables_left_;
  bool first_ = true;
};

struct Section {
  std::optional<std::string> table;
  bool printable = false;
  bool backslashes_are_ambiguous = false;
  bool named_by_lmdb = false;  // and not by `wharf dump`
  bool is_followed = false;
  unsigned order = 0;
};

void advance_within(Lines& lines, const char* awaited) {
  if (!lines.advance()) reject(fmt::format("the input ends before {}, so it was cut short", awaited));
}

std::map<std::string, std::string> read_fields(Lines& lines) {
  if (lines.text().ends_with(' ') || lines.text().ends_with('\t')) {
    reject(
        "blanks were added to the end of this line. They would become part of names and printable rows, so "
        "dump again, or remove them");
  }
  if (lines.text() != "VERSION=3" && lines.text() != "VERSION=2") {
    reject(fmt::format("expected exactly VERSION=3, which starts a table, and not \"{}\"",
                       escaped(lines.text().substr(0, 24))));
  }
  constexpr uint64_t header_lines_max = 100;
  const uint64_t start = lines.number();
  std::map<std::string, std::string> fields;
  for (; lines.text() != "HEADER=END"; advance_within(lines, "HEADER=END")) {
    if (lines.number() - start == header_lines_max) reject("expected HEADER=END by now");
    const size_t equals = lines.text().find('=');
    if (equals == std::string_view::npos || lines.text().starts_with(' '))
      reject("expected name=value or HEADER=END");
    fields[std::string(lines.text().substr(0, equals))] = lines.text().substr(equals + 1);
  }
  return fields;
}

Section read_header(Lines& lines, const ReadOptions& options) {
  std::map<std::string, std::string> fields = read_fields(lines);
  if (fields.size() == 2 && fields.contains("mapsize")) {  // a placeholder
    advance_within(lines, "DATA=END");
    if (lines.text() != "DATA=END") reject("expected DATA=END, since the header gives no format");
    advance_within(lines, "the first table");
    fields = read_fields(lines);
  }
  const std::string& format = fields["format"];
  const std::string& type = fields["type"];
  if (format != "bytevalue" && format != "print")
    reject("this header needs format=bytevalue or format=print");
  if (type != "btree" && type != "hash" && fields["keys"] != "1") {
    reject(fmt::format("a table of type \"{}\" has no keys; dump it with db_dump -k", escaped(type)));
  }
  const bool from_lmdb = fields.contains("mapsize");
  if (from_lmdb && fields["dupsort"] == "1") {
    reject(
        "this database has MDB_DUPSORT, and a table holds one value for each key, so a program that adds a "
        "second "
        "would replace the first. If none does, leave out the line dupsort=1");
  }
  // Up to 0.9.24, mdb_dump -p does not escape a backslash, and a dump does not say which version wrote it.
  Section section{.printable = format == "print",
                  .backslashes_are_ambiguous = from_lmdb && !options.trust_backslashes,
                  .is_followed = from_lmdb && fields["mapsize"].ends_with(' ')};
  for (const auto& [field, flag] : order_fields) section.order |= fields[field] == "1" ? flag : 0;
  if (fields.contains("database")) {
    // Berkeley DB escapes the name, and LMDB does not.
    section.table = from_lmdb ? fields["database"] : unescaped(fields["database"]);
    if (!section.table) reject("the database's name has a bad escape");
    section.named_by_lmdb = fields.contains("maxreaders");
  }
  return section;
}

std::string decode(std::string_view text, const Section& section) {
  if (section.printable && section.backslashes_are_ambiguous && text.find('\\') != std::string_view::npos) {
    reject(
        "this backslash may be an escape or a plain backslash, since mdb_dump -p writes both alike before "
        "LMDB 0.9.25; dump without -p, or give --trust-backslashes if each one is an escape");
  }
  std::optional<std::string> bytes = section.printable ? unescaped(text) : from_hex(text);
  if (bytes) return std::move(*bytes);
  reject(section.printable ? "a backslash is followed by neither another nor two hex digits; dump without -p"
                           : "expected pairs of hex digits");
}

std::string_view datum_of(const Lines& lines, const char* expected) {
  if (!lines.text().starts_with(' ')) reject(fmt::format("expected a space and then {}", expected));
  return lines.text().substr(1);
}

std::string read_key(const Lines& lines, const Section& section) {
  const std::string_view text = datum_of(lines, "a key, or DATA=END");
  if (lines.is_cut()) reject(fmt::format("the key is over the limit of {} bytes", limits::key_bytes_max));
  return decode(text, section);
}

std::string read_value(Lines& lines, const Section& section) {
  const std::string_view start = datum_of(lines, "the key's value");
  if (lines.is_cut() && !section.printable) decode(start.substr(0, start.size() / 2 * 2), section);
  lines.read_rest();
  return decode(lines.text().substr(1), section);
}

void read_rows(Lines& lines, const Section& section, RowSink& sink) {
  for (advance_within(lines, "DATA=END"); lines.text() != "DATA=END"; advance_within(lines, "DATA=END")) {
    const std::string key = read_key(lines, section);
    advance_within(lines, "the last key's value");
    sink.row(key, read_value(lines, section));
  }
}

}  // namespace

std::unique_ptr<DumpWriter> lmdb_text_writer(WriteText write, uint64_t map_bytes, size_t tables) {
  return std::make_unique<Writer>(std::move(write), map_bytes, tables);
}

Coverage read_lmdb_text(Lines& lines, const ReadOptions& options, RowSink& sink) {
  Coverage coverage = Coverage::named_only;
  bool awaits_table = false;
  TableChoice table_for(options);
  do {
    const Section section = read_header(lines, options);
    if (!section.named_by_lmdb) coverage = Coverage::whole;
    // The unnamed section is a table like any other, or --table would let the rest keep their names.
    sink.begin_table(table_for(section.table.value_or("")), section.order);
    read_rows(lines, section, sink);
    sink.end_table();
    awaits_table = section.is_followed;
  } while (lines.advance() && lines.skip_blanks());
  if (awaits_table) {
    reject(
        "the input ends before the dump's next table, so it was cut short. To load a part on purpose, pipe "
        "it "
        "through `sed '/^mapsize=/s/ $//'`");
  }
  return coverage;
}

}  // namespace wharf::cli
