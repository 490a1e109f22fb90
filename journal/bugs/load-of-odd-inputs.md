# `wharf load` refused sound inputs, and missed a renamed header

Testers, which are models, found these. `load` refused pandas' unnamed index, a final Ctrl-Z, lines that end in CR CR LF, CSV that starts with `[`, padded JSON lines and the dump of a database with no tables. It stored a joined file's header if a column had been renamed.

**Cause.** Each was a case that the readers did not know. Padding looked like the blanks that mark a dump's first line.

**Fix.** The readers take them, and a dump is never empty. Marks count only on lines that start as a dump's do, and not if all lines are padded to one width. `SecondHeader` knows two more signs. A header that shares one name with the first, among keys that are not numbers, cannot be told from a row.

**Test.** `command.odd_inputs` and `command.misreads`. They fail without the fix.

**Cost.** None. A later tester joined two files that ended in Ctrl-Z, which hid the second header. Dropping that byte at a row's start changed keys that begin with it, as a third tester found. So such a row is now refused, unless its first field is quoted (`command.misreads`).
