// The types that calls.h leaves opaque.
#pragma once

#include "sqlite_rows/store/store.h"
#include "sqlite_rows/store/tree_cursor.h"

struct RowsStore : wharf::sqlite_rows::Store {
  using Store::Store;

  std::string message;  // of the last failure
  int (*answer_pragma)(void* context, char** words) = nullptr;
  void* pragma_context = nullptr;
};

struct RowsCursor : wharf::sqlite_rows::TreeCursor {
  RowsCursor(RowsStore& of_store, uint32_t tree, const RowsIndex* index, bool writes)
      : TreeCursor(of_store, tree, index, writes), owner(of_store) {}

  RowsStore& owner;
};
