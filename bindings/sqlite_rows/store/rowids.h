// New rowids, and the rows of sqlite_sequence that AUTOINCREMENT keeps.
//
// By default they are SQLite's own, and the reads behind them are validated and locked. So they rise in the order of the commits.
// Only the wait for the disk is left out, or each insert would need a flush of its own.
//
// With many writers they come from the engine's counter, and only the new row's absence is validated. AUTOINCREMENT then writes its
// row of sqlite_sequence unchecked, and the commit keeps any higher number that another has stored meanwhile. An id that
// a program names might be one that another has drawn, and be deleted before that one commits. So it leaves a stamp, which that one reads. So does every id in a quorum, where other hosts may write.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sqlite_rows/store/view.h"

namespace wharf::sqlite_rows {

class Rowids {
 public:
  explicit Rowids(View& view) : view_(view) {}

  // A replay gets the same ids again where it can, since the program may have seen them.
  void begin(bool is_many, uint64_t schema_stamp, bool is_replay, bool has_kept_locks);
  void mark() {
    used_at_mark_ = used_;
    risen_.clear();
  }
  void retract();

  // Nullopt if the table has the highest rowid that there is. `floor` is AUTOINCREMENT's.
  std::optional<int64_t> next(Table table, std::optional<int64_t> floor);
  // For a `move` of the view in the middle of a statement, which may have read its floor unchecked.
  void across_move(const std::function<void()>& move);
  int64_t current_floor(const char* table, int64_t floor) const;
  bool has_drawn_in_order() const { return has_drawn_in_order_; }

  // Before AUTOINCREMENT reads or writes that table, and before it writes that row.
  void open_sequences(Table table);
  void note_sequence_write(int64_t rowid);
  void note_use_of_id(int64_t rowid);
  // Before any other use of it. From then on it is a table like any other. The engine's cursors must have ended.
  void reveal_sequences();
  bool are_sequences_revealed() const { return is_revealed_; }

  void after_rollback();  // to a savepoint
  void before_commit();   // it prepares the view for that, and may fail with a conflict

 private:
  struct Drawn {
    Table table;
    int64_t rowid;
    std::string stamp;
  };

  std::optional<int64_t> last_rowid(Table table, InteractiveTransaction::Reads treatment);
  std::optional<int64_t> draw(Table table, int64_t floor, bool is_autoincrement);
  std::string read_stamp(int64_t rowid);
  std::map<std::string, std::optional<std::string>> committed_sequences();
  void merge_sequences();
  bool leave_merge_to_commit();

  View& view_;
  bool is_many_ = false;
  bool has_drawn_in_order_ = false;
  std::vector<Drawn> drawn_;
  std::optional<int64_t> last_drawn_;  // for AUTOINCREMENT, until it is used
  Table last_drawn_for_;
  size_t used_ = 0;  // of those
  size_t used_at_mark_ = 0;
  uint64_t schema_stamp_ = 0;  // when the first was drawn
  bool has_same_schema_ = true;
  bool are_drawn_reserved_ = false;  // the counter has given them to nobody else

  std::optional<Table> sequences_;
  std::map<std::string, int64_t> risen_;  // in this statement, by the table's name
  std::string own_stamp_;
  bool is_revealed_ = false;
  bool is_spoilt_ = false;  // another commit has lowered or removed a row that it wrote unchecked
  std::map<std::string, std::optional<std::string>> written_;  // those rows, as they were committed then
};

}  // namespace wharf::sqlite_rows
