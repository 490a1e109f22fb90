// One object a line: {"table": ..., "key": ..., "value": ...}. Bytes that are not UTF-8 go under "table_hex",
// "key_hex" or "value_hex" instead. An object with a table alone stands for that table, which may be empty.
// Each object of a table that has one of LMDB's key orders names it, under "order".
//
// A dump of several lines marks its first and its last with blanks at their ends, which readers of JSON ignore.
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "common/lmdb_layout.h"
#include "formats/bytes.h"
#include "formats/dump.h"

namespace wharf::cli {
namespace {

using nlohmann::json;

constexpr std::string_view first_ending = "}   ";
constexpr std::string_view last_ending = "} ";

std::string json_escape(std::string_view control) {
  return "\\u00" + to_hex(control.substr(control.size() - 1));
}

std::string member(const char* name, Bytes bytes) {
  if (is_utf8(bytes))
    return fmt::format("\"{}\":{}", name, without_controls(json(bytes).dump(), json_escape));
  return fmt::format(R"("{}_hex":"{}")", name, to_hex(bytes));
}

class Writer final : public DumpWriter {
 public:
  using DumpWriter::DumpWriter;

  void begin_table(const std::string& name, unsigned order) override {
    table_ = member("table", name);
    if (order != 0) table_ += ',' + member("order", order_name(order));
    empty_ = true;
  }

  void row(Bytes key, Bytes value) override {
    write_line(fmt::format("{},{},{}", table_, member("key", key), member("value", value)));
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

[[noreturn]] void reject_json(const json::exception& error) {
  constexpr size_t cause_bytes_max = 240;  // it quotes the last token, which may be a whole value
  const std::string_view cause = error.what();
  reject("it is not one JSON object in UTF-8:" + escaped(cause.substr(cause.find(':') + 1, cause_bytes_max)));
}

// Of a line that is cut, it only checks the start, and gives null.
json parse_object(const Lines& lines) {
  const std::string_view line = lines.text();
  size_t members = 0;
  const auto count_members = [&](int depth, json::parse_event_t event, json& /*parsed*/) {
    if (depth > 1)
      reject("expected strings, not nested objects or arrays; quote the JSON that you want stored");
    if (event == json::parse_event_t::key) ++members;
    return true;
  };
  if (line.find('\0') != std::string_view::npos) reject("it holds a zero byte; JSON Lines is UTF-8 text");
  try {
    json object = json::parse(line, count_members);
    if (!object.is_object()) reject("expected one JSON object");
    if (object.size() != members) reject("a member appears twice");
    return object;
  } catch (const json::parse_error& error) {
    if (lines.is_cut() && error.byte > line.size()) return nullptr;
    reject_json(error);
  } catch (const json::exception& error) {
    reject_json(error);
  }
}

json read_object(Lines& lines) {
  json object = parse_object(lines);
  if (!lines.is_cut()) return object;
  lines.read_rest();
  return parse_object(lines);
}

// Removes the member from the object.
std::optional<std::string> take(json& object, const std::string& name) {
  const std::string hex_name = name + "_hex";
  const bool is_hex = object.contains(hex_name);
  const auto found = object.find(is_hex ? hex_name : name);
  if (found == object.end()) return std::nullopt;
  if (is_hex && object.contains(name)) reject(fmt::format(R"(give "{}" or "{}", not both)", name, hex_name));
  if (!found->is_string()) reject(fmt::format("\"{}\" is {}; make it a string", found.key(), found->dump()));
  auto& text = found->get_ref<std::string&>();
  std::optional<std::string> bytes = is_hex ? from_hex(text) : std::move(text);
  if (!bytes) reject(fmt::format("\"{}\" must be pairs of hex digits", hex_name));
  object.erase(found);
  return bytes;
}

unsigned take_order(json& object) {
  const std::string name = take(object, "order").value_or("");
  for (const unsigned order : {0U, lmdb::integer_order, lmdb::reverse_order, lmdb::order_flags}) {
    if (name == order_name(order)) return order;
  }
  reject(R"("order" must be "integer" or "reverse", or be left out)");
}

}  // namespace

std::unique_ptr<DumpWriter> json_lines_writer(WriteText write) {
  return std::make_unique<Writer>(std::move(write));
}

void read_json_lines(Lines& lines, const ReadOptions& options, RowSink& sink) {
  std::optional<std::string> current;
  unsigned current_order = 0;
  int64_t unfinished_dumps = 0;  // in any order, since the lines may have been sorted
  do {
    json object = read_object(lines);
    if (lines.text().ends_with(first_ending)) ++unfinished_dumps;
    if (lines.text().ends_with(last_ending)) --unfinished_dumps;
    std::optional<std::string> table = take(object, "table");
    const unsigned order = take_order(object);
    const std::optional<std::string> key = take(object, "key");
    const std::optional<std::string> value = take(object, "value");
    if (!object.empty()) {
      reject(fmt::format(R"(unknown member "{}"; expected "table", "key" and "value")",
                         escaped(object.begin().key())));
    }
    if (key.has_value() != value.has_value() || (!key && !table))
      reject(R"(a row needs a "key" and a "value")");
    if (!table) table = options.table;
    if (!table) reject(R"(the row has no "table"; add one, or use --table)");
    if (table != current || order != current_order) {
      if (current) sink.end_table();
      sink.begin_table(*table, order);
      current_order = order;
      current = std::move(table);
    }
    if (key && value) sink.row(*key, *value);
  } while (lines.advance() && lines.skip_blanks());
  if (unfinished_dumps > 0) {
    reject(
        "the input has a dump's first line and not its last, so it was cut short. To load a part on purpose, "
        "pipe it through `sed 's/ *$//'`");
  }
  sink.end_table();
}

}  // namespace wharf::cli
