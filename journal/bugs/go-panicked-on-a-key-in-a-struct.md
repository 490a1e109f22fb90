# Go panicked on a key that lay in a struct

**Found by** an independent tester (a model). `Put`, `Get` and `Scan` panicked on `box.ID[:]` if another field of the struct pointed into the heap.

**Cause.** The bytes were passed as a `void*`, for which cgo checks the whole object around them.

**Fix.** They are passed as a `char*`, through wrappers in `calls.c`.

**Cost.** None.

**Tests.** `TestBytesMayLieBesideAPointer`.
