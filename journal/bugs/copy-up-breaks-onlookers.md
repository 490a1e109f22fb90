# An overlay's copy broke a reader's forked children

A tester, which is a model, found it. Once a writer had made the overlay copy a database from the image, each forked child of an earlier read-only handle got `incompatible`.

**Cause.** A child knew its parent's file by its number and its time of birth, and the copy is born anew.

**Fix.** For a file that was in a lower layer, the database's id serves in place of that time. No later file is given that number.

**Test.** `UnseenWriters.AReadersChildFollows*`, which fails without the fix. **Cost.** A few calls in each open.

**Left,** with no cure tried. The copy of a file with a second hard link gets a new number too, so the handle takes its descriptor for one that the program has closed, and says so (`everyday/copy-up-of-a-linked-file-breaks-onlookers`). It gives no wrong rows.
