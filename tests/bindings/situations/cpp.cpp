#include "cpp_ways.h"

int main(int /*count*/, char** words) {
  using namespace wharf;
  const auto get = [](Snapshot& rows) { return rows.get(rows.find_table("t").value(), "k").value(); };
  return test::serve_cpp(test::Settings(words), get, [](Database& /*db*/, test::Text value) {
    return [value](Transaction& rows) { rows.put(rows.create_table("t"), "k", value); };
  });
}
