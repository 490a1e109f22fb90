# What ordinary mistreatment found

The simulator and the torture test kill, pause and cut power, but leave the files alone. So we wrote one test with real
processes for each thing that people are known to do to SQLite and LMDB files, before changing the engine. Fork, signals,
namespaces, creation races, links and read-only mounts passed at once. These did not.

| | what went wrong | fix |
|---|---|---|
| 1 | **Two histories.** With `-shm` replaced by a copy while in use, a newcomer joined the copy: the live session's locks vouched for it | the session records the file's inode |
| 2 | **Older data, silently.** After a crash, a log that was cut short or swapped for an older copy looked like a torn tail | the durable position left in `-shm` is a witness |
| 3 | **Older data, silently.** A log written with 2^19 index buckets and recovered with 16 lost entries, since entries name their neighbours by bucket | segment headers record the number, and recovery keeps it |
| 4 | After the main file was renamed, checkpoints failed, so commits stopped once the log was full | it is reopened through its descriptor |
| 5 | After `chmod 600` on the main file, the side files stayed readable: they are never unlinked, and took its mode only when created | every open adjusts them |
| 6 | A closed database on a full disk could not be read, for want of room for `-shm` | a reader then works alone, in memory |
| 7 | A file system without `fallocate` could not hold a database | the file grows by appending, which cannot land on another's bytes |
| 8 | A log record with a right checksum and a forward link crashed its reader (fuzzer: at least 12 of its first 500 logs) | recovery checks that links lead backwards |

We had expected the flipped-byte test to fail only for 2. It went on failing after that fix, on a cut that removed nothing but
unused bytes. The cause was 3: the test happened to reopen with another geometry, which no other test did after a crash.

For 2, the exact answer is to record the log's end somewhere else at each flush, which doubles the syncs. The `-shm` file
has it for nothing after a kill, and after a power cut has some older value, which is still true. It does not help if that
file is deleted too.

For `-shm` cut short in place, see [shared-memory-in-a-file.md](shared-memory-in-a-file.md).
