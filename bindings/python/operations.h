// Backup, restore, check, salvage, compaction, and waiting for a change.
#pragma once

#include "python/objects.h"
#include "wharf/operations.h"

namespace wharf::python {

std::chrono::nanoseconds duration_of(PyObject* seconds, std::chrono::nanoseconds usual);  // for None

Range watched_range(PyObject* begin, PyObject* end, PyObject* prefix, PyObject* key);
Ref to_tuple(const Change& change);

// Methods of Database.
Ref back_up(DatabaseObject& self, const Arguments& arguments);
Ref check_database(DatabaseObject& self, const Arguments& arguments);
Ref compact_database(DatabaseObject& self, const Arguments& arguments);
Ref diagnose_database(DatabaseObject& self);
Ref measure_tables(DatabaseObject& self, const Arguments& arguments);
Ref await_commit(DatabaseObject& self, const Arguments& arguments);
Ref await_change(DatabaseObject& self, const Arguments& arguments);

// The functions that need no open database.
void add_file_operations(PyObject* module);
void add_notifier_type(PyObject* module);  // after Database

}  // namespace wharf::python
