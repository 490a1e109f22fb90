// The two text formats of a dump: that of mdb_dump and db_dump, and JSON Lines.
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

struct ReadOptions {
  std::optional<std::string> table;  // for rows that name none
  bool trust_backslashes = false;    // even in the printable form of mdb_dump
};

// `mdb_dump -a` leaves out the unnamed database, and does not say whether that has rows.
enum class Coverage { whole, named_only };

// These start on the current line. What they cannot read is Errc::invalid_argument, with `lines` left there.
Coverage read_lmdb_text(Lines& lines, const ReadOptions& options, RowSink& sink);
void read_json_lines(Lines& lines, const ReadOptions& options, RowSink& sink);

// Either format, from its start. Every Error, the sink's too, names the line.
Coverage read_dump(const ReadBytes& input, const ReadOptions& options, RowSink& sink);

// Such as "integer". Empty for the order of bytes.
std::string order_name(unsigned order);

[[noreturn]] void reject(const std::string& cause);

}  // namespace wharf::cli
