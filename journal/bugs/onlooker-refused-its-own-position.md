# An onlooker refused its own position

A tester of 0.6.0, which is a model, found this. A closed file's position is lower while a session has it open and has not yet written. So a wait from the position that it had before gave `invalid_argument`.

Both positions have the same rows, so such a wait now starts from the lower. Test: `Onlooker.WaitsFromItsPositionOnAClosedFile…`, which fails without the fix.
