# Readers that share no session never learnt that they were out of date

**Found** by a tester (a model): `upgrade/read-only-mount-hides-writers`, `upgrade/mounted-reader-serves-old-rows-after-upgrade`
and `upgrade/watcher-misses-every-change-after-upgrade`. New snapshots gave old rows, and waits said "no change", for ever.

**Cause.** Such a reader works on private state, and only some paths asked whether that was still the database. The checks for a
network file system and an overlay were made only with write access. A view of format 1 was checked by snapshots and not by waits,
and only by its name, which a file that is mounted alone keeps after the upgrade has deleted it.

**Fix.** Every opener makes both checks. `FileSet::check_is_current` is the one question, and snapshots and waits ask it. For a view
it counts links too. For a reader that works alone it reads the in-use mark, which any session writes before its first commit. That
catches a writer that comes later and cannot see the reader's lock.

**Cost.** Each snapshot of a reader with no write access takes two more system calls. A read-only FUSE image needs
`Options::allow_network_file_system`. With that option a writer that was there first is still not noticed.

**Tests.** `UnseenWriters.*`, `Upgrade.EndsTheWaitsOfAReader` and `Upgrade.NorIsOneThatHasOnlyTheMainFileMounted`.
