// One object a line: {"table": ..., "key": ..., "value": ...}. Bytes that are not UTF-8 go under "table_hex",
// "key_hex" or "value_hex" instead. An object with a table alone stands for that table, which may be empty.
// Each object of a table that has one of LMDB's key orders names it, under "order".
// With --key the objects are the user's own, and each is one row.
//
// A dump of several lines marks its first and its last with blanks at their ends, which readers of JSON ignore.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "common/lmdb_layout.h"
#include "formats/bytes.h"
#include "formats/dump.h"
#include "formats/json_objects.h"

namespace wharf::cli {
namespace {

constexpr std::string_view first_ending = "}   ";
constexpr std::string_view last_ending = "} ";

std::string json_escape(std::string_view control) {
  return "\\u00" + to_hex(control.substr(control.size() - 1));
}

class Writer final : public DumpWriter {
 public:
  using DumpWriter::DumpWriter;

  void begin_table(const std::string& name, unsigned order) override {
    table_ = json_member("table", name);
    if (order != 0) table_ += ',' + json_member("order", order_name(order));
    empty_ = true;
  }

  void row(Bytes key, Bytes value) override {
    write_line(fmt::format("{},{},{}", table_, json_member("key", key), json_member("value", value)));
    empty_ = false;
  }

  void end_table() override {
    if (empty_) write_line(table_);
  }

  void finish() override {
    if (lines_ != 0) hold(fmt::format("{}\n", lines_ == 1 ? "}" : last_ending));
    DumpWriter::finish();
  }

 private:
  // A line is ended by what follows it.
  void write_line(std::string_view members) {
    if (lines_ != 0) hold(fmt::format("{}\n", lines_ == 1 ? first_ending : "}"));
    hold("{");
    write(members, "");
    ++lines_;
  }

  uint64_t lines_ = 0;
  std::string table_;
  bool empty_ = true;
};

// Finds a dump's marks, in any order, since the lines may have been sorted. A tool that pads its lines to one width
// leaves such blanks by chance.
class Marks {
 public:
  void note(std::string_view line) {
    const bool may_be_dumped = line.starts_with("{\"table");
    if (may_be_dumped && line.ends_with(first_ending)) {
      ++unfinished_dumps_;
    } else if (may_be_dumped && line.ends_with(last_ending)) {
      --unfinished_dumps_;
    } else {
      has_other_blanks_ |= line.ends_with(' ');
    }
    const auto width = std::ranges::count_if(line, [](char byte) { return (byte & 0xC0) != 0x80; });
    has_one_width_ &= std::exchange(width_, width).value_or(width) == width;
  }
  bool show_a_cut() const { return unfinished_dumps_ > 0 && !(has_one_width_ && has_other_blanks_); }

 private:
  int64_t unfinished_dumps_ = 0;
  std::optional<ptrdiff_t> width_;
  bool has_one_width_ = true;
  bool has_other_blanks_ = false;
};

// Removes the member from the object.
std::optional<JsonMember> take_member(JsonObject& object, const std::string& name) {
  const auto found = std::ranges::find(object.members, name, &JsonMember::name);
  if (found == object.members.end()) return std::nullopt;
  const JsonMember taken = *found;
  if (std::erase_if(object.members, [&](const JsonMember& each) { return each.name == name; }) > 1)
    reject(fmt::format("the member \"{}\" appears twice", escaped(name)));
  return taken;
}

// What a member may hold. A null is far more often a missing field than a wish.
enum class Holds { string, key, value };

std::string bytes_of(const JsonMember& found, Holds holds) {
  constexpr size_t quoted_bytes_max = 40;
  const bool is_number = found.text.substr(0, 1).find_first_of("-0123456789") == 0;
  if (found.is_string() || (holds == Holds::key && is_number) ||
      (holds == Holds::value && found.text != "null"))
    return found.bytes();
  reject(escaped(
      fmt::format("\"{}\" is {}; make it a string", found.name, found.text.substr(0, quoted_bytes_max))));
}

std::optional<std::string> take(JsonObject& object, const std::string& name, Holds holds = Holds::string) {
  const std::optional<JsonMember> plain = take_member(object, name), hex = take_member(object, name + "_hex");
  if (plain && hex) reject(fmt::format(R"(give "{}" or "{}", not both)", name, hex->name));
  if (plain) return bytes_of(*plain, holds);
  if (!hex) return std::nullopt;
  std::optional<std::string> bytes = from_hex(bytes_of(*hex, Holds::string));
  if (!bytes) reject(fmt::format("\"{}\" must be pairs of hex digits", hex->name));
  return bytes;
}

void read_records(Lines& lines, const ReadOptions& options, const std::string& key_name, RowSink& sink) {
  sink.begin_table(options.table.value_or(""), 0);
  read_json_objects(lines, [&](JsonObject object) {
    const auto field = [&](const std::string& name, Holds holds) {
      if (const std::optional<JsonMember> found = take_member(object, name)) return bytes_of(*found, holds);
      reject(fmt::format("the object has no member \"{}\"", escaped(name)));
    };
    const std::string key = field(key_name, Holds::key);
    if (!options.value) return sink.row(key, JsonMember{.text = object.text}.bytes());
    sink.row(key, options.value == key_name ? key : field(*options.value, Holds::value));
  });
  sink.end_table();
}

unsigned take_order(JsonObject& object) {
  const std::string name = take(object, "order").value_or("");
  for (const unsigned order : {0U, lmdb::integer_order, lmdb::reverse_order, lmdb::order_flags}) {
    if (name == order_name(order)) return order;
  }
  reject(R"("order" must be "integer" or "reverse", or be left out)");
}

}  // namespace

std::string json_member(const char* name, Bytes bytes) {
  if (is_utf8(bytes))
    return fmt::format("\"{}\":{}", name, without_controls(json_string(bytes), json_escape));
  return fmt::format(R"("{}_hex":"{}")", name, to_hex(bytes));
}

std::unique_ptr<DumpWriter> json_lines_writer(WriteText write) {
  return std::make_unique<Writer>(std::move(write));
}

void read_json(Lines& lines, const ReadOptions& options, RowSink& sink) {
  if (options.key) return read_records(lines, options, *options.key, sink);
  TableChoice table_for(options);
  std::optional<std::string> current;
  unsigned current_order = 0;
  Marks marks;
  read_json_objects(lines, [&](JsonObject object) {
    marks.note(lines.text());
    std::optional<std::string> table = take(object, "table");
    const unsigned order = take_order(object);
    const std::optional<std::string> key = take(object, "key", Holds::key);
    const std::optional<std::string> value = take(object, "value", Holds::value);
    if (!object.members.empty()) {
      reject(fmt::format(
          R"(unknown member "{}"; expected "table", "key" and "value". To store whole objects, use --key)",
          escaped(object.members.front().name)));
    }
    if (key.has_value() != value.has_value() || (!key && !table))
      reject(R"(a row needs a "key" and a "value")");
    if (!table && !options.table) reject(R"(the row has no "table"; add one, or use --table)");
    table = table_for(table);
    if (table != current || order != current_order) {
      if (current) sink.end_table();
      sink.begin_table(*table, order);
      current_order = order;
      current = std::move(table);
    }
    if (key && value) sink.row(*key, *value);
  });
  if (marks.show_a_cut()) {
    reject(
        "the input has a dump's first line and not its last, so it was cut short. To load a part on purpose, "
        "pipe it through `sed 's/ *$//'`");
  }
  if (!current) reject("the JSON holds no rows");
  sink.end_table();
}

}  // namespace wharf::cli
