// The feed.
#pragma once

#include "python/objects.h"

namespace wharf::python {

// Methods of Database.
Ref start_feed(DatabaseObject& self, const Arguments& arguments);
Ref stop_feed(DatabaseObject& self, const Arguments& arguments);
Ref shorten_feed(DatabaseObject& self, const Arguments& arguments);
Ref describe_feed(DatabaseObject& self);
Ref find_feed_point(DatabaseObject& self, const Arguments& arguments);
Ref open_feed(PyObject& database, const Arguments& arguments);

void add_feed_type(PyObject* module);  // after Database

}  // namespace wharf::python
