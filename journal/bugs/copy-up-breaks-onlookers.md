# An overlay's copy broke a reader's forked children

A tester, which is a model, found it. Once a writer had made the overlay copy a database from the image, each forked child of an earlier read-only handle got `incompatible`.

**Cause.** A child knew its parent's file by its number and its time of birth, and the copy is born anew.

**Fix.** For a file that was in a lower layer, the database's id serves in place of that time. No later file is given that number.

**Cost.** A few calls in each open.

## A file with a second hard link

**Cause.** Its copy gets a new number too, since the other name stays with the original. So the handle took its descriptor for one that the program had closed, and gave `io`.

**Fix.** A descriptor that only reads such a file is known by its flags. For a forked child the handle keeps a descriptor of the file's place, which holds no lock and follows the copy.
To admit any file with the database's id would have been shorter, but would let a child follow a file that was moved over its parent's.

**Cost.** One more descriptor for such a handle. A reader no longer makes the overlay copy a large file of that kind.

**Tests.** `ReaderOfAnImage.*`, of which the first fails without each fix.
