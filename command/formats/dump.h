// Rows as text. `dump` writes the format of mdb_dump and db_dump, or JSON Lines. `load` also reads other JSON, and columns.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "formats/lines.h"
#include "wharf/wharf.h"

namespace wharf::cli {

// Takes tables and their rows. An order is one of LMDB's, or 0 for that of bytes. Keys are as LMDB shows
// them.
class RowSink {
 public:
  virtual ~RowSink() = default;

  virtual void begin_table(const std::string& name, unsigned order) = 0;
  virtual void row(Bytes key, Bytes value) = 0;
  virtual void end_table() = 0;
};

using WriteText = std::function<void(std::string_view)>;

// Until `finish`, each piece that it writes ends within a line, where no reader takes the input for whole.
class DumpWriter : public RowSink {
 public:
  explicit DumpWriter(WriteText write) : write_(std::move(write)) {}

  virtual void finish() { write_(held_); }

 protected:
  // Writes what was held back and then `text`, and holds back `rest`.
  void write(std::string_view text, std::string_view rest) {
    write_(held_.append(text));
    held_ = rest;
  }
  void hold(std::string_view text) { held_ += text; }

 private:
  WriteText write_;
  std::string held_;
};

// `map_bytes` is how large a map mdb_load will need.
std::unique_ptr<DumpWriter> lmdb_text_writer(WriteText write, uint64_t map_bytes, size_t tables);
std::unique_ptr<DumpWriter> json_lines_writer(WriteText write);

enum class Format { lmdb, json, csv, scan };

// The options of `wharf load` that have these names.
struct ReadOptions {
  std::optional<Format> format;
  std::optional<std::string> table;
  std::optional<std::string> key, value;  // columns, or members of JSON objects
  std::optional<std::string> encoding;
  std::optional<char> delimiter;
  bool trust_backslashes = false;  // even in the printable form of mdb_dump
};

// Says which table rows go to. `--table` takes the rows that name none, and renames a dump of one table.
class TableChoice {
 public:
  explicit TableChoice(const ReadOptions& options) : given_(options.table) {}

  std::string operator()(const std::optional<std::string>& named);  // call it in the input's order

 private:
  std::optional<std::string> given_, renamed_;
  bool has_begun_ = false;
};

// `mdb_dump -a` leaves out the unnamed database, and does not say whether that has rows.
enum class Coverage { whole, named_only };

// These start on the current line. What they cannot read is Errc::invalid_argument, with `lines` left there.
Coverage read_lmdb_text(Lines& lines, const ReadOptions& options, RowSink& sink);
void read_json(Lines& lines, const ReadOptions& options, RowSink& sink);
void read_csv(Lines& lines, const ReadOptions& options, RowSink& sink);
void read_scan(Lines& lines, const ReadOptions& options, RowSink& sink);

// Any format, from its start. Every Error, the sink's too, names the line.
Coverage read_dump(const ReadBytes& input, const ReadOptions& options, RowSink& sink);

// Such as "integer". Empty for the order of bytes.
std::string order_name(unsigned order);

std::string json_member(const char* name, Bytes bytes);  // under NAME_hex unless they are UTF-8

[[noreturn]] void reject(const std::string& cause);

}  // namespace wharf::cli
