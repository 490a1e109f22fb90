# What was taken from other engines, and what was not

**The problem.** Each multi-process engine that we studied has one of three weaknesses: one process can stall all
(a held writer lock, a pinned log), one death can wedge or corrupt the shared state, or commits are not grouped. We wanted
none of them. The facts below come from a survey of those engines' sources and bug reports, made before this design.

| from | taken | rejected, and why |
|---|---|---|
| SQLite WAL | The shape: one log, a shared index to each page's newest copy, checkpoints, a reset. Salted checksums. | Offsets without a generation: its reset race lived from 2010 to 2026. A reset made of several stores, where a kill between two loses later commits. Readers that pin the log. A sync under the writer lock, which rules out group commit. Whole pages in the log. |
| SQLite wal2 | Commits go on into new space while the old is copied. A new file names its predecessor. | Only two files, so one reader still stops the switch. We use a pool. |
| BEGIN CONCURRENT | Optimistic transactions with a short serial commit. | Conflicts by page: most gateway transactions append to one leaf, so they would all conflict. |
| hctree | Conflicts by key. | Its single process. |
| Turso | Open-file-description locks as proof of life. Simulation. | A seqlock that a kill leaves odd. An index with a fixed capacity that overflows into scans. |
| LMDB | A slot for each reader: register, then recheck. Mapped reads, but only where they pay. | Process ids and robust mutexes, which break across namespaces. Copy-on-write, which writes about 57 KB a commit on this job and lets one reader grow the file without bound. No checksums. |
| libmdbx | A stamp in each page, which turns a stale read into a detected one. | Ousting only readers that volunteer. |
| Berkeley DB | Group commit across processes. Byte-range log records. | Mutexes around shared structures: one kill means recovery for everyone. An appointed next flusher, who may be paused. |
| PostgreSQL | Positions that only grow. Zero-filled, recycled segments. Paced checkpoints. No trust in a sync after a failed one. | A full page image after each checkpoint: byte ranges replayed in order mend a torn page without one. Restarting everyone after one crash. |
| InnoDB | The roll pointer (from general knowledge, not the survey): data links to the reverse delta that gives its previous version. | Reserving log space by fetch-and-add: a killed reserver leaves a hole for ever. We order only finished records. |
| Firebird, Realm | | Intent records and "died in the critical phase" flags. With one-step publishes there is nothing to repair. |

**What none of them had** was an answer to a writer that is paused between its last check and its `pwrite`. They all hold a
lock across it. Announcing the target, and making everyone else go around it, is Wharf's own.
