# A side file was trusted on hints about its owner

**Found by** a tester (a model): `upgrade/reader-without-write-access-changes-rows`, `setgid-folder-gives-log-to-outsider`, `joiner-gives-away-a-renamed-file`,
`roots-open-fails-teammates-commits` and `on-call/hardened-service-is-killed`. A user who could only read a database changed its rows, an outsider read them, and root gave away a file that had been renamed to the log's name.

**Cause.** A first opener adopted any side file whose owner could *read* the main file, and took the file's group as proof even where a setgid directory hands that out. A joiner changed the rights of
whatever `-shm` named.

**Fix.**

- A first opener replaces another user's side files if it can. Otherwise their owner must be able to write the main file, and a group proves that only if the directory gives it to no outsider.
- In a sticky directory a stranger's log is not recovered from, and is never removed. A session whose side files are a stranger's is joined only if a member holds an exclusive lock, which needs write access.
  That lock is taken only in sticky directories, since it keeps out other programs' locks on the whole file.
- Rights follow the main file's only once this handle has vouched for the files, or has seen members hold them.

It costs an open a few system calls. In other directories, whoever can plant a side file can replace the main file too.

**Tests.** `Planted.*`.

## A joiner still took any file for the log

**Found by** a tester (a model): a second `joiner-gives-away-a-renamed-file`. The members whose locks vouched for a renamed file could be root's own handles. Root then gave it away, and deleted it at the last close.

**Cause.** A joiner believed `-shm`, which the other user writes, about which file is the log.

**Fix.** `SideFiles::belong_to_main` comes before a joiner maps or changes anything. If the main file's users can use `-shm`, and its users the log, nobody gains by a swap, and nothing is read. Otherwise `-shm` must have the main
file's id, and the log one of its segments, or be blank, flagged and held for no other database. Neither the flag nor the owner would do: `chmod` drops the one, and a main file of mode 666 makes any owner a writer.

**Cost.** A joiner compares rights twice, in some thirty system calls. It is refused if the rights differ and the log is blank with no flag, or has lost every segment header.

**Elsewhere.** Both side files of another database passed too. And a first opener took a flagged file that begins with zeros, as a killed restore's does, for `-shm`, and gave it away just before emptying it. That is now replaced.

**Tests.** `Planted.NorIsItJoined...`, `Planted.NorIsTheSession...`, `Planted.ASessionsOwnFiles...`, `Planted.RootsUnfinishedFile...`.
