# A long chain of backups uses up the descriptors

**Found by** an independent tester (a model).

**How it showed.** A chain of over 1,017 files could not be restored or verified under the usual limit of 1,024 open files.

**Cause.** All were opened at the start, to find a wrong name early and to learn their rights, and all stayed open.

**Fix.** Each is still opened at the start. Past the first hundred, a file is closed until its turn if one that stays open has its rights and its directory. The restore fails if it has other rights by then.
A chain with a directory for each backup still needs a descriptor for each, since the result's rights depend on those directories.

**Cost.** Such a file must keep its name until it has been read.

**Test.** `Backup.AChainOfMoreFilesThanMayBeOpenIsRestoredWithTheRightsOfAll`.
