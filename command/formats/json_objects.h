// Finds JSON objects in an input, and their members, without changing how any value is spelt.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "formats/lines.h"

namespace wharf::cli {

struct JsonMember {
  std::string name;
  std::string_view text;  // the value as JSON

  bool is_string() const { return text.starts_with('"'); }
  std::string bytes() const;  // a string's own, or else the JSON text with no blanks between its parts
};

struct JsonObject {
  std::string_view text;
  std::vector<JsonMember> members;
};

// Visits each object, from the current line on: one to a line, or spread over lines as `jq` prints them, or in arrays.
void read_json_objects(Lines& lines, const std::function<void(JsonObject)>& visit);

}  // namespace wharf::cli
