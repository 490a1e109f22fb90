#include "wharf/records.h"

#include "cpp_ways.h"

int main(int /*count*/, char** words) {
  using namespace wharf;
  using records::Records;
  const auto get = [](Snapshot& rows) {
    return std::get<std::string>(Records::open(rows, "t").get(rows, {"k"}).value()["v"]);
  };
  return test::serve_cpp(test::Settings(words), get, [](Database& db, test::Text value) {
    const Records table = Records::define(db, "t", "k text primary key, v text, index(v)");
    return [table, value](Transaction& rows) { table.put(rows, {{"k", "k"}, {"v", value}}); };
  });
}
