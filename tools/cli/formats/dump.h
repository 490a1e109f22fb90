// The two text formats of a dump: that of mdb_dump and db_dump, and JSON Lines.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "wharf/wharf.h"

namespace wharf::cli {

// Takes tables and their rows.
class RowSink {
 public:
  virtual ~RowSink() = default;

  virtual void begin_table(const std::string& name) = 0;
  virtual void row(Bytes key, Bytes value) = 0;
  virtual void end_table() = 0;
};

using WriteText = std::function<void(std::string_view)>;

// `map_bytes` is how large a map mdb_load will need.
std::unique_ptr<RowSink> lmdb_text_writer(WriteText write, uint64_t map_bytes);
std::unique_ptr<RowSink> json_lines_writer(WriteText write);

// Numbers the lines of an input.
class Lines {
 public:
  // Gives a line with its ending, good until the next call, or nothing at the end.
  using Source = std::function<std::string_view()>;

  explicit Lines(Source source) : source_(std::move(source)) {}

  bool advance();      // false at the end
  bool skip_blanks();  // stays on this line unless it is blank; false at the end
  std::string_view text() const { return text_; }
  uint64_t number() const { return number_; }

 private:
  Source source_;
  std::string_view text_;
  uint64_t number_ = 0;
};

// These start on the current line. What they cannot read is Errc::invalid_argument, with `lines` left there.
// Rows that name no table go to `default_table`.
void read_lmdb_text(Lines& lines, const std::optional<std::string>& default_table, RowSink& sink);
void read_json_lines(Lines& lines, const std::optional<std::string>& default_table, RowSink& sink);

// Either format, from its start. Every Error, the sink's too, names the line.
void read_dump(const Lines::Source& source, const std::optional<std::string>& default_table, RowSink& sink);

[[noreturn]] void reject(const std::string& cause);

}  // namespace wharf::cli
