// What transactions do, chosen at random.
#pragma once

#include "workload/recorder.h"

namespace wharf::sim {

class Bodies {
 public:
  explicit Bodies(World& world) : world_(world), plan_(world.plan), random_(world.random) {}

  void read(Reader& reader);
  void read_and_write(Writer& writer, bool may_roll_back = true);
  void write_only(Writer& writer, NamedTable table);
  void write_much(Writer& writer);  // often more than one handle commit holds
  void change_tables(Writer& writer);
  // These two never conflict, though they share every leaf.
  void count_one(Writer& writer);  // adds to a counter
  void tally(Writer& writer);      // adds to them all, and reads every other key

  int any_table_name() { return static_cast<int>(random_.below(plan_.tables)); }
  std::string value_for(Key key);
  void maybe_think();

 private:
  NamedTable open_table(Writer& writer);
  void read_once(Reader& reader, NamedTable table, const std::function<void()>& between_moves = {});
  void write_once(Writer& writer, NamedTable table);
  Key any_key() { return static_cast<Key>(random_.below(plan_.keys)); }
  Key end_after(Key begin);

  World& world_;
  const Plan& plan_;
  Random& random_;
};

}  // namespace wharf::sim
