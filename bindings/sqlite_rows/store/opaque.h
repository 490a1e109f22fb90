// The types that calls.h leaves opaque.
#pragma once

#include <memory>

#include "sqlite_rows/store/store.h"
#include "sqlite_rows/store/tree_cursor.h"

struct RowsCursor : wharf::sqlite_rows::TreeCursor {
  explicit RowsCursor(RowsStore& of_store);

  RowsStore& owner;
};

struct RowsStore : wharf::sqlite_rows::Store {
  using Store::Store;

  std::string message;  // of the last failure
  int (*answer_pragma)(void* context, char** words) = nullptr;
  void* pragma_context = nullptr;
  std::vector<std::unique_ptr<RowsCursor>> spare_cursors;  // which are closed
};

inline RowsCursor::RowsCursor(RowsStore& of_store) : TreeCursor(of_store), owner(of_store) {}
