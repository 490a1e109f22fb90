// The catalogue says who owns each tree: a table, or a hidden entry. It is itself three trees, with ids in
// keys big-endian:
//
//   names:   name -> id
//   tables:  id   -> root, the name's size, name
//   hidden:  id   -> owner, root, whether its loans are spent, reserved runs
//            id, number -> a loan's runs;  the empty key -> the last id given out
//
// Each call that changes it edits about 5 pages as a rule, and more when nodes split.
#pragma once

#include "tree/hidden.h"
#include "tree/tables.h"
